package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.TestCluster.name;

import org.junit.jupiter.api.Test;
import org.rouse.knownbugs.KnownBug;

/** An operator stops a removed coordinator when the status no longer lists it, and may have asked that very node. */
class RemovalTest {
    @Test
    @KnownBug(name = "removed-node-is-never-told", failsWith = "the coordinators that the removed one lists")
    void aLiveCoordinatorLearnsThatItHasBeenRemoved() {
        TestOperator site = new TestOperator(5, 3, 3);

        site.remove(2, 1);
        site.waitS(30);

        assertThat(site.cluster.status(1).coordinators())
                .as("the coordinators that the removed one lists")
                .noneMatch(seat -> seat.name().equals(name(1)));
    }
}
