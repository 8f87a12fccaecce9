package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rouse.coordinator.TestCluster.SECOND_US;
import static org.rouse.coordinator.TestCluster.name;
import static org.rouse.coordinator.TestCluster.number;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;

class ClusterTest {
    @Test
    void aLoneNodeCommitsAndHasNothingToHandOver() {
        TestCluster cluster = started(1, 1, 2);

        assertCommits(cluster, 1, "b2", "k");
        cluster.await(cluster.node(1).handOver());
    }

    @Test
    void anyNodeReachesAnyShardAndNoLeaderMovesWithoutACause() {
        TestCluster cluster = started(5, 3, 10);
        List<Long> terms = terms(cluster);

        for (int via = 1; via <= 5; via++) {
            for (String building : cluster.node(via).buildings()) {
                assertCommits(cluster, via, building, "k" + via);
            }
        }
        cluster.clock.advance(30 * SECOND_US);

        assertThat(terms(cluster)).isEqualTo(terms);
        assertThat(cluster.status(1).coordinators())
                .allMatch(node -> node.up() && node.replicas() == 6 && node.leads() == 2);
        assertThat(cluster.await(cluster.submit(1, "b11", "k", "put b11/notes (1)"))
                        .getNotFound())
                .contains("no building");
    }

    @Test
    void aRequestFollowsTheLeadershipWhenTheLeaderDies() {
        TestCluster cluster = started(5, 3, 1);
        cluster.kill(leader(cluster, "b1"));
        long killedUs = cluster.clock.nowUs();

        assertCommits(cluster, 5, "b1", "k");

        assertThat(cluster.clock.nowUs() - killedUs).isLessThan(2 * SECOND_US);
    }

