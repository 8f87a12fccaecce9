package org.rouse.shard.battery;

import org.rouse.messages.proto.Urgency;

/**
 * Who wants a device to take part, as far as its battery is concerned.
 *
 * @param cause equal for all attempts of one rule, and for clients' transactions of one priority on the same bags
 * @param urgent its priority is {@code manual} or {@code safety}
 * @param timeUs how long it has for its votes
 * @param mended a log, shard, gateway or channel that held its last round up is well again, and nothing else is measured to ail
 */
public record Spender(int cause, Kind kind, boolean urgent, long timeUs, boolean mended) {
    /** What sets it off, and so what share of its cost goes on a device's ration. The more that waiting loses, the less. */
    public enum Kind {
        /** A rule on a handful of devices that takes a device's events. */
        EVENTS(0),
        /**
         * A rule on a handful of devices whose readings only have to fit. Slowed, it misses matches. The share lets a room three poor
         * hops out change every second for an hour, in two stages.
         */
        CONDITIONS(0.125),
        /** Any other rule that follows a state. A later firing does the work of those that were left out. */
        READINGS(1),
        /** A client, or any other rule. */
        COMMANDS(1),
        /** A stage after {@code then}, whose cost goes to whoever promised it. */
        STAGE(1);

        final double rationedShare;

        Kind(double rationedShare) {
            this.rationedShare = rationedShare;
        }

        /** What it counts as on more than a handful of devices, or on firmware that limits itself. */
        public Kind inFull() {
            return this == EVENTS ? COMMANDS : this == CONDITIONS ? READINGS : this;
        }

        public boolean isOnReadings() {
            return this == CONDITIONS || this == READINGS;
        }
    }

    public static Spender of(int cause, Kind kind, Urgency urgency, long timeUs, boolean mended) {
        return new Spender(cause, kind, urgency == Urgency.SAFETY || urgency == Urgency.MANUAL, timeUs, mended);
    }
}
