package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Reason.MISSED;
import static org.rouse.messages.proto.Reason.NOK;
import static org.rouse.messages.proto.Reason.NO_REASON;

import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.ValueData;
import org.rouse.tuples.Value;

/** No match or event of a rule ends without a record, and a safety rule that does not act calls a person. */
class MissedTest {
    private static final String SMOKE =
            "rule r; priority safety; when; rd a/co2 (\"v\", > 10); do; put a/fan (\"v\", 0); end";
    private static final String LASTING = "rule r; when for 5s; rd a/co2 (\"v\", > 10); do; put a/fan (\"v\", 0); end";
    private static final String CALL =
            "rule r; priority safety; when; get a/reader (\"v\", ?id); do; put a/store (?id); end";

    @Test
    void aMatchThatTakesATokenAndBreaksForAnInstantHasAnAttemptOfItsOwn() {
        TestCampus purging = new TestCampus(
                "rule purge\nwhen\nrd a/co2 (\"v\", > 10)\nget a/tokens (\"t\")\ndo\nput a/fan (\"v\", 80)\nend");
        TestGateway cell = purging.gateway("a");
        cell.mute.add("a/co2");
        cell.sample("a/co2", 11);
        purging.pass(100);

        cell.send("a/co2", reading(2, 5), reading(3, 12));
        purging.pass(100);

        assertThat(purging.outcomes("purge")).containsExactly(Outcome.ABORTED);
    }

    /** overflow-in-a-pause-makes-a-miss */
    @ParameterizedTest
    @CsvSource({"FIT, false, false", "OVERFLOW, false, true", "OVERFLOW, true, true"})
    void readingsThatASensorPassedOverInAPauseMakeNoSureMiss(Sample.Kind kind, boolean isOvertaken, boolean isInDoubt) {
        TestCampus campus = paused(LASTING);
        TestGateway cell = campus.gateway("a");
        cell.send("a/co2", sample(1, 0, 0));
        cell.send("a/co2", sample(2, 1, 0));
        campus.pass(20_000);
        GatewayItem.Builder between = GatewayItem.newBuilder()
                .setSample(Sample.newBuilder().setNumber(4).setKind(kind).setAgeMs(0));

        GatewayItem.Builder end = sample(5, 0, 0);
        cell.send("a/co2", sample(3, 11, 10_000), isOvertaken ? end : between, isOvertaken ? between : end);
        campus.pass(30_000);

        assertThat(campus.decisions)
                .filteredOn(decision -> decision.getReason() == Reason.MISSED)
                .isNotEmpty()
                .allMatch(decision -> decision.getMayHaveMissed() == isInDoubt);
    }

    /** A new leader's clock may be behind the last one's, which dates a reading as a greater age does. */
    @Test
    void aServedMatchIsNotMissedThoughANewLeaderDatesItsEndBeforeItsBeginning() {
        TestCampus campus = new TestCampus(SMOKE.replace("a/fan", "b/store"));
        campus.pass(10_000);
        campus.gateway("a").send("a/co2", sample(1, 11, 0));
        campus.pass(1_000);
        campus.log("b").electAFollower();
        campus.log("a").electAFollower();
        campus.pass(2_000);
        campus.gateway("a").send("a/co2", sample(2, 0, 5_000));
        campus.pass(2_000);

        assertThat(reasons(campus)).containsExactly(NO_REASON);
    }

    @Test
    void aMatchThatIsOverWhenItsSamplesArriveIsMissedWithAnAlarmThatOutlivesTheLeader() {
        TestCampus campus = new TestCampus(SMOKE);
        campus.gateway("a").send("a/co2", sample(1, 11, 70_000), sample(2, 0, 25_000));
        campus.pass(100);
        campus.log("a").electAnother();
        campus.pass(2_000);

        assertThat(reasons(campus)).containsExactly(MISSED);
        assertThat(campus.alarms("a")).containsExactly("missed r");
    }

