package org.rouse.record;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Tuple;

/**
 * One thing that a process saw. In a raw part, times are microseconds on that process's wall clock; after the merge they
 * count from the scenario's time 0.
 */
public sealed interface RecordLine
        permits DeviceLine,
                Attempt,
                ClientAnswer,
                Energy,
                FaultLine,
                NodeUsage,
                RecordLine.Run,
                RecordLine.Clock,
                RecordLine.Numbered,
                RecordLine.Bag,
                RecordLine.Acknowledged,
                RecordLine.StaleVote,
                RecordLine.Withheld,
                RecordLine.Health,
                RecordLine.Order,
                RecordLine.OpenAlarms,
                RecordLine.AddedRules,
                RecordLine.Proposed,
                RecordLine.LastHeard,
                RecordLine.Silence,
                RecordLine.ShownApplied,
                RecordLine.ShownSample,
                RecordLine.Skipped,
                RecordLine.WakeCalls,
                RecordLine.ColdStart,
                RecordLine.TimerLag,
                RecordLine.Disagreement {

    /**
     * Written once, when the run is over, by whoever played it. {@code mode} is "run" or "sim". {@code zeroUs} is the
     * scenario's time 0, and {@code endUs} is when the devices stopped.
     */
    record Run(String mode, String protocol, long seed, long zeroUs, long endUs) implements RecordLine {}

    /** Adding the offset to this part's times gives the run's clock, give or take the uncertainty. A part's last counts. */
    record Clock(long offsetUs, long uncertaintyUs) implements RecordLine {}

    /** A replica applied the fact that gave this number of a device to a transaction. */
    record Numbered(String txn, String device, long number, boolean shared) implements RecordLine {
        public Numbered(String txn, String device, long number) {
            this(txn, device, number, false);
        }
    }

    /** What a bag held at the end: a store bag as its shard tells it, a device's as its flash does. */
    record Bag(String bag, List<Tuple> tuples) implements RecordLine {}

    /** A person closed this alarm, which had been raised {@code count} times by then. A record of release 0.2.0 has no time for it. */
    record Acknowledged(long atUs, String building, long alarm, String kind, String subject, String text, long count)
            implements RecordLine {
        Acknowledged at(long otherUs) {
            return new Acknowledged(otherUs, building, alarm, kind, subject, text, count);
        }
    }

    /** The cluster's report that this commit waited so long in the log, and rested on a sensor's vote of this age. Both are upper bounds. */
    record StaleVote(String txn, long ageUs, long waitedUs) implements RecordLine {}

    /** The cluster's report that it did not carry out this commit's part on the device, since an exempt rule had made that unsafe. */
    record Withheld(String txn, String device) implements RecordLine {}

    /**
     * A building's log has given a device this health, by the clock of the leader that proposed it. A first {@code ok} has no line.
     *
     * @param leaveOut whether an operator's word makes all its commands count as saying {@code if able}
     */
    record Health(long atUs, String device, String state, boolean leaveOut) implements RecordLine {}

    /**
     * Only in simulation: an operator's order to take a device out of service, or with no time to put it back. It has a line as it is
     * sent, and another if it is accepted.
     */
    record Order(long sentUs, long atUs, boolean accepted, String device, long forUs, boolean leaveOut)
            implements RecordLine {}

    /** Only in simulation: the alarms that a building's status showed between two times, each as its kind, a space and its subject. */
    record OpenAlarms(long askedUs, long atUs, String building, List<String> alarms) implements RecordLine {}

    /** Rules that an edit put beside the scenario's own for a time. */
    record AddedRules(String text) implements RecordLine {}

    /** Only in simulation: when the leader decided on this commit, by the true clock. The log then had yet to commit it. */
    record Proposed(long atUs, String txn) implements RecordLine {}

    /** Only in simulation: when a frame of this device had last reached a gateway, as this commit was proposed. */
    record LastHeard(long atUs, String txn, String device) implements RecordLine {}

    /** The air lost a frame or a call of this device's at the first time, and nothing came from the device until the second. */
    record Silence(long fromUs, long untilUs, String device) implements RecordLine {}

    /** Optional: when a client could first see that this device's part was {@code applied}. */
    record ShownApplied(long atUs, String txn, String device) implements RecordLine {}

    /** Optional: when the sample with this tuple id could first be read through the API. */
    record ShownSample(long atUs, String device, long id) implements RecordLine {}

    /** The log has so many readings before the one with this tuple id only as a summary. {@code extremes} is their least and their greatest. */
    record Skipped(String device, long id, long count, Tuple extremes) implements RecordLine {}

    /** Optional: how many wake calls a cell's gateways made in the second that began at this time. */
    record WakeCalls(long atUs, String cell, long count) implements RecordLine {}

    /** Optional: the device of a cell that spent the largest share of a day's allowance before time 0. */
    record ColdStart(String device, double days) implements RecordLine {}

    /** One bucket of a histogram: the hardware ran {@code count} of its timers this late. */
    record TimerLag(long lateUs, long count) implements RecordLine {}

    /** Made by the merge: two replicas told different stories about one fact. */
    record Disagreement(@Nullable String txn, String one, String other) implements RecordLine {}
}
