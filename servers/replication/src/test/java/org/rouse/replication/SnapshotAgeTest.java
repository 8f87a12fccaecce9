package org.rouse.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What a member knows of when its snapshot's last entry was made. */
class SnapshotAgeTest {
    private final SimulatedGroup cluster = SimulatedGroup.running(3, 1, SimulatedGroup.SMALL);
    private final Host follower = cluster.followers().get(0);

    SnapshotAgeTest() {
        follower.kill();
        cluster.load(2_000_000, 2_000, 100);
        cluster.run(3_000_000);
        follower.start();
        cluster.settle();
    }

    @Test
    void theLeaderThatSendsASnapshotTellsItsAge() {
        long madeUs = cluster.leader().member().snapshotMadeByUs().orElseThrow();

        assertThat(follower.member().snapshotMadeByUs().orElseThrow()).isBetween(madeUs, madeUs + 50_000);
    }

    @Test
    void aSnapshotFromTheDiskHasNoAge() {
        follower.restart();
        cluster.settle();

        assertThat(follower.member().snapshotMadeByUs()).isEmpty();
    }
}
