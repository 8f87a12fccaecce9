package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Interlock;
import org.rouse.rules.Owners;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/** A run's outputs, each played when it is first asked for, and what the manual says must stop a command to one. */
final class ReplayedPlant {
    private final History history;
    private final Map<List<String>, ReplayedOutput> outputs = new HashMap<>();

    ReplayedPlant(History history) {
        this.history = history;
    }

    static boolean shareAnOutput(RecordedOp one, RecordedOp other) {
        return one.bag().equals(other.bag())
                && DeviceHistory.point(one.tuple()).equals(DeviceHistory.point(other.tuple()));
    }

    /** Whether both write an output's base value, or both one owner's hold. */
    static boolean shareAPlace(RecordedOp one, RecordedOp other) {
        return one.writes()
                && other.writes()
                && shareAnOutput(one, other)
                && place(one).equals(place(other));
    }

    /** Whether the write's stage ends with the very command that waits. That supersedes nothing: the waiting one is still carried out. */
    static boolean repeats(BagHistory.Use write, RecordedOp waiting) {
        RecordedOp last = write.commit().attempt().ops().stream()
                .filter(op -> op.stage() == write.op().stage())
                .filter(op -> shareAPlace(op, waiting))
                .reduce(write.op(), (earlier, later) -> later);
        return !waiting.isOwed() && isSame(last, waiting);
    }

    static boolean isSame(RecordedOp one, RecordedOp other) {
        return Objects.equals(one.tuple(), other.tuple()) && lastsUs(one) == lastsUs(other);
    }

    private static long lastsUs(RecordedOp op) {
        return op.claim() == null ? 0 : op.claim().lastsUs();
    }

    /** Whether no later op of its stage takes it back. */
    static boolean isLastWord(List<RecordedOp> ops, RecordedOp op) {
        return ops.stream()
                .skip(ops.indexOf(op) + 1L)
                .noneMatch(later -> later.stage() == op.stage() && shareAPlace(op, later));
    }

    /** "Any hold can stop a put, but only a higher priority can stop a hold", and "a lower hold never stops a safety command". */
    static boolean stops(RecordedOp hold, RecordedOp command, Priority priority) {
        Priority held = HoldStack.priority(hold);
        return !Objects.equals(hold.tuple(), command.tuple())
                && (command.verb() == RecordedOp.Verb.HOLD
                        ? held.compareTo(priority) < 0
                        : priority != Priority.SAFETY || held == Priority.SAFETY);
    }

    /** Whether it is a hold, or a put on an actuator. */
    boolean isCommand(RecordedOp op) {
        DeviceHistory device = history.device(op.bag());
        return (op.verb() == RecordedOp.Verb.HOLD || op.verb() == RecordedOp.Verb.PUT)
                && device != null
                && device.role(op.tuple()) == Point.Role.ACTUATOR;
    }

    ReplayedOutput outputOf(RecordedOp op) {
        return output(op.bag(), DeviceHistory.point(op.tuple()));
    }

    ReplayedOutput output(String device, String point) {
        return outputs.computeIfAbsent(
                List.of(device, point),
                any -> new ReplayedOutput(history, requireNonNull(history.device(device)), point));
    }

    /** A hold of another transaction that would have stopped the commit, had it included the command. */
    Optional<RecordedOp> holdAgainst(RecordedOp command, Priority priority, Commit commit) {
        return outputOf(command).holdsAt(commit).stream()
                .filter(hold -> stops(hold, command, priority))
                .filter(hold -> commit.origin().attempt().ops().stream().noneMatch(own -> shareAPlace(own, hold)))
                .findFirst();
    }

