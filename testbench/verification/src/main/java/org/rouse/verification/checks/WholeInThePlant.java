package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.site.Point;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.verification.checks.HoldStack.Hold;
import org.rouse.verification.checks.Sources.Source;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;

/**
 * No hold masks a command of a commit that changes anything else, unless its line says {@code under holds}. A {@code safety} put leaves no
 * lower hold on its output, and nothing else ends a hold unasked. Each part is judged by the holds that its device has once it has applied
 * it, going by the device's own lines. {@link PriorityArray} shows that the output follows those holds.
 */
final class WholeInThePlant {
    private final History history;
    private final Findings findings;
    private final Sources sources;
    private final Map<String, Commit> commitsByTxn = new HashMap<>();
    private final Map<List<String>, NavigableMap<Long, Optional<RecordedOp>>> tops = new HashMap<>();

    private WholeInThePlant(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        sources = new Sources(history);
        history.commits().stream()
                .filter(commit -> commit.promisedOps() > 0)
                .forEach(commit -> commitsByTxn.put(commit.attempt().txn(), commit));
    }

    static void check(History history, Findings findings) {
        WholeInThePlant check = new WholeInThePlant(history, findings);
        for (DeviceHistory device : history.devices()) {
            if (device.parts().stream().flatMap(part -> part.ops().stream()).anyMatch(op -> op.claim() != null)) {
                check.play(device);
            }
        }
        new SafetyStands(history, findings, check.sources, check.tops).check();
    }

    private void play(DeviceHistory device) {
        Map<String, HoldStack> stacks = new HashMap<>();
        Map<Long, Commit> origins = new HashMap<>();
        device.parts().forEach(part -> origins.put(part.number(), origin(part.commit())));
        for (DeviceLine line : device.lines()) {
            switch (line.event()) {
                case HOLD, RELEASE -> take(stacks, device.claim(line.id()), line);
                case DROP -> {
                    take(stacks, device.claim(line.id()), line);
                    stacks.values().forEach(stack -> stack.remove(line.id()));
                }
                case LAPSE -> stacks.values().forEach(stack -> stack.remove(line.id()));
                case WIPE -> stacks.replaceAll((point, stack) -> new HoldStack());
                case RESTORE -> {
                    stacks.replaceAll((point, stack) -> new HoldStack());
                    line.held().forEach(entry -> take(stacks, device.claim(entry.id()), line));
                }
                default -> {}
            }
            stacks.forEach((point, stack) -> noteTop(List.of(device.name(), point), stack, line.atUs()));
            CommittedPart part = line.txn() == null ? null : history.part(line.txn(), device.name());
            if (part != null
                    && !part.changes().isEmpty()
                    && part.restore() == null
                    && part.applied()
                    && line.equals(part.changes().get(part.changes().size() - 1))) {
                judge(part, stacks, origins, line);
            }
        }
    }

    private void noteTop(List<String> output, HoldStack stack, long atUs) {
        NavigableMap<Long, Optional<RecordedOp>> changes = tops.computeIfAbsent(output, any -> new TreeMap<>());
        Optional<RecordedOp> top = Optional.ofNullable(stack.top()).map(Hold::op);
        if (changes.isEmpty() || !changes.lastEntry().getValue().equals(top)) {
            changes.put(atUs, top);
        }
    }

    private static void take(Map<String, HoldStack> stacks, @Nullable RecordedOp claim, DeviceLine line) {
        if (claim != null) {
            stacks.computeIfAbsent(DeviceHistory.point(claim.tuple()), any -> new HoldStack())
                    .claim(claim, line.atUs(), line.atUs());
        }
    }

