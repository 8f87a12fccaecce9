package org.rouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.gateway.TestCell.SECOND;
import static org.rouse.gateway.TestCell.op;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.gateway.ToyShard.Transaction;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Link;
import org.rouse.wire.HardwareId;

/** Every device but one is commanded without pause, so the channel is never empty. */
class BusyChannelTest {
    private static final int BUSY = 30;
    private static final long LAMP = HardwareId.of("a" + BUSY);

    private final TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, BUSY + 1, new Link(3, 0.1));

    @Test
    void aLostAcknowledgementIsPolledForWithinFiveSeconds() {
        fillTheChannel();
        for (int value = 1; value <= 8; value++) {
            Transaction command = cell.command(BUSY, BUSY + 1, value);
            cell.runUntil(() -> command.committed, 5 * SECOND);
            cell.unheard.add(LAMP);
            cell.clock.advance(SECOND / 2);
            cell.withheld.clear();
            cell.runUntil(() -> !cell.withheld.isEmpty(), 5 * SECOND);
            cell.unheard.clear();
            cell.clock.advance(Math.max(0, command.decidedUs + 5 * SECOND - cell.clock.nowUs()));
            assertThat(command.isApplied())
                    .as("command %d shows applied", value)
                    .isTrue();
        }
    }

    @Test
    void aDeviceThatWasTakenForGoneIsTriedAgain() {
        Transaction command = cell.command(BUSY, BUSY + 1, 1);
        cell.runUntil(() -> command.committed, 5 * SECOND);
        cell.unheard.add(LAMP);
        cell.clock.advance(12 * SECOND);
        fillTheChannel();
        cell.unheard.clear();
        cell.clock.advance(4 * SECOND);

        assertThat(command.isApplied()).as("it shows applied").isTrue();
    }

    @Test
    void aDeviceThatWasTakenForGoneGetsToVoteAgain() {
        cell.fault("a" + BUSY, Fault.Action.JAM, true);
        Transaction command = cell.command(BUSY, BUSY + 1, 1);
        cell.clock.advance(10 * SECOND);
        fillTheChannel();
        cell.fault("a" + BUSY, Fault.Action.JAM, false);
        cell.clock.advance(8 * SECOND);

        assertThat(command.committed).as("it has voted").isTrue();
    }

    @Test
    void aSafetyVoteIsPressedForUntilItsDeviceIsReportedSilent() {
        fillTheChannel();
        for (int value = 1; value <= 8; value++) {
            cell.unheard.add(LAMP);
            Transaction command = cell.shard.begin(Map.of("a" + BUSY, List.of(op(Verb.PUT, value))), Urgency.SAFETY);
            cell.clock.advance(13 * SECOND / 10);
            cell.unheard.clear();
            cell.clock.advance(SECOND / 4);
            assertThat(command.committed).as("command %d has its vote", value).isTrue();
            cell.clock.advance(5 * SECOND);
        }
    }

    private void fillTheChannel() {
        for (int index = 0; index < BUSY; index++) {
            keepCommanding(index);
        }
        cell.clock.advance(5 * SECOND);
    }

    private void keepCommanding(int index) {
        cell.command(index, index + 1, 1).onDecision = decided -> cell.clock.after(0, () -> keepCommanding(index));
    }
}
