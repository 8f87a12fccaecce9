package org.rouse.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.replication.SimulatedGroup.MS;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All times are on the virtual clock. */
class LeadershipTest {
    @ParameterizedTest
    @CsvSource({"3,kill", "5,kill", "5,pause", "5,isolate"})
    void aLostLeaderIsReplacedPromptly(int members, String fault) {
        long[] tookUs = new long[Integer.getInteger("failovers", 60)];
        for (int seed = 0; seed < tookUs.length; seed++) {
            SimulatedGroup cluster = SimulatedGroup.running(members, seed, SimulatedGroup.SMALL);
            cluster.load(cluster.random.nextLong(100 * MS), 2 * MS, 50);
            Host old = cluster.leader();
            switch (fault) {
                case "kill" -> old.kill();
                case "pause" -> old.pause();
                default -> cluster.isolate(old);
            }
            tookUs[seed] = cluster.await("a new leader", 1_500 * MS, () -> cluster.findLeader()
                    .filter(host -> !host.equals(old))
                    .isPresent());
        }
        Arrays.sort(tookUs);
        if (System.getProperty("failovers") != null) {
            System.out.printf(
                    "%d members, %s: p50 %d, p99 %d, max %d ms%n",
                    members,
                    fault,
                    tookUs[tookUs.length / 2] / MS,
                    tookUs[tookUs.length * 99 / 100] / MS,
                    tookUs[tookUs.length - 1] / MS);
        }
        assertThat(tookUs[tookUs.length * 9 / 10]).isLessThan((fault.equals("kill") ? 200 : 700) * MS);
    }

    @Test
    void aMemberThatLearnsLateOfTheLeadersDeathAnswersTheTrialThatItRefused() {
        for (int seed = 0; seed < 20; seed++) {
            SimulatedGroup cluster = SimulatedGroup.running(3, seed, SimulatedGroup.SMALL);
            cluster.load(50 * MS, 2 * MS, 50);
            Host old = cluster.leader();
            cluster.cut(cluster.followers().get(seed % 2), old);
            old.kill();
            cluster.run(60 * MS);

            cluster.reconnect();

            cluster.await("a new leader", 20 * MS, () -> cluster.findLeader().isPresent());
        }
    }

    @Test
    void aLeaderThatHearsNobodyStepsDownWithinASecond() {
        SimulatedGroup cluster = SimulatedGroup.running(5, 1, SimulatedGroup.SMALL);
        Host deaf = cluster.leader();
        cluster.hosts.forEach(other -> cluster.cut(other, deaf));
        cluster.run(1_000 * MS);
        assertThat(deaf.machine().leadingTerm).isZero();
        cluster.run(500 * MS);
        assertThat(cluster.leader()).isNotSameAs(deaf);
    }

