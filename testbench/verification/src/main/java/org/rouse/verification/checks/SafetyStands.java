package org.rouse.verification.checks;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.rouse.record.Attempt;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * Nothing below {@code safety} that was requested, or whose match began, before a {@code safety} command undoes it, whatever it waited for.
 * No rule is superseded without such a command.
 *
 * <p>A {@code safety} put stands until the base value changes, and any other value undoes it. Nothing lesser can move an output under a
 * {@code safety} hold, but what an earlier hold had kept waiting must not go ahead after that either.
 */
final class SafetyStands {
    private final History history;
    private final Findings findings;
    private final Sources sources;
    private final ReplayedPlant plant;
    private final TrueStarts starts;

    private SafetyStands(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        sources = new Sources(history);
        plant = new ReplayedPlant(history);
        starts = new TrueStarts(history, sources);
    }

    static void check(History history, Findings findings) {
        SafetyStands check = new SafetyStands(history, findings);
        history.devices().forEach(check::play);
        history.record().transactions().stream()
                .filter(attempt -> attempt.rule() != null && ThenOrder.SUPERSEDED.equals(attempt.reason()))
                .forEach(check::judgeSuperseded);
    }

    /** The decision of the last safety command before this attempt's, on the device that it blames. */
    static long lastCommandUs(History history, Attempt superseded) {
        DeviceHistory device = history.device(superseded.bag());
        Sources sources = new Sources(history);
        return (device == null ? List.<CommittedPart>of() : device.parts())
                .stream()
                        .filter(part -> part.commands() && sources.priority(part.commit()) == Priority.SAFETY)
                        .mapToLong(part -> part.commit().decidedUs())
                        .filter(us -> us <= superseded.decidedUs() + history.slackUs())
                        .reduce(-Spans.FOREVER_US, Math::max);
    }

    private void judgeSuperseded(Attempt attempt) {
        if (history.commits().stream()
                .noneMatch(commit -> commit.begunUs() <= attempt.decidedUs() + history.slackUs()
                        && commit.attempt().ops().stream()
                                .anyMatch(op -> op.bag().equals(attempt.bag()) && plant.isCommand(op))
                        && sources.of(commit).stream().anyMatch(source -> source.priority() == Priority.SAFETY))) {
            findings.add(attempt.rule() + " was superseded by no safety command", attempt);
        }
    }

    private void play(DeviceHistory device) {
        Map<String, BagHistory.Use> puts = new HashMap<>();
        Map<String, BagHistory.Use> holds = new HashMap<>();
        for (CommittedPart part : device.parts()) {
            Commit commit = part.commit();
            for (RecordedOp op : part.ops()) {
                if (!plant.isCommand(op) || !ReplayedPlant.isLastWord(part.ops(), op)) {
                    continue;
                }
                String point = DeviceHistory.point(op.tuple());
                if (sources.priority(commit) == Priority.SAFETY) {
                    holds.remove(point);
                    (op.verb() == RecordedOp.Verb.PUT ? puts : holds).put(point, new BagHistory.Use(commit, op));
                    continue;
                }
                BagHistory.Use put = puts.get(point);
                if (put != null && !Objects.equals(put.op().tuple(), op.tuple())) {
                    judge(put, commit, starts.latestUs(commit.origin()), "that had begun before it");
                    puts.compute(point, (any, old) -> op.verb() == RecordedOp.Verb.PUT ? null : old);
                }
                BagHistory.Use hold = holds.get(point);
                if (hold != null && !Objects.equals(hold.op().tuple(), op.tuple())) {
                    judge(hold, commit, heldUpUs(commit), "that had been waiting for a hold");
                    holds.remove(point);
                }
            }
        }
    }

    private void judge(BagHistory.Use safety, Commit lesser, long sinceUs, String which) {
        if (sources.isBelowSafety(lesser) && sinceUs + history.slackUs() < votedUs(safety.commit())) {
            findings.add(
                    safety.op().bag() + " had its safety command undone by a transaction " + which + ", by "
                            + Times.text(sinceUs),
                    safety.commit().origin().attempt(),
                    safety.commit().attempt(),
                    lesser.origin().attempt(),
                    lesser.attempt());
        }
    }

    /** A commit takes its place in the order between its last device's vote and its decision. */
    private static long votedUs(Commit commit) {
        return commit.parts().stream()
                .map(CommittedPart::lock)
                .filter(Objects::nonNull)
                .mapToLong(lock -> lock.taken().atUs())
                .max()
                .orElse(commit.begunUs());
    }

    /** A time by which a hold had surely kept the commit waiting, as it had masked one of its commands for a second of an attempt. */
    private long heldUpUs(Commit commit) {
        List<Sources.Source> candidates = sources.of(commit);
        if (candidates.size() != 1) {
            return Spans.FOREVER_US;
        }
        Sources.Source source = candidates.get(0);
        long fromUs = firstTriedUs(commit);
        long toUs = fromUs + Times.SECOND_US;
        List<RecordedOp> commands =
                commit.attempt().ops().stream().filter(plant::isCommand).toList();
        boolean waited = source.lines().stream()
                        .skip(source.whenLines())
                        .allMatch(line ->
                                line instanceof Line.Put put && !put.underHolds() && put.write() != Line.Write.RELEASE)
                && commands.stream().map(RecordedOp::bag).distinct().count() > 1
                && !history.outages().disturbing(FaultLine.Target.COORDINATOR).touches(0, toUs)
                && !history.outages()
                        .preventing(history.devicesOf(source.lines()))
                        .touches(fromUs, toUs)
                && commands.stream().anyMatch(op -> plant.outputOf(op).between(fromUs, toUs).stream()
                        .allMatch(state -> !state.holds().isEmpty()
                                && ReplayedPlant.stops(state.holds().get(0).op(), op, source.priority())));
        return waited ? toUs : Spans.FOREVER_US;
    }

    /** A rule's earlier attempts count if they were for the same match. */
    private long firstTriedUs(Commit commit) {
        Rule rule = history.rule(commit.attempt().rule());
        long matchUs = starts.latestUs(commit);
        return (rule == null ? List.<Attempt>of() : history.failures(rule))
                .stream()
                        .filter(attempt -> "nok".equals(attempt.reason()))
                        .mapToLong(Attempt::begunUs)
                        .filter(us -> us >= matchUs)
                        .reduce(commit.begunUs(), Math::min);
    }
}
