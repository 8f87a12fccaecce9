package org.rouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.gateway.TestCell.SECOND;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Effort;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Link;
import org.rouse.wire.HardwareId;

/** A later stage or a client waits for each of these commits to be acknowledged. */
class PromptAckTest {
    private static final long DEVICE = HardwareId.of("a0");

    @Test
    void overThreeLossyHopsNearlyAllComeWithinAFifthOfASecond() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, new Link(3, 0.15));

        long[] waitsMs = LongStream.range(0, 200)
                .map(value -> waitMs(cell, awaited(cell, value, Effort.Lane.NORMAL)))
                .sorted()
                .toArray();

        assertThat(waitsMs[196]).isLessThan(200);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneWhoseCopiesAreAllLostIsPolledForSoonWithEitherFirmware(boolean isOlder) {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, new Link(1, 0));
        if (isOlder) {
            cell.older.hardwareIds.add(DEVICE);
            cell.fault("a0", Action.WIPE, true);
            cell.fault("a0", Action.WIPE, false);
            cell.clock.advance(5 * SECOND);
        }
        ToyShard.Transaction transaction = awaited(cell, 1, Effort.Lane.NORMAL);
        transaction.onDecision = decided -> {
            cell.unheard.add(DEVICE);
            cell.clock.after(60_000, cell.unheard::clear);
        };

        assertThat(waitMs(cell, transaction)).isBetween(60L, 130L);
    }

    @Test
    void oneForSafetyComesAtOnceToo() {
        TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, new Link(1, 0));

        assertThat(waitMs(cell, awaited(cell, 1, Effort.Lane.SAFETY))).isLessThan(15);
    }

    private static ToyShard.Transaction awaited(TestCell cell, long value, Effort.Lane lane) {
        ToyShard.Transaction transaction = cell.command(0, 1, value);
        transaction.effort =
                transaction.effort.toBuilder().setAwaited(true).setUrgency(lane).build();
        return transaction;
    }

    private static long waitMs(TestCell cell, ToyShard.Transaction transaction) {
        cell.runUntil(transaction::isApplied, 10 * SECOND);
        cell.clock.advance(SECOND);
        return (transaction.pieces.get(0).appliedUs - transaction.decidedUs) / 1_000;
    }
}