    @Test
    void aMatchThatEndsAndBeginsAgainInOneBatchIsTwoMatchesThoughAFiringHoldsItsToken() {
        TestCampus campus = new TestCampus(
                "rule r; when; rd a/co2 (\"v\", > 10); get a/tokens (\"t\"); do; put a/fan (\"v\", 0); end");
        campus.gateway("a").mute.addAll(List.of("a/fan", "a/co2"));
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(100);
        campus.gateway("a").send("a/co2", sample(2, 0, 0), sample(3, 11, 0), sample(4, 0, 0));
        campus.pass(2_000);

        assertThat(reasons(campus)).containsExactly(NOK, MISSED);
    }

    @Test
    void anotherBuildingsEventThatExpiresWhileItIsHeldIsMissedToo() {
        TestCampus campus = new TestCampus();
        campus.installWith(BuildingPlan.newBuilder().addFollowedBags("a/reader"));
        campus.installWith(
                "b", BuildingPlan.newBuilder().addRules(CALL.replace("put a/store (?id)", "put b/lamp (\"v\", ?id)")));
        campus.pass(1_000);
        Disable.Builder order = Disable.newBuilder().setRule("r").setBy("ann");
        campus.ask("b", ShardRequest.newBuilder().setDisable(order.setForMs(60_000)));
        campus.gateway("a").mute.addAll(List.of("a/reader", "a/fan"));
        campus.gateway("a").send("a/reader", sample(1, 1, 58_000), sample(2, 2, 0));
        campus.pass(100);
        campus.submit("other", "get a/reader (\"v\", 1); put a/fan (\"v\", 1)", Urgency.SAFETY);
        campus.pass(100);
        campus.ask("b", ShardRequest.newBuilder().setDisable(order.clearForMs()));
        campus.pass(2_500);

        assertThat(reasons(campus)).contains(MISSED);
        assertThat(campus.alarms("b")).contains("missed r");
    }

    @Test
    void anEventThatExpiresWhileAnotherTransactionHoldsItIsMissedThoughTheRuleHasGoneOnToTheNext() {
        TestCampus campus = new TestCampus(CALL.replace("put a/store (?id)", "put a/lamp (\"v\", ?id)"));
        disable(campus);
        campus.gateway("a").mute.addAll(List.of("a/reader", "a/fan", "a/lamp"));
        campus.gateway("a").send("a/reader", sample(1, 1, 58_000), sample(2, 2, 0));
        campus.pass(100);
        campus.submit("other", "get a/reader (\"v\", 1); put a/fan (\"v\", 1)", Urgency.SAFETY);
        campus.pass(100);
        campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setDisable(Disable.newBuilder().setRule("r").setBy("ann")));
        campus.pass(2_500);

