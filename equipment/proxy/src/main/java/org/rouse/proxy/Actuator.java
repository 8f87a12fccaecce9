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
 * owed --a reading moves to it, or is its very value after a try--> standing
 * taken --unwatched for a while, and then it shows something else--> changed
 * taken --it shows something else for too long--> changed, as not kept --another value is wanted--> owed
 * any --a reading that it may not show--> changed --it shows Rouse's value again, or is taken back--> owed or standing
 * </pre>
 *
 * It may show the value that last {@code stood}, those that are {@code inDoubt}, and a half of one of those. Any other reading is somebody else's doing.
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
    /** The end of a wait for a read-back that begins with the first reading after a start. */
    private static final long UNTIMED = Long.MIN_VALUE + 1;

    /** The value of a tuple in the point's priority array. One that {@code endsHold} came to the top as a timed hold ran out. */
    record Command(long tuple, Value value, boolean endsHold) {
        /** For a value whose tuple is not known. */
        static Command of(Value value) {
            return new Command(0, value, false);
        }

        /** Whether the value is zero or false, which starts no motor. */
        boolean isStop() {
            return value.equals(Value.of(false))
                    || (value instanceof Value.Decimal decimal
                            && decimal.number().signum() == 0);
        }
    }

    /** A command that the equipment took, and what it has {@code shown} for it. */
    record Stood(Command command, Value shown) {}

    /** How the register compares with what is wanted. */
    sealed interface State {}

    record Standing() implements State {}

    /** Until {@code settlesUs} an earlier write is still on its way, and the point may show anything. */
    record Owed(Past past, long retryUs, long settlesUs) implements State {
        static final Owed FRESH = new Owed(new Untried(), LONG_AGO);

        Owed(Past past, long settlesUs) {
            this(past, LONG_AGO, settlesUs);
        }
    }

    /** What has become of an owed command so far. */
    sealed interface Past {}

    record Untried() implements Past {}

    record Refused(String why) implements Past {}

    /** Each of so many writes in a row may have landed, in whole or in part. */
    record Unanswered(int times) implements Past {}

    /** It was accepted, by a broker or before a silence, and may yet have to be repeated. */
    record Accepted() implements Past {}

    /** It was accepted, and its slot was then found empty. */
    record Wiped() implements Past {}

    /** It needs no write if the register still has the reading that it {@code standsAs}. */
    record TakenBack(Value standsAs) implements Past {}

    /**
     * Unless it {@code isLastTry}, a write that leaves the point vacant is made again, since a restart may have wiped it.
     *
     * @param wasUnwatched whether somebody has had time to undo the write unseen
     */
    record Taken(long untilUs, boolean isLastTry, boolean wasUnwatched) implements State {}

    /** An override, which was found by the {@code request} of that number. */
    record Changed(Cause cause, Value reading, long request) implements State {}

    /** What is known of an override. */
    enum Cause {
        /** The equipment took a write, and shows something else. */
        NOT_KEPT,
        /** It was found so, with no record of any write. Nobody has been seen to change it, so a stop is written. */
        PRESUMED,
        /** A restart that no signal shows looks so too. */
        OTHER_WRITER
    }

    record Seen(Value value, long atUs, long request) {}

    static Actuator standingAt(Command command) {
        return new Actuator(command, new Stood(command, command.value), List.of(), new Standing());
    }

    /** A commit or the end of a hold has changed the top of the priority array. */
    Actuator want(@Nullable Command next) {
        if (state instanceof Changed found && isPresumed() && next != null && next.isStop() && !next.endsHold) {
            boolean isUnread = found.reading.equals(Equipment.NOT_A_NUMBER);
            return new Actuator(
                    next, isUnread ? null : new Stood(Command.of(found.reading), found.reading), inDoubt, Owed.FRESH);
        }
        if (state instanceof Changed changed && (changed.cause != Cause.NOT_KEPT || next == null)) {
            return new Actuator(next, stood, inDoubt, state);
        }
        boolean isBack = stood != null && next != null && stood.command.tuple == next.tuple && standsAt(next.value);
        if (next != null && state instanceof Taken taken && taken.wasUnwatched) {
            // Somebody else may have moved it, so it may no longer show just anything. And feedback that has yet to
            // leave the value before
            // does not show that the register is back there.
            boolean returns = stood != null && stood.command.value.equals(next.value);
            return new Actuator(next, returns ? stood : lastLeft(), inDoubt, Owed.FRESH);
        }
        return new Actuator(
                next,
                lastLeft(),
                inDoubt,
                next == null || isBack ? new Standing() : new Owed(new Untried(), settlesUs()));
    }

    /** After a start or a join, when a value that stands is not written again. */
    Actuator resume(Command next) {
        if (state instanceof Taken taken && taken.wasUnwatched && wanted != null && wanted.value.equals(next.value)) {
            return new Actuator(next, stood, inDoubt, state);
        }
        return stood != null && standsAt(next.value)
                ? new Actuator(next, new Stood(next, stood.shown), inDoubt, state)
                : want(next);
    }

    /** After a start, for a write that was accepted before it. Somebody may have undone that write, so it is not made again. */
    Actuator awaiting(Value accepted) {
        return new Actuator(Command.of(accepted), stood, inDoubt, new Taken(UNTIMED, true, true));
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
        Value standsAs = stood != null && hasShown(wanted.tuple) && stood.command.value.equals(wanted.value)
                ? stood.shown
                : wanted.value;
        return new Actuator(
                new Command(wanted.tuple, wanted.value, false),
                null,
                List.of(),
                point.reading() == Reading.DIRECT ? new Owed(new TakenBack(standsAs), LONG_AGO) : Owed.FRESH);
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
                                ? new Owed(new Accepted(), nowUs + UNREPORTED_US, Long.MAX_VALUE)
                                : new Owed(new Untried(), Long.MAX_VALUE));
            }
            boolean isSlow = accepted.stillWorking() || point.reading() == Reading.FEEDBACK;
            long untilUs = nowUs + (isSlow ? SLOW_READ_BACK_US : READ_BACK_US);
            return in(
                    isCurrent
                            ? new Taken(untilUs, owed.past instanceof Wiped, false)
                            : new Owed(new Untried(), untilUs));
        }
        long settlesUs = !(reply instanceof Port.Refused) && point.reading() == Reading.FEEDBACK
                ? nowUs + SLOW_READ_BACK_US
                : owed.settlesUs;
        if (!isCurrent) {
            return in(new Owed(new Untried(), settlesUs));
        }
        if (reply instanceof Port.Refusal refusal) {
            return in(new Owed(new Refused(refusal.why()), nowUs + AFTER_A_REFUSAL_US, settlesUs));
        }
        int times = owed.past instanceof Unanswered earlier ? earlier.times + 1 : 1;
        return in(new Owed(
                new Unanswered(times), nowUs + (times < PROMPT_TRIES ? 0 : AFTER_IGNORED_TRIES_US), settlesUs));
    }

    /**
     * Nobody has seen the point for a while, in which a restart or a person may have undone an accepted write. That is made again only
     * where each writer has a slot of its own.
     */
    Actuator unwatched(Point point) {
        if (!(state instanceof Taken taken)) {
            return this;
        }
        return in(
                point.readbackCheck().vacancy().isPresent()
                        ? new Owed(new Accepted(), taken.untilUs)
                        : new Taken(taken.untilUs, taken.isLastTry, true));
    }

    /** What the register must show unless somebody has changed it. After an unwatched write, a return to the value before is such a change. */
    @Nullable
    Stood lastLeft() {
        return wanted != null && state instanceof Taken taken && taken.wasUnwatched
                ? new Stood(Command.of(wanted.value), wanted.value)
                : stood;
    }

    Actuator saw(Point point, Seen seen) {
        if (state instanceof Taken taken && taken.untilUs == UNTIMED) {
            long waitUs = point.reading() == Reading.FEEDBACK ? SLOW_READ_BACK_US : READ_BACK_US;
            return in(new Taken(seen.atUs + waitUs, taken.isLastTry, true)).saw(point, seen);
        }
        Value value = seen.value;
        if (isTorn(point, value)) {
            return new Actuator(wanted, new Stood(Command.of(value), value), inDoubt, owedAgain());
        }
        boolean moved = stood != null && !showsWhatStood(point, value);
        if (wanted != null && (isAsTakenBack(value) || showsCommand(point, wanted, seen, moved))) {
            if (moved || needsNoMove(wanted, value)) {
                return new Actuator(wanted, new Stood(wanted, value), List.of(), new Standing());
            }
            if (stood != null) {
                return this;
            }
        }
        if (state instanceof Taken taken) {
            return seen.atUs < taken.untilUs ? this : neverShown(point, taken, seen);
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
                    : withDoubts(List.of()).changed(point, seen);
        }
        Optional<Value> landed = moved ? landed(point, value) : Optional.empty();
        if (moved && landed.isEmpty()) {
            return seen.atUs < settlesUs() ? this : changed(point, seen);
        }
        return new Actuator(
                wanted,
                landed.map(written -> new Stood(Command.of(written), value)).orElse(stood),
                landed.map(this::cleared).orElse(this).inDoubt,
                owedAgain());
    }

    /** Whether the gateway's own writes account for the reading. */
    boolean explains(Point point, Seen seen) {
        return stood == null
                || seen.atUs < settlesUs()
                || state instanceof Taken
                || showsWhatStood(point, seen.value)
                || isTorn(point, seen.value)
                || landed(point, seen.value).isPresent();
    }

    /** Whether it is owed a write that would leave no trace: a start that somebody may then stop, or any but a stop if it is write-only. */
    boolean owesAStart(Point point) {
        return owesAnythingButAStop()
                && point.reading() != Reading.REPORTED
                && (!point.isReadable()
                        || (stood != null && Command.of(stood.shown).isStop()));
    }

    boolean owesAnythingButAStop() {
        return state instanceof Owed && wanted != null && !wanted.isStop();
    }

    /** Whether one of the gateway's own writes gives this reading, however long ago that was. */
    boolean mayHaveLeft(Point point, Value reading) {
        return showsWhatStood(point, reading)
                || isTorn(point, reading)
                || landed(point, reading).isPresent()
                || (wanted != null && point.readbackCheck().shows(reading, wanted.value));
    }

    Optional<String> refusal() {
        return state instanceof Owed owed && owed.past instanceof Refused refused
                ? Optional.of(refused.why)
                : Optional.empty();
    }

    /** After a start, for a write that was being refused before it. That counts as a fault until it is taken. */
    Actuator refusedEarlier(String why) {
        return state instanceof Owed owed ? in(new Owed(new Refused(why), owed.settlesUs)) : this;
    }

    /** As if the command had been carried out, and the reading were somebody's answer to it. */
    static Actuator presumedStopped(Command command, Value reading, long request) {
        return new Actuator(
                command,
                new Stood(Command.of(command.value), command.value),
                List.of(),
                new Changed(Cause.PRESUMED, reading, request));
    }

    boolean isPresumed() {
        return state instanceof Changed changed && changed.cause == Cause.PRESUMED;
    }

    boolean isNotKept() {
        return state instanceof Changed changed && changed.cause == Cause.NOT_KEPT;
    }

    /** Whether the equipment has taken this tuple's value, whatever it then made of it. */
    boolean hasTaken(long tuple) {
        return stood != null && stood.command.tuple == tuple;
    }

    boolean hasShown(long tuple) {
        return hasTaken(tuple) && !isNotKept() && !isPresumed();
    }

    /** A reading that was near enough to the command before its write says nothing of a write that was refused or lost. */
    private boolean needsNoMove(Command command, Value reading) {
        if (!(state instanceof Owed owed) || owed.past instanceof Accepted || isAsTakenBack(reading)) {
            return true;
        }
        boolean wouldChangeNothing =
                reading.equals(command.value) || (stood != null && stood.command.value.equals(command.value));
        return wouldChangeNothing && !(owed.past instanceof Untried);
    }

    private boolean isAsTakenBack(Value reading) {
        return state instanceof Owed owed && owed.past instanceof TakenBack back && back.standsAs.equals(reading);
    }

    /** Whether a write that broke off has left this. The end of a hold waits for no disk, so after a restart its value is only wanted. */
    private boolean isTorn(Point point, Value reading) {
        if (stood == null || state instanceof Taken || reading.equals(stood.shown)) {
            return false;
        }
        Value before = stood.shown;
        return Stream.concat(inDoubt.stream(), Stream.ofNullable(wanted).map(Command::value))
                .filter(written -> inDoubt.contains(written) || !standsAt(written))
                .anyMatch(written -> point.readbackCheck().isHalfWritten(reading, before, written));
    }

    private Actuator neverShown(Point point, Taken taken, Seen seen) {
        if (point.isVacant(seen.value) && !taken.isLastTry) {
            return new Actuator(
                    wanted, new Stood(Command.of(seen.value), seen.value), inDoubt, new Owed(new Wiped(), LONG_AGO));
        }
        return taken.wasUnwatched
                ? new Actuator(wanted, lastLeft(), List.of(), state).changed(point, seen)
                : notKept(seen);
    }

    private State owedAgain() {
        return wanted == null ? new Standing() : state instanceof Owed ? state : Owed.FRESH;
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
                || (point.reading() == Reading.FEEDBACK
                        && (moved || state instanceof Taken)
                        && readbackCheck.isNextTo(seen.value, command.value))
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

    private Actuator changed(Point point, Seen seen) {
        if (state instanceof Changed was) {
            if (isPresumed() && (was.reading.equals(Equipment.NOT_A_NUMBER) || point.reading() == Reading.FEEDBACK)) {
                return in(new Changed(Cause.PRESUMED, seen.value, was.request));
            }
            boolean isAsFound = was.reading.equals(seen.value) && was.cause != Cause.NOT_KEPT;
            return isAsFound ? this : in(new Changed(Cause.OTHER_WRITER, seen.value, was.request));
        }
        return in(new Changed(Cause.OTHER_WRITER, seen.value, seen.request));
    }

    private Actuator in(State next) {
        return new Actuator(wanted, stood, inDoubt, next);
    }
}
