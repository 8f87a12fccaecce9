package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** While the catalog's only member is dead, a building on another coordinator serves, and can be restarted. */
class CatalogOutageTest {
    @Test
    void aBuildingRestartsAmongThreeCoordinators() {
        restartWithoutTheCatalog(3);
    }

    /** restart-waits-for-the-other-of-two */
    @Test
    void aBuildingThatRestartsAmongTwoWaitsForTheOtherCoordinatorAndSaysSo() {
        TestOperator site = new TestOperator(2, 1, 3);
        String building = site.buildingOn(2);
        site.kill(1, 2);
        site.start(2);
        site.waitS(60);
        assertThat(site.put(2, building, "after").getUnavailable()).contains("no answer from " + TestCluster.name(1));

        site.start(1);
        site.waitS(5);
        site.commit(2, building, "after");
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