    /**
     * An interlock that would have stopped the commit, had it included the command: the command meets one line, with no hold above it, and
     * outputs that nothing is about to move meet all the others. It gives no judgement on a command that may lead out of a breach.
     */
    Optional<Interlock> interlockAgainst(RecordedOp command, Commit commit) {
        ReplayedOutput output = outputOf(command);
        return history.scenario().site().interlocks().stream()
                .filter(interlock -> interlock.terms().stream().anyMatch(term -> names(term, command)))
                .filter(interlock ->
                        !isExempt(commit, interlock) && output.holdsAt(commit).isEmpty())
                .filter(interlock -> interlock.terms().stream()
                        .allMatch(term -> names(term, command)
                                ? isNoSafer(term, command, output.settledAt(commit))
                                : staysMet(term, commit)))
                .findFirst();
    }

    /** The last moment between two times at which a hold or an interlock may have stopped the write. */
    long lastHinderedUs(RecordedOp write, long fromUs, long toUs) {
        long lastUs = outputOf(write).lastUs(state -> !state.holds().isEmpty(), fromUs, toUs);
        for (Interlock interlock : history.scenario().site().interlocks()) {
            List<Interlock.Term> others = interlock.terms().stream()
                    .filter(term -> !names(term, write))
                    .toList();
            for (Interlock.Term term : others.size() < interlock.terms().size() ? others : List.<Interlock.Term>of()) {
                for (String name : term.devices()) {
                    long metUs = output(name, term.point())
                            .lastUs(state -> !state.holds().isEmpty() || meets(term, state.base()), fromUs, toUs);
                    lastUs =
                            history.outages().preventing(List.of(requireNonNull(history.device(name)))).spans().stream()
                                    .filter(unknown -> unknown.fromUs() < toUs)
                                    .mapToLong(unknown -> Math.min(unknown.toUs(), toUs))
                                    .reduce(Math.max(lastUs, metUs), Math::max);
                }
            }
        }
        return lastUs;
    }

    /** The first write to the op's place that carried it out, or that was decided after it. */
    BagHistory.@Nullable Use settler(Commit origin, RecordedOp promised) {
        List<BagHistory.Use> writes = outputOf(promised).writes();
        int first = Times.countUpTo(writes, use -> use.commit().index(), origin.index() - 1);
        Iterator<BagHistory.Use> later = writes.subList(first, writes.size()).stream()
                .filter(use -> ReplayedPlant.shareAPlace(use.op(), promised))
                .filter(use -> !Owners.TIME_IS_UP.equals(use.commit().attempt().rule()))
                .filter(use -> use.commit().origin().equals(origin)
                        ? use.commit().stage() == promised.stage()
                                || use.commit().stage() == RecordedOp.OWED + promised.stage()
                        : history.surelyBefore(origin, use.commit().origin()) && !repeats(use, promised))
                .iterator();
        BagHistory.Use settler = null;
        while (later.hasNext()) {
            BagHistory.Use use = later.next();
            if (settler != null && !use.commit().equals(settler.commit())) {
                break;
            }
            settler = use;
        }
        return settler;
    }

    boolean isExempt(Commit commit, Interlock interlock) {
        Rule rule = history.rule(commit.origin().attempt().rule());
        return rule != null && rule.priority() == Priority.SAFETY && interlock.exempts(rule.name());
    }

    static boolean names(Interlock.Term term, RecordedOp op) {
        return term.point().equals(DeviceHistory.point(op.tuple()))
                && term.devices().contains(op.bag());
    }

    static boolean meets(Interlock.Term term, @Nullable Tuple value) {
        return value != null && term.condition().accepts(value.get(1));
    }

    private static boolean isNoSafer(Interlock.Term term, RecordedOp command, @Nullable Tuple now) {
        return meets(term, command.tuple()) && now != null && (now.equals(command.tuple()) || !meets(term, now));
    }

    boolean staysMet(Interlock.Term term, Commit commit) {
        return commit.origin().attempt().ops().stream()
                        .noneMatch(op -> op.writes() && op.stage() == commit.stage() && names(term, op))
                && term.devices().stream()
                        .anyMatch(device ->
                                meets(term, output(device, term.point()).settledAt(commit)));
    }

    private static String place(RecordedOp op) {
        return op.claim() == null
                ? ""
                : op.claim().priority() + " " + op.claim().owner();
    }
}
