package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.TestCluster.SECOND_US;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.messages.Release;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.replication.LogSizes;
import org.rouse.replication.disk.simulated.SimulatedDisk;

/**
 * The model is each key's first answer. Every later one must equal it, and the bag must have one tuple for each key that committed.
 * Run more seeds with {@code -Drouse.keys.seeds=N}.
 */
class KeysOnDiskTest {
    private static final LogSizes SMALL = new LogSizes(1 << 10, 8 << 10, 200_000, 8 << 10);
    /** Two keys that the index cannot tell apart. */
    private static final List<String> TWINS = List.of("twin-33680", "twin-182242");

    private final Map<String, Decision> firstAnswers = new LinkedHashMap<>();
    private final List<String> contradictions = new ArrayList<>();
    private TestOperator operator = withSmallSizes(new TestCluster(3, 3), Release.CURRENT);

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("rouse.keys.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void underRandomFaultsARepeatedKeyNeverRunsTwiceAndKeepsItsAnswer(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        TestCluster cluster = operator.cluster;
        cluster.backgroundUs = () -> random.nextLong(20_000);
        List<String> keys = new ArrayList<>(TWINS);
        for (int storm = 0; storm < 4; storm++) {
            int forgetful = random.nextInt(1, 4);
            SimulatedDisk old = cluster.disk(forgetful).copy();
            for (int step = 0; step < 500; step++) {
                if (random.nextInt(60) == 0) {
                    strike(random, forgetful, old);
                }
                boolean isNew = random.nextBoolean();
                if (isNew) {
                    keys.add("key-" + keys.size());
                }
                var unused = ask(random.nextInt(1, 4), keys.get(isNew ? keys.size() - 1 : random.nextInt(keys.size())));
                cluster.clock.advance(random.nextLong(random.nextInt(10) == 0 ? 400_000 : 3_000));
            }
            cluster.loses = mailbox -> false;
            IntStream.of(1, 2, 3).forEach(node -> cluster.disk(node).setSyncUs(SimulatedDisk.USUAL_SYNC_US));
            awaitRejoining(1, 2, 3);
        }

        keys.forEach(key -> cluster.await(ask(1, key)));

        assertThat(firstAnswers).hasSameSizeAs(keys);
        assertEveryKeyIsRemembered(2);
        assertThat(files(3)).hasSizeGreaterThan(50);
    }

    @Test
    void answersMoveWithTheirShardToNewNodes() {
        commit("key", 300);

        operator.add(1, 4, 5, 6);
        IntStream.of(1, 2, 3).forEach(node -> operator.remove(4, node));

        assertEveryKeyIsRemembered(4);
        assertThat(files(1)).isEmpty();
    }

    @Test
    void aBackupHasTheAnswersThatAreOnDisk() {
        commit("key", 1_500);
        List<BackupPiece> backup = operator.backUp(1);

        operator = withSmallSizes(new TestCluster(3, 3), Release.CURRENT);
        operator.restore(1, backup);
        operator.resume(1, "b1");
        commit("later", 500);

        assertEveryKeyIsRemembered(2);
        assertThat(files(3)).isNotEmpty();
    }

    @Test
    void filesGoOnceTheirKeysAreForgotten() {
        commit("key", 300);
        List<String> old = files(1);
        operator.waitS(600);
        assertEveryKeyIsRemembered(1);

        operator.waitS(120);
        commit("later", 50);

        assertThat(files(1)).isNotEmpty().doesNotContainAnyElementsOf(old);
    }

    @Test
    void aKeyThatBeginsAndEndsWhileItsTwinIsReadFromDiskDoesNotRunAgain() {
        operator.cluster.await(ask(1, TWINS.get(0)));
        commit("key", 100);
        operator.cluster.backgroundUs = () -> SECOND_US;
        CompletableFuture<ShardReply> slow = ask(1, TWINS.get(1));
        operator.waitS(0.05);
        operator.cluster.backgroundUs = () -> 0;

        operator.cluster.await(ask(2, TWINS.get(1)));

        assertThat(slow).isNotDone();
        operator.cluster.await(slow);
        assertEveryKeyIsRemembered(1);
    }

    private void strike(SplittableRandom random, int forgetful, SimulatedDisk old) {
        int node = random.nextInt(1, 4);
        switch (random.nextInt(7)) {
            case 0 -> {
                operator.kill(1, 2, 3);
                operator.start(1, 2, 3);
            }
            case 1 -> {
                operator.wipe(forgetful);
                operator.start(forgetful);
            }
            case 2 -> {
                operator.kill(forgetful);
                operator.cluster.swapDisk(forgetful, old.copy());
                operator.start(forgetful);
            }
            case 3 -> operator.cluster.disk(node).setSyncUs(random.nextLong(1, 30_000));
            case 4 -> {
                double loss = random.nextBoolean() ? 0 : 0.05;
                operator.cluster.loses = mailbox -> random.nextDouble() < loss;
            }
            default -> {
                operator.kill(node);
                operator.start(node);
            }
        }
    }

    private void assertEveryKeyIsRemembered(int via) {
        for (String key : List.copyOf(firstAnswers.keySet())) {
            assertThat(operator.cluster.await(ask(via, key))).matches(ShardReply::hasAnswer);
        }
        assertThat(contradictions).isEmpty();
        assertThat(operator.notes(via, "b1"))
                .isEqualTo(firstAnswers.values().stream()
                        .filter(answer -> answer.getOutcome() == Outcome.COMMITTED)
                        .count());
    }

    private void commit(String prefix, int keys) {
        for (int key = 0; key < keys; key++) {
            assertThat(operator.cluster.await(ask(1, prefix + "-" + key))).matches(TestOperator::isCommitted);
        }
    }

    private CompletableFuture<ShardReply> ask(int via, String key) {
        return operator.cluster.submit(via, "b1", key, "put b1/notes (1)").thenApply(reply -> {
            Decision answer = reply.getAnswer().getDecision();
            if (reply.hasAnswer()
                    && !firstAnswers.computeIfAbsent(key, first -> answer).equals(answer)) {
                contradictions.add(firstAnswers.get(key) + " and then " + answer);
            }
            return reply;
        });
    }

    private void awaitRejoining(int... nodes) {
        operator.cluster.runUntil(
                () -> IntStream.of(nodes)
                        .allMatch(node -> operator.cluster.node(node).hasRejoined()),
                60);
    }

    private List<String> files(int node) {
        return operator.cluster.disk(node).list().stream()
                .filter(file -> file.startsWith("shared-"))
                .toList();
    }

    private static TestOperator withSmallSizes(TestCluster cluster, Release last) {
        TestOperator operator = new TestOperator(cluster, 1);
        cluster.logSizes = SMALL;
        operator.kill(1, 2, 3);
        operator.start(1, 2);
        cluster.start(3, last);
        operator.waitS(5);
        return operator;
    }
}
