package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Stimulus;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Value;

/** A paused building fires nothing, but its safety rules still call a person. */
class PausedMatchTest {
    @TempDir
    Path folder;

    @Test
    void aReadingThatComesAndGoesInAPauseIsBlockedAndThenMissed() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited("rule purge\n", "rule purge\npriority safety\n"));
        pause(shop);
        for (int ppm = 500; ppm < 540; ppm++) {
            shop.sample("b1/co2", "ppm", ppm);
        }
        assertThat(shop.alarms("b1")).containsExactly("paused");
        shop.sample("b1/co2", "ppm", 1500);
        assertThat(shop.alarms("b1")).containsExactly("paused", "blocked");
        shop.sample("b1/co2", "ppm", 400);
        resume(shop);

        assertThat(shop.alarms("b1")).containsExactly("blocked", "missed");
        assertThat(shop.tuples("b1/purges")).isEmpty();
    }

    @Test
    void aMatchThatOutlastsThePauseFiresAfterItAndIsNotMissed() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited("rule purge\n", "rule purge\npriority safety\n"));
        pause(shop);
        shop.sample("b1/co2", "ppm", 1500);
        resume(shop);

        assertThat(shop.alarms("b1")).containsExactly("blocked");
        assertThat(shop.tuples("b1/purges")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"when,false", "when,true", "when for 3s,false"})
    void aSecondMatchThatBeginsInThePauseFiresAfterIt(String when, boolean failsOver) throws IOException {
        Workshop shop = firedAndPaused(when);
        shop.sample("b1/co2", "ppm", 400);
        shop.sample("b1/co2", "ppm", 1500);
        if (failsOver) {
            shop.restartLeaderOf("b1");
        }
        resume(shop);

        assertThat(shop.tuples("b1/purges")).hasSize(2);
        assertThat(shop.alarms("b1")).containsExactly("blocked");
    }

    @Test
    void aSecondMatchThatBeginsUnheardAsThePauseEndsFiresAfterIt() throws IOException {
        Workshop shop = firedAndPaused("when");
        shop.sample("b1/co2", "ppm", 400);
        shop.campus.fault(Target.DEVICE, "b1/co2", Action.JAM, true);
        shop.sample("b1/co2", "ppm", 1500);
        resume(shop);
        shop.campus.fault(Target.DEVICE, "b1/co2", Action.JAM, false);
        shop.pass(200);

        assertThat(shop.tuples("b1/purges")).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 1600})
    void aMatchThatOnlyEndsOrOnlyGoesOnInThePauseIsNotTriedAgain(int ppm) throws IOException {
        Workshop shop = firedAndPaused("when");
        shop.sample("b1/co2", "ppm", ppm);
        resume(shop);

        assertThat(shop.tuples("b1/purges")).hasSize(1);
        assertThat(shop.alarms("b1")).isEmpty();
    }

    @Test
    void aSecondMatchOnAnotherBuildingsBagFiresAfterThePause() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(
                shop.edited(
                        "rule purge\n",
                        "rule far; when; rd b1/co2 (\"ppm\", _); rd b2/notes (1); do; put b1/fan (\"speed\", 1); put b1/notes (1); end\nrule purge\n"));
        shop.commit("put b2/notes (1)");
        pause(shop);
        shop.commit("get b2/notes (1)");
        shop.commit("put b2/notes (1)");
        resume(shop);

        assertThat(shop.tuples("b1/notes")).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "failover here", "failover there", "both paused", "paused again"})
    void aSecondMatchOnThePausedBuildingsSensorFiresInAnotherBuildingAfterThePause(String meanwhile)
            throws IOException {
        Workshop shop = withAFarRule("normal", "put b2/notes (1)");
        shop.sample("b1/co2", "ppm", 1500);
        shop.pass(10);
        assertThat(shop.tuples("b2/notes")).hasSize(1);
        List<String> paused = meanwhile.equals("both paused") ? List.of("b1", "b2") : List.of("b1");
        shop.await(shop.repairs().pause(paused, "ann", "a test"));
        shop.sample("b1/co2", "ppm", 400);
        switch (meanwhile) {
            case "failover here" -> shop.restartLeaderOf("b1");
            case "failover there" -> shop.restartLeaderOf("b2");
            case "paused again" -> pause(shop);
            default -> {}
        }
        shop.sample("b1/co2", "ppm", 1500);
        assertThat(shop.tuples("b2/notes")).as("nothing commits in the pause").hasSize(1);
        resume(shop, paused);

        assertThat(shop.tuples("b2/notes")).as("the other building's firings").hasSize(2);
        shop.sample("b1/co2", "ppm", 400);
        shop.sample("b1/co2", "ppm", 1500);
        shop.pass(10);
        assertThat(shop.tuples("b2/notes")).as("its copy is in step again").hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 1600})
    void aFarMatchThatOnlyEndsOrOnlyGoesOnInThePauseIsNotTriedAgain(int ppm) throws IOException {
        Workshop shop = withAFarRule("safety", "put b2/notes (1)");
        shop.sample("b1/co2", "ppm", 1500);
        shop.pass(10);
        pause(shop);
        shop.sample("b1/co2", "ppm", ppm);
        pause(shop);
        shop.pass(10);
        resume(shop);

        assertThat(shop.tuples("b2/notes")).hasSize(1);
        assertThat(shop.alarms("b2")).doesNotContain("blocked");
    }

    @ParameterizedTest
    @ValueSource(strings = {"normal", "safety"})
    void aFarMatchThatHasWaitedThroughALongPauseFiresSoonAfterIt(String priority) throws IOException {
        Workshop shop = withAFarRule(priority, "put b2/valve (\"open\", 0); put b2/notes (1)");
        pause(shop);
        shop.sample("b1/co2", "ppm", 1500);
        shop.pass(900);
        orderResumption(shop, List.of("b1"));
        shop.pass(15);

        assertThat(shop.tuples("b2/notes")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"co2, lamp", "lamp, co2"})
    void aMatchThatPassesToAnotherSensorInThePauseDoesNotFireAgain(String first, String second) throws IOException {
        Workshop shop = new Workshop(folder);
        SiteFiles files = shop.edited(
                "b1/lamp,on,",
                "b1/lamp,ppm,sensor,number,400,\nb1/lamp,on,",
                "rd b1/co2 (\"ppm\", > 1000)",
                "rd b1/co2 (\"ppm\", > 1000)\n  or b1/lamp (\"ppm\", > 1000)");
        shop.apply(files);
        shop.reinstall(files, "b1/lamp");
        shop.sample("b1/" + first, "ppm", 1500);
        pause(shop);
        shop.sample("b1/" + second, "ppm", 1500);
        shop.sample("b1/" + first, "ppm", 400);
        resume(shop);
        assertThat(shop.tuples("b1/purges")).hasSize(1);

        shop.sample("b1/" + second, "ppm", 400);
        shop.sample("b1/" + first, "ppm", 1500);
        assertThat(shop.tuples("b1/purges")).as("after the next match").hasSize(2);
    }

    private Workshop withAFarRule(String priority, String actions) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited(
                "rule purge\n",
                "rule far; priority %s; when; rd b2/valve (\"open\", 0); rd b1/co2 (\"ppm\", > 1000); do; %s; end\nrule purge\n"
                        .formatted(priority, actions)));
        return shop;
    }

    private Workshop firedAndPaused(String when) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited("rule purge\nwhen", "rule purge\npriority safety\n" + when));
        shop.sample("b1/co2", "ppm", 1500);
        pause(shop);
        assertThat(shop.tuples("b1/purges")).hasSize(1);
        return shop;
    }

    @Test
    void anEventInAPauseIsMissed() throws IOException {
        Workshop shop = withACallPoint("put b1/notes (?n)");
        shop.sample("b1/lamp", "call", 1);
        pause(shop);
        shop.sample("b1/lamp", "call", 2);
        resume(shop);

        assertThat(shop.tuples("b1/notes")).containsExactly("(1)");
        assertThat(shop.alarms("b1")).containsExactly("overflow", "missed");
    }

    @Test
    void anEventThatWaitedForAVoteWhenThePauseBeganCallsAPersonAtOnce() throws IOException {
        Workshop shop = withACallPoint("put b1/fan (\"speed\", ?n)");
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.JAM, true);
        shop.campus.cell("b1/gw").devices().stimulate(new Stimulus(1, 0, "b1/lamp", "call", Value.of(1), List.of()));
        shop.passMs(500);
        pause(shop);
        shop.pass(2);

        assertThat(shop.alarms("b1")).contains("missed");
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 5_000})
    void aReadingThatOneLeaderAcknowledgedIsMissedUnderTheNext(int failoverAfterMs) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited("rule purge\n", "rule purge\npriority safety\n"));
        pause(shop);
        shop.campus.cell("b1/gw").devices().stimulate(new Stimulus(1, 0, "b1/co2", "ppm", Value.of(1500), List.of()));
        shop.passMs(failoverAfterMs);
        shop.restartLeaderOf("b1");
        shop.sample("b1/co2", "ppm", 400);
        resume(shop);

        assertThat(shop.alarms("b1")).containsExactly("blocked", "missed");
    }

    @Test
    void aReadingFromOnePauseCountsForNothingInTheNext() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited("rule purge\n", "rule purge\npriority safety\n"));
        pause(shop);
        shop.sample("b1/co2", "ppm", 500);
        resume(shop);
        shop.apply(shop.edited("rule purge\n", "rule purge\npriority safety\n", "> 1000", "500"));
        shop.sample("b1/co2", "ppm", 400);
        pause(shop);
        shop.pass(5);

        assertThat(shop.alarms("b1")).containsExactly("paused");
    }

    @Test
    void eventsThatADeviceCouldNotTellOfInThePauseAreNotDroppedInSilence() throws IOException {
        Workshop shop = withACallPoint("put b1/notes (?n)");
        pause(shop);
        shop.campus.fault(Target.DEVICE, "b1/lamp", Action.JAM, true);
        shop.sample("b1/lamp", "call", 1);
        resume(shop);
        shop.campus.fault(Target.DEVICE, "b1/lamp", Action.JAM, false);
        shop.pass(200);

        assertThat(shop.tuples("b1/notes")).isEmpty();
        assertThat(shop.ask("b1", ShardRequest.newBuilder().setStatus(true))
                        .getStatus()
                        .getAlarmsList())
                .as("an alarm with an id, which a person can acknowledge")
                .singleElement()
                .matches(alarm -> alarm.getKind().equals("overflow")
                        && alarm.getSubject().equals("b1/lamp")
                        && alarm.getId() > 0);
    }

    @Test
    void anOverflowThatADeviceReportsInThePauseIsNotDroppedInSilence() throws IOException {
        Workshop shop = withACallPoint("100", "put b1/notes (1)");
        pause(shop);
        shop.campus.fault(Target.DEVICE, "b1/lamp", Action.JAM, true);
        for (int call = 1; call <= 100; call++) {
            shop.campus
                    .cell("b1/gw")
                    .devices()
                    .stimulate(new Stimulus(call, 0, "b1/lamp", "call", Value.of(call), List.of()));
            shop.passMs(10);
        }
        shop.campus.fault(Target.DEVICE, "b1/lamp", Action.JAM, false);
        shop.pass(200);
        resume(shop);

        assertThat(shop.tuples("b1/notes")).isEmpty();
        assertThat(shop.alarms("b1")).containsExactly("overflow");
    }

    @Test
    void aReadingThatCameAndWentUnheardInThePauseIsMissed() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited("rule purge\n", "rule purge\npriority safety\n"));
        pause(shop);
        shop.campus.fault(Target.DEVICE, "b1/co2", Action.JAM, true);
        shop.sample("b1/co2", "ppm", 1500);
        shop.sample("b1/co2", "ppm", 400);
        resume(shop);
        shop.campus.fault(Target.DEVICE, "b1/co2", Action.JAM, false);
        shop.pass(200);

        assertThat(shop.alarms("b1")).as("the alarms after the pause").contains("missed");
    }

    @Test
    void aReadingThatWasHeardInThePauseAndEndedUnheardIsMissed() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited("rule purge\n", "rule purge\npriority safety\n"));
        pause(shop);
        shop.sample("b1/co2", "ppm", 1500);
        shop.campus.fault(Target.DEVICE, "b1/co2", Action.JAM, true);
        shop.sample("b1/co2", "ppm", 400);
        resume(shop);
        shop.campus.fault(Target.DEVICE, "b1/co2", Action.JAM, false);
        shop.pass(200);

        assertThat(shop.alarms("b1")).containsExactly("blocked", "missed");
        assertThat(shop.tuples("b1/purges")).isEmpty();
    }

    @Test
    void unheardReadingsThatMadeNoMatchCallNobodyAndOneThatLastsFiresOnce() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited("rule purge\n", "rule purge\npriority safety\n"));
        pause(shop);
        shop.campus.fault(Target.DEVICE, "b1/co2", Action.JAM, true);
        for (int ppm : List.of(500, 600, 1500, 1600)) {
            shop.sample("b1/co2", "ppm", ppm);
        }
        resume(shop);
        shop.campus.fault(Target.DEVICE, "b1/co2", Action.JAM, false);
        shop.pass(200);

        assertThat(shop.alarms("b1")).doesNotContain("missed");
        assertThat(shop.tuples("b1/purges")).hasSize(1);
    }

    @Test
    void anotherBuildingsSafetyRuleOnThePausedOnesSensorCallsAPerson() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(
                shop.edited(
                        "rule purge\n",
                        "rule far; priority safety; when; rd b2/valve (\"open\", 0); rd b1/co2 (\"ppm\", > 1000); do; put b2/notes (1); end\nrule purge\n"));
        pause(shop);
        shop.sample("b1/co2", "ppm", 1500);
        shop.sample("b1/co2", "ppm", 400);
        resume(shop);

        assertThat(shop.tuples("b2/notes")).isEmpty();
        assertThat(Stream.of("b1", "b2").flatMap(building -> shop.alarms(building).stream()))
                .contains("missed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMatchThatOnlyADeadAlternativeKeptUpInThePauseMayHaveBeenMissed(boolean dies) throws IOException {
        Workshop shop = new Workshop(folder);
        SiteFiles files = shop.edited(
                "b1/lamp,on,",
                "b1/lamp,smoke,sensor,number,0,\nb1/lamp,on,",
                "rule purge\n",
                "rule smoke; priority safety; when; rd b1/co2 (\"ppm\", > 1000); or b1/lamp (\"smoke\", 1);"
                        + " do; put b1/notes (1); end\nrule purge\n");
        shop.apply(files);
        shop.reinstall(files, "b1/lamp");
        pause(shop);
        shop.sample("b1/lamp", "smoke", 1);
        if (dies) {
            shop.campus.fault(Target.DEVICE, "b1/lamp", Action.KILL, true);
        }
        shop.sample("b1/co2", "ppm", 1500);
        resume(shop);
        shop.pass(60);

        assertThat(shop.tuples("b1/notes")).hasSize(1);
        assertThat(shop.alarms("b1").contains("missed")).isEqualTo(dies);
    }

    private Workshop withACallPoint(String action) throws IOException {
        return withACallPoint("?n", action);
    }

    private Workshop withACallPoint(String caller, String action) throws IOException {
        Workshop shop = new Workshop(folder);
        SiteFiles files = shop.edited(
                "b1/lamp,on,",
                "b1/lamp,call,event,number,,\nb1/lamp,on,",
                "rule purge\n",
                "rule call; priority safety; when; get b1/lamp (\"call\", " + caller + "); do; " + action
                        + "; end\nrule purge\n");
        shop.apply(files);
        shop.reinstall(files, "b1/lamp");
        return shop;
    }

    private static void pause(Workshop shop) {
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a test"));
    }

    private static void resume(Workshop shop) {
        resume(shop, List.of("b1"));
    }

    private static void resume(Workshop shop, List<String> buildings) {
        orderResumption(shop, buildings);
        shop.pass(40);
    }

    private static void orderResumption(Workshop shop, List<String> buildings) {
        shop.await(shop.repairs().compare(buildings, false))
                .forEach((building, found) -> shop.await(
                        shop.repairs().resume(building, found.getPause().getEpoch(), "ann")));
    }
}
