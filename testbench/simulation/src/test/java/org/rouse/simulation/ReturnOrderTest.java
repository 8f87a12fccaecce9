package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Urgency.NORMAL;
import static org.rouse.messages.proto.Urgency.SAFETY;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.shard.cells.Cells;

/** Left-out commands of several stages are delivered in the order of {@code then}. */
class ReturnOrderTest {
    private static final String VALVE_THEN_FAN =
            "put b2/valve (\"open\", 1) if able; then; put b1/fan (\"speed\", 80) if able";
    private static final String DAMPER_THEN_FAN =
            "put b1/damper (\"open\", 1) if able; then; put b1/fan (\"speed\", 80) if able";

    /** The valve has no wake-up receiver, and is in the other building. */
    @ParameterizedTest
    @ValueSource(strings = {"", "put b1/notes (1); "})
    void aFanWaitsForTheValveOfAnotherBuilding(String home, @TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.withoutGateways(() -> {
            shop.pass(30);
            shop.commit(home + VALVE_THEN_FAN);
            shop.pass(5);
        });
        shop.pass(30);

        assertThat(shop.moves()).containsExactly("b2/valve 1", "b1/fan 80");
    }

    @Test
    void aValveWaitsForTheFanOfItsCommitsHome(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.JAM, true);
        shop.campus.fault(Target.DEVICE, "b2/valve", Action.FAULT, true);
        shop.pass(5);
        shop.commit("put b1/fan (\"speed\", 80) if able; then; put b2/valve (\"open\", 1) if able");
        shop.pass(20);

