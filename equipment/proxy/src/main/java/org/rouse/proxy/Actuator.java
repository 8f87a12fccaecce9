package org.rouse.proxy;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.proxy.Equipment.Point;
import org.rouse.proxy.Equipment.Reading;
import org.rouse.tuples.Value;

/**
 * One actuator: what is wanted of it, what the gateway may have put there, and how the last reading compared with those.
 *
 * <pre>
 * standing --another value is wanted--> owed --the write is accepted--> taken --a reading shows it--> standing
 * owed --a reading shows it, after a try--> standing;   taken --the equipment falls silent--> owed
 * taken --it shows something else for too long--> changed, as not kept --another value is wanted--> owed
 * any --a reading that it may not show--> changed --it shows Rouse's value again, or is taken back--> owed or standing
 * </pre>
 *
 * It may show the value that last {@code stood}, and those that are {@code inDoubt}. Any other reading is somebody else's doing.
 *
 * @param wanted null until the device has joined, or if nothing commands the point
 * @param stood null if nothing is known of the register, which may then show anything
 */
record Actuator(@Nullable Command wanted, @Nullable Stood stood, List<Value> inDoubt, State state) {
    static final Actuator UNKNOWN = new Actuator(null, null, List.of(), new Standing());

    /** A controller may show a write only after its next scan. */
    private static final long READ_BACK_US = 2_000_000;
    /** For feedback, and for equipment that says it is still working. With the write, this stays within the action bound. */
    private static final long SLOW_READ_BACK_US = 10_000_000;

    private static final long AFTER_A_REFUSAL_US = 500_000;
    /** Each such try takes a whole time-out, on a line that others may share. */
    private static final long AFTER_IGNORED_TRIES_US = 2_000_000;

    /** The least time between two writes of a value that the device has yet to report. */
    private static final long UNREPORTED_US = 5_000_000;

    private static final int PROMPT_TRIES = 3;
    private static final long LONG_AGO = Long.MIN_VALUE;

    /** The value of a tuple in the point's priority array. One that {@code endsHold} came to the top as a timed hold ran out. */
    record Command(long tuple, Value value, boolean endsHold) {
        /** For a value whose tuple is not known. */
        static Command of(Value value) {
            return new Command(0, value, false);
        }
    }

    /** A command that the equipment took, and what it has {@code shown} for it. */
    record Stood(Command command, Value shown) {}

    /** How the register compares with what is wanted. */
    sealed interface State {}

    record Standing() implements State {}

    /** Until {@code settlesUs} an earlier write is still on its way, and the point may show anything. */
    record Owed(int failures, long retryUs, @Nullable String refusal, long settlesUs) implements State {
        static final Owed FRESH = new Owed(0, LONG_AGO, null, LONG_AGO);
    }

    /** Unless it {@code isLastTry}, a write that leaves the point vacant is made again, since a restart may have wiped it. */
    record Taken(long untilUs, boolean isLastTry) implements State {}

    /** An override, which was found by the {@code request} of that number. */
    record Changed(Cause cause, Value reading, long request) implements State {}

    /** What is known of an override. */
    enum Cause {
        /** The equipment took a write, and shows something else. */
        NOT_KEPT,
        /** It came about while the equipment was silent. A restart looks so. */
        IN_SILENCE,
        OTHER_WRITER
    }

    /** A reading, with the {@code cause} that it has if no write explains it. */
    record Seen(Value value, long atUs, long request, Cause cause) {}

    /** A commit or the end of a hold has changed the top of the priority array. */
    Actuator want(@Nullable Command next) {
        if (state instanceof Changed changed && (changed.cause != Cause.NOT_KEPT || next == null)) {
            return new Actuator(next, stood, inDoubt, state);
        }
        boolean isBack = stood != null && next != null && stood.command.tuple == next.tuple && standsAt(next.value);
        return new Actuator(
                next,
                stood,
                inDoubt,
                next == null || isBack ? new Standing() : new Owed(0, LONG_AGO, null, settlesUs()));
    }

    /** After a start or a join, when a value that stands is not written again. */
    Actuator resume(Command next) {
        return stood != null && standsAt(next.value)
                ? new Actuator(next, new Stood(next, stood.shown), inDoubt, state)
                : want(next);
    }

