package org.rouse.simulation.wired;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.Urgency;
import org.rouse.simulation.equipment.Coding;
import org.rouse.simulation.equipment.DrivePoint.Rounding;
import org.rouse.simulation.equipment.SimulatedDrive;

/** Where what Rouse can know of a drive ends. */
class ModbusLimitsTest {
    /** ignored-write-passes-for-rounding */
    @Test
    void aSmallChangeThatADriveAcceptsAndIgnoresIsNotApplied() {
        FanOnTrial<SimulatedDrive> fan = fan(Coding.Type.UINT16, 0.1);
        fan.apply(20);
        fan.equipment.ail(SimulatedDrive.Ailment.IGNORES_WRITES, true);
        assertThat(fan.put(20.3).getOutcome()).isEqualTo(Outcome.COMMITTED);
        fan.pass(5);

        assertThat(fan.lastPart()).as("a write that was ignored").isEqualTo(PartState.State.DROPPED);
        assertThat(fan.alarms()).containsExactly("dropped");
        fan.equipment.ail(SimulatedDrive.Ailment.IGNORES_WRITES, false);
        fan.apply(20.3);
    }

    @Test
    void aFanThatIsRenamedWithoutAHardwareIdRunsOn() {
        assertThatItRunsOnThrough(text -> text.replace("b/fan", "b/supply"));
    }

    @ParameterizedTest
    @CsvSource({
        "c/fan, speed, ''",
        "b/fan, rate, ''",
        "b/supply, rate, ''",
        "b/supply, speed, 'b/supply,echo,sensor,number,,,holding 1'"
    })
    void anEditThatWouldWriteItsInitialValueToARunningFanIsRefused(String device, String point, String newRow) {
        FanOnTrial<SimulatedDrive> fan = fan(Coding.Type.UINT16, 1);
        fan.editSite(text -> text.replace("tolerance", "initial").replace("high-first,", "high-first,0"));
        fan.apply(80);

        assertThatThrownBy(() -> fan.editSite(text ->
                        text.replace("b/fan", device).replace("speed", point).replace("first,0", "first,0\n" + newRow)))
                .hasMessageContaining("leave initial empty");
        fan.editSite(text -> text.replace("high-first,0", "high-first,"));
        assertThat(fan.equipment.value("speed")).isEqualTo(80);
    }

    @Test
    void aFanThatIsRenamedAsItsAddressChangesRunsOn() {
        FanOnTrial<SimulatedDrive> fan = fan(Coding.Type.UINT16, 1);
        fan.editSite(text -> text.replace("tolerance", "initial").replace("high-first,", "high-first,0"));
        fan.apply(80);

        assertThatThrownBy(() ->
                        fan.editSite(text -> text.replace("b/fan", "b/supply").replace(",,,fan", ",,,fan:503")))
                .hasMessageContaining("in separate edits");
        fan.editSite(text -> text.replace("b/fan", "b/supply").replace(",,,fan:503", ",,,fan"));
        fan.editSite(text -> text.replace(",,,fan", ",,,fan:503"));

        assertThat(fan.equipment.value("speed"))
                .as("the speed of a renamed fan")
                .isEqualTo(80);
        assertThat(fan.alarms()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"b/other, ''", "b/gw, 'b/supply,mode,actuator,number,,,holding 40'"})
    void aRenameWithANewAddressIsRefusedWhateverElseChanges(String gateway, String newRow) {
        FanOnTrial<SimulatedDrive> fan = fan(Coding.Type.UINT16, 1);
        fan.editSite(text -> text.replace("tolerance", "initial").replace("high-first,", "high-first,0"));
        fan.apply(80);

        assertThatThrownBy(() -> fan.editSite(text -> text.replace("b/fan", "b/supply")
                        .replace("b/gw,,,fan", gateway + ",,,fan:503")
                        .replace("gateway\nb/gw", "gateway\nb/other\nb/gw")
                        .replace("first,0", "first,0\n" + newRow)))
                .hasMessageContaining("in separate edits");
    }

    @Test
    void aNewFanThatIsGivenAnotherGatewayBeforeItHasJoinedIsWrittenItsInitialValue() {
        FanOnTrial<SimulatedDrive> fan = fan(Coding.Type.UINT16, 1);
        fan.apply(20);
        fan.editSite(text -> text.replace("speed,actuator", "speed,sensor"));
        fan.editSite(text -> text.replace("b/fan", "b/new")
                .replace("speed,sensor", "speed,actuator")
                .replace("modbus_host\n", "modbus_host,modbus_unit\n")
                .replace("b/gw,,,fan", "b/wrong,,,fan,2")
                .replace("gateway\nb/gw", "gateway\nb/wrong\nb/gw")
                .replace("tolerance", "initial")
                .replace("high-first,", "high-first,60"));
        fan.editSite(text -> text.replace("b/wrong,,,fan,2", "b/gw,,,fan,1"));

        assertThat(fan.equipment.value("speed")).isEqualTo(60);
    }

