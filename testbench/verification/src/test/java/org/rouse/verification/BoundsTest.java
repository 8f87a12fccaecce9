package org.rouse.verification;

import static org.rouse.verification.Story.FAN;
import static org.rouse.verification.Story.tuple;
import static org.rouse.verification.Story.us;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.record.DeviceLine;
import org.rouse.record.DeviceLine.Event;
import org.rouse.record.Energy;
import org.rouse.record.FaultLine.Target;
import org.rouse.record.RecordLine;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.checks.Check;

class BoundsTest {
    private static final double DAY_UC = 518_400;

    private final Story story = new Story("");

    @Test
    void aLockMayLastThirtySecondsAndAnActionOneWakePeriodPlusTen() {
        command(1000, 21_000).passes(Check.ACTION_BOUND);
        command(30_000, 59_980).passes(Check.LOCK_BOUND).breaks(Check.ACTION_BOUND, "its bound is 20000 ms");
        command(100_000, 129_981).breaks(Check.LOCK_BOUND, "30001 ms");
    }

    @Test
    void aLockThatOutlastsTheRunCounts() {
        command(1000, 1010).without(FAN, Event.UNLOCK).breaks(Check.LOCK_BOUND, "still locked");
    }

    @Test
    void theBoundsRunAgainFromTheEndOfAnOutage() {
        command(1000, 95_000).fault(2000, 80_000, "jam", Target.GATEWAY, "a/gw");
        story.passes(Check.LOCK_BOUND).passes(Check.ACTION_BOUND);
        command(100_000, 150_000).fault(100_000, 110_000, "jam", Target.DEVICE, FAN);
        story.breaks(Check.LOCK_BOUND, "40000 ms");
    }

    @Test
    void aDeadGatewayIsAnOutageOnlyWhileItsBackupIsAwayToo() {
        command(1000, 60_000).fault(0, 1e9, "kill", Target.GATEWAY, "a/gw").breaks(Check.LOCK_BOUND, FAN);
        story.fault(0, 50_000, "isolate", Target.GATEWAY, "a/spare").passes(Check.LOCK_BOUND);
    }

    @Test
    void withThreeMembersOneDeadAndOneRestartedIsALastingOutage() {
        command(1000, 100_000).fault(0, 1e9, "kill", Target.COORDINATOR, "coordinator-1");
        story.fault(500, 2000, "pause", Target.COORDINATOR, "coordinator-2").breaks(Check.LOCK_BOUND, FAN);
        story.fault(3000, 4000, "kill", Target.COORDINATOR, "coordinator-2").passes(Check.LOCK_BOUND);
        story.with(settings -> settings.withCluster(5, 5)).breaks(Check.LOCK_BOUND, FAN);
    }

    @Test
    void aCutOrSlowCoordinatorIsNoExcuseWhileGatewaysReachAnother() {
        command(1000, 60_000).fault(0, 50_000, "cut", Target.COORDINATOR, "coordinator-1");
        story.fault(0, 50_000, "cut", Target.COORDINATOR, "coordinator-2");
        story.fault(0, 50_000, "slow", Target.COORDINATOR, "coordinator-3");
        story.fault(0, 50_000, "slow-disk", Target.COORDINATOR, "coordinator-3").breaks(Check.LOCK_BOUND, FAN);
        story.fault(0, 50_000, "cut", Target.COORDINATOR, "coordinator-3").passes(Check.LOCK_BOUND);
    }

    @Test
    void aCutLinkIsAnOutageOnlyIfNoMajorityCanGoRoundIt() {
        command(1000, 60_000).fault(0, 50_000, "cut-link", Target.COORDINATOR, "coordinator-1 coordinator-2");
        story.with(settings -> settings.withCluster(5, 5));
        story.fault(0, 50_000, "kill", Target.COORDINATOR, "coordinator-4");
        story.fault(0, 50_000, "kill", Target.COORDINATOR, "coordinator-5").breaks(Check.LOCK_BOUND, FAN);
        story.fault(0, 50_000, "cut-link", Target.COORDINATOR, "coordinator-3 coordinator-1");
        story.passes(Check.LOCK_BOUND);
    }

    @Test
    void aClusterThatLosesAllPowerMustRecoverByItself() {
        for (int number = 1; number <= 3; number++) {
            story.fault(0, 50_000, "kill", Target.COORDINATOR, "coordinator-" + number);
        }
        command(1000, 84_000).passes(Check.LOCK_BOUND);
        command(1000, 86_000).breaks(Check.LOCK_BOUND, "31000 ms");
    }

    @Test
    void aPartMustNotShowAsAppliedEarly() {
        Story.Txn txn = story.txn(1000).put(FAN, story.fresh(tuple("speed", 1))).commit();
        story.line(new RecordLine.ShownApplied(us(1020), txn.id, FAN)).passes(Check.PENDING_UNTIL_APPLIED);
        story.line(new RecordLine.ShownApplied(us(1005), txn.id, FAN)).breaks(Check.PENDING_UNTIL_APPLIED, FAN);
    }

    @Test
    void aPartMustShowAsAppliedWithinFiveSecondsOfItsDevicesActUnlessThatWasOutOfReach() {
        Story.Txn first =
                story.txn(1000).put(FAN, story.fresh(tuple("speed", 1))).commit();
        story.line(new RecordLine.ShownApplied(us(6000), first.id, FAN)).passes(Check.SHOWN_IN_TIME);
        Story.Txn second =
                story.txn(10_000).put(FAN, story.fresh(tuple("speed", 2))).commit();
        story.breaks(Check.SHOWN_IN_TIME, FAN);
        story.line(new RecordLine.ShownApplied(us(15_100), second.id, FAN)).breaks(Check.SHOWN_IN_TIME, FAN);
        story.fault(11_000, 12_000, "jam", Target.DEVICE, FAN).passes(Check.SHOWN_IN_TIME);
    }

