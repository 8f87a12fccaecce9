package org.rouse.api;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The connections of one event loop that wait to send the rest of long headers. One goes on in each turn of the loop, the oldest first. So
 * however many they are, a request of ordinary length waits for only one of them.
 */
final class LongHeadTurns {
    private static final FastThreadLocal<LongHeadTurns> OF_THE_LOOP = new FastThreadLocal<>() {
        @Override
        protected LongHeadTurns initialValue() {
            return new LongHeadTurns();
        }
    };

    private final Set<HeadMeter> waiting = new LinkedHashSet<>();
    private boolean isDue;

    private LongHeadTurns() {}

    static LongHeadTurns ofThisLoop() {
        return OF_THE_LOOP.get();
    }

    void join(HeadMeter connection, EventLoop loop) {
        waiting.add(connection);
        if (!isDue) {
            giveNextTurn(loop);
        }
    }

    void leave(HeadMeter connection) {
        waiting.remove(connection);
    }

    /** A loop reads its sockets before it runs a timer that was set in this turn, but not before a plain task. */
    private void giveNextTurn(EventLoop loop) {
        isDue = !waiting.isEmpty();
        if (isDue) {
            var unused = loop.schedule(
                    () -> {
                        waiting.stream().findFirst().ifPresent(HeadMeter::goOn);
                        giveNextTurn(loop);
                    },
                    0,
                    TimeUnit.NANOSECONDS);
        }
    }
}