    @Test
    void aWideValueStaysInItsRangeWhileFunction6WritesIt() {
        FanOnTrial<SimulatedDrive> fan = fan(Coding.Type.UINT32, 0.001);
        fan.apply(60);
        fan.apply(70);
        fan.apply(60);

        assertThat(fan.watch.writes).as("the values that the drive has had").allMatch(value -> value <= 100);
    }

    @Test
    void aMixThatWouldLeaveTheRangeIsWrittenOnlyIfTheSiteAsksForFunction6() {
        FanOnTrial<SimulatedDrive> fan = fan(Coding.Type.UINT32, 0.001);
        fan.editSite(text -> text.replace("number,0,100", "number,20,100").replace("tolerance", "write_function"));
        fan.apply(60);
        assertThat(fan.put(70).getOutcome()).isEqualTo(Outcome.ABORTED);
        fan.restartGateway();
        fan.pass(15);
        fan.put(70);
        fan.pass(5);
        assertThat(fan.watch.writes).allMatch(value -> value >= 20 && value <= 100);
        assertThat(fan.alarms()).contains("fault");

        fan.editSite(text -> text.replace("high-first,", "high-first,6"));
        assertThat(fan.equipment.value("speed")).isEqualTo(70);
    }

    @Test
    void theFaultOfARefusedWriteStaysOneAlarmThroughARestartOfTheGateway() {
        FanOnTrial<SimulatedDrive> fan = fan(Coding.Type.UINT16, 1);
        fan.apply(20);
        fan.equipment.ail(SimulatedDrive.Ailment.REFUSES_WRITES, true);
        fan.put(40);
        fan.pass(5);
        long id = fan.conditionId("fault");
        // It answers the first reading, and is then slow.
        fan.duringRequests(
                2,
                8,
                () -> fan.equipment.ail(SimulatedDrive.Ailment.BUSY, true),
                () -> fan.equipment.ail(SimulatedDrive.Ailment.BUSY, false));
        fan.restartGateway();
        for (int look = 0; look < 200; look++) {
            fan.clock.advance(100_000);
            assertThat(fan.alarms()).contains("fault");
        }

        assertThat(fan.conditionId("fault")).isEqualTo(id);
    }

    /** modbus-repeats-and-halves */
    @Test
    void aWriteOnlyPointIsWrittenOnceThoughItsGatewayDiesAtTheWrite() {
        FanOnTrial<SimulatedDrive> fan = fan(Coding.Type.UINT16, 1);
        fan.editSite(text -> text.replace("tolerance", "write_only").replace("high-first,", "high-first,yes"));
        fan.watch.atDecision = () -> fan.duringRequests(1, 1, fan::restartGateway, () -> {});
        assertThat(fan.put(1).getOutcome()).isEqualTo(Outcome.COMMITTED);
        fan.pass(20);

        assertThat(fan.watch.writes)
                .isNotEmpty()
                .as("the writes of one command")
                .hasSize(1);
        assertThat(fan.alarms()).contains("override");
    }

    @Test
    void aHoldThatNeverArrivedIsMarkedAndTheLastReadingIsGiven() {
        FanOnTrial<SimulatedDrive> fan = fan(Coding.Type.UINT16, 1);
        fan.editSite(text -> text.replace("tolerance", "initial").replace("high-first,", "high-first,0"));
        fan.apply(40);
        fan.watch.atDecision = () -> fan.equipment.ail(SimulatedDrive.Ailment.UNPLUGGED, true);
        fan.submit(Urgency.MANUAL, "hold b/fan (\"speed\", 0)");
        fan.pass(15);

        assertThat(fan.speedRow().getLastRead().getInteger()).isEqualTo(40);
        assertThat(fan.speedRow().getHolds(0).getPending()).isTrue();
        fan.equipment.ail(SimulatedDrive.Ailment.UNPLUGGED, false);
        fan.pass(15);
        assertThat(fan.speedRow().hasLastRead()).isFalse();
        assertThat(fan.speedRow().getHolds(0).getPending()).isFalse();
    }

    private static void assertThatItRunsOnThrough(UnaryOperator<String> edit) {
        FanOnTrial<SimulatedDrive> fan = fan(Coding.Type.UINT16, 1);
        fan.editSite(text -> text.replace("tolerance", "initial").replace("high-first,", "high-first,0"));
        fan.apply(80);
        fan.editSite(edit);

        assertThat(fan.equipment.value("speed"))
                .as("the speed of a renamed fan")
                .isEqualTo(80);
        assertThat(fan.alarms()).isEmpty();
    }

    private static FanOnTrial<SimulatedDrive> fan(Coding.Type type, double scale) {
        return FanOnTrial.onModbus(new Coding(type, scale, 0, false, false), Rounding.NONE, "");
    }
}
