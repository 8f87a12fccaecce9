package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.ABORTED;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Watch;
import org.rouse.shard.state.HeapLimits;
import org.rouse.shard.state.HeapQuota;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** No client can make a shard outgrow its part of the heap. */
class HeapLimitsTest {
    private static final String LARGE = "(\"" + "x".repeat(4_000) + "\")";
    private static final long LIMIT_BYTES = 100_000;

    private final TestCampus campus = new TestCampus();
    private final HeapQuota small = new HeapQuota(LIMIT_BYTES);
    private final HeapQuota ample = new HeapQuota(Long.MAX_VALUE);
    private int keys;

    @Test
    void fullBagsTakeOnlyWhatDoesNotGrowThemOrIsForSafety() {
        share(new HeapLimits(Long.MAX_VALUE, small, ample, ample, ample));
        fill("a");
        campus.log("a").electAnother();
        campus.pass(100);

        assertThat(campus.tuples("a/store")).hasSize(11);
        assertThat(run("put a/store " + LARGE, Urgency.NORMAL).getDetail()).contains("the bags of a are full");
        assertThat(run("get a/store (?s); put a/tokens (?s)", Urgency.NORMAL).getOutcome())
                .isEqualTo(COMMITTED);
        assertThat(run("put a/store " + LARGE, Urgency.SAFETY).getOutcome()).isEqualTo(COMMITTED);
        assertThat(run("get a/store (_); get a/store (_)", Urgency.NORMAL).getOutcome())
                .isEqualTo(COMMITTED);
        assertThat(run("put a/store " + LARGE, Urgency.NORMAL).getOutcome()).isEqualTo(COMMITTED);
    }

    @Test
    void aBuildingKeepsItsPartWhenAnotherHasTakenAll() {
        share(new HeapLimits(Long.MAX_VALUE, small, ample, ample, ample));
        fill("a");
        fill("b");

        assertThat(campus.tuples("b/store")).hasSize(5);
    }

    @Test
    void aNeighboursOwnPartTakesNothingFromSafety() {
        share(new HeapLimits(Long.MAX_VALUE, small, ample, ample, ample));
        fill("a");
        fill("b");

        assertThat(run("put a/store " + LARGE, Urgency.SAFETY).getOutcome()).isEqualTo(COMMITTED);
        assertThat(IntStream.range(0, 4).mapToObj(count -> run("put a/store " + LARGE, Urgency.SAFETY)
                        .getOutcome()))
                .contains(ABORTED);
    }

    @Test
    void putsThatWaitAreChargedAtTheirCommit() {
        share(new HeapLimits(Long.MAX_VALUE, small, ample, ample, ample));
        String waits =
                "get a/tokens (?t); put a/tokens (?t); then when rd a/co2 (\"v\", > 5) within 1h; put a/store " + LARGE;

        assertThat(IntStream.range(0, 20)
                        .filter(count -> run(waits, Urgency.NORMAL).getOutcome() == COMMITTED)
                        .count())
                .isBetween(9L, 11L);
        campus.gateway("a").sample("a/co2", 9);
        campus.pass(5_000);

        assertThat(campus.tuples("a/store")).hasSizeBetween(9, 11);
        assertThat(run("put a/store " + LARGE, Urgency.SAFETY).getOutcome()).isEqualTo(COMMITTED);
    }

    @Test
    void fullBagsLetOnlySoManyCommandsWait() {
        share(new HeapLimits(Long.MAX_VALUE, small, ample, ample, ample));
        fill("a");
        String waits =
                "get a/tokens (?t); put a/tokens (?t); then when rd a/co2 (\"v\", > 5) within 1h; put a/lamp (\"v\", 1)";

        assertThat(IntStream.range(0, 300)
                        .filter(count -> run(waits, Urgency.NORMAL).getOutcome() == COMMITTED)
                        .count())
                .isBetween(100L, 200L);
    }

    @Test
    void largeAnswersHoldBackNewKeysUntilTheyExpire() {
        share(new HeapLimits(Long.MAX_VALUE, ample, small, ample, ample));
        for (int count = 0; count < 25; count++) {
            run("put a/store " + LARGE, Urgency.NORMAL);
        }

        assertThat(campus.submit("put a/store (1)").get(0).getUnavailable()).contains("too busy");
        campus.pass(12 * 60_000);
        campus.tuples("a/store");
        assertThat(run("put a/store (1)", Urgency.NORMAL).getOutcome()).isEqualTo(COMMITTED);
    }

    @Test
    void safetyHasRoomForItsKeysHoweverFarOthersOverfillTheirsButNotWithoutEnd() {
        share(new HeapLimits(Long.MAX_VALUE, ample, small, ample, ample));
        IntStream.range(0, 100).forEach(together -> campus.submit("put a/store " + LARGE));
        campus.pass(500);
        assertThat(campus.submit("put a/store (1)").get(0).getUnavailable()).contains("too busy");

        for (int count = 0; count < 2; count++) {
            assertThat(run("put a/store " + LARGE, Urgency.SAFETY).getOutcome()).isEqualTo(COMMITTED);
        }
        assertThat(campus.submit("flood", "put a/store (1)", Urgency.SAFETY)
                        .get(0)
                        .getUnavailable())
                .contains("too busy");
    }

