package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.knownbugs.KnownBug;

/** While the catalog's only member is dead, a building on another coordinator serves, and can be restarted. */
class CatalogOutageTest {
    @Test
    void aBuildingRestartsAmongThreeCoordinators() {
        restartWithoutTheCatalog(3);
    }

    @Test
    @KnownBug(name = "restart-waits-for-the-other-of-two", failsWith = "a commit after the restart")
    void aBuildingRestartsAmongTwo() {
        restartWithoutTheCatalog(2);
    }

    private static void restartWithoutTheCatalog(int coordinators) {
        TestOperator site = new TestOperator(coordinators, 1, 3);
        String building = site.buildingOn(2);
        assertThat(site.cluster.status(1).catalogLeader()).isEqualTo(TestCluster.name(1));
        site.kill(1);
        site.commit(2, building, "before");

        site.kill(2);
        site.start(2);
        site.waitS(60);

        assertThat(site.put(2, building, "after"))
                .as("a commit after the restart")
                .matches(TestOperator::isCommitted, "committed");
    }
}