    @Test
    void aRequestMayWaitLongForATupleThoughItsMessagesAreLost() {
        TestCluster cluster = started(3, 3, 1);
        cluster.loses = mailbox -> mailbox.startsWith("calls/");
        CompletableFuture<ShardReply> taking = cluster.submit(2, "b1", "take", "get b1/notes (1)");
        cluster.clock.advance(SECOND_US);
        cluster.loses = mailbox -> false;
        cluster.clock.advance(6 * SECOND_US);
        assertThat(taking).isNotDone();

        assertCommits(cluster, 3, "b1", "give");

        assertThat(cluster.await(taking).getAnswer().getDecision().getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void withoutAMajorityARequestIsAnsweredUnavailable() {
        TestCluster cluster = started(3, 3, 1);
        cluster.kill(1);
        cluster.kill(2);
        long killedUs = cluster.clock.nowUs();

        ShardReply reply = cluster.await(cluster.submit(3, "b1", "k", "put b1/notes (1)"));

        assertThat(reply.getUnavailable()).contains("no leader");
        assertThat(cluster.clock.nowUs() - killedUs).isLessThan(4 * SECOND_US);
        assertThat(cluster.status(3).catalogLeader()).isNull();
        assertThat(cluster.status(3).coordinators())
                .extracting(ClusterStatus.Node::up)
                .containsExactly(false, false, true);
    }

    @Test
    void shardsRestartAndCommitWhileTheCatalogHasNoLeader() {
        TestCluster cluster = started(3, 3, 3);
        assertCommits(cluster, 1, "b2", "before");
        cluster.loses = mailbox -> mailbox.contains("catalog");

        List.of(1, 2, 3).forEach(cluster::kill);
        List.of(1, 2, 3).forEach(cluster::start);
        cluster.clock.advance(2 * SECOND_US);

        assertCommits(cluster, 3, "b2", "after");
        assertThat(notes(cluster, 3, "b2")).isEqualTo(2);
        assertThat(cluster.status(1).catalogLeader()).isNull();
    }

    @Test
    void aWipedNodeGetsItsReplicasAndThenItsLeadershipsBack() {
        TestCluster cluster = started(3, 3, 6);
        cluster.kill(2);
        cluster.disk(2).wipe();
        cluster.clock.advance(3 * SECOND_US);

        cluster.start(2);
        cluster.clock.advance(15 * SECOND_US);

        assertThat(cluster.status(2).coordinators()).allMatch(node -> node.leads() == 2);
    }

    @Test
    void aNodeThatHandsOverLeadsNothingAndFailsNoRequest() {
        TestCluster cluster = started(3, 3, 6);

        CompletableFuture<Void> handing = cluster.node(1).handOver();
        for (int key = 0; !handing.isDone(); key++) {
            assertCommits(cluster, 1, "b1", "k" + key);
        }
        handing.join();
        cluster.clock.advance(15 * SECOND_US);

        assertThat(cluster.status(2).coordinators().get(0).leads()).isZero();
        assertThat(cluster.status(2).catalogLeader()).isIn(name(2), name(3));
    }

    @Test
    void threeReplicasGrowToFiveAndShrinkAgainWhileTheShardsCommit() {
        TestCluster cluster = started(3, 3, 4);
        assertCommits(cluster, 1, "b1", "three");
        assertThatThrownBy(() -> cluster.await(cluster.node(1).setReplicas(5, "admin")))
                .hasMessageContaining("add more first");
        for (int number = 4; number <= 5; number++) {
            cluster.start(number);
            cluster.await(cluster.node(1).addCoordinator(name(number), "admin"));
        }

        cluster.await(cluster.node(1).setReplicas(5, "admin"));
        assertCommits(cluster, 2, "b1", "growing");
        cluster.runUntil(() -> cluster.status(1).margin().failuresToSpare() == 2, 30);
        cluster.kill(1);
        cluster.kill(2);
        assertCommits(cluster, 5, "b1", "five");

        cluster.start(1);
        cluster.start(2);
        cluster.await(cluster.node(3).setReplicas(3, "admin"));
        cluster.runUntil(
                () -> cluster.status(3).buildings().stream()
                        .allMatch(building -> building.members().size() == 3),
                30);
        assertThat(cluster.status(3).margin().replicas()).isEqualTo(3);
        assertThat(notes(cluster, 4, "b1")).isEqualTo(3);
    }

    @Test
    void statusCountsTheFailuresToSpareAndSaysWhoMayBeRestarted() {
        TestCluster cluster = started(5, 5, 3);
        cluster.clock.advance(SECOND_US);
        assertThat(cluster.status(3).margin().failuresToSpare()).isEqualTo(2);

        cluster.kill(1);
        cluster.clock.advance(2 * SECOND_US);
        assertThat(cluster.status(3).margin().failuresToSpare()).isOne();
        assertThat(cluster.status(3).margin().safeToRestart()).hasSize(5);

        cluster.kill(2);
        cluster.losesTo = (node, mailbox) -> node.equals(name(2)) && mailbox.startsWith("raft/");
        cluster.start(2);
        cluster.clock.advance(2 * SECOND_US);
        assertThat(cluster.status(3).coordinators().get(1).up()).isTrue();
        assertThat(cluster.status(3).margin().failuresToSpare()).isZero();
        assertThat(cluster.status(3).margin().safeToRestart()).containsExactly(name(1), name(2));

        cluster.kill(4);
        cluster.clock.advance(3 * SECOND_US);
        assertThat(cluster.status(3).margin().safeToRestart()).isEmpty();
    }

    @Test
    void twoBusyBuildingsStopSharingALeadersNodeAfterAMinute() {
        TestCluster cluster = started(3, 3, 6);
        int first = leader(cluster, "b1");
        String other = cluster.node(1).buildings().stream()
                .filter(building -> !building.equals("b1") && leader(cluster, building) == first)
                .findFirst()
                .orElseThrow();
        String lines = "put %1$s/notes (\"" + "x".repeat(4_000) + "\")\nget %1$s/notes (_)";

        for (int tenth = 0; tenth < 900; tenth++) {
            for (String building : List.of("b1", other)) {
                var unused = cluster.submit(1, building, "k" + tenth, lines.formatted(building));
            }
            cluster.clock.advance(SECOND_US / 10);
            if (tenth == 500) {
                assertThat(leader(cluster, other)).isEqualTo(leader(cluster, "b1"));
            }
        }

        assertThat(leader(cluster, other)).isNotEqualTo(leader(cluster, "b1"));
    }

    @Test
    void everyFounderCanBeReplacedWithNothingLost() {
        TestCluster cluster = started(3, 3, 6);
        cluster.node(1).buildings().forEach(building -> assertCommits(cluster, 1, building, "k"));

        for (int added = 4; added <= 6; added++) {
            cluster.start(added);
            cluster.await(cluster.node(1).addCoordinator(name(added), "admin"));
        }
        cluster.clock.advance(30 * SECOND_US);
        assertThat(cluster.status(4).coordinators()).allMatch(node -> node.replicas() == 3 && node.leads() == 1);
        cluster.kill(3);
        for (int removed = 3; removed >= 1; removed--) {
            cluster.await(cluster.node(4).removeCoordinator(name(removed), "admin"));
        }
        cluster.runUntil(() -> cluster.status(4).coordinators().size() == 3, 60);
        List.of(1, 2, 4, 5, 6).forEach(cluster::kill);
        List.of(4, 5, 6).forEach(cluster::start);
        cluster.clock.advance(15 * SECOND_US);

        assertThat(cluster.status(5).coordinators()).allMatch(node -> node.replicas() == 6 && node.leads() == 2);
        cluster.node(6).buildings().forEach(building -> assertThat(notes(cluster, 6, building))
                .isEqualTo(1));
        assertThat(cluster.await(cluster.node(6).apply(Sites.of(7, ""), "ann", ""))
                        .version())
                .isEqualTo(2);
    }

    @Test
    void aRemovedFounderCanBeAddedAgain() {
        TestCluster cluster = started(4, 3, 4);
        cluster.await(cluster.node(2).removeCoordinator(name(1), "admin"));
        cluster.runUntil(() -> cluster.status(2).coordinators().size() == 3, 60);

        cluster.await(cluster.node(2).addCoordinator(name(1), "admin"));
        cluster.clock.advance(30 * SECOND_US);

        assertThat(cluster.status(1).coordinators()).allMatch(node -> node.replicas() == 3 && node.leads() == 1);
    }

    @Test
    void anOperatorCanForceAShardThatWaitsForLostMembers() {
        TestCluster cluster = started(3, 3, 1);
        assertCommits(cluster, 1, "b1", "k");
        List.of(1, 2, 3).forEach(cluster::kill);
        cluster.start(1);
        cluster.clock.advance(5 * SECOND_US);
        assertThat(cluster.status(1).buildings().get(0).waitingFor()).contains("no leader");

        assertThat(cluster.await(cluster.node(1).forceRecovery())).containsExactly("(catalog)", "b1");

        assertThat(cluster.await(cluster.submit(1, "b1", "early", "put b1/notes (1)"))
                        .getUnavailable())
                .contains("recovery was forced");
        RecoveryOrders repairs = new RecoveryOrders(cluster.node(1));
        cluster.await(repairs.compare(List.of("b1"), true))
                .forEach((building, found) ->
                        cluster.await(repairs.resume(building, found.getPause().getEpoch(), "admin")));
        assertCommits(cluster, 1, "b1", "after");
        assertThat(notes(cluster, 1, "b1")).isEqualTo(2);
    }

    @Test
    void aChangeOfLeaderDoesNotRestartADeadline() {
        TestCluster cluster = started(3, 3, 1);
        int leader = leader(cluster, "b1");
        CompletableFuture<ShardReply> waiting = cluster.submit(leader % 3 + 1, "b1", "k", "get b1/notes (7)");
        cluster.clock.advance(4 * SECOND_US);
        cluster.await(cluster.node(leader).handOver());

        cluster.runUntil(waiting::isDone, 7);

        assertThat(waiting.join().getAnswer().getDecision().getOutcome()).isEqualTo(Outcome.ABORTED);
    }

    /** Such a node deletes its replica, so a shard that went on to make it a voter would count on one that is gone. */
    @Test
    void aShardStopsCourtingANewcomerWhoseMoveWasCalledOff() {
        TestCluster cluster = started(3, 3, 1);
        int leader = leader(cluster, "b1");
        String follower = name(leader % 3 + 1);
        List<String> sentToNewcomer = new ArrayList<>();
        cluster.losesTo =
                (node, mailbox) -> node.equals(name(4)) && mailbox.equals("raft/b1") && sentToNewcomer.add(mailbox);
        cluster.start(4);
        cluster.await(cluster.node(leader).addCoordinator(name(4), "admin"));
        cluster.await(cluster.node(leader).removeCoordinator(follower, "admin"));
        cluster.runUntil(() -> !sentToNewcomer.isEmpty(), 5);

        cluster.await(cluster.node(leader).addCoordinator(follower, "admin"));
        cluster.await(cluster.node(leader).removeCoordinator(name(4), "admin"));
        cluster.runUntil(() -> !cluster.node(leader).membersOf("b1").contains(name(4)), 5);
        sentToNewcomer.clear();
        cluster.clock.advance(2 * SECOND_US);

        assertThat(sentToNewcomer).isEmpty();
    }

    /** The newcomer deletes its replica once it hears, and one more failure would then leave no majority. */
    @Test
    void aLeaderWithAnOldDirectoryDoesNotCarryOutAMoveThatWasCalledOff() {
        TestCluster cluster = started(3, 3, 1);
        int first = leader(cluster, "b1");
        String follower = name(first % 3 + 1);
        String heir = name((first + 1) % 3 + 1);
        String newcomer = name(4);
        Set<String> unreplicated = new HashSet<>(Set.of(newcomer));
        Set<String> uninformed = new HashSet<>();
        cluster.losesTo = (node, mailbox) -> switch (mailbox) {
            case "raft/b1" -> unreplicated.contains(node);
            case "raft/(catalog)" -> uninformed.contains(node) || node.equals(newcomer);
            default -> mailbox.equals("peers") && uninformed.contains(node);
        };
        cluster.start(4);
        cluster.await(cluster.node(first).addCoordinator(newcomer, "admin"));
        cluster.await(cluster.node(first).removeCoordinator(follower, "admin"));

        uninformed.addAll(List.of(heir, newcomer));
        CompletableFuture<Void> unusedAdding = cluster.node(first).addCoordinator(follower, "admin");
        CompletableFuture<Void> unusedRemoving = cluster.node(first).removeCoordinator(newcomer, "admin");
        cluster.runUntil(() -> !cluster.node(first).membersOf("b1").contains(newcomer), 5);
        assertThat(cluster.node(number(heir)).membersOf("b1")).contains(newcomer);

        unreplicated.add(follower);
        cluster.clock.advance(SECOND_US);
        CompletableFuture<Void> unusedHanding = cluster.node(first).handOver();
        cluster.runUntil(() -> name(leader(cluster, "b1")).equals(heir), 5);
        unreplicated.clear();
        cluster.clock.advance(3 * SECOND_US);

        uninformed.remove(newcomer);
        cluster.runUntil(() -> !cluster.node(4).membersOf("b1").contains(newcomer), 5);
        cluster.kill(first);
        uninformed.clear();
        cluster.clock.advance(2 * SECOND_US);
        assertCommits(cluster, number(heir), "b1", "k");
    }

    @Test
    void aLeaderWhoseOwnLoopHangsGivesUpOfficeAndGetsItBackOnlyOnceThatRunsAgain() {
        TestCluster cluster = withSpareLoops();
        int first = leader(cluster, "b1");
        long term = terms(cluster).get(0);
        cluster.spareLoop(first).hang();
        cluster.runUntil(() -> leader(cluster, "b1") != first, 6);
        assertCommits(cluster, first, "b1", "k");
        cluster.clock.advance(60 * SECOND_US);
        assertThat(terms(cluster)).containsExactly(term + 1);

        cluster.spareLoop(first).resume();
        cluster.runUntil(() -> leader(cluster, "b1") == first, 20);
        assertCommits(cluster, first, "b1", "later");
        assertThat(notes(cluster, first, "b1")).isEqualTo(2);
    }

    @Test
    void aLeaderWhoseOwnLoopIsBehindForWantOfAProcessorHandsOver() {
        TestCluster cluster = withSpareLoops();
        int first = leader(cluster, "b1");
        cluster.spareLoop(first).starved = true;
        cluster.spareLoop(first).lagUs = 30_000;
        cluster.runUntil(() -> leader(cluster, "b1") != first, 2);
    }

    @Test
    void aLeaderThatIsALittleShortOfAProcessorHandsOverOnlyIfThatLasts() {
        TestCluster cluster = withSpareLoops();
        int first = leader(cluster, "b1");
        cluster.spareLoop(first).starved = true;
        cluster.spareLoop(first).lagUs = 15_000;
        cluster.clock.advance(4 * SECOND_US);
        assertThat(leader(cluster, "b1")).isEqualTo(first);
        cluster.runUntil(() -> leader(cluster, "b1") != first, 3);
    }

    @Test
    void starvationThatGoesRoundTheNodesDoesNotLeaveMostOfThemResting() {
        TestCluster cluster = withSpareLoops();
        int preferred = leader(cluster, "b1");
        for (int turn = 0; turn < 2; turn++) {
            int starved = leader(cluster, "b1");
            SpareLoop own = cluster.spareLoop(starved);
            own.starved = true;
            own.lagUs = 30_000;
            cluster.runUntil(() -> leader(cluster, "b1") != starved, 2);
            own.starved = false;
            own.lagUs = 0;
            cluster.clock.advance(SECOND_US);
        }
        cluster.runUntil(() -> leader(cluster, "b1") == preferred, 20);
    }

    @Test
    void aStarvedLeaderHandsOverToANodeThatIsOnlyResting() {
        TestCluster cluster = withSpareLoops();
        int rested = leader(cluster, "b1");
        cluster.spareLoop(rested).starved = true;
        cluster.spareLoop(rested).lagUs = 30_000;
        cluster.runUntil(() -> leader(cluster, "b1") != rested, 2);
        cluster.spareLoop(rested).starved = false;
        cluster.spareLoop(rested).lagUs = 0;
        cluster.clock.advance(6 * SECOND_US);

        int starved = leader(cluster, "b1");
        int lagging = 6 - rested - starved;
        cluster.spareLoop(lagging).lagUs = 7_000;
        cluster.clock.advance(SECOND_US);
        cluster.spareLoop(starved).starved = true;
        cluster.spareLoop(starved).lagUs = 30_000;
        cluster.runUntil(() -> leader(cluster, "b1") != starved, 3);
    }

    @Test
    void aLeaderWhoseOwnLoopIsFarBehindOrHeldUpForSecondsKeepsOffice() {
        TestCluster cluster = withSpareLoops();
        int first = leader(cluster, "b1");
        SpareLoop own = cluster.spareLoop(first);
        own.hang();
        cluster.clock.advance(4 * SECOND_US);
        own.resume();
        for (int second = 0; second < 20; second++) {
            own.lagUs = second * SECOND_US;
            cluster.clock.advance(SECOND_US);
            assertThat(leader(cluster, "b1")).isEqualTo(first);
        }
    }

    @Test
    void aPauseOfTheWholeProcessIsNotTakenForAHungLeader() {
        TestCluster cluster = withSpareLoops();
        List<Long> terms = terms(cluster);
        SpareLoop own = cluster.spareLoop(leader(cluster, "b1"));
        own.hang();
        cluster.clock.advance(SECOND_US / 2);
        cluster.skippedUs += 10 * SECOND_US;
        cluster.clock.advance(SECOND_US / 2);
        own.resume();
        cluster.clock.advance(SECOND_US);
        assertThat(terms(cluster)).isEqualTo(terms);
    }

    private static TestCluster withSpareLoops() {
        TestCluster cluster = new TestCluster(3, 3, true);
        cluster.await(cluster.node(1).apply(Sites.of(1, ""), "ann", "a test"));
        return cluster;
    }

    private static TestCluster started(int coordinators, int replicas, int buildings) {
        TestCluster cluster = new TestCluster(coordinators, replicas);
        cluster.await(cluster.node(1).apply(Sites.of(buildings, ""), "ann", "a test"));
        return cluster;
    }

    private static int leader(TestCluster cluster, String building) {
        return number(Objects.requireNonNull(cluster.node(1).leaderOf(building)));
    }

    private static List<Long> terms(TestCluster cluster) {
        return cluster.status(1).buildings().stream()
                .map(building -> Objects.requireNonNull(building.status()).getTerm())
                .toList();
    }

    private static long notes(TestCluster cluster, int via, String building) {
        ReadBag.Builder read = ReadBag.newBuilder().setBag(building + "/notes").setLimit(10);
        return cluster.await(
                        cluster.send(via, building, ShardRequest.newBuilder().setRead(read)))
                .getContents()
                .getBags(0)
                .getSize();
    }

    private static void assertCommits(TestCluster cluster, int via, String building, String key) {
        ShardReply reply = cluster.await(cluster.submit(via, building, key, "put " + building + "/notes (1)"));
        assertThat(reply.getAnswer().getDecision().getOutcome()).as("%s", reply).isEqualTo(Outcome.COMMITTED);
    }
}