    @Test
    void largeAnswersHoldBackNewKeysEvenBeforeTheyAreCommitted() {
        run("put a/store " + LARGE, Urgency.NORMAL);
        List<List<ShardReply>> replies = IntStream.range(0, 30)
                .mapToObj(together -> campus.submit("rd a/store (_)\n".repeat(250)))
                .toList();
        campus.pass(500);

        assertThat(replies.stream().filter(reply -> reply.get(0).hasAnswer()).count())
                .isBetween(1L, 5L);
        assertThat(run("put a/store (1)", Urgency.NORMAL).getOutcome()).isEqualTo(COMMITTED);
    }

    @Test
    void largeAnswersThatWaitedTogetherDoNotAllCommit() {
        share(new HeapLimits(Long.MAX_VALUE, ample, small, ample, ample));
        run("put a/store " + LARGE, Urgency.NORMAL);
        List<List<ShardReply>> replies = IntStream.range(0, 60)
                .mapToObj(together -> campus.submit("rd a/store (_)\n".repeat(250) + "rd b/count (\"n\", 0)"))
                .toList();
        campus.pass(2_000);

        assertThat(replies.stream()
                        .filter(reply -> TestCampus.decision(reply).getOutcome() == COMMITTED)
                        .count())
                .isBetween(10L, 35L);
        assertThat(run("put a/store (1)", Urgency.SAFETY).getOutcome()).isEqualTo(COMMITTED);
    }

    @Test
    void aWatcherIsToldOfLargeOutcomesThatCouldNotBeKept() {
        share(new HeapLimits(Long.MAX_VALUE, ample, ample, small, ample));
        for (int count = 0; count < 40; count++) {
            run("put a/store " + LARGE, Urgency.NORMAL);
        }

        Watch.Builder fromTheStart = Watch.newBuilder().setCursor(0);
        Decisions kept = campus.ask("a", ShardRequest.newBuilder().setWatch(fromTheStart))
                .get(0)
                .getDecisions();
        assertThat(kept.getDecisionsCount()).isBetween(24, 25);
        assertThat(kept.getMissed()).isEqualTo(40 - kept.getDecisionsCount());
    }

    @Test
    void aFollowedBagsChangesAreBoundedInBytesAndAFollowerThatIsFurtherBehindCatchesUp() {
        campus.install("rule r\nwhen\n  rd b/count (\"n\", 0)\n  rd a/store (\"last\")\ndo\n  put b/store (1)\nend\n");
        campus.pass(1_000);
        campus.cutOff.add("b");
        for (int count = 0; count < 30; count++) {
            assertThat(run(("put a/store " + LARGE + "; get a/store (_)\n").repeat(50), Urgency.NORMAL)
                            .getOutcome())
                    .isEqualTo(COMMITTED);
        }
        run("put a/store (\"last\")", Urgency.NORMAL);
        campus.log("a").electAnother();
        campus.pass(100);

        byte[] image = campus.log("a").shard().snapshot().get().chunks().get(2).toByteArray();
        assertThat(image.length).isBetween(3 << 20, (4 << 20) + 50_000);
        assertThat(campus.outcomes("r")).isEmpty();
        campus.cutOff.clear();
        campus.pass(2_000);
        assertThat(campus.outcomes("r")).containsExactly(ABORTED, COMMITTED);
        assertThat(campus.mayHaveMissed("r")).hasSize(1);
    }

    /** A number that does not fit a long keeps its digits in an object and an array of their own. */
    @Test
    @KnownBug(name = "stored-averages-fill-the-heap", failsWith = "the weight of an average")
    void anAverageWithEighteenDecimalsWeighsMoreThanAShortNumber() {
        int shortBytes = Tuple.of(Value.of(new BigDecimal("35.25"))).heapBytes();

        assertThat(Tuple.of(Value.of(new BigDecimal("20.142857142857142857"))).heapBytes())
                .as("the weight of an average")
                .isGreaterThanOrEqualTo(shortBytes + 64);
    }

    private void share(HeapLimits heapLimits) {
        campus.heapLimits = heapLimits;
        List.of("a", "b").forEach(building -> campus.log(building).electAnother());
        campus.pass(500);
    }

    private void fill(String building) {
        Decision last = Decision.getDefaultInstance();
        for (int count = 0; count < 20; count++) {
            last = run("put " + building + "/store " + LARGE, Urgency.NORMAL);
        }
        assertThat(last.getOutcome()).isEqualTo(ABORTED);
    }

    private Decision run(String lines, Urgency urgency) {
        List<ShardReply> reply = campus.submit("heap-" + ++keys, lines, urgency);
        campus.pass(50);
        return TestCampus.decision(reply);
    }
}
