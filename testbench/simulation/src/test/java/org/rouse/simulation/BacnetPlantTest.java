package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Answer;
import org.rouse.messages.proto.BagContents;
import org.rouse.messages.proto.HandBack;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.platform.VirtualClock;
import org.rouse.record.FaultLine.Target;
import org.rouse.record.MemoryRecorder;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.equipment.SimulatedController;
import org.rouse.simulation.equipment.SimulatedController.Habits;
import org.rouse.simulation.equipment.SimulatedController.Support;
import org.rouse.simulation.equipment.SimulatedDrive;
import org.rouse.simulation.equipment.SimulatedObject;
import org.rouse.site.BacnetType;
import org.rouse.site.SiteFiles;
import org.rouse.site.UdpAddress;

/** What docs/guide/bacnet.md promises, on one controller with a whole campus behind it. */
class BacnetPlantTest {
    private static final BacnetAddress ADDRESS = BacnetAddress.of(new UdpAddress("10.0.0.1", UdpAddress.BACNET_PORT));

    @Test
    void eachLevelHasItsSlotAndAHoldEndsByRelinquishingEvenAtTheSameValue() {
        Ahu ahu = new Ahu();
        ahu.commit("put b/ahu (\"speed\", 40); put b/ahu (\"mode\", 3); put b/ahu (\"run\", true)");
        ahu.commit("hold b/ahu (\"speed\", 40) for 5s");
        assertThat(ahu.controller.slots("speed")).isEqualTo(Map.of(13, 40.0, 11, 40.0));

        ahu.pass(5);

        assertThat(ahu.controller.slots("speed")).isEqualTo(Map.of(13, 40.0));
        assertThat(ahu.controller.slots("mode")).isEqualTo(Map.of(13, 3.0));
        assertThat(ahu.controller.slots("run")).isEqualTo(Map.of(13, 1.0));
    }

    @Test
    void aDeadGatewaysSlotStaysUnderAnAlarmAndTheControllersProgramHasTheOutputOnceItIsBack() {
        Ahu ahu = new Ahu();
        ahu.controller.command("speed", 16, 33.0);
        ahu.commit("hold b/ahu (\"speed\", 80) for 5s");

        ahu.killGateway(true);
        ahu.pass(60);
        assertThat(ahu.controller.value("speed")).isEqualTo(80);
        assertThat(ahu.alarms()).contains("unserved");

        ahu.killGateway(false);
        ahu.pass(15);
        assertThat(ahu.controller.slots("speed")).isEqualTo(Map.of(16, 33.0));
        assertThat(ahu.standing()).contains("(\"speed\", 33)");
    }

    @ParameterizedTest
    @CsvSource({"SERVES, false", "SERVES, true", "REJECTS, false", "REJECTS, true"})
    void aControllerThatTakesTheAddressUnnoticedIsSentNothing(Support readsMany, boolean afterTheVote) {
        Habits habits = new Habits(readsMany, Support.SERVES, 1_000, 1_476, 1_476, true, false, 0, 2_000);
        Ahu ahu = new Ahu(habits, ADDRESS.toString());
        ahu.pass(20);
        ahu.commit("put b/ahu (\"speed\", 80)");
        ahu.pass(5);
        SimulatedController stranger = ahu.build(2_000, habits);
        Runnable swap = () -> ahu.site.bacnet().attach(ADDRESS, stranger);
        if (afterTheVote) {
            ahu.atTheDecision = swap;
            ahu.commit("put b/ahu (\"speed\", 40)");
        } else {
            swap.run();
        }
        ahu.pass(30);

        assertThat(stranger.slotsWritten()).isEmpty();
        assertThat(ahu.alarms()).contains("silent");
    }

