package org.rouse.gateway.cell;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.GatewayTimes;
import org.rouse.platform.Loop;
import org.rouse.wire.GatewayRadio;

/**
 * The waits that a gateway itself causes: its stalls, and the exchanges with its radio that are slow or lost. The cell's keeper
 * compares two gateways by them, so they are measured on standby too.
 *
 * <p>Timers show the stalls. Frames and calls time the link to the radio, and pings do while there are none. After a long wait the
 * timers or pings follow each other closely for a while, so that an idle gateway shows what a busy one would suffer.
 */
final class OwnDelays {
    private static final long PING_AFTER_US = 450_000;
    private static final long CLOSELY_US = 20_000;

    private final Loop loop;
    private final GatewayRadio radio;
    private final ProcessorPressure pressure;
    private final Waits stalls = new Waits(this::stalled);
    private final Waits radioWaits = new Waits(lateUs -> pingIfIdleFor(0));
    private long pingedUs = Long.MIN_VALUE / 2;
    private boolean answersPings;
    private Loop.@Nullable Timer patience;

    /** The sum of one kind of wait. */
    private final class Waits {
        private static final long LONG_US = 50_000;
        /** A long wait is watched for this many times its length, so a rare pause costs little. */
        private static final int WATCHED_TIMES = 12;

        private static final long LONGEST_WATCH_US = 5_000_000;
        private static final long LONGEST_COUNTED_US = 60_000_000;

        private final LongConsumer probe;
        private long squareMs;
        private long endedUs = Long.MIN_VALUE / 2;
        private long watchUntilUs = Long.MIN_VALUE;
        private Loop.Timer nextProbe = () -> {};

        /** @param probe is told how late it runs */
        Waits(LongConsumer probe) {
            this.probe = probe;
        }

        /** Time that two waits shared counts once. */
        void ended(long waitedUs) {
            long nowUs = loop.nowUs();
            long countedUs = Math.max(0, Math.min(waitedUs, LONGEST_COUNTED_US));
            squareMs += countedUs / 1_000 * (Math.min(countedUs, nowUs - endedUs) / 1_000);
            endedUs = nowUs;
            if (countedUs >= LONG_US) {
                watchUntilUs = Math.max(watchUntilUs, nowUs + Math.min(WATCHED_TIMES * countedUs, LONGEST_WATCH_US));
            }
            // A gateway that is behind has no time to spare, and its round trips show that.
            if (nowUs < watchUntilUs && pressure.lagUs() == 0) {
                nextProbe.cancel();
                nextProbe = loop.after(CLOSELY_US, () -> probe.accept(loop.nowUs() - nowUs - CLOSELY_US));
            }
        }
    }

    OwnDelays(Loop loop, GatewayRadio radio, ProcessorPressure pressure) {
        this.loop = loop;
        this.radio = radio;
        this.pressure = pressure;
    }

    GatewayTimes.Builder sums() {
        return GatewayTimes.newBuilder().setStalls(stalls.squareMs).setRadioWaits(radioWaits.squareMs);
    }

    /** A timer has run that much later than it was due. */
    void tick(long lateUs) {
        stalled(lateUs);
        pingIfIdleFor(PING_AFTER_US);
    }

    /** An exchange has ended, having spent so long outside the radio. */
    void exchanged(long waitedUs) {
        radioWaits.ended(waitedUs);
    }

    private void stalled(long lateUs) {
        stalls.ended(lateUs);
    }

    private void pingIfIdleFor(long idleUs) {
        if (patience == null && loop.nowUs() - Math.max(radioWaits.endedUs, pingedUs) >= idleUs && radio.isPresent()) {
            pingedUs = loop.nowUs();
            patience = answersPings ? loop.after(Air.REPORT_LOST_AFTER_US, this::endPing) : null;
            radio.ping(() -> {
                answersPings = true;
                endPing();
            });
        }
    }

    private void endPing() {
        if (patience != null) {
            patience.cancel();
            patience = null;
            exchanged(Math.min(loop.nowUs() - pingedUs, Air.REPORT_LOST_AFTER_US));
        }
    }
}
