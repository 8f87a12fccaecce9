package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Shelve;
import org.rouse.tuples.Value;

/** A limit alarm with a delay, a deadband, an escalation and a shelf, against a model that counts seconds and knows nothing of leaders. */
class LimitAlarmTest {
    private static final int DELAY_S = 5;
    private static final int ESCALATES_AFTER_S = 12;

    private TestCampus campus = campus(Release.NEWEST_VERSION);
    private final List<String> story = new ArrayList<>();

    /** One side's alarm: too high above 8, or too low below 2, with a deadband of 1. */
    private static final class Model {
        final String side;
        int beyondS;
        int waitedS;
        int shelvedS;
        int count;
        boolean active;
        boolean acknowledged;
        boolean escalated;

        Model(String side) {
            this.side = side;
        }

        void passASecond(int reading) {
            int beyond = side.equals("above") ? reading - 8 : 2 - reading;
            active &= beyond > -1;
            if (acknowledged && !active) {
                count = 0;
                waitedS = 0;
                acknowledged = false;
                escalated = false;
            }
            shelvedS = Math.max(0, shelvedS - 1);
            waitedS += count > 0 ? 1 : 0;
            escalated |= waitedS >= ESCALATES_AFTER_S && !acknowledged && shelvedS == 0;
            beyondS = beyond > 0 ? beyondS + 1 : 0;
            if (!active && beyondS >= DELAY_S) {
                active = true;
                count++;
            }
        }

        List<String> shown() {
            return count == 0 ? List.of() : List.of(describe(count, active, acknowledged, escalated, shelvedS > 0));
        }
    }

    /** Its times are half a second short, so that each falls well inside a step of the model. */
    private static BuildingPlan.Builder plan(int delayS) {
        BuildingPlan.Builder plan = BuildingPlan.newBuilder();
        plan.addLimitsBuilder()
                .setName("fridge:a/co2")
                .setDevice("a/co2")
                .setPoint("v")
                .setAbove(Protos.data(Value.of(8)))
                .setBelow(Protos.data(Value.of(2)))
                .setDeadband(Protos.data(Value.of(1)))
                .setDelayMs(delayS * 1000L - 500);
        plan.addAlarmPoliciesBuilder().setAlarm("fridge").setPlace("a/co*").setSeverity("critical");
        plan.addAlarmPoliciesBuilder().setAlarm("limit").setPlace("a/fan").setRoute("elsewhere");
        plan.addAlarmPoliciesBuilder()
                .setAlarm("*")
                .setPlace("a")
                .setSeverity("low")
                .setRoute("pharmacy")
                .setEscalateAfterMs(ESCALATES_AFTER_S * 1000L)
                .setEscalateTo("on-call");
        return plan;
    }

    private static TestCampus campus(int clusterVersion) {
        TestCampus campus = new TestCampus(1_800_000_000_000_000L, 0, clusterVersion);
        campus.gateway("a").answersEveryProbe = true;
        campus.gateway("a").sample("a/co2", 5);
        campus.pass(100);
        campus.installWith(plan(DELAY_S));
        campus.pass(1_000);
        return campus;
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 30);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyLeaderShowsWhatTheReadingsAndTheOperatorsHaveMadeOfTheAlarm(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Model> sides = List.of(new Model("above"), new Model("below"));
        int reading = 5;
        for (int second = 0; second < 600; second++) {
            int draw = random.nextInt(100);
            Model model = sides.get(second % 2);
            if (draw < 14) {
                reading = random.nextInt(-2, 13);
                story.add(second + " reads " + reading);
                campus.gateway("a").sample("a/co2", reading);
            } else if (draw < 17) {
                story.add(second + " failover");
                // The fixture's next leader starts its clock at the last entry, and a read logs one.
                campus.tuples("a/store");
                campus.log("a").electAnother();
            } else if (draw < 20 && model.count > 0) {
                story.add(second + " acknowledged");
                campus.ask("a", ShardRequest.newBuilder().setAcknowledge(order(model.side, "seen")));
                model.acknowledged = true;
            } else if (draw < 23 && model.count > 0) {
                model.shelvedS = random.nextInt(3) * 10;
                story.add(second + " shelved for " + model.shelvedS);
                shelve(order(model.side, "defrosting"), Math.max(0, model.shelvedS * 1000L - 500));
            }
            campus.pass(990);
            for (Model each : sides) {
                each.passASecond(reading);
                assertThat(shown(each.side))
                        .as("%s at %d of %s", each.side, second, story)
                        .extracting(alarm -> describe(
                                alarm.getCount(),
                                !alarm.getCauseEnded(),
                                alarm.hasAcknowledged(),
                                alarm.getEscalatedTo().equals("on-call"),
                                alarm.hasShelved()))
                        .isEqualTo(each.shown());
            }
        }
    }

