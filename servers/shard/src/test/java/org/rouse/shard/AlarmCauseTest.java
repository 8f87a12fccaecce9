package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Sample;

/** Each alarm of a rule has a cause of its own, which no other alarm, shelving or leader ends or hides. */
class AlarmCauseTest extends RuleAlarmFixture {
    private static final String ROOMS =
            "rule hot; when; rd a/store (?room, > 30); do; alarm \"too hot in\", ?room; end";
    private static final String CALLS = "rule call; when; get a/store (?room); do; alarm \"call from\", ?room; end";

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "failover", "edit"})
    void aRoomsAlarmLastsUntilThatRoomCoolsThoughItsRuleFiresForAnother(String meanwhile) {
        install(ROOMS);
        submit("put a/store (\"room 1\", 35)");
        acknowledge(1);
        submit("put a/store (\"room 12\", 33)");
        submit("set a/store (\"room 1\", 40)");
        if (meanwhile.equals("failover")) {
            campus.log("a").electAFollower();
        } else if (meanwhile.equals("edit")) {
            install(ROOMS.replace("30", "31"));
        }
        campus.pass(3_000);
        assertThat(shown())
                .containsExactly(
                        "1 too hot in room 1" + (meanwhile.equals("edit") ? "" : ", acknowledged"),
                        "2 too hot in room 12");

        acknowledge(1);
        submit("set a/store (\"room 1\", 20)");
        assertThat(shown()).containsExactly("2 too hot in room 12");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAlarmKeepsItsIdAndAcknowledgementThroughFailoversWhileItsRuleWaitsToFireAgain(boolean isDisabled) {
        install("rule hot; " + (isDisabled ? "" : "at most every 30s; ")
                + "when; rd a/co2 (\"v\", ?t > 30); do; alarm \"at\", measured ?t; end");
        sample(35);
        acknowledge(1);
        disable(isDisabled ? 30_000 : 0);
        sample(40);
        for (int failovers = 0; failovers < 2; failovers++) {
            campus.log("a").electAFollower();
            campus.pass(3_000);
            assertThat(shown()).containsExactly("1 at 35, acknowledged");
        }
        campus.pass(40_000);
        assertThat(shown()).containsExactly("1 at 35, now at 40, acknowledged");

        sample(20);
        assertThat(shown()).isEmpty();
    }

    @Test
    void anAlarmWhoseWordsAnEditHasChangedEndsOnceTheNewWordsAreRaised() {
        install(ROOMS);
        submit("put a/store (\"lab\", 35)");
        install(ROOMS.replace("too hot", "too warm"));

        assertThat(shown()).containsExactly("1 too hot in lab, returned", "2 too warm in lab");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, Release.NEWEST_VERSION})
    void aShelvingCoversOnlyItsOwnAlarmAlsoWhenThatOpensAgain(int shelvedAtVersion) {
        campus = new TestCampus(1_800_000_000_000_000L, 0, shelvedAtVersion, CALLS);
        submit("put a/store (\"storeroom\")");
        shelve(1);
        campus.log("a").inheritAllFrom(shelvedAtVersion);
        campus.clusterVersion = Release.NEWEST_VERSION;
        campus.pass(2_000);
        submit("put a/store (\"theatre\")");
        acknowledge(1);
        submit("put a/store (\"storeroom\")");

        assertThat(shown())
                .containsExactly("2 call from theatre, returned", "3 call from storeroom, returned, shelved");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 86_400, -86_400})
    void aDisableHasAllItsTimeAfterAnOutageWhateverTheDateSays(long dateAheadS) {
        install(ROOMS);
        disable(100_000);
        submit("put a/store (\"lab\", 35)");
        campus.suspendedUs = dateAheadS * 1_000_000;
        campus.log("a").goDownFor(30_000);
        campus.pass(95_000);
        assertThat(shown()).isEmpty();
        campus.pass(6_000);

        assertThat(shown()).containsExactly("1 too hot in lab");
    }

    @ParameterizedTest
    @CsvSource({
        "if ?t > 20 then \"spoiling\" else \"warm\", spoiling",
        "if ?t > 30 then \"lost\" else if ?t > 20 then \"spoiling\" else \"warm\", spoiling",
        "if ?t > 20 then \"very warm\" else \"warm\", very warm",
        "?t > 20, true"
    })
    void aWordThatIsWorkedOutCallsPeopleAgainWhenItReturns(String level, String word) {
        install("rule hot; when; rd a/co2 (\"v\", ?t > 8); let ?level = " + level + "; do; alarm \"is\", ?level; end");
        sample(25);
        acknowledge(1);
        sample(10);
        acknowledge(2);
        sample(25);

        assertThat(shown()).containsExactly("3 is " + word);
    }

    @ParameterizedTest
    @ValueSource(strings = {"very high", "high and rising"})
    void aWordWithinALongerOneDoesNotKeepItsAlarmOpen(String longer) {
        install("rule hot; when; rd a/store (\"level\", ?level); do; alarm \"level\", ?level; end");
        submit("put a/store (\"level\", \"" + longer + "\")");
        acknowledge(1);
        submit("set a/store (\"level\", \"high\")");

        assertThat(shown()).containsExactly("2 level high");
    }

    @Test
    void aWordThatIsWorkedOutStandsUntilTheNextHasBeenRaisedForItsRoom() {
        install("rule hot; when; rd a/store (?room, ?t > 8); do; "
                + "alarm ?room, if ?t > 20 then \"spoiling\" else \"warm\"; end");
        submit("put a/store (\"lab\", 25)");
        submit("put a/store (\"ward\", 10)");
        submit("set a/store (\"lab\", 26)");
        disable(30_000);
        submit("set a/store (\"ward\", 25)");

        assertThat(shown()).containsExactly("1 lab spoiling", "2 ward warm");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "?bed | %d",
                "?bed > 0 | %d",
                "\"bed\", ?bed | \"bed\", %d",
                "?bed, _ | %d, true",
                "\"bed\", ?bed in 1..20 | \"bed\", %d",
                "\"bed\", ?bed > 0 | \"bed\", %d"
            })
    void aBedThatIsKnownByANumberHasAnAlarmOfItsOwn(String pattern, String call) {
        install("rule hot; when; rd a/store (" + pattern + "); do; alarm \"bed\", ?bed; end");
        submit("put a/store (" + call.formatted(1) + ")");
        acknowledge(1);
        shelve(1);

        submit("put a/store (" + call.formatted(12) + ")");
        submit("get a/store (" + call.formatted(1) + ")");

        assertThat(shown()).containsExactly("2 bed 12");
    }

    @Test
    void aNumberedRoomsNewReadingJoinsOnlyThatRoomsAlarm() {
        install("rule hot; when; rd a/store (?room, ?t > 30); do; alarm \"room\", ?room, \"at\", measured ?t; end");
        submit("put a/store (1, 35)");
        submit("set a/store (1, 36)");
        submit("put a/store (2, 33)");

        submit("set a/store (1, 20)");

        assertThat(shown()).containsExactly("1 room 1 at 35, now room 1 at 36, returned", "2 room 2 at 33");
    }

    @ParameterizedTest
    @CsvSource({"?code != 0, ?code, 25", "?t > 8, if ?t > 20 then 2 else 1, 2"})
    void anotherCodeOrLevelFromASensorIsAnotherAlarm(String pattern, String field, int shown) {
        install("rule hot; when; rd a/co2 (\"v\", " + pattern + "); do; alarm \"code\", " + field + "; end");
        sample(10);
        acknowledge(1);

        sample(25);

        assertThat(shown()).containsExactly("2 code " + shown);
    }

    @ParameterizedTest
    @ValueSource(strings = {"if ?code != 0", "if ?code = 10 or ?code = 25", "if not ?code = 0"})
    void aCodeThatAnIfTestsIsAName(String test) {
        install("rule hot; when; rd a/store (1); rd a/co2 (\"v\", ?code); " + test
                + "; do; alarm \"code\", ?code; end");
        sample(10);
        submit("put a/store (1)");
        acknowledge(1);

        sample(25);

        assertThat(shown()).containsExactly("2 code 25");
    }

    @Test
    void aWardsNumberDoesNotPassForABeds() {
        install("rule hot; when; rd a/store (?ward, ?bed, ?t > 8); do;"
                + " alarm \"ward\", ?ward, \"bed\", ?bed, \"at\", ?t; end");
        submit("put a/store (1, 2, 9)");
        acknowledge(1);

        submit("put a/store (1, 1, 10); get a/store (1, 2, 9)");

        assertThat(shown()).containsExactly("2 ward 1 bed 1 at 10");
    }

    @ParameterizedTest
    @ValueSource(strings = {"?room, ?t", "?t, ?room"})
    void anEditThatAddsAReadingToTheWordsEndsNoOtherRoomsAlarm(String fields) {
        String rule = "rule hot; when; rd a/store (?room, ?t > 30); do; alarm \"hot:\", %s; end";
        install(rule.formatted("?room"));
        submit("put a/store (\"room 1\", 35); put a/store (\"room 2\", 35)");
        submit("set a/store (\"room 1\", 36)");

        install(rule.formatted(fields));
        campus.pass(3_000);

        assertThat(shown()).contains("1 hot: room 1");
    }

    @Test
    void aBedBetweenTwoOtherNumbersCallsPeopleWhenItReturns() {
        install("rule hot; when; rd a/store (?ward, ?bed, ?t > 8); do; alarm ?ward, ?bed, ?t; end");
        submit("put a/store (1, 2, 9)");
        acknowledge(1);
        submit("put a/store (1, 1, 9); get a/store (1, 2, 9)");

        submit("put a/store (1, 2, 9); get a/store (1, 1, 9)");

        assertThat(shown()).anyMatch(alarm -> alarm.endsWith(" 1 2 9"));
    }

    @Test
    void aReadingDoesNotPassForALevel() {
        install("rule hot; when; rd a/co2 (\"v\", ?t in 2..9); do; alarm if ?t > 5 then 2 else 1, \"at\", ?t; end");
        sample(2);
        acknowledge(1);

        sample(7);

        assertThat(shown()).containsExactly("2 2 at 7");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"alarm ?bed + 100, measured ?t", "rd a/store (\"room\", ?bed, ?room); alarm ?room, measured ?t"})
    void aNameThatTheActionsFindCallsPeopleWhenItReturnsButNotAtEachReading(String lines) {
        install("rule hot; when; rd a/store (?bed, ?t > 8); do; " + lines + "; end");
        submit("put a/store (\"room\", 1, 101); put a/store (\"room\", 2, 102); put a/store (1, 9)");
        acknowledge(1);
        submit("put a/store (2, 9); get a/store (1, 9)");
        acknowledge(2);

        submit("put a/store (1, 9); get a/store (2, 9)");
        assertThat(shown()).contains("1 101 9");

        acknowledge(1);
        submit("set a/store (1, 10)");
        assertThat(shown()).contains("1 101 9, now 101 10, acknowledged");
    }

    @Test
    void aShelvedAlarmStaysShelvedWhenItReturnsWithAnotherReading() {
        install("rule hot; when; rd a/co2 (\"v\", ?t > 8); do; alarm \"at\", measured ?t; end");
        sample(9);
        shelve(1);
        sample(7);
        campus.log("a").electAFollower();

        sample(10);

        assertThat(shown()).containsExactly("1 at 9, returned, shelved", "2 at 10, shelved");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rd a/co2 (\"v\", > 8); or a/store (1)",
                "rd a/store (1); or a/co2 (\"v\", > 8)",
                "rd b/co2 (\"v\", ?t > 8); or a/co2 (\"v\", ?t > 8); if ?t > 9",
                "rd a/co2 (\"v\", > 8); none a/store (_)",
                "rd a/co2 (\"v\", ?t); if ?t > 8 or ?t < -5; none b/store (?t)",
                "rd a/co2 (\"v\", > 8); rd clock (\"year\", > 1900)"
            })
    void anAlarmLastsJustAsLongAsItsMatchWhateverKindsOfLineThatHas(String lines) {
        install("rule hot; when; none a/store (9); " + lines + "; do; alarm \"smoke\"; end");
        sample(10);
        acknowledge(1);
        campus.pass(10_000);
        assertThat(shown()).containsExactly("1 smoke, acknowledged");

        sample(0);
        assertThat(shown()).isEmpty();
    }

    @Test
    void aCellsAlarmAlsoGoesToTheRoutesOfTheAlarmsThatItStandsFor() {
        BuildingPlan.Builder plan = BuildingPlan.newBuilder();
        plan.addAlarmPoliciesBuilder().setAlarm("silent").setPlace("a/co2").setRoute("pharmacy");
        plan.addAlarmPoliciesBuilder().setAlarm("*").setPlace("a/fan").setRoute("theatres");
        plan.addAlarmPoliciesBuilder().setAlarm("*").setPlace("b").setRoute("elsewhere");
        plan.addAlarmPoliciesBuilder().setAlarm("*").setPlace("*").setRoute("facilities");
        campus.installWith(plan);
        campus.cutOff.add("a/gw");
        campus.pass(20_000);

        assertThat(campus.status("a").getAlarmsList()).singleElement().satisfies(alarm -> {
            assertThat(alarm.getRoute()).isEqualTo("facilities");
            assertThat(alarm.getAlsoRoutesList()).containsExactly("pharmacy", "theatres");
        });
    }

    @Test
    void aCellsAlarmReachesTheRoutesOfItsSafetyRulesAndEscalatesAsItsDevicesWould() {
        BuildingPlan.Builder plan = BuildingPlan.newBuilder();
        plan.addSafetyRulesBuilder().setName("fire").addDevices("a/co2");
        plan.addAlarmPoliciesBuilder()
                .setAlarm("fire")
                .setPlace("*")
                .setRoute("desk")
                .setEscalateAfterMs(9_000)
                .setEscalateTo("warden");
        plan.addAlarmPoliciesBuilder()
                .setAlarm("silent")
                .setPlace("*")
                .setEscalateAfterMs(5_000)
                .setEscalateTo("on-call");
        campus.installWith(plan);
        campus.cutOff.add("a/gw");
        campus.pass(30_000);

        assertThat(campus.status("a").getAlarmsList()).singleElement().satisfies(alarm -> {
            assertThat(alarm.getEscalatedTo()).isEqualTo("warden");
            assertThat(alarm.getAlsoRoutesList()).containsExactly("desk", "on-call");
        });
    }

    @ParameterizedTest
    @CsvSource({"5000, 60000, warden", "60000, 5000, manager"})
    void aCellsAlarmCallsEachSecondRouteAtItsOwnTime(long wardenMs, long managerMs, String first) {
        BuildingPlan.Builder plan = BuildingPlan.newBuilder();
        plan.addSafetyRulesBuilder().setName("fire").addDevices("a/co2");
        plan.addAlarmPoliciesBuilder()
                .setAlarm("fire")
                .setPlace("*")
                .setEscalateAfterMs(wardenMs)
                .setEscalateTo("warden");
        plan.addAlarmPoliciesBuilder()
                .setAlarm("*")
                .setPlace("*")
                .setEscalateAfterMs(managerMs)
                .setEscalateTo("manager");
        campus.installWith(plan);
        campus.cutOff.add("a/gw");

        campus.pass(30_000);
        assertThat(campus.status("a").getAlarmsList()).singleElement().satisfies(alarm -> {
            assertThat(alarm.getEscalatedTo()).isEqualTo(first);
            assertThat(alarm.getAlsoRoutesList()).isEmpty();
        });

        campus.pass(60_000);
        assertThat(campus.status("a").getAlarmsList()).singleElement().satisfies(alarm -> {
            assertThat(alarm.getEscalatedTo()).isIn("warden", "manager").isNotEqualTo(first);
            assertThat(alarm.getAlsoRoutesList()).containsExactly(first);
        });
    }

    @Test
    void anAlarmThatHasEscalatedFollowsAnEditOfItsSecondRoute() {
        submit("put a/store (1); alarm \"help\"");
        for (String route : List.of("on-call", "duty")) {
            BuildingPlan.Builder plan = BuildingPlan.newBuilder();
            plan.addAlarmPoliciesBuilder()
                    .setAlarm("*")
                    .setPlace("*")
                    .setEscalateAfterMs(1_000)
                    .setEscalateTo(route);
            campus.installWith(plan);
            campus.pass(3_000);

            assertThat(campus.status("a").getAlarmsList())
                    .extracting(Alarm::getEscalatedTo)
                    .containsExactly(route);
        }
    }

    @ParameterizedTest
    @CsvSource({"safety, fire", "normal, more alarms"})
    void aFloodOfAlarmsKeepsNoRulesRouteFromBeingCalled(String priority, String text) {
        BuildingPlan.Builder plan = BuildingPlan.newBuilder()
                .addRules("rule hot; priority " + priority + "; when; rd a/store (9); do; alarm \"fire\"; end");
        plan.addAlarmPoliciesBuilder().setAlarm("hot").setPlace("*").setRoute("desk");
        campus.installWith(plan);
        for (int batch = 0; batch < 20; batch++) {
            submit("put a/store (1)"
                    + IntStream.range(0, 100)
                            .mapToObj(badge -> "; alarm \"badge\", " + badge)
                            .collect(Collectors.joining()));
        }

        submit("put a/store (9)");

        assertThat(campus.status("a").getAlarmsList().stream()
                        .filter(alarm -> alarm.getRoute().equals("desk")
                                || alarm.getAlsoRoutesList().contains("desk")))
                .singleElement()
                .matches(alarm -> alarm.getText().startsWith(text));
    }

    @ParameterizedTest
    @CsvSource({"OVERRIDDEN, override", "LOW_BATTERY, low-battery"})
    void aBrokenProbeHidesNothingThatItsDeviceSaysOfItself(Sample.Kind said, String kind) {
        sample(1);
        tell(2, Sample.Kind.NO_READING);
        campus.pass(2_000);
        tell(3, said);
        campus.pass(2_000);

        assertThat(campus.status("a").getAlarmsList())
                .extracting(Alarm::getKind)
                .containsExactly("fault", kind);
    }
}