        shop.campus.fault(Target.DEVICE, "b2/valve", Action.FAULT, false);
        shop.pass(3);
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.JAM, false);
        shop.pass(30);

        assertThat(shop.moves()).containsExactly("b1/fan 80", "b2/valve 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFanWaitsForABuildingThatItCannotAskOnlyIfTheValveMayStillBeOwed(boolean isOwed, @TempDir Path folder)
            throws IOException {
        Workshop shop = new Workshop(folder);
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.FAULT, true);
        shop.campus.fault(Target.DEVICE, "b2/valve", Action.FAULT, isOwed);
        shop.pass(5);
        shop.commit(VALVE_THEN_FAN);
        shop.pass(20);
        shop.campus.network().meddle((from, mailbox) -> mailbox.startsWith("shard/") ? List.of() : List.of(0L));
        shop.restartLeaderOf("b1");

        shop.campus.fault(Target.DEVICE, "b1/fan", Action.FAULT, false);
        shop.pass(30);
        assertThat(shop.moves().contains("b1/fan 80")).isEqualTo(!isOwed);

        shop.campus.network().meddle((from, mailbox) -> List.of(0L));
        shop.pass(30);
        assertThat(shop.moves()).containsOnlyOnce("b1/fan 80");
    }

    @Test
    void anOrdinaryStageWaitsForAnEarlierOneWhoseDeviceHasJustReturned() {
        EditedCampus site = new EditedCampus(IfAbleTest.POINTS, "");
        site.device("b1/damper", Action.FAULT, true);
        site.pass(5);
        site.commitBehindTheBackOf(
                "b1/door",
                Action.JAM,
                "b1/lamp",
                "k",
                "put b1/damper (\"open\", 1) if able; put b1/door (\"pulse\", 0); put b1/lamp (\"on\", 1); then; put b1/notes (1)");
        site.campus
                .network()
                .tap((from, to, mailbox, message) -> List.of(mailbox.equals(Cells.GATEWAY_MAILBOX) ? 400_000L : 0L));

        site.device("b1/door", Action.JAM, false);
        site.device("b1/damper", Action.FAULT, false);
        for (int step = 0; step < 2_000 && site.tuples("b1/notes").isEmpty(); step++) {
            site.passMs(20);
        }

        assertThat(site.moves("b1/damper")).hasSize(1);
        assertThat(site.tuples("b1/notes")).hasSize(1);
    }

    @Test
    void aFanGoesAheadOnceTheValveIsFoundAbsentAgain(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.withoutGateways(() -> {
            shop.pass(30);
            shop.commit(VALVE_THEN_FAN);
            shop.campus.fault(Target.DEVICE, "b2/valve", Action.KILL, true);
        });
        shop.pass(30);

        assertThat(shop.moves()).containsExactly("b1/fan 80");
    }

    @ParameterizedTest
    @ValueSource(strings = {"failover", "restore"})
    void theOrderOutlastsALeaderAPauseAndARestore(String meanwhile, @TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.withoutGateways(() -> {
            shop.pass(30);
            shop.commit(VALVE_THEN_FAN);
            shop.pass(5);
            if (meanwhile.equals("failover")) {
                shop.restartLeaderOf("b1");
            } else {
                shop.restore(shop.backUp());
                shop.resume();
            }
        });
        shop.pass(60);

        assertThat(shop.moves()).filteredOn(move -> !move.endsWith(" 0")).containsExactly("b2/valve 1", "b1/fan 80");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "put b1/damper (\"open\", 2) if able"})
    void aFanWaitsForADamperThatReturnsAMomentLaterEvenIfItsCommandWasReplaced(String newer) {
        EditedCampus site = withoutDamperAndFan(DAMPER_THEN_FAN, newer);

        returnFanThenDamper(site);

        assertThat(order(site)).containsExactly("b1/damper", "b1/fan");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            release b1/fan ('speed') as client:vent         | hold b1/fan ('speed', 0) as client:smoke
            release b1/fan ('speed') as client:vent         | put b1/fan ('speed', 0)
            release b1/fan ('speed') as client:vent         | put b1/fan ('speed', 5)
            hold b1/fan ('speed', 0) as client:vent         | hold b1/fan ('speed', 0) as client:smoke
            """)
    void aSafetyStopWaitsForNoStageOfALesserCommit(String lesser, String stop) {
        EditedCampus site = new EditedCampus(IfAbleTest.POINTS, "");
        commit(site, NORMAL, "hold b1/fan ('speed', 80) as client:vent");
        takeAwayDamperAndFan(site);
        commit(site, NORMAL, "put b1/damper ('open', 1) if able; then; " + lesser + " if able");
        commit(site, SAFETY, stop + " if able");

        assertThat(orderOfTheReturn(site)).containsExactly("b1/fan", "b1/damper");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aFanKeepsTheOrderOfEveryReleaseThatItNeeds(boolean thawsFirst) {
        EditedCampus site = new EditedCampus(IfAbleTest.POINTS, "");
        commit(site, NORMAL, "put b1/fan ('speed', 80)");
        commit(site, SAFETY, "hold b1/fan ('speed', 0) as client:smoke");
        commit(site, SAFETY, "hold b1/fan ('speed', 0) as client:frost");
        takeAwayDamperAndFan(site);
        String thaw = "release b1/fan ('speed') as client:frost if able";
        String clear = "put b1/damper ('open', 1) if able; then; release b1/fan ('speed') as client:smoke if able";
        commit(site, SAFETY, thawsFirst ? thaw : clear);
        commit(site, SAFETY, thawsFirst ? clear : thaw);

        assertThat(orderOfTheReturn(site)).containsExactly("b1/damper", "b1/fan");
    }

    @ParameterizedTest
    @ValueSource(strings = {"put b1/fan ('speed', 80)", "hold b1/fan ('speed', 80) as client:first"})
    void aHoldThatChangesNothingLeavesTheOrder(String start) {
        EditedCampus site = withoutDamperAndFan();
        commit(site, NORMAL, "put b1/damper ('open', 1) if able; then; " + start + " if able");
        commit(site, NORMAL, "hold b1/fan ('speed', 80) as client:second if able");

        assertThat(orderOfTheReturn(site)).containsExactly("b1/damper", "b1/fan");
    }

    @Test
    @KnownBug(name = "repeated-command-loses-the-order-of-then", failsWith = "the order of moves")
    void aRepeatOfTheFansCommandLeavesTheOrder() {
        EditedCampus site = withoutDamperAndFan(DAMPER_THEN_FAN, "put b1/fan (\"speed\", 80) if able");

        returnFanThenDamper(site);

        assertThat(order(site)).as("the order of moves").containsExactly("b1/damper", "b1/fan");
    }

    @Test
    void theOrderFollowsARename() {
        EditedCampus site = withoutDamperAndFan(DAMPER_THEN_FAN);
        site.apply(IfAbleTest.POINTS.replace("b1/damper", "b1/flap"), "", Map.of("b1/flap", "b1/damper"));
        site.pass(5);

        returnFanThenDamper(site);

        assertThat(order(site)).containsExactly("b1/damper", "b1/fan");
    }

    @Test
    void aWipedFanJoinsOnlyAfterTheDamperHasMoved() {
        EditedCampus site = withoutDamperAndFan(DAMPER_THEN_FAN);
        site.device("b1/fan", Action.WIPE, true);
        site.device("b1/fan", Action.WIPE, false);

        returnFanThenDamper(site);

        assertThat(order(site)).containsExactly("b1/damper", "b1/fan");
    }

    @Test
    void inACircleTheLowerCommitGivesWayWithAnAlarm() {
        EditedCampus site = withoutDamperAndFan();
        site.submit(
                "b1", Urgency.MANUAL, "put b1/damper (\"open\", 1) if able; then; hold b1/fan (\"speed\", 80) if able");
        site.submit(
                "b1",
                NORMAL,
                "hold b1/fan (\"speed\", 0) under holds if able; then; hold b1/damper (\"open\", 2) under holds if able");

        returnFanThenDamper(site);

        assertThat(order(site)).containsExactly("b1/damper", "b1/fan");
        assertThat(site.alarms("b1", "out-of-order"))
                .extracting(Alarm::getSubject)
                .containsExactly("b1/damper");
        assertThat(site.alarms("b1", "left-out")).isEmpty();
    }

    @Test
    void inACircleAcrossBuildingsTheOlderCommitGivesWay(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.withoutGateways(() -> {
            shop.pass(30);
            shop.commit("put b1/fan (\"speed\", 5) if able; then; hold b2/valve (\"open\", 1) if able");
            shop.pass(5);
            shop.commit("put b2/valve (\"open\", 2) under holds if able; then; hold b1/fan (\"speed\", 80) if able");
            shop.pass(5);
        });
        shop.pass(30);

        assertThat(shop.moves()).containsExactly("b2/valve 1", "b1/fan 80");
        assertThat(shop.alarms("b2")).contains("out-of-order");
        assertThat(shop.alarms("b1")).doesNotContain("out-of-order", "left-out");
    }

    private static EditedCampus withoutDamperAndFan(String... commits) {
        EditedCampus site = new EditedCampus(IfAbleTest.POINTS, "");
        takeAwayDamperAndFan(site);
        Stream.of(commits).filter(lines -> !lines.isEmpty()).forEach(site::commit);
        return site;
    }

    private static void takeAwayDamperAndFan(EditedCampus site) {
        List.of("b1/damper", "b1/fan").forEach(device -> site.device(device, Action.FAULT, true));
        site.pass(5);
    }

    private static void commit(EditedCampus site, Urgency urgency, String lines) {
        Decision decision = site.submit("b1", urgency, lines.replace('\'', '"')).getDecision();
        assertThat(decision.getOutcome()).as(decision.toString()).isEqualTo(Outcome.COMMITTED);
        site.pass(2);
    }

    private static void returnFanThenDamper(EditedCampus site) {
        site.device("b1/fan", Action.FAULT, false);
        site.pass(3);
        site.device("b1/damper", Action.FAULT, false);
        site.pass(30);
    }

    /** Which device acts first, when the fan returns before the damper. */
    private static List<String> orderOfTheReturn(EditedCampus site) {
        int before = order(site).size();
        returnFanThenDamper(site);
        return order(site).stream().skip(before).distinct().toList();
    }

    private static List<String> order(EditedCampus site) {
        return site.lines(DeviceLine.Event.ACT).map(DeviceLine::device).toList();
    }
}