    @Test
    void aFractionOfAStateIsNotLeftOut() {
        Ahu ahu = new Ahu();
        ahu.killGateway(true);
        ahu.pass(60);

        assertThat(ahu.submit("put b/ahu (\"mode\", 2.5) if able")).isEqualTo(Outcome.ABORTED);
        assertThat(ahu.submit("put b/ahu (\"mode\", 2) if able")).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void aHigherSlotThatTheLastPollMissedRefusesTheVote() {
        Ahu ahu = new Ahu();
        ahu.controller.command("speed", 8, 80.0);

        assertThat(ahu.submit("put b/ahu (\"speed\", 80)")).isEqualTo(Outcome.ABORTED);

        assertThat(ahu.controller.slotsWritten()).isEmpty();
        assertThat(ahu.alarms()).contains("override");
    }

    @Test
    void aHigherSlotAfterTheVoteLeavesThePartPendingAndItsLaterLinesUnwritten() {
        Ahu ahu = new Ahu();
        ahu.atTheDecision = () -> ahu.controller.command("speed", 2, 0.0);
        ahu.commit("put b/ahu (\"speed\", 80); put b/ahu (\"run\", true)");
        ahu.pass(20);
        assertThat(ahu.lastPart()).isNotEqualTo(PartState.State.APPLIED);
        assertThat(ahu.alarms()).contains("override", "overdue");
        assertThat(ahu.controller.value("run")).isZero();

        ahu.controller.command("speed", 2, null);
        ahu.pass(3);

        assertThat(ahu.lastPart()).isEqualTo(PartState.State.APPLIED);
        assertThat(ahu.standing()).contains("(\"speed\", 80)", "(\"run\", true)");
    }

    @Test
    void aHoldThatRunsOutUnderAHigherSlotIsRelinquishedAndNeverCalledApplied() {
        Ahu ahu = new Ahu();
        ahu.atTheDecision = () -> ahu.controller.command("speed", 8, 10.0);
        ahu.commit("hold b/ahu (\"speed\", 80) for 3s");
        ahu.pass(5);
        assertThat(ahu.controller.slots("speed")).containsOnlyKeys(8);

        ahu.controller.command("speed", 8, null);
        ahu.pass(3);

        assertThat(ahu.lastPart()).isEqualTo(PartState.State.DROPPED);
    }

    @Test
    void somebodyElseInRousesOwnSlotIsLeftAloneUntilTheDeviceIsHandedBack() {
        Ahu ahu = new Ahu(Habits.SOUND, ADDRESS.toString());
        ahu.controller.command("speed", 10, 55.0);
        ahu.pass(20);
        assertThat(ahu.alarms()).contains("override");
        assertThat(ahu.controller.slotsWritten()).isEmpty();

        ahu.ask(ShardRequest.newBuilder().setHandBack(HandBack.newBuilder().setDevice("b/ahu")));
        ahu.pass(3);

        assertThat(ahu.controller.slots("speed")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"13 12 11 10 9", "13 12 11 10 3", "13 12 11 8 3", "16 14 7 5 2", "7 7 7 7 7", "8 8 8 8 8"})
    void aHoldCommitsAndMovesTheOutputExactlyIfItsSlotIsAboveTheOtherWriters(String map) {
        Ahu ahu = new Ahu(map);
        List<Integer> slots =
                Stream.of(map.split(" ", -1)).map(Integer::valueOf).toList();
        List<Urgency> levels = List.of(Urgency.COMFORT, Urgency.NORMAL, Urgency.MANUAL, Urgency.SAFETY);
        ahu.commit("put b/ahu (\"speed\", 40)");
        for (int other = 1; other <= slots.get(0); other++) {
            for (Urgency level : levels) {
                boolean outranks = slots.get(1 + levels.indexOf(level)) < other;
                ahu.controller.command("speed", other, 55.0);
                ahu.pass(other % 2 * 3);

                assertThat(ahu.submit(level, "hold b/ahu (\"speed\", 80) for 3s"))
                        .as("%s against slot %d", level, other)
                        .isEqualTo(outranks ? Outcome.COMMITTED : Outcome.ABORTED);

                assertThat(ahu.controller.value("speed")).isEqualTo(outranks ? 80 : 55);
                ahu.pass(5);
                assertThat(ahu.controller.value("speed")).isEqualTo(55);
                assertThat(ahu.alarms()).contains("override");
                ahu.controller.command("speed", other, null);
                ahu.pass(3);
                assertThat(ahu.controller.slots("speed")).isEqualTo(Map.of(slots.get(0), 40.0));
                assertThat(ahu.alarms()).doesNotContain("override");
            }
        }
    }

    @Test
    void aSafetyRuleAboveAnOperatorTakesTheOutputAndGivesItBackEachTimeItFires() {
        Ahu ahu = new Ahu("13 12 11 10 3");
        ahu.controller.command("speed", 8, 55.0);
        ahu.pass(3);
        for (int fire = 0; fire < 3; fire++) {
            ahu.controller.set("in-3", 1);
            ahu.pass(1);
            assertThat(ahu.controller.slots("speed")).isEqualTo(Map.of(3, 0.0, 8, 55.0));

            ahu.controller.set("in-3", 2);
            ahu.pass(60);
            assertThat(ahu.controller.slots("speed")).isEqualTo(Map.of(8, 55.0));
        }
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void aHoldAboveAnOperatorPassesAPartThatTheOperatorHoldsUp(boolean gatewayRestarts) {
        Ahu ahu = new Ahu("13 12 11 10 3");
        ahu.atTheDecision = () -> ahu.controller.command("mode", 8, 1.0);
        ahu.commit("put b/ahu (\"mode\", 3); put b/ahu (\"run\", true)");
        if (gatewayRestarts) {
            ahu.killGateway(true);
            ahu.killGateway(false);
        }
        ahu.pass(30);

        assertThat(ahu.submit(Urgency.SAFETY, "hold b/ahu (\"speed\", 80) for 5s"))
                .isEqualTo(Outcome.COMMITTED);

        assertThat(ahu.lastPart()).isEqualTo(PartState.State.APPLIED);
        assertThat(ahu.controller.value("speed")).isEqualTo(80);
        ahu.pass(6);
        assertThat(ahu.controller.slots("speed")).isEmpty();
        assertThat(ahu.controller.slots("run")).isEmpty();
        assertThat(ahu.alarms()).contains("override", "overdue");
        ahu.controller.command("mode", 8, null);
        ahu.pass(3);
        assertThat(ahu.standing()).contains("(\"mode\", 3)", "(\"run\", true)");
        assertThat(ahu.alarms()).doesNotContain("override", "overdue");
    }

    @Test
    void aHighSlotGetsNoLesserLineAndNoReadOfTheOutputPastAnOperatorAndNothingPastASwitch() {
        Ahu ahu = new Ahu("13 12 11 10 3");
        ahu.commit("put b/ahu (\"mode\", 3)");
        ahu.controller.command("mode", 8, 1.0);
        String hold = "hold b/ahu (\"speed\", 80)";

        assertThat(ahu.submit(Urgency.SAFETY, hold + "; put b/ahu (\"run\", true)"))
                .isEqualTo(Outcome.ABORTED);
        assertThat(ahu.submit(Urgency.SAFETY, "rd b/ahu (\"mode\", 3); " + hold))
                .isEqualTo(Outcome.ABORTED);
        ahu.controller.flag("speed", PropertyRef.OVERRIDDEN_FLAG, true);
        assertThat(ahu.submit(Urgency.SAFETY, hold)).isEqualTo(Outcome.ABORTED);
    }

    @ParameterizedTest
    @CsvSource({"12", "13"})
    void somebodyElseInASlotThatAHoldCoversRaisesAnAlarmAndOutlastsTheHold(int slot) {
        Ahu ahu = new Ahu();
        ahu.commit("put b/ahu (\"speed\", 40)");
        ahu.commit("hold b/ahu (\"speed\", 80) for 10s");

        ahu.controller.command("speed", slot, 55.0);
        ahu.pass(3);
        assertThat(ahu.alarms()).contains("override");
        ahu.pass(10);
        assertThat(ahu.controller.value("speed")).isEqualTo(55);
        assertThat(ahu.alarms()).contains("override");

        ahu.ask(ShardRequest.newBuilder().setHandBack(HandBack.newBuilder().setDevice("b/ahu")));
        ahu.pass(3);
        assertThat(ahu.controller.slots("speed")).isEqualTo(Map.of(13, 40.0));
        assertThat(ahu.alarms()).doesNotContain("override");
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void anOlderBaseValueUnderAHoldIsStillRousesOwnAfterARestart(boolean losesItsFiles) {
        Ahu ahu = new Ahu();
        ahu.commit("put b/ahu (\"speed\", 40)");
        ahu.commit("hold b/ahu (\"speed\", 80)");
        ahu.commit("put b/ahu (\"speed\", 20) under holds");

        ahu.killGateway(true);
        if (losesItsFiles) {
            ahu.site.disk("b/gw").wipe();
        }
        ahu.killGateway(false);
        ahu.pass(30);

        assertThat(ahu.alarms()).doesNotContain("override");
        ahu.commit("release b/ahu (\"speed\")");
        assertThat(ahu.controller.slots("speed")).isEqualTo(Map.of(13, 20.0));
    }

    @Test
    void aDeviceThatIsRenamedWithoutAHardwareIdKeepsItsSlotsAndItsHold() {
        Ahu ahu = new Ahu();
        ahu.commit("put b/ahu (\"speed\", 40)");
        ahu.commit("hold b/ahu (\"speed\", 80)");

        for (String name : List.of("b/fan", "b/ahu", "b/supply")) {
            Map<String, String> files = new HashMap<>(ahu.files.files());
            files.replaceAll((file, text) -> text.replace("b/ahu", name));
            ahu.site.await(ahu.site.campus().apply(SiteFiles.of(files)));
            ahu.pass(20);

            assertThat(ahu.alarms()).doesNotContain("override");
            assertThat(ahu.controller.slots("speed")).isEqualTo(Map.of(13, 40.0, 11, 80.0));
        }
        ahu.commit("release b/supply (\"speed\")");
        assertThat(ahu.controller.slots("speed")).isEqualTo(Map.of(13, 40.0));
    }

    @Test
    void aMinimumOnTimeIsNoOverrideButRefusesTheOtherValue() {
        Ahu ahu = new Ahu();
        ahu.commit("put b/ahu (\"run\", true)");
        ahu.controller.command("run", 6, 1.0);

        ahu.commit("put b/ahu (\"speed\", 20); put b/ahu (\"run\", true)");

        assertThat(ahu.submit("put b/ahu (\"run\", false)")).isEqualTo(Outcome.ABORTED);
        assertThat(ahu.alarms()).doesNotContain("override");
    }

    @ParameterizedTest
    @CsvSource({
        "in-1, 1, fault",
        "in-1, 2, fault",
        "in-1, 3, fault",
        "speed, 1, fault",
        "speed, 2, override",
        "speed, 3, override"
    })
    void statusFlagsBecomeHealth(String point, int flag, String alarm) {
        Ahu ahu = new Ahu();
        String lines = "rd b/ahu (\"in-1\", 0); put b/ahu (\"speed\", 5)";
        ahu.controller.flag(point, flag, true);
        ahu.pass(3);
        assertThat(ahu.alarms()).contains(alarm);
        assertThat(ahu.submit(lines)).isNotEqualTo(Outcome.COMMITTED);

        ahu.controller.flag(point, flag, false);
        ahu.controller.flag(point, PropertyRef.IN_ALARM_FLAG, true);
        ahu.pass(3);
        ahu.commit(lines);
    }

    @Test
    void anObjectWithoutAPriorityArrayIsWrittenLikeARegister() {
        Ahu ahu = new Ahu();
        ahu.commit("put b/ahu (\"setpoint\", 21.5)");
        assertThat(ahu.controller.value("setpoint")).isEqualTo(21.5);

        ahu.controller.set("setpoint", 19);

        assertThat(ahu.submit("put b/ahu (\"setpoint\", 22)")).isEqualTo(Outcome.ABORTED);
    }

    @Test
    void subscriptionsAreRenewedAndMadeAgainAfterARestartAndSpareMostPolls() {
        Ahu ahu = new Ahu();
        long before = ahu.controller.requests();
        ahu.pass(100);
        assertThat(ahu.controller.requests() - before).isLessThan(130);
        ahu.pass(600);
        ahu.assertThatChangesShowWithin(100_000);

        ahu.controller.cutPower(true);
        ahu.controller.cutPower(false);
        ahu.pass(10);

        ahu.assertThatChangesShowWithin(100_000);
    }

    @Test
    void aTimerRunsOnBetweenTheReadingsOfASubscribedSensor() {
        Ahu ahu = new Ahu();
        ahu.controller.set("in-0", 1);
        ahu.pass(32);

        assertThat(ahu.controller.value("mode")).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "SERVES, REJECTS, 206, true",
        "SERVES, IGNORES, 206, false",
        "REJECTS, SERVES, 480, false",
        "IGNORES, REJECTS, 480, false"
    })
    void aControllerThatCanDoLessIsReadAllTheSame(
            Support readsMany, Support subscribes, int largestApdu, boolean segments) {
        Ahu ahu = new Ahu(
                new Habits(readsMany, subscribes, 5, Apdu.LARGEST_BYTES, largestApdu, segments, false, 0.1, 1_000),
                ADDRESS.toString());
        ahu.pass(10);

        ahu.commit("put b/ahu (\"speed\", 7)");

        assertThat(ahu.controller.value("speed")).isEqualTo(7);
        ahu.assertThatChangesShowWithin(2_200_000);
    }

    @Test
    void aControllerThatMovesIsFoundAgainAndAnotherAtItsAddressIsNeverWritten() {
        Ahu ahu = new Ahu(Habits.SOUND, "");
        ahu.pass(10);
        ahu.commit("put b/ahu (\"speed\", 7)");
        SimulatedController stranger = ahu.build(2_000, Habits.SOUND);
        ahu.controller.cutPower(true);
        ahu.pass(5);
        ahu.site.bacnet().attach(ADDRESS, stranger);
        ahu.pass(20);
        assertThat(ahu.alarms()).contains("silent");

        ahu.site.bacnet().attach(BacnetAddress.of(new UdpAddress("10.0.0.2", UdpAddress.BACNET_PORT)), ahu.controller);
        ahu.controller.cutPower(false);
        ahu.pass(15);

        assertThat(ahu.controller.value("speed")).isEqualTo(7);
        assertThat(stranger.slotsWritten()).isEmpty();
    }

    private static final class Ahu {
        final VirtualClock clock = new VirtualClock(0);
        final SimulatedController controller;
        final WiredCampus site;
        final SiteFiles files;
        Runnable atTheDecision = () -> {};
        private int keys;
        private int changes;

        Ahu() {
            this(Habits.SOUND, ADDRESS.toString());
            pass(10);
        }

        Ahu(String slots) {
            this(Habits.SOUND, ADDRESS + "," + slots);
            pass(10);
        }

        Ahu(Habits habits, String hostAndSlots) {
            controller = build(1_000, habits);
            files = SiteFiles.of(Map.of(
                    "gateways.csv",
                    "gateway\nb/gw\n",
                    "devices.csv",
                    "device,gateway,wake_period_s,on_demand,bacnet_device,bacnet_host,bacnet_slots\nb/ahu,b/gw,,,1000,"
                            + hostAndSlots,
                    "rules/smoke.rules",
                    """
                    rule smoke; priority safety; when; rd b/ahu ("in-3", 1); do; hold b/ahu ("speed", 0); end
                    rule clear; priority safety; when; rd b/ahu ("in-3", 2); do; release b/ahu ("speed") as smoke; end
                    """,
                    "rules/timer.rules",
                    "rule timer; when for 30s; rd b/ahu (\"in-0\", 1); do; put b/ahu (\"mode\", 2); end",
                    "points.csv",
                    """
                    device,point,role,type,bacnet_object,commandable
                    b/ahu,speed,actuator,number,AO1
                    b/ahu,run,actuator,boolean,BO1
                    b/ahu,mode,actuator,number,MSV1
                    b/ahu,setpoint,actuator,number,AV1,no
                    """
                            + IntStream.range(0, 100)
                                    .mapToObj(index -> "b/ahu,in-" + index + ",sensor,number,AI" + index + "\n")
                                    .collect(Collectors.joining())));
            site = new WiredCampus(clock, files, Map.of(), 1, 1, new MemoryRecorder(), decision -> atTheDecision.run());
            site.bacnet().attach(ADDRESS, controller);
            site.start();
        }

        SimulatedController build(int device, Habits habits) {
            List<SimulatedObject> objects = new ArrayList<>(List.of(
                    new SimulatedObject("speed", BacnetType.ANALOG_OUTPUT, 1, true),
                    new SimulatedObject("run", BacnetType.BINARY_OUTPUT, 1, true),
                    new SimulatedObject("mode", BacnetType.MULTI_STATE_VALUE, 1, true),
                    new SimulatedObject("setpoint", BacnetType.ANALOG_VALUE, 1, false)));
            IntStream.range(0, 100)
                    .forEach(index ->
                            objects.add(new SimulatedObject("in-" + index, BacnetType.ANALOG_INPUT, index, false)));
            return new SimulatedController(
                    clock, new SplittableRandom(1), device, objects, habits, new SimulatedDrive.Observer() {});
        }

        void pass(int seconds) {
            clock.advance(seconds * 1_000_000L);
        }

        void killGateway(boolean begins) {
            site.campus().fault(Target.GATEWAY, "b/gw", Action.KILL, begins);
        }

        Outcome submit(String lines) {
            return submit(Urgency.NORMAL, lines);
        }

        Outcome submit(Urgency level, String lines) {
            Submit.Builder submit = Submit.newBuilder()
                    .setKey("k" + ++keys)
                    .setLines(lines)
                    .setUrgency(level)
                    .setDeadlineMs(5_000);
            Answer answer = ask(ShardRequest.newBuilder().setSubmit(submit)).getAnswer();
            pass(1);
            return answer.getDecision().getOutcome();
        }

        void commit(String lines) {
            assertThat(submit(lines)).isEqualTo(Outcome.COMMITTED);
        }

        PartState.State lastPart() {
            return ask(ShardRequest.newBuilder().setLookUp("k" + keys))
                    .getAnswer()
                    .getParts(0)
                    .getState();
        }

        void assertThatChangesShowWithin(long spanUs) {
            for (String point : List.of("in-2", "in-50", "in-99")) {
                controller.set(point, ++changes);
                clock.advance(spanUs);
                assertThat(bag().getEntriesList())
                        .map(entry -> Protos.tuple(entry.getTuple()).toString())
                        .contains("(\"" + point + "\", " + changes + ")");
            }
        }

        List<String> standing() {
            return bag().getStandingList().stream()
                    .map(Protos::tuple)
                    .map(Object::toString)
                    .toList();
        }

        List<String> alarms() {
            return ask(ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList().stream()
                    .map(Alarm::getKind)
                    .toList();
        }

        ShardReply ask(ShardRequest.Builder request) {
            return site.await(site.campus().request("b", request.build()));
        }

        private BagContents.Bag bag() {
            return ask(ShardRequest.newBuilder()
                            .setRead(ReadBag.newBuilder().setBag("b/ahu").setLimit(500)))
                    .getContents()
                    .getBags(0);
        }
    }
}
