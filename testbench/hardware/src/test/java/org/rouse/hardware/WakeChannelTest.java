package org.rouse.hardware;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.rouse.hardware.ProbedCell.SECOND_US;
import static org.rouse.hardware.ProbedCell.frame;
import static org.rouse.hardware.ProbedCell.id;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.wire.WakeAddress;

class WakeChannelTest {
    private static final Link NEAR = new Link(1, 0);

    @Test
    void aCallTakes12MsAnd2AnAddressAndWakingTakes2More() {
        ProbedCell rig = new ProbedCell(NEAR, new Link(3, 0), NEAR);
        long startUs = rig.clock.nowUs();
        rig.radio.wake(0, List.of(new WakeAddress.Device(id(0)), new WakeAddress.Device(id(1))));
        rig.clock.advance(SECOND_US);

        assertThat(rig.ear.left).containsExactly(startUs + 16_000);
        assertThat(rig.probe(0).calls).containsExactly(startUs + 18_000);
        assertThat(rig.probe(1).calls).containsExactly(startUs + 18_000);
        assertThat(rig.probe(2).calls).isEmpty();
        assertThat(rig.cell.use().dataBusyUs()).isZero();
    }

    @Test
    void callsOfTheScenariosLengthQueueUpTo250Ms() {
        ProbedCell rig = new ProbedCell(new Settings.Radio(Duration.ZERO, Duration.ofMillis(48), 0, 0), NEAR);
        IntStream.range(0, 8).forEach(i -> rig.radio.wake(i, List.of(WakeAddress.CELL)));
        rig.clock.advance(SECOND_US);

        assertThat(rig.probe(0).calls).hasSize(6);
        assertThat(rig.ear.dropped).hasSize(2);
        assertThat(rig.cell.use().wakeBusyUs()).isEqualTo(300_000);
    }

    @Test
    void aGroupWakesItsMembersUntilTheyLosePower() {
        ProbedCell rig = new ProbedCell(NEAR, NEAR);
        rig.tell(0, board -> board.setWakeGroups(List.of(7, 9)));
        rig.tell(1, board -> board.setWakeGroups(List.of(8)));
        rig.radio.wake(0, List.of(new WakeAddress.Group(7), new WakeAddress.Group(9)));
        rig.clock.advance(SECOND_US);
        assertThat(rig.probe(0).calls).hasSize(1);
        assertThat(rig.probe(1).calls).isEmpty();

        rig.cell.devices().fault("d0", Fault.Action.KILL, true);
        rig.cell.devices().fault("d0", Fault.Action.KILL, false);
        rig.radio.wake(0, List.of(new WakeAddress.Group(7)));
        rig.clock.advance(SECOND_US);
        assertThat(rig.probe(0).calls).isEmpty();
    }

    @Test
    void aCallIsMissedAsOftenAsAFrameOverTheWholePathAndAlwaysWithoutAReceiver() {
        ProbedCell rig = new ProbedCell(
                1,
                Settings.Radio.DEFAULT,
                List.of(
                        ProbedCell.setup(0, new Link(3, 0.2), ProbedCell.RARELY_US, true),
                        ProbedCell.setup(1, NEAR, ProbedCell.RARELY_US, false)));
        for (int i = 0; i < 20_000; i++) {
            rig.radio.wake(0, List.of(WakeAddress.CELL));
            rig.clock.advance(20_000);
        }
        assertThat(rig.probe(0).calls.size() / 20_000.0).isCloseTo(0.512, within(0.012));
        assertThat(rig.probe(1).calls).isEmpty();
    }

    @Test
    void nineAddressesFiveGroupsAndALongFrameAreRefused() {
        ProbedCell rig = new ProbedCell(NEAR);
        assertThatThrownBy(() -> rig.radio.wake(0, Collections.nCopies(9, WakeAddress.CELL)))
                .hasMessageContaining("one to eight");
        assertThatThrownBy(() -> rig.probe(0).board.setWakeGroups(List.of(1, 2, 3, 4, 5)))
                .hasMessageContaining("four groups");
        assertThatThrownBy(() -> frame(107)).hasMessageContaining("106");
    }
}
