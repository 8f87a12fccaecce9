package org.rouse.hardware;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.hardware.ProbedCell.SECOND_US;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.platform.Loop;
import org.rouse.platform.VirtualClock;
import org.rouse.record.MemoryRecorder;
import org.rouse.record.RecordLine;

class AgendaTest {
    @Test
    void onALateLoopAChainOfStepsKeepsItsTimesAndTheLagIsRecorded() {
        VirtualClock clock = new VirtualClock(0);
        Agenda agenda = new Agenda(new BusyLoop(clock, 700, -1));
        List<Long> timesUs = new ArrayList<>();
        agenda.input(() -> agenda.after(2_000, () -> agenda.after(2_000, () -> timesUs.add(agenda.nowUs()))));
        clock.advance(SECOND_US);
        MemoryRecorder recorder = new MemoryRecorder();
        agenda.writeLag(recorder);

        assertThat(timesUs).containsExactly(4_000L);
        assertThat(recorder.lines()).contains(new RecordLine.TimerLag(700, 3));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aThreadThatLosesItsProcessorBetweenTwoClocksDoesNotShiftTheRecord(int stalledReading) {
        VirtualClock clock = new VirtualClock(5 * SECOND_US);
        Agenda agenda = new Agenda(new BusyLoop(clock, 0, stalledReading));

        assertThat(agenda.wallUs() - agenda.nowUs()).isEqualTo(clock.wallUs() - clock.nowUs());
    }

    /** A loop whose timers are late, and whose thread stands still for 17 ms before one reading of a clock. */
    private static final class BusyLoop implements Loop {
        private final VirtualClock clock;
        private final long lateUs;
        private int readingsUntilStall;

        BusyLoop(VirtualClock clock, long lateUs, int stalledReading) {
            this.clock = clock;
            this.lateUs = lateUs;
            this.readingsUntilStall = stalledReading;
        }

        @Override
        public long nowUs() {
            stallIfDue();
            return clock.nowUs();
        }

        @Override
        public long wallUs() {
            stallIfDue();
            return clock.wallUs();
        }

        @Override
        public void execute(Runnable task) {
            clock.execute(task);
        }

        @Override
        public Timer after(long delayUs, Runnable task) {
            return clock.after(delayUs + lateUs, task);
        }

        private void stallIfDue() {
            if (readingsUntilStall-- == 0) {
                clock.advance(17_000);
            }
        }
    }
}
