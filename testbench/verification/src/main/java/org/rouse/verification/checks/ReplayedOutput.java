package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/** One actuator's point through a run: what its device really had, going by its own lines, and what the commits had decided for it. */
final class ReplayedOutput {
    /**
     * What the device had from one of its lines on.
     *
     * @param line null for the state before the first
     * @param holds the one that drives the output first
     */
    record State(
            @Nullable DeviceLine line,
            List<HoldStack.Hold> holds,
            @Nullable Tuple base) {
        long sinceUs() {
            return line == null ? -Spans.FOREVER_US : line.atUs();
        }

        @Nullable
        Tuple value() {
            return holds.isEmpty() ? base : holds.get(0).op().tuple();
        }

        boolean has(RecordedOp hold) {
            return holds.stream().anyMatch(each -> each.op().id() == hold.id());
        }
    }

    private final History history;
    private final DeviceHistory device;
    private final String point;
    private final List<State> states = new ArrayList<>();
    private final List<BagHistory.Use> writes;
    private final Map<String, Integer> firstStates = new HashMap<>();
    private final Map<String, Integer> lastStates = new HashMap<>();
    private final Map<Long, Commit> holders = new HashMap<>();
    private final Set<Long> lapsed = new HashSet<>();

    ReplayedOutput(History history, DeviceHistory device, String point) {
        this.history = history;
        this.device = device;
        this.point = point;
        writes = requireNonNull(history.bag(device.name())).uses().stream()
                .filter(use -> use.op().writes() && isOwn(use.op().tuple()))
                .toList();
        writes.stream()
                .filter(use -> use.op().verb() == RecordedOp.Verb.HOLD)
                .forEach(use -> holders.put(use.op().id(), use.commit()));
        play();
    }

    /** In the order of their commits. */
    List<BagHistory.Use> writes() {
        return writes;
    }

    State at(long atUs) {
        return states.get(Times.countUpTo(states, State::sinceUs, atUs) - 1);
    }

    List<State> between(long fromUs, long toUs) {
        return states.subList(
                Times.countUpTo(states, State::sinceUs, fromUs) - 1, Times.countUpTo(states, State::sinceUs, toUs));
    }

    /** The last moment between two times at which it was in such a state, or else the first of the times. */
    long lastUs(Predicate<State> test, long fromUs, long toUs) {
        List<State> passed = between(fromUs, toUs);
        for (int index = passed.size() - 1; index >= 0; index--) {
            if (test.test(passed.get(index))) {
                return index + 1 < passed.size() ? passed.get(index + 1).sinceUs() : toUs;
            }
        }
        return fromUs;
    }

    /** The states from the moment at which the device had applied the commit. There are none if it never did. */
    List<State> after(Commit commit) {
        return states.subList(lastStates.getOrDefault(commit.attempt().txn(), states.size()), states.size());
    }

    /** The state in which an applied commit found the device. */
    State before(Commit commit) {
        return states.get(requireNonNull(firstStates.get(commit.attempt().txn())) - 1);
    }

    /** The commit that first decided the hold, which for one after {@code then} is not its follow-up. */
    Commit originOf(HoldStack.Hold hold) {
        return requireNonNull(holders.get(hold.op().id())).origin();
    }

    /** Whether its time ended it, sooner or later. */
    boolean lapses(HoldStack.Hold hold) {
        return lapsed.contains(hold.op().id());
    }

    /** The base values that the commits before this one may have left. Only uncertain clocks make it more than one. */
    Set<Tuple> basesBefore(Commit commit) {
        Set<Tuple> bases = new HashSet<>();
        for (int index = countUpTo(commit) - 1; index >= 0; index--) {
            BagHistory.Use use = writes.get(index);
            if (use.op().verb() == RecordedOp.Verb.PUT && mayBeBefore(use.commit(), commit)) {
                bases.add(requireNonNull(use.op().tuple()));
                if (history.surelyBefore(use.commit(), commit)) {
                    return bases;
                }
            }
        }
        Optional.ofNullable(states.get(0).base()).ifPresent(bases::add);
        return bases;
    }

