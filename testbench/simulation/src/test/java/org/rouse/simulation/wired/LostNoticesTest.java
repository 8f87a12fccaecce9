package org.rouse.simulation.wired;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.simulation.equipment.SimulatedController;
import org.rouse.simulation.equipment.SimulatedController.Support;

/** A controller's notices of a return to normal never arrive, as in lost-cov-notice-raises-a-false-alarm. */
class LostNoticesTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLimitGoesByHowLongTheExcursionLasted(boolean gatewayRestarts) {
        FanOnTrial<SimulatedController> fan = FanOnTrial.onBacnet(Support.SERVES, Support.SERVES);
        fan.addFile("alarms.csv", "alarm,for,point,above,delay\nwarm,b/fan,temp,8,5s\n");
        if (gatewayRestarts) {
            fan.restartGateway();
            fan.pass(20);
        }
        for (int round = 0; round < 10; round++) {
            warmFor(3, fan);
            fan.pass(14);
            assertThat(fan.alarms()).isEmpty();
        }

        warmFor(7, fan);
        assertThat(fan.alarms()).containsExactly("limit");
    }

    private static void warmFor(int seconds, FanOnTrial<SimulatedController> fan) {
        fan.equipment.set("temp", 12);
        fan.pass(seconds);
        fan.equipment.setUntold("temp", 4);
    }
}
