package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.TestCluster.SECOND_US;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator gives an order up, and goes on through another node. The first must not be carried out afterwards. */
class LateOrderTest {
    private final TestCluster cluster = new TestCluster(3, 3);
    private int follower;

    @BeforeEach
    void makeASite() {
        cluster.await(cluster.node(1).apply(Sites.of(1, ""), "admin", ""));
        cluster.clock.advance(5 * SECOND_US);
        follower = TestCluster.number(String.valueOf(cluster.status(1).catalogLeader())) % 3 + 1;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anOrderThatTheNetworkHeldUpIsNotCarriedOut(int callsLetThrough) {
        int[] calls = {0};
        cluster.delayUs = (from, mailbox) ->
                from.equals(TestCluster.name(follower)) && mailbox.startsWith("calls/") && calls[0]++ >= callsLetThrough
                        ? 20 * SECOND_US
                        : 0;
        CompletableFuture<InstalledSite> first = cluster.node(follower).apply(Sites.of(2, ""), "admin", "given up");
        cluster.runUntil(first::isDone, 15);
        assertThat(first).isCompletedExceptionally();

        assertOnlyALaterOrderCounts();
    }

    @Test
    void anOrderThatIsNoLongerAwaitedGoesNoFurther() {
        AtomicBoolean awaited = new AtomicBoolean(true);
        CompletableFuture<InstalledSite> first =
                cluster.node(follower).forAsLongAs(awaited::get).apply(Sites.of(2, ""), "admin", "given up");
        awaited.set(false);
        cluster.runUntil(first::isDone, 15);
        assertThat(first).isCompletedExceptionally();

        assertOnlyALaterOrderCounts();
    }

    private void assertOnlyALaterOrderCounts() {
        CoordinatorNode other = cluster.node(follower % 3 + 1);
        cluster.await(other.apply(Sites.of(3, ""), "admin", "later"));
        cluster.clock.advance(40 * SECOND_US);

        assertThat(cluster.await(other.versions()))
                .extracting(SiteRevision::why)
                .containsExactly("", "later");
    }
}
