package org.rouse.gateway.shards;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardBatch;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.Skipped;
import org.rouse.messages.proto.ValueData;
import org.rouse.messages.proto.Vote;
import org.rouse.platform.VirtualClock;

class CreditGateTest {
    private static final int SMOKE = 9;
    private static final int COMFORT = 8;
    private static final int THERMOMETER = 7;

    private final VirtualClock clock = new VirtualClock(0);
    private final List<GatewayItem> passed = new ArrayList<>();
    private final CreditGate creditGate = new CreditGate(clock, new CreditGate.Shard() {
        @Override
        public void send(GatewayItem item) {
            passed.add(item);
        }

        @Override
        public void spendCredits() {}
    });

    /** The leader has no credit to give. */
    CreditGateTest() {
        creditGate.reset(Roster.newBuilder()
                .addUrgent(SMOKE)
                .addYielding(COMFORT)
                .addMergeable(THERMOMETER)
                .build());
        grant(0);
    }

    @Test
    void theNewestReportGoesFirstAndItsAgesIncludeTheWait() {
        sample(1, 1);
        clock.advance(600_000);
        sample(2, 1);
        offer(2, Offer.newBuilder().setSample(1).setAgeMs(10));
        sample(1, 1);
        clock.advance(400_000);
        assertThat(passed).isEmpty();
        grant(1);

        assertThat(passed).extracting(GatewayItem::getDevice).containsExactly(2, 2);
        assertThat(passed.get(0).getSample().getAgeMs()).isEqualTo(410);
        assertThat(passed.get(1).getOffer().getAgeMs()).isEqualTo(410);
        grant(1);
        assertThat(passed).extracting(GatewayItem::getDevice).containsExactly(2, 2, 1);
    }

    @Test
    void aReportThatGetsNoCreditHasItsOfferGoSoonAndItsSampleInTheEnd() {
        sample(1, 1);
        offer(1, Offer.newBuilder().setSample(1).setAgeMs(10));
        clock.advance(1_100_000);
        assertThat(nextBatch().getItemsList()).singleElement().matches(GatewayItem::hasOffer);
        assertThat(passed).isEmpty();

        clock.advance(19_000_000);
        assertThat(passed).filteredOn(GatewayItem::hasSample).hasSize(1);
    }

    @Test
    void aReportThatOnlyComfortRulesReadGetsItsCreditLast() {
        sample(1, 1);
        clock.advance(100_000);
        sample(COMFORT, 1);
        grant(2);

        assertThat(passed).extracting(GatewayItem::getDevice).containsExactly(1, COMFORT);
    }

    @Test
    void theLeaderIsToldOnceThatReportsWait() {
        sample(1, 1);
        assertThat(creditGate.hasNews()).isTrue();
        assertThat(nextBatch().getReportsWaiting()).isEqualTo(1);

        sample(2, 1);
        assertThat(creditGate.hasNews()).isFalse();
    }

    @Test
    void aDevicesRepeatsReachALeaderThatIsBehindOnlyRarelyButALapseDoesAtOnce() {
        for (int repeat = 0; repeat < 40; repeat++) {
            offer(1, Offer.newBuilder().setKind(Offer.Kind.READY).setAgeMs(100L * repeat));
            clock.advance(100_000);
        }
        assertThat(passed).hasSize(2);

        offer(1, Offer.newBuilder().setKind(Offer.Kind.READY));
        assertThat(passed).hasSize(3);
    }

    @Test
    void aSecondEventsOfferWaitsBesideTheFirst() {
        for (int event = 1; event <= 2; event++) {
            sample(1, event);
            offer(1, Offer.newBuilder().setNumber(event).setSample(event).setAgeMs(10));
        }
        assertThat(passed).isEmpty();

        grant(1);
        assertThat(passed).extracting(GatewayItem::hasSample).containsExactly(true, true, false, false);
    }

    @Test
    void aNewerReadingReplacesThoseJustBeforeItAndLeavesTheirExtremes() {
        for (long number : new long[] {1, 2, 3, 4, 6}) {
            sample(THERMOMETER, number);
            sample(1, number);
            clock.advance(100_000);
        }
        grant(2);

        assertThat(passed).filteredOn(item -> item.getDevice() == 1).hasSize(5);
        assertThat(passed)
                .filteredOn(item -> item.getDevice() == THERMOMETER)
                .extracting(item -> item.getSample().getSkipped())
                .containsExactly(
                        Skipped.newBuilder()
                                .setCount(3)
                                .setLeast(value(-3))
                                .setGreatest(value(-1))
                                .setSpanMs(300)
                                .build(),
                        Skipped.getDefaultInstance());
    }

    @Test
    void theAnswerToAProbeDoesNotOvertakeItsDevicesSamples() {
        sample(1, 1);
        creditGate.take(GatewayItem.newBuilder().setDevice(1).setReachableMs(0).build());

        assertThat(passed).extracting(GatewayItem::hasSample).containsExactly(true, false);
    }

    @Test
    void aSafetyRulesDeviceNeverWaits() {
        sample(SMOKE, 1);

        assertThat(passed).hasSize(1);
    }

    @Test
    void aVoteGoesAtOnceBehindItsDevicesSamples() {
        sample(1, 2);
        sample(1, 1);
        creditGate.take(GatewayItem.newBuilder()
                .setDevice(1)
                .setVote(Vote.newBuilder().setNumber(1))
                .build());

        assertThat(passed).extracting(item -> item.getSample().getNumber()).containsExactly(1L, 2L, 0L);
    }

    @Test
    void theWithdrawalOfAnOfferThatTheShardHasGoesAtOnce() {
        sample(1, 2);
        offer(1, Offer.newBuilder().setSample(1));

        assertThat(passed).hasSize(2);
    }

    @Test
    void aRepeatOfWhatIsLoggedMeanwhileIsDropped() {
        sample(1, 1);
        creditGate.hear(ShardBatch.newBuilder()
                .setCredits(0)
                .addItems(ShardItem.newBuilder().setDevice(1).setLogged(1))
                .build());
        clock.advance(20_000_000);

        assertThat(passed).isEmpty();
    }

    @Test
    void allThatWaitedGoesOnceTheLeaderHasCaughtUp() {
        sample(1, 1);
        sample(2, 1);
        creditGate.hear(ShardBatch.getDefaultInstance());
        clock.advance(100_000);

        assertThat(passed).hasSize(2);
    }

    private FromGateway.Builder nextBatch() {
        FromGateway.Builder message = FromGateway.newBuilder();
        creditGate.describe(message);
        return message;
    }

    private void grant(int credits) {
        creditGate.hear(ShardBatch.newBuilder()
                .setCredits(credits)
                .setTakesSummaries(true)
                .build());
    }

    private static ValueData value(long number) {
        return ValueData.newBuilder().setInteger(number).build();
    }

    private void sample(int device, long number) {
        creditGate.take(GatewayItem.newBuilder()
                .setDevice(device)
                .setSample(Sample.newBuilder()
                        .setNumber(number)
                        .setValue(value(-number))
                        .setAgeMs(10))
                .build());
    }

    private void offer(int device, Offer.Builder offer) {
        creditGate.take(GatewayItem.newBuilder()
                .setDevice(device)
                .setOffer(offer.setNumber(Math.max(1, offer.getNumber())))
                .build());
    }
}
