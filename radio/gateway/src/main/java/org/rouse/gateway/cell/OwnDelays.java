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
    private final LinkToRadio link;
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
        private long longEndedUs = Long.MIN_VALUE / 2;
        private long watchUntilUs = Long.MIN_VALUE;
        private Loop.Timer nextProbe = () -> {};

        /** @param probe is told how late it runs */
        Waits(LongConsumer probe) {
            this.probe = probe;
        }

        /** Time that two waits shared counts once, but the brief waits that pass a long one hide none of it. */
        void ended(long waitedUs) {
            long nowUs = loop.nowUs();
            long countedUs = Math.max(0, Math.min(waitedUs, LONGEST_COUNTED_US));
            long sharedUntilUs = countedUs >= LONG_US ? longEndedUs : endedUs;
            squareMs += countedUs / 1_000 * (Math.min(countedUs, nowUs - sharedUntilUs) / 1_000);
            endedUs = nowUs;
            if (countedUs >= LONG_US) {
                longEndedUs = nowUs;
                watchUntilUs = Math.max(watchUntilUs, nowUs + Math.min(WATCHED_TIMES * countedUs, LONGEST_WATCH_US));
            }
            // A gateway that is behind has no time to spare, and its round trips show that.
            if (nowUs < watchUntilUs && pressure.lagUs() == 0) {
                nextProbe.cancel();
                nextProbe = loop.after(CLOSELY_US, () -> probe.accept(loop.nowUs() - nowUs - CLOSELY_US));
            }
        }
    }

    OwnDelays(Loop loop, GatewayRadio radio, ProcessorPressure pressure, LinkToRadio link) {
        this.link = link;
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
        // What waits for a gateway that is behind says nothing of the link.
        link.answered(pressure.lagUs() == 0 ? waitedUs : 0, loop.nowUs());
        radioWaits.ended(waitedUs);
    }

    /** An exchange that began then has had no answer. True if the link is to blame, and false if the gateway was frozen or behind. */
    boolean gaveUp(long sinceUs) {
        boolean lost = pressure.lagUs() == 0 && loop.nowUs() - sinceUs < Air.REPORT_LOST_AFTER_US + Waits.LONG_US;
        if (lost) {
            link.lost(loop.nowUs());
        }
        radioWaits.ended(Air.REPORT_LOST_AFTER_US);
        return lost;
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
            if (loop.nowUs() - pingedUs < Air.REPORT_LOST_AFTER_US) {
                exchanged(loop.nowUs() - pingedUs);
            } else {
                gaveUp(pingedUs);
            }
        }
    }
}
