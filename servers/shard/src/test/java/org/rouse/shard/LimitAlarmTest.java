package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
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

    private final TestCampus campus = new TestCampus(1_800_000_000_000_000L);
    private final List<String> story = new ArrayList<>();

    /** Too high above 8 and too low below 2, with a deadband of 1. */
    private static final class Model {
        int reading = 5;
        int beyondS;
        int waitedS;
        int shelvedS;
        int count;
        boolean active;
        boolean acknowledged;
        boolean escalated;

        void passASecond() {
            active &= reading > 7 || reading < 3;
            if (acknowledged && !active) {
                count = 0;
                waitedS = 0;
                acknowledged = false;
                escalated = false;
            }
            shelvedS = Math.max(0, shelvedS - 1);
            waitedS += count > 0 ? 1 : 0;
            escalated |= waitedS >= ESCALATES_AFTER_S && !acknowledged && shelvedS == 0;
            beyondS = reading > 8 || reading < 2 ? beyondS + 1 : 0;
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
    LimitAlarmTest() {
        BuildingPlan.Builder plan = BuildingPlan.newBuilder();
        plan.addLimitsBuilder()
                .setName("fridge:a/co2")
                .setDevice("a/co2")
                .setPoint("v")
                .setAbove(Protos.data(Value.of(8)))
                .setBelow(Protos.data(Value.of(2)))
                .setDeadband(Protos.data(Value.of(1)))
                .setDelayMs(DELAY_S * 1000L - 500);
        plan.addAlarmPoliciesBuilder().setAlarm("fridge").setPlace("a/co*").setSeverity("critical");
        plan.addAlarmPoliciesBuilder().setAlarm("limit").setPlace("a/fan").setRoute("elsewhere");
        plan.addAlarmPoliciesBuilder()
                .setAlarm("*")
                .setPlace("a")
                .setSeverity("low")
                .setRoute("pharmacy")
                .setEscalateAfterMs(ESCALATES_AFTER_S * 1000L)
                .setEscalateTo("on-call");
        campus.gateway("a").answersEveryProbe = true;
        campus.gateway("a").sample("a/co2", 5);
        campus.pass(100);
        campus.installWith(plan);
        campus.pass(1_000);
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 30);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyLeaderShowsWhatTheReadingsAndTheOperatorsHaveMadeOfTheAlarm(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Model model = new Model();
        for (int second = 0; second < 600; second++) {
            int draw = random.nextInt(100);
            if (draw < 14) {
                model.reading = random.nextInt(-2, 13);
                story.add(second + " reads " + model.reading);
                campus.gateway("a").sample("a/co2", model.reading);
            } else if (draw < 17) {
                story.add(second + " failover");
                // The fixture's next leader starts its clock at the last entry, and a read logs one.
                campus.tuples("a/store");
                campus.log("a").electAnother();
            } else if (draw < 20 && model.count > 0) {
                story.add(second + " acknowledged");
                campus.ask("a", ShardRequest.newBuilder().setAcknowledge(order("seen")));
                model.acknowledged = true;
            } else if (draw < 23 && model.count > 0) {
                model.shelvedS = random.nextInt(3) * 10;
                story.add(second + " shelved for " + model.shelvedS);
                shelve(order("defrosting"), Math.max(0, model.shelvedS * 1000L - 500));
            }
            campus.pass(990);
            model.passASecond();
            assertThat(shown())
                    .as("at %d of %s", second, story)
                    .extracting(alarm -> describe(
                            alarm.getCount(),
                            !alarm.getCauseEnded(),
                            alarm.hasAcknowledged(),
                            alarm.getEscalatedTo().equals("on-call"),
                            alarm.hasShelved()))
                    .isEqualTo(model.shown());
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
        List<ShardReply> reply = shelve(order(" "), 1_000);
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

    private Acknowledge.Builder order(String why) {
        return Acknowledge.newBuilder()
                .setAlarm(shown().get(0).getId())
                .setBy("ann")
                .setWhy(why);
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
