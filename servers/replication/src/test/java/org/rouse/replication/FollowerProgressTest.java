package org.rouse.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.replication.SimulatedGroup.GROUP;
import static org.rouse.replication.SimulatedGroup.MS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.replication.disk.simulated.SimulatedDisk;
import org.rouse.replication.proto.Append;
import org.rouse.replication.proto.Entry;
import org.rouse.replication.proto.Members;

/** All times are on the virtual clock, with 0.25 ms links and 0.5 ms syncs. */
class FollowerProgressTest {
    @Test
    void oneSlowDiskOrLinkDoesNotSlowTheGroupEvenIfTheDiskIsTheLeaders() {
        SimulatedGroup cluster = SimulatedGroup.running(5, 1, LogSizes.DEFAULT);
        cluster.leader().disk.setSyncUs(450 * MS);
        cluster.extraDelayUs.put(cluster.followers().get(0).name, 200 * MS);
        for (int entry = 0; entry < 500; entry++) {
            assertThat(commitOne(cluster)).isLessThan(2 * MS);
        }
    }

    @Test
    void anEntryDoesNotWaitForTheAnswerToTheOneBefore() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 2, LogSizes.DEFAULT);
        cluster.hosts.forEach(host -> cluster.extraDelayUs.put(host.name, 10 * MS));
        int before = cluster.history().size();
        cluster.load(5 * MS, MS, 50);
        cluster.run(22 * MS);
        assertThat(cluster.history().size()).isEqualTo(before + 5);
    }

    @Test
    void anEntryCostsTwoMessagesForEachFollowerAndAnIdleGroupNone() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 3, LogSizes.DEFAULT);
        long before = cluster.groupMessages;
        cluster.load(1_000 * MS, 5 * MS, 50);
        assertThat(cluster.groupMessages - before).isLessThanOrEqualTo(2 * 2 * 200 + 4);
        cluster.run(200 * MS);
        before = cluster.groupMessages;
        cluster.run(10_000 * MS);
        assertThat(cluster.groupMessages).isEqualTo(before);
    }

    @Test
    void aBurstIsNeverRefused() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 4, SimulatedGroup.SMALL);
        int expected = cluster.history().size() + 5_000;
        for (int entry = 0; entry < 5_000; entry++) {
            cluster.propose(GROUP, 20);
        }
        cluster.await("the burst", 5_000 * MS, () -> cluster.history().size() == expected);
        assertThat(cluster.history().leaders).hasSize(1);
    }

    @Test
    void largeEntriesAndSnapshotsTravelInSmallMessages() {
        SimulatedGroup cluster = new SimulatedGroup(3, 5, LogSizes.DEFAULT);
        cluster.snapshotBytes = 5 << 20;
        cluster.hosts.forEach(Host::start);
        cluster.settle();
        // After one alone, the leader may have taken no snapshot that drops an entry.
        for (int entry = 0; entry < 2; entry++) {
            cluster.propose(GROUP, 20 << 20);
            cluster.settle();
        }
        Host wiped = cluster.followers().get(0);
        wiped.wipe();
        wiped.start();
        cluster.settle();
        assertThat(wiped.machine().restores).isEqualTo(1);
        assertThat(cluster.largestMessageBytes).isLessThan(600_000);
        assertThat(cluster.history().leaders).hasSize(1);
    }

    @Test
    void aLogThatShrankIsRepairedByTheSameLeaderInAFewRoundTrips() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 6, LogSizes.DEFAULT);
        Host follower = cluster.followers().get(0);
        SimulatedDisk old = follower.disk.copy();
        cluster.load(1_000 * MS, 200, 50);
        cluster.settle();
        follower.kill();
        follower.disk = old;
        follower.start();
        long before = cluster.messages;
        cluster.await(
                "repair",
                200 * MS,
                () -> follower.machine().count == cluster.history().size());
        assertThat(cluster.messages - before).isLessThan(40);
        assertThat(cluster.history().leaders).hasSize(1);
    }

    @Test
    void badMessagesChangeNothing() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 7, SimulatedGroup.SMALL);
        Host target = cluster.leader();
        Append noVoters = Append.newBuilder()
                .addEntries(Entry.newBuilder().setMembers(Members.getDefaultInstance()))
                .build();
        for (byte[] bad : List.of(
                new byte[0],
                new byte[] {-1, -1, 3},
                Messages.inTerm(50).build().toByteArray(),
                Messages.inTerm(50).setAppend(noVoters).build().toByteArray(),
                Messages.inTerm(50)
                        .setVersion(2)
                        .setAppend(Append.getDefaultInstance())
                        .build()
                        .toByteArray())) {
            target.deliver("coordinator-2", "raft/b01", bad);
        }
        target.deliver("b01/c01/gw", "raft/b01", Messages.refusal(50));
        cluster.settle();
        assertThat(target.fatals).isEmpty();
        assertThat(target.member().term()).isEqualTo(1);
    }

    private static long commitOne(SimulatedGroup cluster) {
        int before = cluster.history().size();
        cluster.propose(GROUP, 100);
        return cluster.await("a commit", 1_000 * MS, () -> cluster.history().size() > before);
    }
}
