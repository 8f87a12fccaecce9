package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Alternatives;
import org.rouse.site.Point;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Life;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.JudgedRoom;
import org.rouse.verification.room.Matches;
import org.rouse.verification.room.RoomTimeline;
import org.rouse.verification.room.Truth;

/**
 * Between two commits of a rule its match ended, or a value that {@code do} uses changed, or the repeat is told.
 *
 * <p>The room decides wherever it knows the rule's lines. Any rule is also judged by what its first commit read: if nothing touched that,
 * the shard saw no end, and only a {@code safety} rule may fire on a doubt. A rule with a {@code get} in {@code when} is covered by
 * {@link TakenTwice}.
 */
final class OnceAMatch {
    private static final long MINUTE_US = 60 * Times.SECOND_US;

    private final History history;
    private final Rule rule;
    private final List<List<Line>> groups;
    private final Commit first;
    private final Commit second;
    private final Binding before;
    private final Binding after;
    private final long untilUs;

    private OnceAMatch(History history, Rule rule, Commit first, Commit second) {
        this.history = history;
        this.rule = Followed.by(first, rule);
        this.groups = Alternatives.groups(rule.when());
        this.first = first;
        this.second = second;
        this.before = Binding.of(this.rule.lines(), first);
        this.after = Binding.of(Followed.by(second, rule).lines(), second);
        this.untilUs = second.decidedUs() + history.slackUs();
    }

    static void check(History history, Findings findings) {
        JudgedRoom room = new JudgedRoom(history);
        for (Rule rule : history.scenario().site().rulesThatFireOnMatches()) {
            List<Commit> firings = Binding.consumes(rule) ? List.of() : history.firings(rule);
            Matches matches = firings.size() < 2 ? null : room.matchesOf(rule, Binding.signature(rule));
            RoomTimeline real = matches == null ? null : matches.real(null);
            for (int next = 1; next < firings.size(); next++) {
                Commit first = firings.get(next - 1);
                Commit second = firings.get(next);
                if (new OnceAMatch(history, rule, first, second).isRepeat(rule, real)) {
                    findings.add(rule.name() + " committed twice for one match", first.attempt(), second.attempt());
                }
            }
        }
    }

    /** An edited rule is a new one, and fires for a match that lasts. */
    private boolean isRepeat(Rule whole, @Nullable RoomTimeline real) {
        if (history.outages().on(whole, "edit").touches(first.begunUs(), untilUs)) {
            return false;
        }
        if (second.attempt().doubt().mayBeRepeat()) {
            return rule.priority() != Priority.SAFETY && !mayBeTwoMatches();
        }
        return !mayBeTwoMatches() || (real != null && heldThroughout(whole, real));
    }

    /** Where several tuples of a store bag fit, a shard may go from one to another and back. */
    private boolean heldThroughout(Rule whole, RoomTimeline real) {
        Set<String> signature = Binding.signature(rule);
        Map<String, Value> values = before.valuesOf(signature);
        boolean onlySensors =
                whole.when().stream().allMatch(line -> line.bag() == null || history.device(line.bag()) != null);
        return before.flaw() == null
                && values.equals(after.valuesOf(signature))
                && real.during(Witness.of(history, whole, first).fromUs(), untilUs).stream()
                        .allMatch(moment -> moment.truth() == Truth.TRUE
                                && moment.values().contains(values)
                                && (onlySensors || moment.values().size() == 1));
    }

    private boolean mayBeTwoMatches() {
        Set<String> signature = Binding.signature(rule);
        // Which of several devices gives the values depends on their health, which the record does not have.
        boolean choosesValues = !signature.isEmpty() && groups.stream().anyMatch(group -> group.size() > 1);
        if (choosesValues
                || before.flaw() != null
                || !before.valuesOf(signature).equals(after.valuesOf(signature))) {
            return true;
        }
        // In a join, any change can make an older tuple the one that matches, and then undo that.
        boolean joins =
                !signature.isEmpty() && !Binding.sharedVariables(rule.when()).isEmpty();
        Map<String, Value> pinned = before.valuesOf(Binding.sharedVariables(rule.lines()));
        for (int index = 0; index < rule.when().size(); index++) {
            if (rule.when().get(index) instanceof Line.Seek line && mayHaveEnded(index, line, pinned, joins)) {
                return true;
            }
        }
        return false;
    }

