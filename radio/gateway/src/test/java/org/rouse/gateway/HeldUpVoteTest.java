package org.rouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.gateway.TestCell.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.gateway.ToyShard.Transaction;
import org.rouse.scenario.Link;
import org.rouse.wire.HardwareId;

class HeldUpVoteTest {
    private static final long LAMP = HardwareId.of("a0");

    /** In a quiet cell an acknowledgement goes alone within 1.4 s, and is polled for 0.2 s later. */
    @Test
    void aVoteThatComesAfterItsDeviceHasActedDoesNotPutOffThePollForALostAcknowledgement() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, new Link(1, 0));
        cell.unheard.add(LAMP);
        Transaction command = cell.command(0, 1, 1);
        cell.runUntil(() -> !cell.withheld.isEmpty(), SECOND);
        List<Runnable> vote = List.copyOf(cell.withheld);
        cell.unheard.clear();
        cell.runUntil(() -> command.committed, SECOND);

        cell.unheard.add(LAMP);
        cell.clock.advance(1_500_000);
        assertThat(command.isApplied()).isFalse();
        cell.unheard.clear();
        vote.forEach(Runnable::run);
        cell.clock.advance(SECOND / 2);

        assertThat(command.isApplied()).isTrue();
    }
}