    /** Where Rouse's commands are kept apart, whatever is there before its first is somebody else's. */
    Actuator vacantIfUnknown(Point point) {
        return point.readbackCheck()
                .vacancy()
                .filter(vacant -> stood == null)
                .map(vacant -> new Actuator(wanted, new Stood(Command.of(vacant), vacant), inDoubt, state))
                .orElse(this);
    }

    /** After a restart, local control or a hand-back, when whatever the register shows may be written over. */
    Actuator takeBack(Point point) {
        if (wanted == null) {
            return UNKNOWN;
        }
        // Counting a failure spares the write to a register that still has the value.
        int failures = point.reading() == Reading.DIRECT ? 1 : 0;
        return new Actuator(
                new Command(wanted.tuple, wanted.value, false),
                null,
                List.of(),
                new Owed(failures, LONG_AGO, null, LONG_AGO));
    }

    Actuator doubting(Value value) {
        return inDoubt.contains(value)
                ? this
                : withDoubts(Stream.concat(inDoubt.stream(), Stream.of(value)).toList());
    }

    /** The value has not reached the register, or has been seen there. */
    Actuator cleared(Value value) {
        return withDoubts(inDoubt.stream().filter(each -> !each.equals(value)).toList());
    }

    Actuator withDoubts(List<Value> values) {
        return new Actuator(wanted, stood, values, state);
    }

    /** The write of {@code sent} has ended. Something else may be wanted by now. */
    Actuator answered(Point point, Command sent, Port.Reply reply, long nowUs) {
        if (!(state instanceof Owed owed)) {
            return this;
        }
        boolean isCurrent = wanted != null && wanted.tuple == sent.tuple && wanted.value.equals(sent.value);
        if (reply instanceof Port.NotSent || (reply instanceof Port.Refused && !isCurrent)) {
            return isCurrent ? this : want(wanted);
        }
        if (reply instanceof Port.Accepted accepted) {
            if (!point.isReadable()) {
                return new Actuator(wanted, new Stood(sent, sent.value), List.of(), isCurrent ? new Standing() : state);
            }
            if (point.reading() == Reading.REPORTED) {
                return in(
                        isCurrent
                                ? new Owed(1, nowUs + UNREPORTED_US, null, Long.MAX_VALUE)
                                : new Owed(0, LONG_AGO, null, Long.MAX_VALUE));
            }
            boolean isSlow = accepted.stillWorking() || point.reading() == Reading.FEEDBACK;
            long untilUs = nowUs + (isSlow ? SLOW_READ_BACK_US : READ_BACK_US);
            return in(
                    isCurrent
                            ? new Taken(untilUs, owed.failures >= PROMPT_TRIES)
                            : new Owed(0, LONG_AGO, null, untilUs));
        }
        long settlesUs = reply instanceof Port.Unanswered && point.reading() == Reading.FEEDBACK
                ? nowUs + SLOW_READ_BACK_US
                : owed.settlesUs;
        if (!isCurrent) {
            return in(new Owed(0, LONG_AGO, null, settlesUs));
        }
        int failures = owed.failures + 1;
        return in(
                reply instanceof Port.Refused refused
                        ? new Owed(failures, nowUs + AFTER_A_REFUSAL_US, refused.why(), settlesUs)
                        : new Owed(
                                failures,
                                nowUs + (failures < PROMPT_TRIES ? 0 : AFTER_IGNORED_TRIES_US),
                                null,
                                settlesUs));
    }

    /** Equipment that falls silent may have lost a write that it had accepted. */
    Actuator silenced() {
        return state instanceof Taken taken ? in(new Owed(1, LONG_AGO, null, taken.untilUs)) : this;
    }

