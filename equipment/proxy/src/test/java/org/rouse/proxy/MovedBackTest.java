package org.rouse.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.proxy.WiredRig.RUN;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.tuples.Value;

/** Equipment comes back from another gateway, which started it, to one that remembers it as stopped. */
class MovedBackTest {
    private final WiredRig rig = new WiredRig();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStopAtThePanelStaysAnOverrideWhetherOrNotTheOtherGatewaySawIt(boolean seen) {
        startElsewhere(seen);
        rig.restart();

        assertOverridden();
    }

    @Test
    void aStopAtThePanelStaysAnOverrideIfThisGatewayWasOnlyCutOff() {
        startElsewhere(true);
        rig.reconnect();

        assertOverridden();
    }

    @Test
    void aStopAtThePanelStaysAnOverrideIfARangeWasEditedMeanwhile() {
        startElsewhere(false);
        rig.restartWithBlankFlash();

        assertOverridden();
    }

    @Test
    void whatStillRunsIsNoOverride() {
        startElsewhere(false);
        rig.registers[RUN] = 1;
        rig.restart();
        rig.pass(5_000);

        assertThat(rig.member.getOverridden()).isFalse();
        assertThat(rig.registers[RUN]).isEqualTo(1);
    }

    private void startElsewhere(boolean overridden) {
        rig.snapshot[RUN] = 1;
        rig.member.setIncarnation(rig.member.getIncarnation() + 1).setOverridden(overridden);
        rig.member.setOutputsIn(rig.member.getIncarnation());
        rig.member.getOutputsBuilder(RUN).setValue(Protos.data(Value.of(1))).setOverridden(overridden);
    }

    private void assertOverridden() {
        rig.pass(5_000);
        assertThat(rig.writes).isEmpty();
        assertThat(rig.member.getOverridden()).isTrue();
    }
}
