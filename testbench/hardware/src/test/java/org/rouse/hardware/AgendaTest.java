package org.rouse.hardware;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.hardware.ProbedCell.SECOND_US;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.platform.Loop;
import org.rouse.platform.VirtualClock;
import org.rouse.record.MemoryRecorder;
import org.rouse.record.RecordLine;

class AgendaTest {
    @Test
    void onALateLoopAChainOfStepsKeepsItsTimesAndTheLagIsRecorded() {
        VirtualClock clock = new VirtualClock(0);
        Agenda agenda = new Agenda(new Loop() {
            @Override
            public long nowUs() {
                return clock.nowUs();
            }

            @Override
            public long wallUs() {
                return clock.wallUs();
            }

            @Override
            public void execute(Runnable task) {
                clock.execute(task);
            }

            @Override
            public Timer after(long delayUs, Runnable task) {
                return clock.after(delayUs + 700, task);
            }
        });
        List<Long> timesUs = new ArrayList<>();
        agenda.input(() -> agenda.after(2_000, () -> agenda.after(2_000, () -> timesUs.add(agenda.nowUs()))));
        clock.advance(SECOND_US);
        MemoryRecorder recorder = new MemoryRecorder();
        agenda.writeLag(recorder);

        assertThat(timesUs).containsExactly(4_000L);
        assertThat(recorder.lines()).contains(new RecordLine.TimerLag(700, 3));
    }
}
