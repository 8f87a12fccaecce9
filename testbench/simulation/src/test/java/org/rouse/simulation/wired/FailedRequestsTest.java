package org.rouse.simulation.wired;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.Urgency;
import org.rouse.simulation.equipment.Coding;
import org.rouse.simulation.equipment.DrivePoint.Rounding;
import org.rouse.simulation.equipment.SimulatedController;
import org.rouse.simulation.equipment.SimulatedController.Support;
import org.rouse.simulation.equipment.SimulatedDrive;
import org.rouse.simulation.equipment.SimulatedDrive.Ailment;
import org.rouse.simulation.equipment.SimulatedEquipment;

/** Each request of a transaction fails in each way, and the equipment's own state is the judge. */
class FailedRequestsTest {
    private static final List<Ailment> FAILURES =
            List.of(Ailment.UNPLUGGED, Ailment.REFUSES_WRITES, Ailment.BUSY, Ailment.LATE, Ailment.MUTE);

    @ParameterizedTest
    @CsvSource({
        "UINT16, 0.5, false, '', 2, 2.5",
        "UINT16, 0.1, false, '', 20, 20.3",
        "UINT16, 0.1, false, 1, 20, 20.3",
        "UINT32, 0.001, false, '', 60, 70",
        "INT32, 0.001, true, '', 70, 60",
        "INT64, 0.001, false, '', 60, 70",
        "FLOAT32, 1, false, '', 60, 70.3",
        "FLOAT32, 1, true, 1, 60.1, 70.3",
        "FLOAT64, 1, false, '', 60.1, 70.3",
        "FLOAT64, 1, true, '', 0, 70.3"
    })
    void aModbusCommandStandsWholeIfAndOnlyIfItCommitted(
            Coding.Type type, double scale, boolean lowWordFirst, String tolerance, double from, double to) {
        Coding coding = new Coding(type, scale, 0, lowWordFirst, false);
        failEachRequest(FanOnTrial.onModbus(coding, Rounding.NONE, tolerance), 4 + type.width, from, to);
    }

    @ParameterizedTest
    @CsvSource({"SERVES, 5", "REJECTS, 20"})
    void aBacnetCommandStandsIfAndOnlyIfItCommitted(Support readsMany, int requests) {
        failEachRequest(FanOnTrial.onBacnet(readsMany), requests, 20, 20.3);
    }

