package org.rouse.simulation.wired;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.Urgency;
import org.rouse.simulation.equipment.SimulatedController;
import org.rouse.simulation.equipment.SimulatedController.Support;

/** A {@code safety} hold in slot 3 gets past an operator, however the operator's write has crossed Rouse's. */
class OutrankingTest {
    private final FanOnTrial<SimulatedController> fan = FanOnTrial.onBacnet(Support.SERVES);

    @ParameterizedTest
    @CsvSource({"speed, false", "damper, false", "speed, true", "damper, true"})
    void aHoldPassesSeveralPartsThatAnOperatorHoldsUp(String point, boolean gatewayRestarts) {
        commitAsAnOperatorTakesTheDamper(gatewayRestarts, put("damper", 10), put("damper", 20), put("damper", 30));

        assertThatASafetyHoldTakes(point);

        fan.equipment.command("damper", 8, null);
        fan.pass(5);
        assertThat(fan.equipment.slots("damper")).isEqualTo(Map.of(13, 30.0));
        assertThat(fan.alarms()).doesNotContain("override", "overdue");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterPartLetsNoLinePastTheOneThatAnOperatorHoldsUp(boolean gatewayRestarts) {
        commitAsAnOperatorTakesTheDamper(
                gatewayRestarts, put("damper", 10) + "; " + put("speed", 80), put("damper", 20));
        assertThat(fan.equipment.slots("speed")).isEmpty();

        fan.equipment.command("damper", 8, null);
        fan.pass(5);

        assertThat(fan.equipment.value("speed")).isEqualTo(80);
        assertThat(fan.equipment.value("damper")).isEqualTo(20);
    }

    @Test
    void timedHoldsThatRunOutBehindAnOperatorAreNeverWritten() {
        commitAsAnOperatorTakesTheDamper(
                false,
                put("damper", 10) + "; " + put("speed", 80),
                "hold b/fan (\"damper\", 20) for 3s; hold b/fan (\"speed\", 99) for 3s");

        fan.equipment.command("damper", 8, null);
        fan.pass(5);

        assertThat(fan.watch.writes).contains(80.0).doesNotContain(20.0, 99.0);
        assertThat(fan.lastPart()).isEqualTo(PartState.State.DROPPED);
    }

    @ParameterizedTest
    @CsvSource({"speed, false", "damper, false", "speed, true"})
    void aHoldPassesAValueThatCameBetweenAWriteToItsSlotAndTheReadBack(String point, boolean gatewayRestarts) {
        fan.watch.beforeRequest = () -> {
            if (fan.equipment.awaitsReadBack("speed", 13)) {
                fan.equipment.command("speed", 13, 55.0);
                fan.watch.beforeRequest = () -> {};
            }
        };
        assertThat(fan.put(80).getOutcome()).isEqualTo(Outcome.COMMITTED);
        settle(gatewayRestarts);

        assertThatASafetyHoldTakes(point);
        assertThat(fan.equipment.slots("speed")).isEqualTo(Map.of(13, 55.0));

        fan.equipment.command("speed", 13, null);
        fan.pass(5);
        assertThat(fan.equipment.value("speed")).isEqualTo(80);
        assertThat(fan.alarms()).doesNotContain("override", "overdue");
    }

    @Test
    void anOlderValueThatAnIgnoredWriteLeftInItsSlotIsNotTakenForAnOperators() {
        assertThat(WiredSoak.run(WiredSoak.Bus.BACNET, 855, null).failures()).isEmpty();
    }

    private void commitAsAnOperatorTakesTheDamper(boolean gatewayRestarts, String... transactions) {
        fan.watch.atDecision = () -> {
            fan.equipment.command("damper", 8, 0.0);
            fan.watch.atDecision = () -> {};
        };
        assertThat(fan.submitTogether(Urgency.NORMAL, transactions))
                .allMatch(decision -> decision.getOutcome() == Outcome.COMMITTED);
        settle(gatewayRestarts);
    }

    private void settle(boolean gatewayRestarts) {
        fan.pass(5);
        if (gatewayRestarts) {
            fan.restartGateway();
        }
        fan.pass(25);
    }

    private void assertThatASafetyHoldTakes(String point) {
        assertThat(fan.submit(Urgency.SAFETY, "hold b/fan (\"" + point + "\", 7) for 5s")
                        .getOutcome())
                .isEqualTo(Outcome.COMMITTED);
        fan.pass(1);
        assertThat(fan.equipment.value(point)).isEqualTo(7);
        assertThat(fan.lastPart()).isEqualTo(PartState.State.APPLIED);
        fan.pass(6);
        assertThat(fan.equipment.slots(point)).doesNotContainKey(3);
        assertThat(fan.alarms()).contains("override");
    }

    private static String put(String point, int value) {
        return "put b/fan (\"" + point + "\", " + value + ") under holds";
    }
}