    @Test
    void anAlarmTakesItsSeverityAndItsRouteFromTheFirstRowThatFitsAndSaysEach() {
        raise();
        assertThat(shown())
                .singleElement()
                .extracting(Alarm::getSeverity, Alarm::getRoute, Alarm::getText)
                .containsExactly("critical", "pharmacy", "v read 9, above 8");
    }

    @Test
    void anAlarmIsNotShelvedWithoutAReason() {
        raise();
        List<ShardReply> reply = shelve(order("above", " "), 1_000);
        campus.pass(50);
        assertThat(reply.get(0).getMistake()).contains("only with a reason");
    }

    @Test
    void aLimitAlarmsCauseEndsWhenTheSiteLosesItsLimit() {
        raise();
        campus.install();
        campus.pass(500);
        assertThat(shown()).singleElement().matches(Alarm::getCauseEnded);
    }

    @Test
    void aShortExcursionWhoseLateReadingsComeOneByOneRaisesNoAlarmButALastingOneDoes() {
        campus.pass(60_000);
        // A real sensor puts its oldest unlogged reading on any answer, where the fixture's would answer without.
        campus.gateway("a").mute.add("a/co2");
        campus.gateway("a").lateSample("a/co2", 9, 40_000);
        campus.pass(2_000);
        campus.gateway("a").lateSample("a/co2", 5, 40_000);
        campus.gateway("a").mute.clear();
        campus.pass(10_000);
        assertThat(shown()).isEmpty();

        campus.gateway("a").lateSample("a/co2", 9, 40_000);
        campus.pass(6_000);
        assertThat(shown()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 40_000})
    void aNewLeaderWaitsForTheReadingThatEndedAnExcursionWithinItsDelay(long lateByMs) {
        campus.pass(60_000);
        campus.gateway("a").mute.add("a/co2");
        campus.gateway("a").lateSample("a/co2", 9, lateByMs);
        campus.pass(1_000);
        campus.tuples("a/store");
        campus.log("a").electAnother();
        campus.pass(8_000);
        campus.gateway("a").lateSample("a/co2", 5, lateByMs + 7_000);
        campus.pass(30_000);

        assertThat(shown()).isEmpty();
    }

    @Test
    void aSensorThatFallsSilentPastItsLimitRaisesAnAlarmThatSaysSo() {
        campus.gateway("a").mute.add("a/co2");
        raise();
        campus.pass(15_000);

        assertThat(shown())
                .extracting(Alarm::getText)
                .containsExactly("v read 9, above 8, when the sensor was last heard");
    }

    @ParameterizedTest
    @CsvSource({"3, 4, 0", "3, 600, 0", "6, 7, 1", "6, 600, 1", "40, 41, 1"})
    void anExcursionThatEndsInAnOutageRaisesItsAlarmOnlyIfItLastedItsDelay(long lastsS, long backAtS, int alarms) {
        campus.gateway("a").sample("a/co2", 9);
        campus.pass(1_000);
        campus.gateway("a").mute.add("a/co2");
        campus.log("a").goDownFor(backAtS * 1000 - 1_000);
        campus.pass(1_000);
        campus.gateway("a").lateSample("a/co2", 5, (backAtS + 1 - lastsS) * 1000);
        campus.pass(5_000);

        assertThat(shown())
                .hasSize(alarms)
                .allMatch(
                        alarm -> alarm.getCauseEnded() && alarm.getEscalatedTo().isEmpty());
    }