    @Test
    void aWipedDevicesPartMustNotShowAsAppliedBeforeItsSnapshot() {
        Story.Txn txn = story.txn(1000).put(FAN, story.fresh(tuple("speed", 1))).commit();
        wipeBeforeActing(story, 1)
                .line(new RecordLine.ShownApplied(us(3010), txn.id, FAN))
                .passes(Check.PENDING_UNTIL_APPLIED);
        story.line(new RecordLine.ShownApplied(us(2900), txn.id, FAN)).breaks(Check.PENDING_UNTIL_APPLIED, FAN);
    }

    @Test
    void aSnapshotRestsAMomentaryPointAndAppliesNoCommandOfIt() {
        String points = "device,point,role,type,initial,momentary\n" + FAN + ",speed,actuator,number,0,yes\n";
        Map<String, String> tables = Map.of(
                SiteFiles.DEVICES,
                "device,gateway,wake_period_s,on_demand\n" + FAN + ",a/gw,10,yes\n",
                SiteFiles.POINTS,
                points);
        Story rested = new Story("", tables);
        Story.Txn txn =
                rested.txn(1000).put(FAN, rested.fresh(tuple("speed", 1))).commit();
        wipeBeforeActing(rested, 0).line(new RecordLine.Bag(FAN, List.of(tuple("speed", 0))));
        rested.line(new RecordLine.Bag("a/tokens", List.of(new Tuple(List.of(Value.of("token"))))))
                .passes(Check.FINAL_BAGS);
        rested.line(new RecordLine.ShownApplied(us(3010), txn.id, FAN)).breaks(Check.PENDING_UNTIL_APPLIED, FAN);

        Story repeated = new Story("", tables);
        repeated.txn(1000).put(FAN, repeated.fresh(tuple("speed", 1))).commit();
        wipeBeforeActing(repeated, 1).breaks(Check.FINAL_BAGS, "snapshot of " + FAN);
    }

    private static Story wipeBeforeActing(Story story, long inSnapshot) {
        return story.without(FAN, DeviceLine.Event.ACT)
                .without(FAN, DeviceLine.Event.UNLOCK)
                .line(DeviceLine.wipe(us(1001), FAN))
                .line(DeviceLine.restore(us(3000), FAN, 2, List.of(new Entry(7, tuple("speed", inSnapshot)))));
    }

    @Test
    void aDeviceWithNoCommitMaySpendAQuarterOfADayInAnHourHoweverLongItRested() {
        story.line(energy(3_600, 0.24 * DAY_UC))
                .line(energy(864_000, 0.24 * DAY_UC))
                .passes(Check.BATTERY_BOUND);
        story.line(energy(864_600, 0.4 * DAY_UC)).passes(Check.BATTERY_BOUND);
        story.line(energy(865_200, 0.5 * DAY_UC)).breaks(Check.BATTERY_BOUND, FAN);
    }

    @Test
    void commandsMayCostThreeDaysInAnHour() {
        sixtyCommands(1000).line(energy(600, 2.99 * DAY_UC)).passes(Check.BATTERY_BOUND);
        story.line(energy(3_600, 3.01 * DAY_UC)).breaks(Check.BATTERY_BOUND, FAN);
    }

    @Test
    void oneCommitDoesNotLiftTheLimitOnWaste() {
        command(1000, 1010).line(energy(600, 0.3 * DAY_UC)).passes(Check.BATTERY_BOUND);
        story.line(energy(1_200, 0.4 * DAY_UC)).breaks(Check.BATTERY_BOUND, FAN);
    }

    @Test
    void aSmallBatteryGetsOnlyOneExchangeMoreThanItsThreeDays() {
        double dayUc = 8_640;
        command(1000, 1010)
                .line(new Energy(10_000_000, FAN, 0, 3 * dayUc + 5_900, dayUc, 0, 0, 0, 0, 0, 0, 0))
                .passes(Check.BATTERY_BOUND);
        story.line(new Energy(20_000_000, FAN, 0, 3 * dayUc + 6_100, dayUc, 0, 0, 0, 0, 0, 0, 0))
                .breaks(Check.BATTERY_BOUND, FAN);
    }

    @Test
    void nothingMayCostMoreThanAWeekInADay() {
        for (int hour = 1; hour <= 3; hour++) {
            sixtyCommands(hour * 3_000_000.0).line(energy(hour * 3_600L, hour * 2.3 * DAY_UC));
        }
        story.passes(Check.BATTERY_BOUND);
        story.line(energy(86_400, 7.1 * DAY_UC)).breaks(Check.BATTERY_BOUND, FAN);
    }

    private Story sixtyCommands(double fromMs) {
        for (int index = 0; index < 60; index++) {
            command(fromMs + 100 * index, fromMs + 100 * index + 10);
        }
        return story;
    }

    private Story command(double decidedMs, double appliedMs) {
        story.txn(decidedMs)
                .put(FAN, story.fresh(tuple("speed", 1)))
                .appliesAt(FAN, appliedMs)
                .commit();
        return story;
    }

    private static Energy energy(long atS, double extraUc) {
        return new Energy(atS * 1_000_000, FAN, extraUc / 6, extraUc, DAY_UC, 0, 0, 0, 0, 0, 0, 0);
    }
}
