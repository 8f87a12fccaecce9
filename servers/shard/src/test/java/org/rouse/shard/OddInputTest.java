package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.shard.TestCampus.decision;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.ValueData;
import org.rouse.messages.proto.Vote;
import org.rouse.messages.proto.Watch;
import org.rouse.rules.Limits;

/** Whatever throws on a shard's loop ends its process, so nothing that a gateway or a client sends may. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OddInputTest {
    private static final List<Long> NUMBERS =
            List.of(0L, 1L, 1L, 2L, 3L, 200L, -1L, 1L << 31, 1L << 40, Long.MAX_VALUE, Long.MIN_VALUE);
    private static final String LONGEST = '"' + "x".repeat(Limits.STRING_BYTES) + '"';
    private static final String WIDEST = "(?s" + ", ?s".repeat(Limits.FIELDS - 1) + ")";

    private final TestCampus campus = new TestCampus(
            "rule air\nwhen\n rd a/co2 (\"v\", ?v > 0)\ndo\n put a/fan (\"v\", ?v * 2)\nend",
            "rule admit\nwhen\n get a/reader (\"v\", ?v)\ndo\n put a/store (?v)\nend");
    private final TestGateway gateway = campus.gateway("a");

    static Stream<ValueData> unsoundValues() {
        return Stream.concat(
                Stream.of("", "NaN", "1e999999999", "1e-999999999", "9".repeat(500_000), "9".repeat(21))
                        .map(text -> ValueData.newBuilder().setDecimal(text).build()),
                Stream.of(
                        ValueData.getDefaultInstance(),
                        ValueData.newBuilder()
                                .setText("x".repeat(Limits.DEVICE_STRING_BYTES + 1))
                                .build(),
                        ValueData.newBuilder().setText("x".repeat(5_000)).build()));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("unsoundValues")
    void aReadingThatNoTupleCanHoldChangesNothingAndHoldsUpNoLaterOne(ValueData value) {
        sample(Sample.newBuilder().setNumber(1).setValue(value));
        assertThat(campus.tuples("a/co2")).isEmpty();

        sample(Sample.newBuilder().setNumber(2).setValue(ValueData.newBuilder().setDecimal("-21.5")));
        assertThat(campus.tuples("a/co2")).containsExactly("(\"v\", -21.5)");
    }

    @Test
    void anEventOfAbsurdAgeHasExpired() {
        Sample.Builder event = Sample.newBuilder()
                .setNumber(1)
                .setAgeMs(Long.MAX_VALUE)
                .setValue(ValueData.newBuilder().setInteger(7));
        gateway.send("a/reader", GatewayItem.newBuilder().setSample(event));
        campus.pass(500);

        assertThat(campus.decisions).extracting(Decision::getReason).containsExactly(Reason.MISSED);
    }

    @Test
    void extremeNumbersAndUnknownCodesLeaveTheShardServing() {
        SplittableRandom random = new SplittableRandom(1);
        for (int item = 0; item < 5_000; item++) {
            gateway.send(random.nextBoolean() ? "a/co2" : "a/reader", oddItem(random));
            campus.pass(random.nextInt(20));
        }
        List<ShardReply> reply = campus.submit("put a/lamp (\"v\", 1)");
        campus.pass(500);

        assertThat(decision(reply).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void aGatewayThatMakesUpMoreThanARadioCouldCarryIsNotHeardInFull() {
        for (int batch = 0; batch < 100; batch++) {
            gateway.sample("a/co2", new long[1_000]);
            campus.pass(10);
        }
        List<ShardReply> why = campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setInspect(Inspect.newBuilder()
                                .setView(Inspect.View.BATTERIES)
                                .setSearch("co2")
                                .setLimit(1)));
        campus.pass(10);

        assertThat(why.get(0).getInspection().getBatteries(0).getSamples()).isBetween(1_000L, 2_500L);
    }

    @Test
    void aGatewayThatAsksAfterPartsWithoutEndIsNotAnsweredInFull() {
        GatewayItem.Builder[] asks = new GatewayItem.Builder[1_000];
        Arrays.fill(asks, GatewayItem.newBuilder().setOrphan(0));
        for (int batch = 0; batch < 100; batch++) {
            gateway.send("a/fan", asks);
            campus.pass(10);
        }

        assertThat(gateway.items).hasSizeBetween(1_000, 40_000);
    }

    @Test
    void madeUpJoinsCannotUseUpADevicesIncarnations() {
        for (int nonce = 100; nonce < 1_100; nonce++) {
            gateway.send("a/fan", GatewayItem.newBuilder().setJoin(nonce));
            campus.pass(1);
        }

        assertThat(gateway.items.stream()
                        .mapToInt(item -> item.getWelcome().getIncarnation())
                        .max()
                        .orElseThrow())
                .isBetween(2, 12);
    }

    @Test
    void aShortTextCannotMakeAHugeDecision() {
        campus.submit("put a/store (" + LONGEST + ")");
        List<ShardReply> reply = campus.submit("rd a/store (?s);" + ("put a/tokens " + WIDEST + ";").repeat(1_500));
        campus.pass(6_000);

        assertThat(decision(reply).getOutcome()).isEqualTo(Outcome.ABORTED);
        assertThat(decision(reply).getDetail()).contains("characters");
    }

    @Test
    void aReadTooLargeToSendIsAMistakeThatALowerLimitMends() {
        putLargeTuples();

        assertThat(read(1_000).getMistake()).contains("MiB");
        assertThat(read(10).getContents().getBags(0).getEntriesCount()).isEqualTo(10);
    }

    @Test
    void aWatcherFarBehindGetsEveryLargeDecisionInPages() {
        putLargeTuples();
        List<Decision> seen = new ArrayList<>();
        while (seen.size() < campus.decisions.size()) {
            Watch.Builder watch = Watch.newBuilder().setCursor(seen.size());
            Decisions page = campus.ask("a", ShardRequest.newBuilder().setWatch(watch))
                    .get(0)
                    .getDecisions();
            seen.addAll(page.getDecisionsList());

            assertThat(page.getSerializedSize()).isLessThan(8 << 20);
            assertThat(page.getCursor()).isEqualTo(seen.size());
        }
        assertThat(seen)
                .map(Decision::getKey)
                .containsExactlyElementsOf(
                        campus.decisions.stream().map(Decision::getKey).toList());
    }

    private void putLargeTuples() {
        campus.submit("put a/store (" + LONGEST + ")");
        for (int round = 0; round < 150; round++) {
            campus.submit("rd a/store (?s);" + ("put a/tokens " + WIDEST + ";").repeat(4));
            campus.pass(10);
        }
    }

    private ShardReply read(int limit) {
        ReadBag.Builder read = ReadBag.newBuilder().setBag("a/tokens").setLimit(limit);
        List<ShardReply> reply = campus.ask("a", ShardRequest.newBuilder().setRead(read));
        campus.pass(10);
        return reply.get(0);
    }

    private void sample(Sample.Builder sample) {
        gateway.send("a/co2", GatewayItem.newBuilder().setSample(sample));
        campus.pass(10);
    }

    private static GatewayItem.Builder oddItem(SplittableRandom random) {
        GatewayItem.Builder item = GatewayItem.newBuilder();
        return switch (random.nextInt(8)) {
            case 0 ->
                item.setVote(Vote.newBuilder()
                        .setNumber(odd(random))
                        .setAnswerValue(random.nextInt(7))
                        .setAsk((int) odd(random))
                        .setSample(odd(random)));
            case 1 ->
                item.setOffer(Offer.newBuilder()
                        .setNumber(odd(random))
                        .setSample(odd(random))
                        .setAgeMs(odd(random)));
            case 2 -> item.setApplied(odd(random));
            case 3 -> item.setReachableMs((int) odd(random));
            case 4 -> random.nextBoolean() ? item.setSilent(true) : item;
            default -> {
                Sample.Builder sample = Sample.newBuilder()
                        .setNumber(random.nextInt(4) == 0 ? odd(random) : random.nextInt(200))
                        .setKindValue(random.nextBoolean() ? 0 : random.nextInt(9))
                        .setPoint(random.nextBoolean() ? 0 : (int) odd(random))
                        .setValue(ValueData.newBuilder().setInteger(odd(random)));
                yield item.setSample(
                        random.nextBoolean() ? sample.setAgeMs(odd(random)) : sample.setAfterPreviousMs(odd(random)));
            }
        };
    }

    private static long odd(SplittableRandom random) {
        return NUMBERS.get(random.nextInt(NUMBERS.size()));
    }
}