    @Test
    void anExcursionThatOutlastsAnOutageDoesNotWaitForTheRestOfItsDelay() {
        campus.installWith(plan(300));
        campus.gateway("a").sample("a/co2", 9);
        campus.pass(1_000);
        campus.log("a").goDownFor(600_000);
        campus.pass(5_000);

        assertThat(shown()).extracting(Alarm::getText).containsExactly("v read 9, above 8");
    }

    @Test
    void anExcursionThatEndsInAnOutageInWhichTheDateGoesBackRaisesAnAlarmThatSaysSo() {
        campus.gateway("a").sample("a/co2", 9);
        campus.pass(1_000);
        campus.suspendedUs = -3_600_000_000L;
        campus.log("a").goDownFor(60_000);
        campus.pass(1_000);
        campus.gateway("a").lateSample("a/co2", 5, 20_000);
        campus.pass(2_000);

        assertThat(shown())
                .extracting(Alarm::getText)
                .containsExactly("v read 9, above 8, before an outage of unknown length");
    }

    @Test
    void anOutageDoesNotLengthenAShelving() {
        raise();
        shelve(order("above", "defrosting"), 100_000);
        campus.pass(1_000);
        campus.log("a").goDownFor(90_000);
        campus.pass(5_000);
        assertThat(shown()).singleElement().matches(Alarm::hasShelved);
        campus.pass(6_000);

        assertThat(shown()).singleElement().matches(alarm -> !alarm.hasShelved());
    }

    @Test
    void aLongerDelayAppliesToAnExcursionThatIsRunning() {
        campus.gateway("a").sample("a/co2", 9);
        campus.pass(1_000);
        campus.installWith(plan(20));
        campus.pass(17_000);
        assertThat(shown()).isEmpty();
        campus.pass(3_000);

        assertThat(shown()).hasSize(1);
    }

    @Test
    void anAlarmFromBeforeAnUpgradeKeepsItsIdAndItsShelfAndHidesNothingOnItsOtherSide() {
        campus = campus(4);
        raise();
        long id = shown().get(0).getId();
        shelve(order("above", "defrosting"), 3_600_000);
        campus.pass(1_000);
        campus.log("a").inheritAllFrom(4);
        campus.clusterVersion = Release.NEWEST_VERSION;
        campus.pass(2_000);
        campus.gateway("a").sample("a/co2", 10);
        campus.pass(10_000);
        assertThat(shown())
                .extracting(Alarm::getId, Alarm::getCauseEnded, Alarm::hasShelved)
                .containsExactly(tuple(id, false, true));
        campus.gateway("a").sample("a/co2", -5);
        campus.pass(10_000);
        campus.log("a").electAFollower();
        campus.pass(100);

        assertThat(shown())
                .extracting(Alarm::getCauseEnded, Alarm::hasShelved)
                .containsExactly(tuple(true, true), tuple(false, false));
    }

    private void raise() {
        campus.gateway("a").sample("a/co2", 9);
        campus.pass(DELAY_S * 1000L);
    }

    private List<ShardReply> shelve(Acknowledge.Builder alarm, long forMs) {
        return campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setShelve(Shelve.newBuilder().setAlarm(alarm).setForMs(forMs)));
    }

    private Acknowledge.Builder order(String side, String why) {
        return Acknowledge.newBuilder()
                .setAlarm(shown(side).get(0).getId())
                .setBy("ann")
                .setWhy(why);
    }

    private List<Alarm> shown(String side) {
        return shown().stream().filter(alarm -> alarm.getText().contains(side)).toList();
    }

    private List<Alarm> shown() {
        return campus.status("a").getAlarmsList().stream()
                .filter(alarm -> alarm.getKind().equals("limit"))
                .toList();
    }

    private static String describe(
            long count, boolean active, boolean acknowledged, boolean escalated, boolean shelved) {
        return count
                + (active ? " active" : " returned")
                + (acknowledged ? " acknowledged" : "")
                + (escalated ? " escalated" : "")
                + (shelved ? " shelved" : "");
    }
}
