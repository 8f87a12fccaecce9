package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.TestCluster.SECOND_US;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;

class AuditTrailTest {
    /** Of about 200 KB each, so that the log is cut and a new disk starts from a snapshot. */
    private static final int LARGE_DECISIONS = 130;

    private final TestCluster cluster = new TestCluster(3, 3);
    private final List<String> keys = new ArrayList<>();
    private long missed;

    AuditTrailTest() {
        cluster.await(cluster.node(1).apply(Sites.of(1, ""), "ann", "a test"));
    }

    @Test
    void aLeaderWithANewDiskAnswersFromTheOthersAtOnce() {
        decideMany();
        int leader = leader();
        cluster.loses = mailbox -> mailbox.startsWith("history/");
        replaceDisk(leader);
        cluster.runUntil(() -> leader() == leader, 60);
        recalled();
        assertThat(missed).as("while no other member answers").isPositive();

        cluster.loses = mailbox -> false;
        assertThat(recalled()).isEqualTo(keys);
        assertThat(missed).isZero();
    }

    @Test
    void nothingIsLostWhenEveryDiskIsReplacedInTurn() {
        decideMany();
        for (int node = 1; node <= 3; node++) {
            replaceDisk(node);
            cluster.clock.advance(10 * SECOND_US);
        }

        assertThat(recalled()).isEqualTo(keys);
        assertThat(missed).isZero();
    }

    @Test
    void noOtherNodeIsSafeToRestartUntilANewDiskHasTheHistory() {
        decideMany();
        for (int node = 1; node <= 3; node++) {
            cluster.loses = mailbox -> mailbox.startsWith("history/");
            replaceDisk(node);
            cluster.clock.advance(10 * SECOND_US);
            assertThat(cluster.status(2).margin().safeToRestart()).containsExactly(TestCluster.name(node));

            cluster.loses = mailbox -> false;
            cluster.runUntil(() -> cluster.status(2).margin().safeToRestart().size() == 3, 60);
        }

        assertThat(recalled()).isEqualTo(keys);
    }

    @Test
    void formerMembersKeepTheirCopiesUntilTheNewOnesHaveTheHistory() {
        decideMany();
        cluster.loses = mailbox -> mailbox.startsWith("history/");
        for (int node = 1; node <= 3; node++) {
            cluster.start(node + 3);
            cluster.await(cluster.node(1).addCoordinator(TestCluster.name(node + 3), "admin"));
        }
        for (int node = 1; node <= 3; node++) {
            cluster.await(cluster.node(4).removeCoordinator(TestCluster.name(node), "admin"));
        }
        cluster.clock.advance(20 * SECOND_US);

        cluster.loses = mailbox -> false;
        cluster.runUntil(() -> cluster.status(4).coordinators().size() == 3, 60);
        List.of(1, 2, 3).forEach(cluster::kill);

        assertThat(recalledThrough(4)).isEqualTo(keys);
    }

    @Test
    void changesToTheCatalogNameTheirTokensAndNoSecret() {
        cluster.await(cluster.node(2)
                .createToken(new TokenGrant("door", TokenGrant.Role.OPERATOR, true), "its secret", "bo"));
        cluster.await(cluster.node(2).revokeToken("door", "cy"));
        replaceDisk(1);

        assertThat(cluster.await(cluster.node(1)
                                .actions(Recall.newBuilder().setLimit(9).build()))
                        .getActionsList())
                .extracting(one -> String.join("|", one.getBy(), one.getVerb(), one.getSubject(), one.getDetail()))
                .containsExactly(
                        "ann|apply|site version 1|a test",
                        "bo|create-token|door|operator, safety",
                        "cy|revoke-token|door|");
    }

    @Test
    void aReasonIsKeptWithATransactionAnOrderAndAChangeToTheCatalog() {
        CoordinatorNode node = cluster.node(2).because(() -> "work order 7");
        CompletableFuture<ShardReply> reply = new CompletableFuture<>();
        Submit.Builder submit =
                Submit.newBuilder().setKey("k").setLines("put b1/notes (1)").setDeadlineMs(1_000);
        node.request("b1", ShardRequest.newBuilder().setSubmit(submit).build(), reply::complete);
        assertThat(cluster.await(reply).getAnswer().getDecision().getWhy()).isEqualTo("work order 7");

        cluster.await(new RecoveryOrders(node).pause(List.of("b1"), "bo", "a drill"));
        cluster.await(node.createToken(new TokenGrant("door", TokenGrant.Role.VIEWER, false), "its secret", "bo"));
        Recall newest = Recall.newBuilder().setLimit(1).build();
        assertThat(List.of(
                        cluster.await(node.actions(newest)),
                        cluster.await(cluster.send(
                                        1, "b1", ShardRequest.newBuilder().setActions(newest)))
                                .getActions()))
                .extracting(actions -> actions.getActions(0).getWhy())
                .containsOnly("work order 7");
    }

    private void decideMany() {
        SplittableRandom random = new SplittableRandom(1);
        while (keys.size() < LARGE_DECISIONS) {
            byte[] noise = new byte[2_000];
            random.nextBytes(noise);
            String lines =
                    ("put b1/notes (\"" + HexFormat.of().formatHex(noise) + "\"); get b1/notes (_)\n").repeat(25);
            keys.add(0, "k" + keys.size());
            assertThat(cluster.await(cluster.submit(1, "b1", keys.get(0), lines))
                            .hasAnswer())
                    .isTrue();
        }
        cluster.clock.advance(6 * SECOND_US);
    }

    private void replaceDisk(int node) {
        cluster.kill(node);
        cluster.disk(node).wipe();
        cluster.clock.advance(3 * SECOND_US);
        cluster.start(node);
        cluster.runUntil(cluster.node(node)::hasRejoined, 60);
    }

    private int leader() {
        return TestCluster.number(Objects.requireNonNull(cluster.node(2).leaderOf("b1")));
    }

    /** The keys, newest first. */
    private List<String> recalled() {
        return recalledThrough(2);
    }

    private List<String> recalledThrough(int via) {
        List<String> found = new ArrayList<>();
        Recall.Builder recall = Recall.newBuilder();
        missed = 0;
        do {
            ShardReply reply = cluster.await(
                    cluster.send(via, "b1", ShardRequest.newBuilder().setRecall(recall)));
            assertThat(reply.hasDecisions()).as(reply.getUnavailable()).isTrue();
            reply.getDecisions().getDecisionsList().forEach(decision -> found.add(decision.getKey()));
            missed += reply.getDecisions().getMissed();
            recall.setBefore(reply.getDecisions().getCursor());
        } while (recall.getBefore() != 0);
        return found;
    }
}