    /**
     * The holds of earlier commits that, at this commit's decision, surely drive the output or will once the timed ones have ended. A hold
     * with no time counts from its commit, and a timed one only while the device really has it.
     */
    List<RecordedOp> holdsAt(Commit commit) {
        List<RecordedOp> sure = new ArrayList<>();

        boolean mayBeCovered = false;
        for (HoldStack.Hold hold : decidedHolds(commit)) {
            boolean isEarlier =
                    history.surelyBefore(requireNonNull(holders.get(hold.op().id())), commit);
            if (isEarlier && (hold.lastsUs() == 0 || (isRunning(hold, commit) && !mayBeCovered))) {
                sure.add(hold.op());
            }
            if (hold.lastsUs() == 0) {
                break;
            }
            mayBeCovered |= mayStand(hold, commit);
        }
        return sure;
    }

    /** The value that the output really has at the commit's decision, if no earlier commit or timer is going to change it. */
    @Nullable
    Tuple settledAt(Commit commit) {
        Tuple real = at(commit.decidedUs()).value();
        Optional<HoldStack.Hold> top = decidedHolds(commit).stream()
                .filter(hold -> mayStand(hold, commit))
                .findFirst();
        boolean isSettled = real != null
                && top.map(hold -> hold.lastsUs() == 0 && real.equals(hold.op().tuple()))
                        .orElseGet(() -> basesBefore(commit).equals(Set.of(real)));
        return isSettled ? real : null;
    }

    private List<HoldStack.Hold> decidedHolds(Commit commit) {
        HoldStack decided = new HoldStack();
        writes.subList(0, holders.isEmpty() ? 0 : countUpTo(commit)).stream()
                .filter(use -> use.op().claim() != null && mayBeBefore(use.commit(), commit))
                .forEach(use -> decided.claim(use.op(), 0, 0));
        return decided.ranked();
    }

    /** A device that has no power keeps a timed hold past its end. */
    private boolean isRunning(HoldStack.Hold hold, Commit commit) {
        long atUs = commit.decidedUs() + history.slackUs();
        return at(atUs).has(hold.op()) && !history.outages().unpowered(device).touches(commit.begunUs(), atUs);
    }

    private boolean mayStand(HoldStack.Hold hold, Commit commit) {
        List<State> later = after(requireNonNull(holders.get(hold.op().id())));
        return hold.lastsUs() == 0
                || later.isEmpty()
                || later.get(0).sinceUs() >= commit.begunUs()
                || at(commit.begunUs()).has(hold.op());
    }

    private boolean mayBeBefore(Commit writer, Commit commit) {
        return !writer.equals(commit) && !history.surelyBefore(commit, writer);
    }

    private int countUpTo(Commit commit) {
        return Times.countUpTo(writes, use -> use.commit().decidedUs(), commit.decidedUs() + history.slackUs());
    }

    private void play() {
        Value initial = requireNonNull(device.spec().point(point)).initial();
        Tuple base = initial == null ? null : Tuple.point(point, initial);
        HoldStack stack = new HoldStack();
        states.add(new State(null, List.of(), base));
        for (DeviceLine line : device.lines()) {
            if (line.event() == DeviceLine.Event.WIPE || line.event() == DeviceLine.Event.RESTORE) {
                stack.all().clear();
                base = null;
                for (Entry entry : line.held()) {
                    if (isOwn(entry.tuple()) && !claim(stack, entry.id(), line)) {
                        base = entry.tuple();
                    }
                }
            } else if (!isOwn(line.tuple())) {
                continue;
            }
            switch (line.event()) {
                case HOLD, RELEASE -> claim(stack, line.id(), line);
                case DROP -> {
                    claim(stack, line.id(), line);
                    stack.remove(line.id());
                }
                case LAPSE -> {
                    stack.remove(line.id());
                    lapsed.add(line.id());
                }
                case ACT, BASE -> base = device.claim(line.id()) == null ? line.tuple() : base;
                default -> {}
            }
            if (line.txn() != null) {
                firstStates.putIfAbsent(line.txn(), states.size());
                lastStates.put(line.txn(), states.size());
            }
            states.add(new State(line, stack.ranked(), base));
        }
    }

    /** Returns whether the id is that of a hold or a release. */
    private boolean claim(HoldStack stack, long id, DeviceLine line) {
        RecordedOp claim = device.claim(id);
        if (claim != null) {
            stack.claim(claim, line.atUs(), line.atUs());
        }
        return claim != null;
    }

    private boolean isOwn(@Nullable Tuple tuple) {
        return DeviceHistory.point(tuple).equals(point);
    }
}
