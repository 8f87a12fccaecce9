package org.rouse.shard.participant;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Vote;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.DeviceState;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;

/**
 * Counts devices' votes, and voids them when the room changes.
 *
 * <p>An {@code ok} counts only once the log has every sample that the device took before it. A brief break in a match
 * is therefore always seen before the decision, which is what keeps a quick true-false-true from firing twice or never.
 */
final class Ballots {
    private static final int WITNESSES_TO_HALT = 3;
    private static final int MOST_LATER_READINGS = 256;

    private final Tenure tenure;
    private final Holds holds;
    private final Orders orders;
    private final Reach reach;
    private final Consumer<Hold> onVoted;
    private final BiConsumer<Branch, Progress> onStopped;
    private final Set<String> beyondTheLog = new TreeSet<>();

    Ballots(
            Tenure tenure,
            Holds holds,
            Orders orders,
            Reach reach,
            Consumer<Hold> onVoted,
            BiConsumer<Branch, Progress> onStopped) {
        this.tenure = tenure;
        this.holds = holds;
        this.orders = orders;
        this.reach = reach;
        this.onVoted = onVoted;
        this.onStopped = onStopped;
    }

    void vote(DeviceSpec device, Vote vote) {
        DeviceState state = tenure.state().device(device.getName());
        Hold hold = holds.numbered(device.getName(), vote.getNumber());
        if (vote.getNumber() == 0 && vote.getAnswer() == Vote.Answer.BUDGET) {
            // It is the answer to a probe: the device cannot afford a meeting.
            reach.broke(device);
            tenure.wakeups().signal(device.getName());
        } else if (vote.getNumber() >= state.nextNumber()) {
            showsMoreThanTheLog(device);
        } else if (hold != null) {
            count(device, hold, vote, vote.getSample() <= state.loggedSample());
        } else {
            tellOutcome(device, vote.getNumber());
        }
    }

    /** For a number that the log has given out and no branch holds. */
    void tellOutcome(DeviceSpec device, long number) {
        PendingPart pending = tenure.state().device(device.getName()).pending().get(number);
        if (pending != null) {
            orders.commitAgain(device, pending);
        } else {
            orders.release(device, number);
        }
    }

    /** A deposed leader sees this too, but its barrier never commits. */
    void showsMoreThanTheLog(DeviceSpec device) {
        tenure.log().afterBarrier(() -> {
            if (beyondTheLog.add(device.getName()) && beyondTheLog.size() == WITNESSES_TO_HALT) {
                tenure.halt("the devices " + beyondTheLog + " know of transactions that this shard's log lacks;"
                        + " its members may have been restored from old disks. 'rouse pause' starts a new epoch");
            }
        });
    }

    /** A sample has been logged. {@code reading} is its tuple, if it has one. */
    void sampled(DeviceSpec device, @Nullable Entry reading) {
        for (Hold hold : List.copyOf(holds.on(device.getName()))) {
            if (reading != null && isBrokenBy(hold, reading)) {
                withdraw(hold, "its reading changed before the decision");
            } else if (hold.earlyVote != null && hold.branch.end == null) {
                vote(device, hold.earlyVote);
            }
        }
    }

    void expired(String device, long id) {
        for (Hold hold : List.copyOf(holds.on(device))) {
            if (hold.effects.stream()
                    .anyMatch(effect -> !(effect instanceof Effect.Absent)
                            && DeviceLines.entry(effect).id() == id)) {
                withdraw(hold, "the event expired before the decision");
            }
        }
    }

    /** The offer locked the very value, so the lines may well still fit. If they do not, the sample says so. */
    void offerLapsed(Hold hold) {
        onStopped.accept(
                hold.branch,
                hold.branch.stop(Progress.Status.LOST, Reason.NOK, hold.bag, "the device withdrew its vote"));
    }

    void wiped(DeviceSpec device) {
        List.copyOf(holds.on(device.getName())).forEach(hold -> withdraw(hold, "the device lost its memory"));
    }

    /** Frees the others that wait with it: they should not spend their batteries, nor keep a hot tuple, on its account. */
    void silent(DeviceSpec device) {
        for (Hold hold : List.copyOf(holds.on(device.getName()))) {
            if (hold.awaitsVote()) {
                onStopped.accept(
                        hold.branch,
                        hold.branch.stop(
                                Progress.Status.LOST, Reason.UNREACHABLE, hold.bag, "the device does not answer"));
            }
        }
    }

    private void count(DeviceSpec device, Hold hold, Vote vote, boolean caughtUp) {
        Branch branch = hold.branch;
        switch (vote.getAnswer()) {
            case OK -> {
                if (hold.awaitsVote() && vote.getAsk() >= hold.asked) {
                    hold.earlyVote = caughtUp ? null : vote;
                    if (caughtUp) {
                        accept(hold, vote);
                    }
                }
            }
            case NOK ->
                onStopped.accept(
                        branch,
                        branch.stop(
                                caughtUp ? Progress.Status.FAILED : Progress.Status.UNMET,
                                Reason.NOK,
                                hold.bag,
                                "the device's bag does not fit"));
            case BUDGET -> {
                reach.broke(device);
                onStopped.accept(
                        branch, branch.failed(Reason.BUDGET, hold.bag, "the device has spent its battery allowance"));
            }
            case WITHDRAWN ->
                onStopped.accept(branch, branch.failed(Reason.NOK, hold.bag, "the device withdrew its vote"));
            default ->
                onStopped.accept(
                        branch,
                        branch.failed(Reason.NOK, hold.bag, "the device is full, faulty or in manual override"));
        }
    }

    private void accept(Hold hold, Vote vote) {
        for (Entry reading : hold.laterReadings) {
            if (DeviceTupleIds.sampleNumber(reading.id()) <= vote.getSample()) {
                hold.effects.replaceAll(effect -> effect instanceof Effect.Read read && isOfPoint(read, reading)
                        ? new Effect.Read(read.bag(), reading, read.pattern())
                        : effect);
            }
        }
        hold.laterReadings.clear();
        hold.answered = hold.asked;
        tenure.trace().voted(hold.bag, hold.number, false);
        onVoted.accept(hold);
    }

    private boolean isBrokenBy(Hold hold, Entry reading) {
        boolean replaces = tenure.plan().role(hold.bag, reading.tuple()) == PointSpec.Role.SENSOR;
        for (Effect effect : hold.effects) {
            if (effect instanceof Effect.Absent absent
                    ? absent.pattern().fits(reading.tuple())
                    : replaces
                            && effect instanceof Effect.Read read
                            && isOfPoint(read, reading)
                            && !read.pattern().fits(reading.tuple())) {
                return true;
            }
        }
        if (replaces && !hold.hasVoted()) {
            hold.laterReadings.add(reading);
        }
        return hold.laterReadings.size() > MOST_LATER_READINGS;
    }

    private static boolean isOfPoint(Effect.Read read, Entry reading) {
        return read.entry().tuple().get(0).equals(reading.tuple().get(0));
    }

    /** Before the device has said ok nothing was vouched for, and the lines can simply be bound again. */
    private void withdraw(Hold hold, String why) {
        Progress.Status status = hold.hasVoted() ? Progress.Status.FAILED : Progress.Status.LOST;
        onStopped.accept(hold.branch, hold.branch.stop(status, Reason.NOK, hold.bag, why));
    }
}