    @Test
    void longTasksOnAnyMembersCauseNoElection() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 1, SimulatedGroup.SMALL);
        Host leader = cluster.leader();
        long term = leader.member().term();
        for (List<Host> busy : List.of(List.of(leader), cluster.followers(), cluster.hosts)) {
            busy.forEach(Host::holdUp);
            cluster.run(3_000 * MS);
            busy.forEach(Host::resume);
            cluster.settle();
        }
        assertThat(leader.machine().leadingTerm).isEqualTo(term);
    }

    @Test
    void aLeaderWhoseLoopHangsIsReplaced() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 1, SimulatedGroup.SMALL);
        cluster.leader().holdUp();
        cluster.await("another leader", 6_000 * MS, () -> cluster.findLeader().isPresent());
    }

    @Test
    void shortPausesClockJumpsSnapshotsAndACutOffFollowerCauseNoElection() {
        SimulatedGroup cluster = SimulatedGroup.running(5, 2, SimulatedGroup.SMALL);
        long term = cluster.leader().member().term();
        cluster.isolate(cluster.followers().get(0));
        for (int round = 0; round < 100; round++) {
            Host host = cluster.hosts.get(cluster.random.nextInt(5));
            host.wallSkewUs = cluster.random.nextLong(-3_600_000 * MS, 3_600_000 * MS);
            host.pause();
            cluster.run(200 * MS);
            host.resume();
            cluster.load(cluster.random.nextLong(200 * MS), 5 * MS, 200);
        }
        cluster.reconnect();
        cluster.settle();
        assertThat(cluster.hosts).allMatch(host -> host.member().term() == term);
    }

    @Test
    void theNewestLogWinsEvenIfItsTermIsBehind() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 3, SimulatedGroup.SMALL);
        Host leader = cluster.leader();
        Host newest = cluster.followers().get(0);
        Host stale = cluster.followers().get(1);
        cluster.cut(leader, stale);
        cluster.load(50 * MS, MS, 50);
        leader.kill();
        cluster.cut(stale, newest);
        stale.deliver(leader.name, "raft/b01", Messages.refusal(9));
        cluster.run(1_000 * MS);
        assertThat(stale.member().term()).isEqualTo(9);
        cluster.reconnect();
        cluster.settle();
        assertThat(cluster.leader()).isSameAs(newest);
    }

    @Test
    void aGroupWhoseDisksAreAllSlowStillElectsALeader() {
        SimulatedGroup cluster = SimulatedGroup.running(5, 4, SimulatedGroup.SMALL);
        cluster.hosts.forEach(host -> host.disk.setSyncUs(450 * MS));
        cluster.leader().kill();
        cluster.settle();
        long term = cluster.leader().member().term();
        cluster.load(5_000 * MS, 20 * MS, 50);
        assertThat(cluster.leader().member().term()).isEqualTo(term);
    }

    @Test
    void leadershipIsHandedOverUnderLoadInMilliseconds() {
        SimulatedGroup cluster = SimulatedGroup.running(5, 5, SimulatedGroup.SMALL);
        Host next = cluster.followers().get(2);
        cluster.load(20 * MS, 200, 50);
        cluster.leader().member().transferLeadership(next.name);
        cluster.load(10 * MS, 200, 50);
        assertThat(cluster.leader()).isSameAs(next);
    }

    @Test
    void aLeaderThatReadsNoAcknowledgementsCanStillAbdicateAndLosesNoEntry() {
        SimulatedGroup cluster = SimulatedGroup.running(5, 5, SimulatedGroup.SMALL);
        Host deaf = cluster.leader();
        Host next = cluster.followers().get(2);
        int applied = cluster.history().size();
        cluster.hosts.forEach(other -> cluster.cut(other, deaf));
        cluster.load(20 * MS, MS, 50);
        deaf.member().abdicate(next.name);
        cluster.run(20 * MS);
        assertThat(next.machine().leadingTerm).isPositive();
        assertThat(cluster.history().size()).isEqualTo(applied + 20);
    }

    @Test
    void aProposalForAnEarlierTermIsIgnored() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 6, SimulatedGroup.SMALL);
        int applied = cluster.history().size();
        Member leader = cluster.leader().member();
        leader.propose(leader.term() - 1, new byte[16]);
        cluster.run(200 * MS);
        assertThat(cluster.history().size()).isEqualTo(applied);
    }

    @Test
    void aGroupMovesToOtherMembersAndBack() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 7, SimulatedGroup.SMALL);
        List<Host> added = List.of(cluster.addHost(), cluster.addHost(), cluster.addHost());
        added.forEach(Host::start);
        move(cluster, added.stream().map(host -> host.name).toList());
        for (Host founder : cluster.hosts.subList(0, 3)) {
            founder.member().remove();
            cluster.run(10 * MS);
            founder.restart();
        }
        cluster.run(3_000 * MS);
        assertThat(added).contains(cluster.leader());
        move(cluster, cluster.founders);
    }

    @Test
    void fourVotersCommitNothingOnTwoDisks() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 8, SimulatedGroup.SMALL);
        cluster.addHost().start();
        move(cluster, cluster.hosts.stream().map(host -> host.name).toList());
        cluster.followers().subList(0, 2).forEach(Host::kill);
        int applied = cluster.history().size();
        cluster.load(300 * MS, MS, 50);
        assertThat(cluster.history().size()).isEqualTo(applied);
    }

    @Test
    void aFenceNeverFallsAndOutlivesSnapshotsAndRestarts() {
        SimulatedGroup cluster = SimulatedGroup.running(3, 9, SimulatedGroup.SMALL);
        cluster.leader().member().raiseFence(7);
        cluster.leader().member().raiseFence(5);
        cluster.load(3_000 * MS, MS, 200);
        cluster.hosts.forEach(Host::kill);
        cluster.hosts.forEach(Host::start);
        cluster.settle();
        assertThat(cluster.hosts).allMatch(host -> host.member().fence() == 7);
    }

    @Test
    void aNewcomerThatIsDownNeverBecomesAVoter() {
        SimulatedGroup cluster = SimulatedGroup.running(1, 9, SimulatedGroup.SMALL);
        cluster.leader().member().changeMembers(List.of("coordinator-1", "coordinator-2"));
        cluster.run(2_000 * MS);
        cluster.settle();
        assertThat(cluster.leader().member().members()).containsExactly("coordinator-1");
    }

    @Test
    void aRecoveryEndsSoonThoughThreeMessagesInTenAreLost() {
        for (int seed = 0; seed < 60; seed++) {
            SimulatedGroup cluster = SimulatedGroup.running(3, seed, SimulatedGroup.SMALL);
            cluster.hosts.forEach(Host::kill);
            cluster.loss = 0.3;
            cluster.hosts.forEach(Host::start);

            long tookUs = cluster.await(
                    "a leader", 120_000 * MS, () -> cluster.findLeader().isPresent());

            assertThat(tookUs).as("seed %d", seed).isLessThan(30_000 * MS);
        }
    }

    private static void move(SimulatedGroup cluster, List<String> voters) {
        for (int round = 0; round < 30; round++) {
            cluster.findLeader().ifPresent(leader -> leader.member().changeMembers(voters));
            cluster.load(100 * MS, 2 * MS, 50);
        }
        cluster.settle();
        assertThat(cluster.leader().member().members()).containsExactlyInAnyOrderElementsOf(voters);
    }
}
