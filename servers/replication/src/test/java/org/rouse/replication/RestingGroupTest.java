package org.rouse.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.replication.SimulatedGroup.GROUP;
import static org.rouse.replication.SimulatedGroup.MS;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing is proposed in these groups, so only their nodes' beats can tell the members of a fault. */
class RestingGroupTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fiftyGroupsSendNoMoreThanOne(boolean withADeadNode) {
        assertThat(messagesInTenSeconds(50, withADeadNode)).isEqualTo(messagesInTenSeconds(1, withADeadNode));
    }

    @ParameterizedTest
    @CsvSource({"kill,150", "pause,700", "isolate,700", "restart,700", "wipe,700", "stop,700", "hang,6500"})
    void aLostLeaderIsReplaced(String fault, int withinMs) {
        for (int seed = 0; seed < 20; seed++) {
            SimulatedGroup cluster = resting(seed % 2 == 0 ? 3 : 5, seed);
            Host old = cluster.leader();
            long term = old.member().term();
            switch (fault) {
                case "kill" -> old.kill();
                case "pause" -> old.pause();
                case "isolate" -> cluster.isolate(old);
                case "restart" -> old.restart();
                case "stop" -> old.member().stop();
                case "hang" -> old.holdUp();
                default -> {
                    old.wipe();
                    old.start();
                }
            }
            cluster.await("a new leader", withinMs * MS, () -> cluster.findLeader()
                    .filter(host -> host.machine().leadingTerm > term)
                    .isPresent());
        }
    }

    @Test
    void aLeaderThatIsCutOffStepsDownWithinASecond() {
        SimulatedGroup cluster = resting(5, 1);
        Host old = cluster.leader();
        cluster.isolate(old);
        cluster.run(1_000 * MS);

        assertThat(old.machine().leadingTerm).isZero();
    }

    @Test
    void aLeaderThatSleptThroughItsDeposalCommitsNothing() {
        SimulatedGroup cluster = resting(3, 1);
        Host old = cluster.leader();
        old.pause();
        cluster.isolate(old);
        cluster.run(5_000 * MS);
        int applied = cluster.history().size();

        old.machine().propose(old.member(), 10);
        cluster.reconnect();
        old.resume();
        cluster.run(500 * MS);

        assertThat(cluster.history().size()).isEqualTo(applied);
        assertThat(old.machine().leadingTerm).isZero();
    }

    @Test
    void aFollowerThatIsEmptiedBetweenTwoBeatsIsFilledAgain() {
        SimulatedGroup cluster = resting(3, 1);
        Host follower = cluster.followers().get(0);
        follower.wipe();
        follower.start();
        cluster.run(350 * MS);

        assertThat(follower.member().status().role()).isEqualTo(MemberStatus.Role.FOLLOWER);
        assertThat(follower.machine().digest).isEqualTo(cluster.history(GROUP).digest());
    }

    private static SimulatedGroup resting(int members, int seed) {
        SimulatedGroup cluster = SimulatedGroup.running(members, seed, SimulatedGroup.SMALL);
        cluster.run(3_000 * MS + cluster.random.nextLong(100 * MS));
        return cluster;
    }

    private static long messagesInTenSeconds(int groups, boolean withADeadNode) {
        SimulatedGroup cluster = new SimulatedGroup(3, 1, SimulatedGroup.SMALL);
        for (int group = 1; group < groups; group++) {
            cluster.histories.put("g" + group, new AppliedHistory());
        }
        cluster.hosts.forEach(Host::start);
        cluster.settle();
        if (withADeadNode) {
            cluster.hosts.get(0).kill();
        }
        cluster.run(3_000 * MS);
        long before = cluster.messages;
        cluster.run(10_000 * MS);
        return cluster.messages - before;
    }
}