    private boolean mayHaveEnded(int index, Line.Seek line, Map<String, Value> pinned, boolean joins) {
        BagHistory bag = history.bag(line.bag());
        RecordedOp op = before.ops().get(index);
        if (bag == null || op == null) {
            return Names.isHealth(line.bag()) || clockMayHaveTicked(line);
        }
        if (ReadsOfHeldOutputs.wasBroken(bag, line, first.begunUs() - history.slackUs(), untilUs)
                || ReadsOfHeldOutputs.wasUncovered(bag, line, first.decidedUs(), untilUs)) {
            return true;
        }
        if (line.verb() == Line.Verb.NONE) {
            return gained(bag, Binding.pattern(line, Map.of()));
        }
        Pattern pattern = Binding.pattern(line, pinned);
        DeviceHistory device = bag.device();
        Point.Role role = device == null ? null : device.role(op.tuple());
        if (joins && gained(bag, Binding.pattern(line, Map.of()))) {
            return true;
        }
        if (role == Point.Role.EVENT) {
            RecordedOp again = after.ops().get(index);
            return again == null || again.id() != op.id() || !again.bag().equals(op.bag());
        }
        return (device != null && role == Point.Role.SENSOR)
                ? readingLeft(device, op, pattern)
                : tupleLeft(bag, op, pattern, !hasRivals(bag, line, pattern));
    }

    private boolean readingLeft(DeviceHistory device, RecordedOp op, Pattern pattern) {
        DeviceLine read = device.published(op.id());
        if (read == null) {
            return true;
        }
        return device.broken().touches(history.takenUs(read), untilUs)
                || sensed(device, DeviceHistory.point(op.tuple()), history.takenUs(read))
                        .anyMatch(tuple -> !pattern.fits(tuple));
    }

    /** Whether the bag ever held a tuple that meets the line, and would have given the actions other values. */
    private boolean hasRivals(BagHistory bag, Line.Seek line, Pattern pattern) {
        Pattern loose = Binding.pattern(line, Map.of());
        return !Binding.signature(rule).isEmpty()
                && bag.lives().stream().anyMatch(life -> loose.fits(life.tuple()) && !pattern.fits(life.tuple()));
    }

    /**
     * Follows the tuple through commits that swap it for one that still fits. A swap can hand the match to a rival that is
     * now the oldest, so where there is one, any swap counts.
     */
    private boolean tupleLeft(BagHistory bag, RecordedOp op, Pattern pattern, boolean anyWillDo) {
        Life life = bag.life(op);
        for (int swaps = 0; life != null && swaps < bag.lives().size(); swaps++) {
            Commit remover = life.remover();
            if (remover == null || remover.index() == second.index() || history.surelyBefore(second, remover)) {
                return false;
            }
            life = remover.ops().stream()
                    .filter(put -> anyWillDo
                            && put.verb() == RecordedOp.Verb.PUT
                            && put.bag().equals(bag.name()))
                    .map(bag::life)
                    .filter(next -> next != null && pattern.fits(next.tuple()) && !remover.equals(next.remover()))
                    .findFirst()
                    .orElse(null);
        }
        return true;
    }

    private boolean gained(BagHistory bag, Pattern pattern) {
        long fromUs = first.begunUs() - history.slackUs();
        for (CommittedPart part : first.parts()) {
            fromUs = part.lock() == null
                    ? fromUs
                    : Math.min(fromUs, part.lock().taken().atUs());
        }
        long sinceUs = fromUs;
        DeviceHistory device = bag.device();
        Stream<Tuple> fromRoom = device == null
                ? Stream.empty()
                : device.spec().points().stream().flatMap(point -> sensed(device, point.name(), sinceUs));
        Stream<Tuple> fromCommits =
                Times.between(bag.uses(), use -> use.commit().decidedUs(), sinceUs, untilUs).stream()
                        .filter(use -> use.op().verb() == RecordedOp.Verb.PUT
                                && use.commit().index() != second.index())
                        .map(use -> requireNonNull(use.op().tuple()));
        return Stream.concat(fromRoom, fromCommits).anyMatch(pattern::fits);
    }

    private Stream<Tuple> sensed(DeviceHistory device, String point, long fromUs) {
        return Stream.of(device.samples(point), device.publishes(point))
                .flatMap(lines -> Times.between(lines, DeviceLine::atUs, fromUs, untilUs).stream())
                .map(line -> requireNonNull(line.tuple()));
    }

    /** After a fault, a new leader's clock may be anywhere. */
    private boolean clockMayHaveTicked(Line.Seek line) {
        Pattern pattern = Binding.pattern(line, Map.of());
        long fromUs = first.begunUs() - 5 * Times.SECOND_US;
        List<Tuple> start = ExpectedClock.at(history.scenario(), fromUs).stream()
                .filter(pattern::fits)
                .toList();
        for (long atUs = fromUs; !history.hadFaults(); atUs += MINUTE_US) {
            long probeUs = Math.min(atUs, untilUs + 5 * Times.SECOND_US);
            List<Tuple> now = ExpectedClock.at(history.scenario(), probeUs);
            if (!now.stream().filter(pattern::fits).toList().equals(start)) {
                return true;
            }
            if (probeUs < atUs) {
                return false;
            }
        }
        return true;
    }
}
