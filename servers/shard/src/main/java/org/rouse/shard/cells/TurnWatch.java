package org.rouse.shard.cells;

import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.rouse.platform.Loop;

/**
 * Times turns of a leader's loop: how long it takes to be woken, and to get through all that waits. It starts from a task that is running, so a
 * process that is only frozen now and then, as by a quota, shows short turns for as long as it keeps up in between.
 */
final class TurnWatch {
    private static final long NAP_US = 1_000;
    private static final long LEAST_APART_US = 20_000;
    private static final long LONG_TURN_US = 30_000;
    /** A pause of any length counts once. */
    private static final int LONG_TURNS_IN_A_ROW = 4;

    private final Loop loop;
    private final Executor afterUnread;
    private final Runnable fellBehind;
    private final LongConsumer turned;
    private Loop.Timer watchdog = () -> {};
    private boolean timing;
    private long endedUs = Long.MIN_VALUE / 2;
    private long barksUs;
    private int longTurns;

    TurnWatch(Loop loop, Executor afterUnread, Runnable fellBehind, LongConsumer turned) {
        this.afterUnread = afterUnread;
        this.loop = loop;
        this.fellBehind = fellBehind;
        this.turned = turned;
    }

    /** Times the next turn, unless one has been timed just now. */
    void look() {
        long beganUs = loop.nowUs();
        if (!timing && beganUs - endedUs >= LEAST_APART_US) {
            timing = true;
            setWatchdog();
            loop.after(NAP_US, () -> loop.execute(() -> afterUnread.execute(() -> end(beganUs))));
        } else if (timing && beganUs >= barksUs) {
            // A loop that is far behind looks even at its timers rarely.
            bark();
        }
    }

    private void setWatchdog() {
        watchdog.cancel();
        barksUs = loop.nowUs() + LONG_TURN_US;
        watchdog = loop.after(LONG_TURN_US, this::bark);
    }

    /** Timers go ahead of the queue. At eight times its capacity, a leader that waited for the turn to end would be seconds behind by then. */
    private void bark() {
        setWatchdog();
        if (++longTurns >= LONG_TURNS_IN_A_ROW) {
            fellBehind.run();
        }
    }

    private void end(long beganUs) {
        watchdog.cancel();
        timing = false;
        endedUs = loop.nowUs();
        longTurns = endedUs - beganUs < LONG_TURN_US ? 0 : longTurns;
        turned.accept(endedUs - beganUs - NAP_US);
    }
}
