package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rouse.coordinator.TestCluster.name;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An operator stops a removed coordinator when the status no longer lists it, and may have asked that very node. */
class RemovalTest {
    @Test
    void aLiveCoordinatorLearnsThatItHasBeenRemoved() {
        TestOperator site = new TestOperator(5, 3, 3);

        site.remove(2, 1);
        site.waitS(30);

        assertThat(site.cluster.status(1).coordinators())
                .as("the coordinators that the removed one lists")
                .noneMatch(seat -> seat.name().equals(name(1)));
        assertThatThrownBy(() -> site.cluster.node(1).token(TestCluster.ADMIN_SECRET))
                .hasMessageContaining("has been removed");
    }

    @Test
    void twoCoordinatorsThatAreRemovedTogetherBothLearnOfIt() {
        TestOperator site = new TestOperator(5, 3, 3);

        site.cluster.await(CompletableFuture.allOf(
                site.cluster.node(3).removeCoordinator(name(1), "admin"),
                site.cluster.node(3).removeCoordinator(name(2), "admin")));
        // They hear at one moment that they hold nothing, so each one's last directory lists the other.
        site.cluster.losesTo = (node, mailbox) -> List.of(name(1), name(2)).contains(node) && mailbox.equals("peers");
        site.waitS(60);
        site.cluster.losesTo = (node, mailbox) -> false;
        site.waitS(60);

        for (int removed : new int[] {1, 2}) {
            assertThatThrownBy(() -> site.cluster.node(removed).token(TestCluster.ADMIN_SECRET))
                    .hasMessageContaining("has been removed");
        }
    }

    @Test
    void aRemovedCoordinatorListsItselfForAsLongAsItHoldsAnything() {
        TestOperator site = new TestOperator(4, 3, 3);
        site.cluster.losesTo = (node, mailbox) -> node.equals(name(4)) && mailbox.startsWith("raft/");

        site.cluster.await(site.cluster.node(1).removeCoordinator(name(1), "admin"));
        site.waitS(30);

        assertThat(site.cluster.status(1).coordinators().get(0).name()).isEqualTo(name(1));
    }

    @Test
    void aRemovedCoordinatorKnowsItAfterARestartAndServesWhenItIsAddedAgain() {
        TestOperator site = new TestOperator(5, 3, 3);
        site.remove(1, 1);
        site.waitS(5);
        site.kill(1);
        site.start(1);
        site.waitS(2);
        assertThat(site.put(1, "b1", "removed").getUnavailable()).contains("has been removed");

        site.cluster.await(site.cluster.node(2).addCoordinator(name(1), "admin"));
        site.waitS(5);

        site.commit(1, "b1", "back");
    }
}
