package org.rouse.sequences;

import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.rouse.platform.Loop;
import org.rouse.platform.Schedule;

/**
 * A virtual clock that skips idle time. Timers run when they are due. Polls run before each timer, at each minute that a rule can
 * tell from the one before, and otherwise ever more rarely as the last news recedes.
 */
final class SkippingClock implements Loop {
    static final long SECOND_US = 1_000_000;

    private static final long MINUTE_US = 60 * SECOND_US;
    private static final long LONGEST_GAP_US = 60 * MINUTE_US;
    private static final long SHORTEST_GAP_US = 50_000;

    /** What only a poll notices is late by at most one part in so many of the time since the last news. */
    private static final int PRECISION = 8;

    private final Schedule timers = new Schedule();
    private final List<Runnable> polls = new ArrayList<>();
    private final ZonedDateTime start;
    private final long startUs;
    private final BitSet minutes;
    private final Runnable beforePolls;
    private final BooleanSupplier isWatchful;
    private long nowUs;
    private long polledUs;
    private long newsUs;
    private long turnUs;

    /**
     * @param minutes those of each hour at which a poll is needed, beside its first
     * @param isWatchful whether polls are needed every second
     */
    SkippingClock(ZonedDateTime start, BitSet minutes, Runnable beforePolls, BooleanSupplier isWatchful) {
        this.start = start;
        this.minutes = minutes;
        this.beforePolls = beforePolls;
        this.isWatchful = isWatchful;
        startUs = start.toEpochSecond() * SECOND_US;
    }

    @Override
    public long nowUs() {
        return nowUs;
    }

    @Override
    public long wallUs() {
        return startUs + nowUs;
    }

    @Override
    public void execute(Runnable task) {
        after(0, task);
    }

    @Override
    public Timer after(long delayUs, Runnable task) {
        return timers.add(nowUs + Math.max(0, delayUs), task);
    }

    @Override
    public Timer poll(long delayUs, Runnable task) {
        polls.add(task);
        return () -> polls.remove(task);
    }

    @Override
    public long longestPollUs(long delayUs) {
        return LONGEST_GAP_US;
    }

    ZonedDateTime time() {
        return start.plus(nowUs, ChronoUnit.MICROS);
    }

    /** Makes sure of a poll at this time or just after it, and then runs the task. */
    void pollAt(long atUs, Runnable task) {
        timers.add(atUs + SHORTEST_GAP_US, task);
    }

    /** There are more minutes at which a poll is needed. */
    void followMinutes() {
        turnUs = 0;
    }

    void noteNews() {
        newsUs = nowUs;
    }

    long newsUs() {
        return newsUs;
    }

    /** Stops early once it is done. */
    void runUntil(long untilUs, BooleanSupplier isDone) {
        while (!isDone.getAsBoolean()) {
            long dueUs = timers.nextDueUs();
            if (dueUs <= nowUs) {
                timers.runNext();
            } else if (nowUs >= untilUs) {
                return;
            } else {
                nowUs = Math.min(Math.min(dueUs, untilUs), nextPollUs());
                pollIfDue();
            }
        }
    }

    private void pollIfDue() {
        if (nowUs - polledUs >= SHORTEST_GAP_US || nowUs == turnUs) {
            polledUs = nowUs;
            beforePolls.run();
            polls.forEach(this::execute);
            polls.clear();
        }
    }

    private long nextPollUs() {
        if (turnUs <= nowUs) {
            int minute = time().getMinute();
            int next = minutes.nextSetBit(minute + 1);
            turnUs = nowUs - Math.floorMod(wallUs(), MINUTE_US) + ((next < 0 ? 60 : next) - minute) * MINUTE_US;
        }
        long gapUs = Math.min((polledUs - newsUs) / PRECISION, isWatchful.getAsBoolean() ? SECOND_US : LONGEST_GAP_US);
        return Math.min(turnUs, polledUs + Math.max(SHORTEST_GAP_US, gapUs));
    }
}