    private void judge(CommittedPart part, Map<String, HoldStack> stacks, Map<Long, Commit> origins, DeviceLine last) {
        Commit origin = origin(part.commit());
        List<Source> candidates = sources.of(origin).stream()
                .filter(source -> Binding.of(source.lines(), origin).flaw() == null)
                .toList();
        for (RecordedOp op : part.ops()) {
            HoldStack stack = stacks.getOrDefault(DeviceHistory.point(op.tuple()), new HoldStack());
            Hold top = stack.top();
            boolean masked = isLastWord(part, op)
                    && part.changes().stream()
                            .noneMatch(line -> line.event() == DeviceLine.Event.DROP && line.id() == op.id())
                    && top != null
                    && !Objects.equals(top.op().tuple(), op.tuple())
                    && !origin.equals(
                            origins.get(DeviceTupleIds.partNumber(top.op().id())));
            if (masked
                    && !candidates.isEmpty()
                    && candidates.stream().allMatch(source -> mustMove(source, origin, part, op))) {
                report(
                        part,
                        last,
                        "was commanded to " + op.tuple() + " along with other changes, and stayed held at "
                                + requireNonNull(top).op().tuple() + " by " + Names.quoted(top.owner()));
            }
            if (op.verb() == RecordedOp.Verb.PUT
                    && !candidates.isEmpty()
                    && candidates.stream().allMatch(source -> source.priority() == Priority.SAFETY)
                    && stack.all().stream().anyMatch(hold -> HoldStack.priority(hold.op()) != Priority.SAFETY)) {
                report(part, last, "kept a lesser hold after the safety put " + op.tuple());
            }
            if (op.preempts() && !mayPreempt(part, op, candidates)) {
                report(part, last, "had a hold ended that was below no safety put");
            }
        }
    }

    /** Whether it is a command that no later op of its part takes back. */
    private static boolean isLastWord(CommittedPart part, RecordedOp op) {
        return (op.verb() == RecordedOp.Verb.HOLD
                        || (op.verb() == RecordedOp.Verb.PUT && part.device().role(op.tuple()) == Point.Role.ACTUATOR))
                && part.ops().stream()
                        .skip(part.ops().indexOf(op) + 1L)
                        .noneMatch(later -> later.writes()
                                && isOnOutputOf(op, later)
                                && place(later).equals(place(op)));
    }

    private boolean mustMove(Source source, Commit origin, CommittedPart part, RecordedOp command) {
        Attempt.Stage follows = part.commit().attempt().follows();
        int stage = follows == null ? 0 : follows.number();
        List<RecordedOp> changes = new ArrayList<>();
        boolean waived = false;
        for (Map.Entry<Integer, RecordedOp> bound :
                Binding.of(source.lines(), origin).ops().entrySet()) {
            RecordedOp op = bound.getValue();
            DeviceHistory device = history.device(op.bag());
            if (op.writes()
                    && !(bound.getKey() < source.whenLines()
                            && device != null
                            && device.role(op.tuple()) == Point.Role.EVENT)) {
                changes.add(op);
            }
            waived |= source.lines().get(bound.getKey()) instanceof Line.Put line
                    && line.underHolds()
                    && op.stage() == stage
                    && op.verb() == command.verb()
                    && op.bag().equals(command.bag())
                    && Objects.equals(op.tuple(), command.tuple());
        }
        return !waived
                && !(command.verb() == RecordedOp.Verb.PUT && isHeldBy(origin, command, stage))
                && changes.stream().anyMatch(op -> op.stage() > 0 || !isOnOutputOf(command, op));
    }

    /** Whether the commit itself has the put's output held at that stage, so that the put only says what it falls back to. */
    private static boolean isHeldBy(Commit origin, RecordedOp put, int stage) {
        HoldStack own = new HoldStack();
        origin.attempt().ops().stream()
                .filter(op -> op.claim() != null && op.stage() <= stage && isOnOutputOf(put, op))
                .forEach(op -> own.claim(op, 0, 0));
        return !own.all().isEmpty();
    }

    private static boolean mayPreempt(CommittedPart part, RecordedOp release, List<Source> candidates) {
        Set<Priority> priorities = candidates.stream().map(Source::priority).collect(Collectors.toSet());
        return release.verb() == RecordedOp.Verb.RELEASE
                && HoldStack.priority(release) != Priority.SAFETY
                && (priorities.isEmpty() || priorities.contains(Priority.SAFETY))
                && part.ops().stream().anyMatch(op -> op.verb() == RecordedOp.Verb.PUT && isOnOutputOf(release, op));
    }

    private Commit origin(Commit commit) {
        Attempt.Stage follows = commit.attempt().follows();
        return follows == null ? commit : commitsByTxn.getOrDefault(follows.txn(), commit);
    }

    private void report(CommittedPart part, DeviceLine last, String what) {
        findings.add(part.device().name() + " " + what, part.commit().attempt(), last);
    }

    private static boolean isOnOutputOf(RecordedOp command, RecordedOp other) {
        return other.bag().equals(command.bag())
                && DeviceHistory.point(other.tuple()).equals(DeviceHistory.point(command.tuple()));
    }

    private static String place(RecordedOp op) {
        return op.claim() == null
                ? ""
                : op.claim().priority() + " " + op.claim().owner();
    }
}
