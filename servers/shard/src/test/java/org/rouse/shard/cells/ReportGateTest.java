package org.rouse.shard.cells;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.Skipped;
import org.rouse.messages.proto.ValueData;
import org.rouse.messages.proto.Vote;
import org.rouse.platform.VirtualClock;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.HeapLimits;
import org.rouse.shard.state.ShardState;

/** The leader has no time for reports. */
class ReportGateTest {
    private static final int SMOKE = 9;
    private static final int COMFORT = 8;
    private static final int THERMOMETER = 7;

    private final VirtualClock clock = new VirtualClock(0);
    private final List<GatewayItem> passed = new ArrayList<>();
    private final LeaderContext leader = new LeaderContext(
            "a",
            1,
            clock,
            0,
            new ShardState(),
            HeapLimits.of(Long.MAX_VALUE),
            (entry, hurried) -> {},
            () -> 6,
            bag -> {},
            txn -> {});
    private final ReportGate gate =
            new ReportGate(leader, () -> new ReportLanes(leader.plan()), (device, item) -> passed.add(item));
    private boolean hasTime;

    ReportGateTest() {
        BuildingPlan.Builder plan = BuildingPlan.newBuilder()
                .setBuilding("a")
                .setVersion(1)
                .addRules("rule r; when; get a/d1 (\"v\", _); do; put a/d2 (\"v\", 1); end");
        plan.addSafetyRulesBuilder().addDevices("a/d" + SMOKE);
        for (int address = 1; address <= SMOKE; address++) {
            plan.addDevicesBuilder()
                    .setName("a/d" + address)
                    .setAddress(address)
                    .addPointsBuilder()
                    .setName("v")
                    .setRole(address == THERMOMETER ? PointSpec.Role.SENSOR : PointSpec.Role.EVENT);
        }
        leader.log().record(Fact.newBuilder().setInstalled(plan));
        leader.intake().withholdReportsWhile(() -> !hasTime);
    }

    @Test
    void aReportsAgesIncludeItsWait() {
        sample(2, 1);
        offer(2, Offer.newBuilder().setSample(1).setAgeMs(10));
        pass(400_000);
        assertThat(passed).isEmpty();
        catchUp();

        assertThat(passed).extracting(GatewayItem::getDevice).containsExactly(2, 2);
        assertThat(passed.get(0).getSample().getAgeMs()).isEqualTo(410);
        assertThat(passed.get(1).getOffer().getAgeMs()).isEqualTo(410);
    }

    @Test
    void aReportThatGetsNoTurnHasItsOfferReadSoonAndItsSampleInTheEnd() {
        sample(1, 1);
        offer(1, Offer.newBuilder().setSample(1).setAgeMs(10));
        pass(1_100_000);
        assertThat(passed).singleElement().matches(GatewayItem::hasOffer);

        pass(19_000_000);
        assertThat(passed).filteredOn(GatewayItem::hasSample).hasSize(1);
    }

    @Test
    void aReportThatOnlyComfortRulesReadIsReadLast() {
        sample(COMFORT, 1);
        sample(1, 1);
        catchUp();

        assertThat(passed).extracting(GatewayItem::getDevice).containsExactly(1, COMFORT);
    }

    @Test
    void aSecondEventsOfferWaitsBesideTheFirst() {
        for (int event = 1; event <= 2; event++) {
            sample(1, event);
            offer(1, Offer.newBuilder().setNumber(event).setSample(event).setAgeMs(10));
        }
        assertThat(passed).isEmpty();

        catchUp();
        assertThat(passed).extracting(GatewayItem::hasSample).containsExactly(true, true, false, false);
    }

    @Test
    void aNewerReadingReplacesThoseJustBeforeItAndLeavesTheirExtremes() {
        for (long number : new long[] {1, 2, 3, 4, 6}) {
            sample(THERMOMETER, number);
            sample(1, number);
            clock.advance(100_000);
        }
        clock.advance(500_000);
        catchUp();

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
        take(GatewayItem.newBuilder().setDevice(1).setReachableMs(0).build());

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
        take(GatewayItem.newBuilder()
                .setDevice(1)
                .setVote(Vote.newBuilder().setNumber(1))
                .build());

        assertThat(passed).extracting(item -> item.getSample().getNumber()).containsExactly(1L, 2L, 0L);
    }

    @Test
    void theWithdrawalOfAnOfferThatTheShardHasReadGoesAtOnce() {
        sample(1, 2);
        offer(1, Offer.newBuilder().setSample(1));

        assertThat(passed).hasSize(2);
    }

    @Test
    void aBriefWaitSkipsNoReading() {
        sample(THERMOMETER, 1);
        sample(THERMOMETER, 2);
        catchUp();

        assertThat(passed).hasSize(2);
    }

    @Test
    void aRepeatOfWhatIsLoggedDoesNotWait() {
        sample(1, 0);

        assertThat(passed).hasSize(1);
    }

    @Test
    void theSamplesOfANewIncarnationAreNotTakenForRepeats() {
        sample(1, 1);
        take(GatewayItem.newBuilder()
                .setDevice(1)
                .setIncarnation(1)
                .setSample(Sample.newBuilder().setNumber(1))
                .build());
        catchUp();

        assertThat(passed).extracting(GatewayItem::getIncarnation).containsExactly(0, 1);
    }

    @Test
    void onlySoManySamplesOfADeviceAreKept() {
        for (int number = 1; number <= 1_000; number++) {
            sample(1, number);
        }

        assertThat(passed).hasSizeGreaterThanOrEqualTo(1_000 - 256);
    }

    @Test
    void nothingOfASessionThatHasEndedIsRead() {
        sample(1, 1);
        gate.close();
        catchUp();

        assertThat(passed).isEmpty();
    }

    private void pass(long us) {
        clock.advance(us);
        leader.agenda().run(gate::look);
    }

    private void catchUp() {
        hasTime = true;
        leader.agenda().run(() -> {});
    }

    private void take(GatewayItem item) {
        DeviceSpec device = leader.plan().source().getDevices(item.getDevice() - 1);
        leader.agenda().run(() -> gate.take(device, item));
    }

    private static ValueData value(long number) {
        return ValueData.newBuilder().setInteger(number).build();
    }

    private void sample(int device, long number) {
        take(GatewayItem.newBuilder()
                .setDevice(device)
                .setSample(Sample.newBuilder()
                        .setNumber(number)
                        .setValue(value(-number))
                        .setAgeMs(10))
                .build());
    }

    private void offer(int device, Offer.Builder offer) {
        take(GatewayItem.newBuilder()
                .setDevice(device)
                .setOffer(offer.setNumber(Math.max(1, offer.getNumber())))
                .build());
    }
}