        assertThat(reasons(campus)).contains(MISSED);
        assertThat(campus.alarms("a")).contains("missed r");
    }

    @Test
    void onlyASafetyRuleRaisesAnAlarm() {
        TestCampus campus = new TestCampus(SMOKE.replace("safety", "normal"));
        campus.gateway("a").send("a/co2", sample(1, 11, 0), sample(2, 0, 0));
        campus.pass(2_000);

        assertThat(reasons(campus)).containsExactly(MISSED);
        assertThat(campus.alarms("a")).isEmpty();
    }

    @Test
    void aMatchWithAnAttemptOnRecordGetsNoOtherButStillItsAlarm() {
        TestCampus campus = new TestCampus(SMOKE);
        campus.gateway("a").mute.add("a/fan");
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(100);
        campus.gateway("a").sample("a/co2", 0);
        campus.pass(2_000);

        assertThat(reasons(campus)).containsExactly(NOK);
        assertThat(campus.alarms("a")).containsExactly("missed r");
    }

    @Test
    void aTimedMatchIsMissedOnlyIfItLastedItsTimeInTheRoom() {
        TestCampus campus = new TestCampus(SMOKE.replace("when", "when for 30s"));
        campus.gateway("a").send("a/co2", sample(1, 11, 99_000), sample(2, 0, 70_000));
        campus.pass(100);
        assertThat(reasons(campus)).isEmpty();

        campus.gateway("a").send("a/co2", sample(3, 11, 60_000), sample(4, 0, 29_000));
        campus.pass(100);
        assertThat(reasons(campus)).containsExactly(MISSED);
    }

    @Test
    void aNewRulesMatchIsNoOlderThanTheRule() {
        TestCampus campus = new TestCampus();
        campus.gateway("a").send("a/co2", sample(1, 11, 99_000));
        campus.pass(100);
        campus.install(SMOKE.replace("when", "when for 30s"));
        campus.pass(2_000);
        campus.gateway("a").send("a/co2", sample(2, 0, 0));
        campus.pass(100);

        assertThat(reasons(campus)).isEmpty();
        assertThat(campus.alarms("a")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"when", "at most every 1s; when"})
    void eachEventThatArrivesTooLateIsMissedAndTheNextIsServed(String when) {
        TestCampus campus = new TestCampus(CALL.replace("when", when));
        campus.gateway("a").send("a/reader", sample(1, 1, 72_000), sample(2, 2, 71_000), sample(3, 3, 5_000));
        campus.pass(2_000);

        assertThat(reasons(campus)).containsExactly(MISSED, MISSED, NO_REASON);
        assertThat(campus.alarms("a")).containsExactly("missed r");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eventsThatAreLostTogetherAreEachMissed(boolean wiped) {
        TestCampus campus = new TestCampus(CALL);
        disable(campus);
        campus.gateway("a").sample("a/reader", 1, 2, 3);
        campus.pass(100);
        if (wiped) {
            campus.gateway("a").send("a/reader", GatewayItem.newBuilder().setJoin(8));
        }
        campus.pass(wiped ? 100 : 61_000);

        assertThat(reasons(campus)).containsExactly(MISSED, MISSED, MISSED);
    }

    @Test
    void anEventThatSeemsOlderThanTheOneBeforeItIsMissedInItsTurn() {
        TestCampus campus = new TestCampus(CALL);
        disable(campus);
        campus.gateway("a").send("a/reader", sample(1, 1, 0), sample(2, 2, 500));
        campus.pass(61_000);

        assertThat(reasons(campus)).containsExactly(MISSED, MISSED);
    }

    @Test
    void anEventThatAnotherRuleTakesIsMissed() {
        TestCampus campus = new TestCampus(CALL.replace("safety", "comfort"), CALL.replace("rule r", "rule first"));
        campus.gateway("a").sample("a/reader", 1);
        campus.pass(1_000);

        assertThat(reasons(campus)).containsExactly(MISSED);
    }

    @Test
    void aCommitThatTakesFromAnotherBuildingIsNotFollowedByAMiss() {
        TestCampus campus = new TestCampus(CALL.replace("get a/reader", "rd a/tokens (_); get b/reader"));
        campus.gateway("b").sample("b/reader", 1);
        campus.pass(3_000);

        assertThat(reasons(campus)).containsExactly(NO_REASON);
        assertThat(campus.alarms("a")).isEmpty();
    }

    @Test
    void aNewLeaderDoesNotTakeItsRulesOwnCommitInAnotherBuildingForAMiss() {
        TestCampus campus = new TestCampus(CALL.replace("get a/reader", "rd a/tokens (_); get b/reader"));
        campus.gateway("b").sample("b/reader", 1);
        while (campus.decisions.isEmpty()) {
            campus.clock.advance(100);
        }
        campus.log("a").electAnother();
        campus.pass(3_000);

        assertThat(reasons(campus)).containsExactly(NO_REASON);
        assertThat(campus.alarms("a")).isEmpty();
    }

    @Test
    void aRuleThatIsRemovedWhileItOwesAFiringIsMissed() {
        TestCampus campus = new TestCampus(SMOKE);
        disable(campus);
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(100);
        campus.install();
        campus.pass(100);

        assertThat(reasons(campus)).containsExactly(MISSED);
    }

    @Test
    void aShardThatHasLostTrackOfAnotherBuildingSaysSo() {
        TestCampus campus = new TestCampus(SMOKE.replace("rd a/co2", "rd a/tokens (_); rd b/co2"));
        campus.cutOff.add("a");
        for (int index = 0; index < 2_100; index++) {
            campus.gateway("b").sample("b/co2", index % 2 == 0 ? 11 : 0);
        }
        campus.pass(100);
        campus.cutOff.clear();
        campus.pass(1_000);

        assertThat(campus.alarms("a")).contains("missed r");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"put a/fan (\"v\", 101)", "get a/store (1)", "if 1 > 2; put a/store (1)", "put b/fan (\"v\", 1)"
            })
    void aSafetyRuleThatCannotCommitCallsAPersonLongBeforeItsDeadline(String action) {
        TestCampus campus =
                new TestCampus(SMOKE.replace("put a/fan (\"v\", 0)", action).replace("when", "deadline 25s; when"));
        campus.cutOff.add("b");
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(1_300);

        assertThat(campus.alarms("a")).containsExactly("blocked r");
    }

    @Test
    void aDisabledSafetyRuleThatIsDueCallsAPerson() {
        TestCampus campus = new TestCampus(SMOKE);
        disable(campus);
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(1_300);

        assertThat(campus.alarms("a")).contains("blocked r");
    }

    @Test
    void aSafetyRuleWhoseDevicesAreSlowCallsNobody() {
        TestCampus campus = new TestCampus(SMOKE);
        campus.gateway("a").mute.add("a/fan");
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(4_000);
        campus.gateway("a").mute.clear();
        campus.pass(2_000);
        campus.gateway("a").sample("a/co2", 0);
        campus.pass(100);

        assertThat(reasons(campus)).containsExactly(NO_REASON);
        assertThat(campus.alarms("a")).isEmpty();
    }

    @Test
    void aJoinThatIsTooLargeToSearchAbortsWithAnAlarm() {
        TestCampus campus = new TestCampus(
                "rule r; when; rd a/store (\"request\", ?x); rd a/store (\"room\", ?y); if ?x + ?y = 1020; do; put a/fan (\"v\", 1); end");
        campus.submit(IntStream.rangeClosed(1, 510)
                .mapToObj(index -> "put a/store (\"request\", %1$d); put a/store (\"room\", %1$d)".formatted(index))
                .collect(Collectors.joining("\n")));
        campus.pass(100);

        assertThat(reasons(campus)).containsExactly(NOK);
        assertThat(campus.alarms("a")).containsExactly("unworkable r");
        var why = campus.ask("a", ShardRequest.newBuilder().setExplain("r"));
        campus.pass(10);
        assertThat(why.get(0).getExplanation().getFactsList())
                .anyMatch(fact -> fact.contains("250000 tuples were tried"));
    }

    private static void disable(TestCampus campus) {
        campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setDisable(Disable.newBuilder().setRule("r").setForMs(600_000)));
    }

    @Test
    void aSampleThatWasOvertakenAsAPauseBeganIsNotPassedOver() {
        TestCampus campus = paused(SMOKE);
        campus.gateway("a").send("a/co2", reading(2, 0));
        campus.pass(100);
        assertThat(acknowledged(campus)).isZero();

        campus.gateway("a").send("a/co2", reading(1, 11));
        campus.pass(100);
        assertThat(reasons(campus)).containsExactly(MISSED);
        assertThat(acknowledged(campus)).isEqualTo(2);
    }

    @Test
    void aDeviceThatIsAheadOfAPausedLogIsAcknowledgedOnceItRepeatsItself() {
        TestCampus campus = paused(SMOKE);
        for (int report = 0; report < 3; report++) {
            campus.gateway("a").send("a/co2", reading(1_000, 0), reading(1_001, 1));
            campus.pass(300);
        }

        assertThat(acknowledged(campus)).isEqualTo(1_001);
    }

    private static TestCampus paused(String rule) {
        TestCampus campus = new TestCampus(Instant.parse("2027-01-04T12:00:00Z").toEpochMilli() * 1_000, rule);
        campus.ask("a", ShardRequest.newBuilder().setMend(Mend.newBuilder().setPause(Pause.getDefaultInstance())));
        campus.pass(2_000);
        assertThat(campus.alarms("a")).contains("paused a");
        campus.gateway("a").items.clear();
        return campus;
    }

    private static long acknowledged(TestCampus campus) {
        return campus.gateway("a").items.stream()
                .mapToLong(ShardItem::getLogged)
                .max()
                .orElse(0);
    }

    @Test
    void aMatchThatAnEarlierTextOfItsRuleTriedIsNotMissed() {
        String rule = "rule r; when%s; rd a/co2 (\"v\", > 10); do; get a/store (1); put a/fan (\"v\", 0); end";
        TestCampus campus = new TestCampus(rule.formatted(""));
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(6_000);
        campus.install(rule.formatted(" for 10m"));
        campus.pass(4_000);
        campus.gateway("a").sample("a/co2", 0);
        campus.pass(1_000);

        assertThat(reasons(campus)).isNotEmpty().doesNotContain(MISSED);
    }

    @Test
    void aSampleThatWaitsForAnEarlierOneKeepsItsDate() {
        TestCampus campus = new TestCampus(LASTING);
        campus.gateway("a").mute.add("a/fan");
        campus.gateway("a").send("a/co2", sample(2, 11, 0));
        campus.pass(6_000);
        campus.gateway("a").send("a/co2", sample(1, 0, 7_000), sample(3, 0, 0));
        campus.pass(1_000);

        assertThat(reasons(campus)).hasSize(1);
    }

    @Test
    void aSampleKeepsItsDateThoughEachBatchOfItsSessionHasWaitedForTheLeader() {
        assertThat(reasonsAfterASlowStart(3_000_000)).hasSize(1);
    }

    @Test
    void aMatchIsOnRecordThoughTheNetworkHeldUpEachBatchOfItsSession() {
        assertThat(reasonsAfterASlowStart(0)).as("the records of the match").hasSize(1);
    }

    /** A match of 6 s, whose beginning comes with a session's first batches. Those all take 3 s, and the later ones no time. */
    private static List<Reason> reasonsAfterASlowStart(long queuedUs) {
        TestCampus campus = new TestCampus(LASTING);
        TestGateway cell = campus.gateway("a");
        cell.mute.add("a/fan");
        cell.restart();
        cell.holdUpFor(3_020);
        campus.pass(20);
        cell.sample("a/co2", 11);
        campus.queuedUs = queuedUs;
        campus.pass(3_010);
        campus.queuedUs = 0;
        campus.pass(3_000);
        cell.sample("a/co2", 0);
        campus.pass(1_000);
        return reasons(campus);
    }

    private static List<Reason> reasons(TestCampus campus) {
        return campus.decisions.stream()
                .filter(decision -> decision.getRule().equals("r"))
                .map(Decision::getReason)
                .toList();
    }

    private static GatewayItem.Builder sample(long number, long value, long ageMs) {
        return GatewayItem.newBuilder()
                .setSample(Sample.newBuilder()
                        .setNumber(number)
                        .setAgeMs(ageMs)
                        .setValue(ValueData.newBuilder().setInteger(value)));
    }

    private static GatewayItem.Builder reading(long number, long value) {
        return GatewayItem.newBuilder()
                .setSample(Sample.newBuilder().setNumber(number).setValue(Protos.data(Value.of(value))));
    }
}