    @ParameterizedTest
    @CsvSource({"FLOAT32, 1, LAST_PLACE", "FLOAT32, 1, WHOLE", "UINT16, 0.01, WHOLE"})
    void aComputedValueThatTheDriveRoundsIsAppliedAndASafetyStopFollows(
            Coding.Type type, double scale, Rounding rounding) {
        FanOnTrial<SimulatedDrive> fan = FanOnTrial.onModbus(new Coding(type, scale, 0, false, false), rounding, "");
        fan.apply("33.333333333");
        assertThat(fan.put("33.3456").getOutcome()).isEqualTo(Outcome.COMMITTED);
        fan.pass(6);
        assertThat(fan.lastPart()).as("a change that moved nothing").isEqualTo(PartState.State.DROPPED);
        fan.editSite(text -> text.replace("high-first,", "high-first,0.5"));
        fan.apply("33.3333");

        assertThat(fan.submit(Urgency.SAFETY, "put b/fan (\"speed\", 0)").getOutcome())
                .isEqualTo(Outcome.COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"modbus", "SERVES", "REJECTS"})
    void equipmentThatIsBusyForSecondsShowsNoFaultAndRefusesNothing(String kind) {
        FanOnTrial<? extends SimulatedEquipment> fan = kind.equals("modbus")
                ? FanOnTrial.onModbus(Coding.PLAIN, Rounding.NONE, "")
                : FanOnTrial.onBacnet(Support.valueOf(kind));
        for (int request = 1; request <= 20; request++) {
            ail(fan, Ailment.BUSY, request, 30);
            assertThat(fan.put(request).getOutcome())
                    .as("from request %d", request)
                    .isEqualTo(Outcome.COMMITTED);
            for (int look = 0; look < 20; look++) {
                fan.pass(1);
                assertThat(fan.alarms()).isEmpty();
            }
            fan.equipment.ail(Ailment.BUSY, false);
            assertThat(fan.equipment.value("speed")).isEqualTo(request);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SERVES", "REJECTS"})
    void aFailedRequestEndsNoMatch(Support readsMany) {
        FanOnTrial<SimulatedController> fan = FanOnTrial.onBacnet(readsMany);
        fan.equipment.set("temp", -5);
        fan.pass(3);
        for (Ailment failure : FAILURES) {
            for (int request = 1; request <= 9; request++) {
                ail(fan, failure, request, 1);
                fan.pass(12);
            }
            assertThat(fan.tuplesIn("b/cold")).as("firings after %s", failure).hasSize(1);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"SERVES", "REJECTS"})
    void aProbeThatFailsOrRecoversBetweenTwoRequestsNeverGivesItsFailureValue(Support readsMany) {
        FanOnTrial<SimulatedController> fan = FanOnTrial.onBacnet(readsMany);
        for (int request = 1; request <= 9; request++) {
            for (int count = 2; count <= 12; count++) {
                fan.duringRequests(request, count, () -> breakProbe(fan, true), () -> breakProbe(fan, false));
                for (int look = 0; look < 60; look++) {
                    fan.clock.advance(200_000);
                    assertThat(fan.tuplesIn("b/fan")).doesNotContain("(\"temp\", -40)");
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 16})
    void anOutputThatSomebodyElseModulatesTakesASafetyStop(int slot) {
        FanOnTrial<SimulatedController> fan = FanOnTrial.onBacnet(Support.REJECTS);
        fan.watch.beforeRequest = () -> fan.equipment.command("speed", slot, 40.0 + fan.equipment.requests() % 50);
        fan.pass(10);

        assertTakesASafetyStop(fan);
    }

    @ParameterizedTest
    @EnumSource(names = {"SERVES", "REJECTS"})
    void aSensorThatStaysBusyLosesItsReadingAndTheFanTakesASafetyStop(Support readsMany) {
        FanOnTrial<SimulatedController> fan = FanOnTrial.onBacnet(readsMany);
        fan.equipment.set("temp", 21);
        fan.apply(40);
        fan.equipment.keepBusy("temp");
        fan.pass(15);

        assertTakesASafetyStop(fan);
        assertThat(fan.tuplesIn("b/fan")).doesNotContain("(\"temp\", 21)");
    }

    @Test
    void aFractionIsRefusedForAnOutputThatHasAListOfStates() {
        FanOnTrial<SimulatedController> fan = FanOnTrial.onBacnet(Support.SERVES);
        fan.editSite(text -> text.replace("AO1", "MSO1"));

        assertThat(fan.put(1.4).getOutcome()).isNotEqualTo(Outcome.COMMITTED);
        fan.apply(2);
    }

    @Test
    void aHoldWhoseSlotSomebodyEmptiesIsWrittenAgainAndTheFanTakesASafetyStop() {
        FanOnTrial<SimulatedController> fan = FanOnTrial.onBacnet(Support.SERVES);
        fan.apply(40);
        fan.submit(Urgency.MANUAL, "hold b/fan (\"speed\", 60)");
        fan.pass(3);
        fan.equipment.command("speed", 10, null);
        fan.pass(5);

        assertThat(fan.equipment.value("speed")).isEqualTo(60);
        assertTakesASafetyStop(fan);
    }

    /** foreign-write-before-read-back-is-erased */
    @Test
    void aValueThatSomebodyWritesToAHoldsSlotBeforeItsReadBackIsAnOverrideAndEndsWithTheHold() {
        FanOnTrial<SimulatedController> fan = FanOnTrial.onBacnet(Support.SERVES);
        fan.apply(40);
        fan.watch.beforeRequest = () -> {
            if (fan.equipment.value("speed") == 80) {
                fan.equipment.command("speed", 10, 30.0);
            }
        };
        fan.submit(Urgency.MANUAL, "hold b/fan (\"speed\", 80) for 5s");
        fan.pass(3);
        assertThat(fan.equipment.value("speed")).isEqualTo(30);
        assertThat(fan.alarms()).contains("override");
        fan.pass(15);

        assertThat(fan.equipment.value("speed")).isEqualTo(40);
    }

    private static void assertTakesASafetyStop(FanOnTrial<SimulatedController> fan) {
        assertThat(fan.submit(Urgency.SAFETY, "hold b/fan (\"speed\", 0) for 1h")
                        .getOutcome())
                .isEqualTo(Outcome.COMMITTED);
        fan.pass(5);
        assertThat(fan.equipment.value("speed")).isZero();
    }

    private static void failEachRequest(
            FanOnTrial<? extends SimulatedEquipment> fan, int requests, double from, double to) {
        for (int request = 1; request <= requests; request++) {
            for (Ailment failure : FAILURES) {
                for (int count : List.of(1, 4)) {
                    fan.apply(from);
                    ail(fan, failure, request, count);
                    judge(fan, from, to, failure + " for " + count + " from request " + request);
                }
            }
            fan.apply(from);
            fan.duringRequests(request, 1, fan::restartGateway, () -> {});
            judge(fan, from, to, "a restart at request " + request);
        }
    }

    private static void judge(FanOnTrial<? extends SimulatedEquipment> fan, double from, double to, String trial) {
        boolean commits = fan.put(to).getOutcome() == Outcome.COMMITTED;
        fan.pass(25);

        assertThat(fan.equipment.value("speed")).as(trial).isCloseTo(commits ? to : from, within(1e-5));
        assertThat(fan.alarms()).as(trial).isEmpty();
        if (commits) {
            assertThat(fan.lastPart()).as(trial).isEqualTo(PartState.State.APPLIED);
        }
    }

    private static void ail(FanOnTrial<? extends SimulatedEquipment> fan, Ailment ailment, int request, int count) {
        fan.duringRequests(
                request, count, () -> fan.equipment.ail(ailment, true), () -> fan.equipment.ail(ailment, false));
    }

    private static void breakProbe(FanOnTrial<SimulatedController> fan, boolean isBroken) {
        fan.equipment.set("temp", isBroken ? -40 : 21);
        fan.equipment.flag("temp", PropertyRef.FAULT_FLAG, isBroken);
    }
}
