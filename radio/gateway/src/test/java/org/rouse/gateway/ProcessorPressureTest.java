package org.rouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.gateway.TestCell.SECOND;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.gateway.ToyShard.Transaction;
import org.rouse.platform.Loop;
import org.rouse.record.DeviceLine;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Link;

/** The cell is served by a gateway whose timers run late. */
class ProcessorPressureTest {
    private final TestCell cell = TestCell.ofActuators(Protocol.WAKE_AWARE, 1, new Link(1, 0));

    /** When a timer runs, given when it is due. */
    private LongUnaryOperator runsUs = dueUs -> dueUs;

    /** How long a task waits in the queue, which timers pass. */
    private long queueUs;

    ProcessorPressureTest() {
        cell.startGateway("backup", new LateLoop());
        cell.shard.front.passCellTo("backup");
        cell.clock.advance(2 * SECOND);
    }

    @Test
    void aGatewayThatIsBehindSaysSoUntilItHasCaughtUp() {
        runsUs = dueUs -> dueUs + 40_000;
        cell.clock.advance(3 * SECOND);
        assertThat(cell.shard.front.strain).isGreaterThan(4);

        runsUs = dueUs -> dueUs;
        cell.clock.advance(6 * SECOND);
        assertThat(cell.shard.front.strain).isZero();
    }

    @Test
    void aGatewayWhoseTimersAreOnTimeWhileItsMessagesWaitSaysThatItIsBehind() {
        queueUs = 80_000;
        cell.clock.advance(3 * SECOND);
        assertThat(cell.shard.front.strain).isGreaterThan(4);
    }

    @Test
    void aGatewaySaysThatItIsBehindBeforeAnEndlessTurnIsOver() {
        queueUs = 60 * SECOND;
        cell.clock.advance(3 * SECOND);
        assertThat(cell.shard.front.strain).isGreaterThan(4);
    }

    @Test
    void aGatewayPlansNoMoreTriesAheadOfTheMessagesThatWait() {
        cell.fault("a0", Fault.Action.JAM, true);
        cell.command(0, 1, 1);
        cell.clock.advance(SECOND / 10);
        int tries = cell.callsMade + cell.framesSent;

        queueUs = SECOND;
        cell.clock.advance(SECOND);
        assertThat(cell.callsMade + cell.framesSent).isEqualTo(tries);
    }

    @Test
    void aGatewayThatIsOnlyFrozenForMostOfEachPeriodIsNotBehind() {
        runsUs = dueUs -> dueUs % 100_000 < 10_000 ? dueUs : dueUs - dueUs % 100_000 + 100_000;
        cell.clock.advance(5 * SECOND);
        assertThat(cell.shard.front.strain).isZero();
    }

    @Test
    void aGatewayCallsNoDeviceSilentWhileItIsBehind() {
        runsUs = dueUs -> dueUs + 40_000;
        cell.clock.advance(SECOND);
        cell.fault("a0", Fault.Action.JAM, true);
        cell.command(0, 1, 1);
        cell.clock.advance(4 * SECOND);
        assertThat(cell.shard.devices.values()).allMatch(device -> device.silentAtUs.isEmpty());
    }

    @ParameterizedTest
    @CsvSource({
        "100, true",
        "100, false",
        "250, true",
        "250, false",
        "350, true",
        "510, true",
        "510, false",
        "1100, true"
    })
    void anOutcomeReachesASleeperThoughTheGatewayFreezesDuringEachCall(long periodMs, boolean commits) {
        Transaction command = lockUntilAsleep();
        int unlocks = cell.lines(DeviceLine.Event.UNLOCK).size();

        long periodUs = periodMs * 1_000;
        runsUs = dueUs -> dueUs % periodUs < 10_000 ? dueUs : dueUs - dueUs % periodUs + periodUs;
        cell.fromRadio = task -> new LateLoop().after(0, task);
        cell.shard.decide(command, commits);
        cell.clock.advance(10 * SECOND);

        assertThat(cell.lines(DeviceLine.Event.UNLOCK))
                .as("the locks that have ended")
                .hasSizeGreaterThan(unlocks);
    }

    @Test
    void anOutcomeReachesASleeperThoughTheGatewayIsFarBehind() {
        Transaction command = lockUntilAsleep();
        int unlocks = cell.lines(DeviceLine.Event.UNLOCK).size();

        runsUs = dueUs -> dueUs + 30_000;
        cell.clock.advance(SECOND / 2);
        cell.fromRadio = task -> cell.clock.after(150_000, task);
        cell.shard.decide(command, true);
        cell.clock.advance(2 * SECOND);
        assertThat(cell.lines(DeviceLine.Event.UNLOCK)).hasSizeGreaterThan(unlocks);
    }

    private Transaction lockUntilAsleep() {
        for (int value = 1; value <= 5; value++) {
            Transaction earlier = cell.command(0, 1, value);
            cell.runUntil(earlier::isApplied, 5 * SECOND);
        }
        Transaction command = cell.command(0, 1, 6);
        command.held = true;
        cell.clock.advance(2 * SECOND);
        return command;
    }

    private final class LateLoop implements Loop {
        @Override
        public long nowUs() {
            return cell.clock.nowUs();
        }

        @Override
        public long wallUs() {
            return cell.clock.wallUs();
        }

        @Override
        public void execute(Runnable task) {
            cell.clock.after(queueUs, task);
        }

        @Override
        public Timer after(long delayUs, Runnable task) {
            return cell.clock.after(runsUs.applyAsLong(nowUs() + delayUs) - nowUs(), task);
        }
    }
}
