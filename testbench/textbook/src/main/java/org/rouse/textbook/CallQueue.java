package org.rouse.textbook;

import java.util.ArrayDeque;
import org.rouse.platform.Loop;

/**
 * The devices that wait for the wake channel, each at most once. They would wait as long in the radio, but there a full
 * channel drops calls, and prepares could keep outcomes from ending their locks in time.
 */
final class CallQueue {
    private static final int IN_THE_RADIO = 2;

    private final ArrayDeque<Exchange> outcomes = new ArrayDeque<>();
    private final ArrayDeque<Exchange> others = new ArrayDeque<>();
    private final Loop loop;
    private final Timeout timeout;
    private int calling;
    private boolean pausing;

    CallQueue(Loop loop, Timeout timeout) {
        this.loop = loop;
        this.timeout = timeout;
    }

    void add(Exchange exchange, boolean forOutcome) {
        (forOutcome ? outcomes : others).add(exchange);
        next();
    }

    /** The device is now owed an outcome. */
    void hurry(Exchange exchange) {
        if (others.remove(exchange)) {
            outcomes.add(exchange);
        }
    }

    void called() {
        calling--;
        next();
    }

    private void next() {
        if (loop.nowUs() < timeout.congestedUntilUs()) {
            // Each call leads to frames, for which the data channel has no room.
            if (!pausing) {
                pausing = true;
                loop.after(timeout.congestedUntilUs() - loop.nowUs(), () -> {
                    pausing = false;
                    next();
                });
            }
            return;
        }
        while (calling < IN_THE_RADIO && !(outcomes.isEmpty() && others.isEmpty())) {
            if ((outcomes.isEmpty() ? others : outcomes).remove().callIfStillWanted()) {
                calling++;
            }
        }
    }
}
