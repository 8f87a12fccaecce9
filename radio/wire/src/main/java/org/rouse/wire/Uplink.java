package org.rouse.wire;

import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/** One item of a device's frame. A frame's samples come before its votes. */
public sealed interface Uplink {
    /**
     * Something that the device keeps until it hears that it is logged. Numbers run from 1 in each incarnation.
     *
     * @param point for a READING, a NO_READING or an OVERFLOW, otherwise zero
     * @param value a READING's; for a BOOT, the device's {@link org.rouse.tuples.Nameplate}
     * @param beforeCut it was taken before the last power cut
     * @param ms its age when the frame was made or, if {@code beforeCut}, at least how long after the sample before it
     */
    record Sample(
            long number, Kind kind, int point, @Nullable Value value, boolean beforeCut, long ms) implements Uplink {
        /** What a sample tells. */
        public enum Kind {
            READING,
            BOOT,
            /** This and the three other kinds that tell a condition are repeated as heartbeats. UNFIT is a fault. */
            UNFIT,
            FIT,
            OVERFLOW,
            OVERRIDDEN,
            LOW_BATTERY,
            /** What a sensor shows is no value of its point, so it has no reading until its next. */
            NO_READING
        }
    }

    /**
     * The answer to a prepare. A locked device repeats it to ask for the outcome.
     *
     * @param ask the newest ask that the device had heard when it last checked its part
     * @param sample the number of the newest sample that it had taken then
     * @param cover for {@link Answer#READY} alone
     */
    record Vote(
            long number,
            Answer answer,
            int ask,
            long sample,
            @Nullable Cover cover) implements Uplink {
        public Vote(long number, Answer answer, int ask, long sample) {
            this(number, answer, ask, sample, null);
        }
    }

    /** What a vote says. */
    enum Answer {
        OK,
        /** A pattern does not fit. */
        NOK,
        /** A value is out of range, a slot is full, or the device is faulty or in manual override. */
        REFUSED,
        /** It said ok, and what it vouched for has since changed. It is still locked. */
        WITHDRAWN,
        /** Its battery account is empty. */
        BUDGET,
        /** Not now: it has no room, holds a sample back, or waits for an earlier part. It listens as after an ok. */
        RETRY,
        /**
         * An ok that nobody asked for. Under the next number, the device has locked the reading that {@code sample}
         * names as it stands, or the taking of that event. {@code ask} is one more than its {@link OfferClock}, or zero
         * if it no longer vouches for the part.
         */
        OFFERED,
        /**
         * The answer to a wake call. Under the next number, the device has locked a point for any one part that its
         * {@link Cover} covers. {@code ask} is as for an offer.
         */
        READY;

        public boolean holdsLock() {
            return this == OK || this == WITHDRAWN || isUnasked();
        }

        /** Whether the device chose the number itself. */
        public boolean isUnasked() {
            return this == OFFERED || this == READY;
        }
    }

    /** The committed part with this number has been applied. */
    record Applied(long number) implements Uplink {}

    /**
     * The part whose commit had a {@link Downlink.StageAge} has been applied.
     *
     * @param afterMs how long after its stage's start, by the device's reckoning
     * @param exact a prompt round trip bore that out
     * @param dropped some timed hold of it was over by then, and moved nothing
     */
    record Began(long number, long afterMs, boolean exact, boolean dropped) implements Uplink {}

    /** Every number up to this one is over at the device, so those that were committed have been applied. */
    record Over(long through) implements Uplink {}

    /**
     * Says that the device will not listen as its gateway has told it to.
     *
     * @param asleep it does not listen after this frame, and must be called
     * @param unbriefed it goes by {@link Brief#NONE}
     */
    record Manner(boolean asleep, boolean unbriefed) implements Uplink {}

    /**
     * A blank device asks to join, and listens for the answer. It asks again until it has its welcome.
     *
     * @param token that of the newest {@link Downlink.Challenge}, or zero
     * @param windowInMs the time from the making of the frame to its next scheduled window
     * @param nameplate its {@link org.rouse.tuples.Nameplate}, which it need send only with a token
     */
    record Join(
            long nonce, int token, int windowInMs, @Nullable Value nameplate) implements Uplink {}

    /**
     * Answers a ping or an attend.
     *
     * @param windowInMs as in {@link Join}
     * @param attentiveMs for how much longer it stays attentive
     * @param spent its battery account is empty
     */
    record Pong(int windowInMs, int attentiveMs, boolean spent) implements Uplink {}

    /**
     * Rides on a frame that goes anyway, while the device spends beyond its allowance. Nothing acknowledges it.
     *
     * @param level of its {@link org.rouse.tuples.BatteryBudget}, in thousandths of a day's allowance
     * @param percent what it has spent lately, against its allowance
     */
    record Spending(int level, int percent) implements Uplink {}

    /** Its newest wake groups are in flash. */
    record Grouped() implements Uplink {}

    /** The device drops its gateway's frames, because it has had this later epoch from a cluster that was lost. */
    record Ahead(int epoch) implements Uplink {}
}
