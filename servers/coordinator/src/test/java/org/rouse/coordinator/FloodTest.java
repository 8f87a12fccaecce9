package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.coordinator.TestCluster.SECOND_US;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Watch;

/** Clients ask faster than a leader can answer. */
class FloodTest {
    private final TestOperator site = new TestOperator(1, 1, 2);
    private final TestCluster cluster = site.cluster;
    private final AtomicInteger searches = new AtomicInteger();

    static Stream<Named<String>> heavyLines() {
        return Stream.of(
                Named.of("sums", ("put #/notes (1" + "+1".repeat(100) + ")\n").repeat(100)),
                Named.of("strings", ("put #/notes (\"" + "x".repeat(4_000) + "\")\n").repeat(50)),
                Named.of("a glob", "put #/* (\"level\", 1)"));
    }

    @ParameterizedTest
    @MethodSource("heavyLines")
    void transactionsThatWouldFillTheHeapAreTurnedAwayWhileSafetyGoesOn(String lines) {
        cluster.heapBytes = 128 << 20;
        site.restart(1);
        site.waitS(10);
        List<CompletableFuture<ShardReply>> flood = IntStream.range(0, 60)
                .mapToObj(n -> submit("b" + (n % 2 + 1), "k" + n, "get #/notes (0)\n" + lines, Urgency.NORMAL))
                .toList();
        site.waitS(1);

        assertThat(flood)
                .filteredOn(CompletableFuture::isDone)
                .hasSizeBetween(10, 50)
                .allMatch(reply -> reply.join().hasUnavailable());
        String large = ("put #/notes (1" + "+1".repeat(100) + ")\n").repeat(100);
        assertThat(cluster.await(submit("b1", "urgent", large, Urgency.SAFETY))).matches(TestOperator::isCommitted);
        site.waitS(25);
        assertThat(cluster.await(submit("b1", "later", large, Urgency.COMFORT))).matches(TestOperator::isCommitted);
    }

    @Test
    void searchesOfTheHistoryTakeTurns() {
        site.commit(1, "b1", "one");
        slowDownSearches();
        List<CompletableFuture<ShardReply>> replies = IntStream.range(0, 40)
                .mapToObj(n -> cluster.send(1, "b1", ShardRequest.newBuilder().setRecall(Recall.getDefaultInstance())))
                .toList();
        site.waitS(0.05);

        assertThat(searches.get()).isLessThan(10);
        replies.forEach(reply -> assertThat(cluster.await(reply).getDecisions().getDecisionsList())
                .hasSize(1));
    }

    @Test
    void aGapIsFilledSoonAfterAFloodOfWatchersHasGivenUp() {
        site.restartWithSmallSizes(1);
        site.commit(1, "b1", IntStream.range(0, 300).mapToObj(n -> "k" + n).toArray(String[]::new));
        site.restart(1);
        site.waitS(10);
        slowDownSearches();
        ShardRequest.Builder fromTheFirst =
                ShardRequest.newBuilder().setWatch(Watch.newBuilder().setCursor(0));
        List<CompletableFuture<ShardReply>> flood = new ArrayList<>();
        for (int watcher = 0; watcher < 5_000; watcher++) {
            flood.add(cluster.send(1, "b1", fromTheFirst));
        }
        site.waitS(12);

        assertThat(searches.get()).isGreaterThan(20);
        assertThat(flood).noneMatch(reply -> reply.join().getDecisions().getMissed() > 0);
        assertThat(cluster.await(cluster.send(1, "b1", fromTheFirst))
                        .getDecisions()
                        .getDecisionsList())
                .extracting(Decision::getKey)
                .startsWith("k0", "k1");
    }

    private void slowDownSearches() {
        cluster.backgroundUs = () -> {
            searches.incrementAndGet();
            return SECOND_US / 10;
        };
    }

    private CompletableFuture<ShardReply> submit(String building, String key, String lines, Urgency urgency) {
        return cluster.send(
                1,
                building,
                ShardRequest.newBuilder()
                        .setSubmit(Submit.newBuilder()
                                .setKey(key)
                                .setLines(lines.replace("#", building))
                                .setUrgency(urgency)
                                .setDeadlineMs(20_000)));
    }
}
