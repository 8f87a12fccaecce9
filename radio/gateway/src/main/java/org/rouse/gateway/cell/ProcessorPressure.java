package org.rouse.gateway.cell;

import org.rouse.messages.Figures;
import org.rouse.platform.Loop;

/**
 * How short of processor time the gateway is. Devices listen only for moments, so a gateway that is behind misses them and has to
 * try again, which puts it further behind. It gets out of that only by taking on less, and so tells its shards a level by which
 * they start fewer rounds. The level rises while the loop is behind and falls while it is not, so it hovers around what can be finished.
 *
 * <p>It goes by how long a turn of the loop takes, and not by how late timers are. A loop that is only frozen now and then, as
 * by a quota, keeps up in between.
 */
public final class ProcessorPressure {
    /** Answers then wait for longer than the scheduler allows for. */
    private static final long LAGGING_US = 25_000;

    /** It then begins to miss the devices that it has called. */
    private static final long BEHIND_US = 50_000;

    private static final long LEAST_APART_US = 90_000;
    private static final long LONGEST_PIECE_US = 400_000;
    private static final double RISE = 0.7;
    /** Long turns are few, so each counts for up to so many. */
    private static final double STEEPEST = 4;

    private static final double FALL = 0.2;
    private static final int TURNS_TO_AN_ANSWER = 4;

    private final Loop loop;
    private Runnable watcher = () -> {};
    private boolean timing;
    private long timedUs = Long.MIN_VALUE / 2;
    private long turnUs;
    private long lagUs;
    private double level;

    ProcessorPressure(Loop loop) {
        this.loop = loop;
    }

    /** How long the last two turns both took, or zero if it keeps up. An answer may wait that long to be read. */
    public long lagUs() {
        return lagUs;
    }

    boolean isBehind() {
        return lagUs >= BEHIND_US;
    }

    /** How long lesser devices should leave between their reports, or zero. A report and its answer take a few turns. */
    public long spacingUs() {
        return isBehind() ? TURNS_TO_AN_ANSWER * lagUs : 0;
    }

    /** The watcher is run whenever the level may have changed. */
    void watch(Runnable newWatcher) {
        watcher = newWatcher;
    }

    int level() {
        return (int) level;
    }

    /** Times a turn: the timers that are due, and all that is queued, which timers alone would pass. */
    void measure() {
        lookAtTheTurn();
        if (!timing && loop.nowUs() - timedUs >= LEAST_APART_US) {
            timing = true;
            timedUs = loop.nowUs();
            loop.after(0, () -> afterTheQueue(() -> loop.after(0, this::turned)));
        }
    }

    /** A turn that goes on and on counts piece by piece, since it may never end unless the gateway takes on less. */
    void lookAtTheTurn() {
        if (timing && loop.nowUs() - timedUs >= LONGEST_PIECE_US) {
            count();
            timedUs = loop.nowUs();
        }
    }

    /** A loop goes through its queue twice for each time that it reads its sockets. */
    private void afterTheQueue(Runnable task) {
        loop.execute(() -> loop.execute(task));
    }

    private void turned() {
        timing = false;
        count();
    }

    private void count() {
        long tookUs = loop.nowUs() - timedUs;
        long shorterUs = Math.min(turnUs, tookUs);
        turnUs = tookUs;
        lagUs = shorterUs >= LAGGING_US ? shorterUs : 0;
        if (isBehind()) {
            level = Math.min(level + RISE * Math.min(STEEPEST, (double) lagUs / BEHIND_US), Figures.MOST_STRAIN);
        } else if (tookUs < BEHIND_US) {
            level = Math.max(0, level - FALL);
        }
        watcher.run();
    }
}