    Actuator saw(Point point, Seen seen) {
        Value value = seen.value;
        boolean moved = stood != null && !showsWhatStood(point, value);
        if (wanted != null && showsCommand(point, wanted, seen, moved)) {
            boolean isUntried = state instanceof Owed owed && owed.failures == 0 && !moved;
            return isUntried ? this : new Actuator(wanted, new Stood(wanted, value), List.of(), new Standing());
        }
        if (state instanceof Taken taken) {
            if (seen.atUs >= taken.untilUs && point.isVacant(value) && !taken.isLastTry) {
                return new Actuator(
                        wanted,
                        new Stood(Command.of(value), value),
                        inDoubt,
                        new Owed(PROMPT_TRIES, LONG_AGO, null, LONG_AGO));
            }
            return seen.atUs < taken.untilUs ? this : notKept(seen);
        }
        if (stood == null) {
            // What may be written over is what the register shows now, and not what somebody sets later.
            return state instanceof Owed
                    ? new Actuator(wanted, new Stood(Command.of(value), value), inDoubt, state)
                    : this;
        }
        if (wanted != null && wanted.value.equals(stood.command.value) && !(state instanceof Owed)) {
            boolean drifts = point.reading() == Reading.FEEDBACK && isNotKept();
            return value.equals(stood.shown) || drifts
                    ? notKept(seen)
                    : withDoubts(List.of()).changed(seen);
        }
        Optional<Value> landed = moved ? landed(point, value) : Optional.empty();
        if (moved && landed.isEmpty()) {
            return seen.atUs < settlesUs() ? this : changed(seen);
        }
        return new Actuator(
                wanted,
                landed.map(written -> new Stood(Command.of(written), value)).orElse(stood),
                landed.map(this::cleared).orElse(this).inDoubt,
                wanted == null ? new Standing() : state instanceof Owed ? state : Owed.FRESH);
    }

    /** Whether the gateway's own writes account for the reading. */
    boolean explains(Point point, Seen seen) {
        return stood == null
                || seen.atUs < settlesUs()
                || state instanceof Taken
                || showsWhatStood(point, seen.value)
                || landed(point, seen.value).isPresent();
    }

    boolean isNotKept() {
        return state instanceof Changed changed && changed.cause == Cause.NOT_KEPT;
    }

    /** Whether the equipment has taken this tuple's value, whatever it then made of it. */
    boolean hasTaken(long tuple) {
        return stood != null && stood.command.tuple == tuple;
    }

    boolean hasShown(long tuple) {
        return hasTaken(tuple) && !isNotKept();
    }

    private boolean showsCommand(Point point, Command command, Seen seen, boolean moved) {
        ReadbackCheck readbackCheck = point.readbackCheck();
        if (readbackCheck.shows(seen.value, command.value)) {
            return true;
        }
        if (stood != null && stood.command.value.equals(command.value) && stood.shown.equals(seen.value)) {
            return !isNotKept() && readbackCheck.mayBeRounded(seen.value, command.value, true);
        }
        // A reading that has not moved, or feedback that is on its way, may yet become exact.
        boolean isFinal = (moved && point.reading() == Reading.DIRECT)
                || (state instanceof Taken taken && seen.atUs >= taken.untilUs);
        return isFinal
                && !(state instanceof Changed)
                && inDoubt.contains(command.value)
                && readbackCheck.mayBeRounded(seen.value, command.value, moved);
    }

    private boolean showsWhatStood(Point point, Value value) {
        return stood != null
                && (value.equals(stood.shown) || point.readbackCheck().shows(value, stood.command.value));
    }

    private Optional<Value> landed(Point point, Value value) {
        return inDoubt.stream()
                .filter(written -> point.readbackCheck().shows(value, written)
                        || (!(state instanceof Changed) && point.readbackCheck().mayBeRounded(value, written, true)))
                .reduce((earlier, later) -> later);
    }

    private boolean standsAt(Value value) {
        return stood != null && stood.command.value.equals(value) && inDoubt.isEmpty();
    }

    private long settlesUs() {
        return state instanceof Taken taken ? taken.untilUs : state instanceof Owed owed ? owed.settlesUs : LONG_AGO;
    }

    private Actuator notKept(Seen seen) {
        return new Actuator(
                wanted,
                wanted == null ? stood : new Stood(wanted, seen.value),
                List.of(),
                new Changed(Cause.NOT_KEPT, seen.value, state instanceof Changed was ? was.request : seen.request));
    }

    private Actuator changed(Seen seen) {
        if (state instanceof Changed was) {
            boolean isAsFound = was.reading.equals(seen.value) && was.cause != Cause.NOT_KEPT;
            return isAsFound ? this : in(new Changed(Cause.OTHER_WRITER, seen.value, was.request));
        }
        return in(new Changed(seen.cause, seen.value, seen.request));
    }

    private Actuator in(State next) {
        return new Actuator(wanted, stood, inDoubt, next);
    }
}
