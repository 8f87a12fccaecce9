package org.rouse.hardware;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.platform.Schedule;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;

/**
 * The hardware's own time. While a step runs, "now" is when it was due, however late the loop came to it, so lateness
 * never adds up along a chain of steps. It is measured instead.
 */
public final class Agenda {
    private static final long FINE_LAG_BUCKET_US = 50;
    private static final long COARSE_LAG_BUCKET_US = 5_000;
    private static final long FINE_LAG_LIMIT_US = 20_000;
    private static final int OFFSET_TRIES = 100;

    private final Loop loop;
    private final long wallOffsetUs;
    private final Schedule steps = new Schedule();
    /** Counts by bucket. Nearly every step is a little late, so those have an array. */
    private final long[] slightlyLateSteps = new long[(int) (FINE_LAG_LIMIT_US / FINE_LAG_BUCKET_US) + 1];

    private final Map<Long, Long> lateSteps = new TreeMap<>();

    private long nowUs;
    private boolean running;
    private boolean stopped;
    private Runnable afterSteps = () -> {};
    private Loop.@Nullable Timer alarm;
    private long alarmUs = Long.MAX_VALUE;

    public Agenda(Loop loop) {
        this.loop = loop;
        this.nowUs = loop.nowUs();
        this.wallOffsetUs = wallOffsetUs(loop);
    }

    /**
     * How far the wall clock is ahead of the monotonic one. A thread can lose its processor between reading the two, which would shift a
     * cell's whole record. So the wall clock is read between two readings of the other, several times, and the closest pair counts.
     */
    public static long wallOffsetUs(Loop loop) {
        long offsetUs = 0;
        long narrowestUs = Long.MAX_VALUE;
        for (int tries = 0; tries < OFFSET_TRIES && narrowestUs > 1; tries++) {
            long beforeUs = loop.nowUs();
            long wallUs = loop.wallUs();
            long widthUs = loop.nowUs() - beforeUs;
            if (widthUs < narrowestUs) {
                narrowestUs = widthUs;
                offsetUs = wallUs - beforeUs - widthUs / 2;
            }
        }
        return offsetUs;
    }

    long nowUs() {
        return nowUs;
    }

    long wallUs() {
        return nowUs + wallOffsetUs;
    }

    long fromWallUs(long wallUs) {
        return wallUs - wallOffsetUs;
    }

    /** Lets something in from outside, at the loop's present time and after every step that was due before it. */
    public void input(Runnable action) {
        at(loop.nowUs(), action);
    }

    /** Only from inside a step. */
    public Loop.Timer after(long delayUs, Runnable action) {
        return at(nowUs + delayUs, action);
    }

    Loop.Timer at(long dueUs, Runnable action) {
        if (stopped) {
            return () -> {};
        }
        Loop.Timer step = steps.add(Math.max(dueUs, nowUs), action);
        if (!running) {
            setAlarm();
        }
        return step;
    }

    /** Runs after each batch of steps. */
    void afterSteps(Runnable action) {
        afterSteps = action;
    }

    /** Runs what is due, and nothing ever after. */
    void stop() {
        input(() -> {});
        if (!running) {
            runDue();
        }
        stopped = true;
        steps.clear();
    }

    void forgetLag() {
        lateSteps.clear();
        Arrays.fill(slightlyLateSteps, 0);
    }

    void writeLag(Recorder recorder) {
        for (int bucket = 0; bucket < slightlyLateSteps.length; bucket++) {
            if (bucket == 0 || slightlyLateSteps[bucket] > 0) {
                recorder.write(new RecordLine.TimerLag(bucket * FINE_LAG_BUCKET_US, slightlyLateSteps[bucket]));
            }
        }
        lateSteps.forEach((lateUs, count) -> recorder.write(new RecordLine.TimerLag(lateUs, count)));
    }

    private void setAlarm() {
        long dueUs = steps.nextDueUs();
        if (dueUs < alarmUs) {
            if (alarm != null) {
                alarm.cancel();
            }
            alarmUs = dueUs;
            alarm = loop.after(dueUs - loop.nowUs(), () -> {
                alarm = null;
                alarmUs = Long.MAX_VALUE;
                runDue();
            });
        }
    }

    private void runDue() {
        // Fixed at the start, so that hardware which has fallen behind still lets the loop read its socket.
        long untilUs = loop.nowUs();
        running = true;
        try {
            for (long dueUs = steps.nextDueUs(); dueUs <= untilUs; dueUs = steps.nextDueUs()) {
                nowUs = dueUs;
                countLag(loop.nowUs() - nowUs);
                steps.runNext();
            }
            afterSteps.run();
        } finally {
            running = false;
            setAlarm();
        }
    }

    private void countLag(long lateUs) {
        if (lateUs <= FINE_LAG_LIMIT_US) {
            slightlyLateSteps[(int) ((lateUs + FINE_LAG_BUCKET_US - 1) / FINE_LAG_BUCKET_US)]++;
        } else {
            lateSteps.merge(
                    (lateUs + COARSE_LAG_BUCKET_US - 1) / COARSE_LAG_BUCKET_US * COARSE_LAG_BUCKET_US, 1L, Long::sum);
        }
    }
}
