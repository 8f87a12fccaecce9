package org.rouse.verification.checks;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/**
 * No lesser commit that a hold kept waiting undoes a {@code safety} command which is newer than its beginning, and no rule is superseded
 * without such a command. A commit was surely kept waiting if a hold masked one of its commands for a second from its beginning.
 */
final class SafetyStands {
    private final History history;
    private final Findings findings;
    private final Sources sources;
    private final Map<List<String>, NavigableMap<Long, Optional<RecordedOp>>> tops;

    /** @param tops for each device and point, its highest hold from each time on */
    SafetyStands(
            History history,
            Findings findings,
            Sources sources,
            Map<List<String>, NavigableMap<Long, Optional<RecordedOp>>> tops) {
        this.history = history;
        this.findings = findings;
        this.sources = sources;
        this.tops = tops;
    }

    void check() {
        if (!tops.isEmpty()) {
            history.devices().forEach(this::play);
        }
        for (Attempt attempt : history.record().transactions()) {
            if (attempt.rule() != null
                    && ThenOrder.SUPERSEDED.equals(attempt.reason())
                    && history.commits().stream()
                            .noneMatch(commit -> commit.begunUs() <= attempt.decidedUs() + history.slackUs()
                                    && commit.attempt().ops().stream()
                                            .anyMatch(op -> op.bag().equals(attempt.bag()) && isCommand(op))
                                    && priorities(commit).contains(Priority.SAFETY))) {
                findings.add(attempt.rule() + " was superseded by no safety command", attempt);
            }
        }
    }

    private void play(DeviceHistory device) {
        Map<String, BagHistory.Use> standing = new HashMap<>();
        for (CommittedPart part : device.parts()) {
            for (RecordedOp op : part.ops().stream().filter(this::isCommand).toList()) {
                Commit commit = part.commit();
                String point = DeviceHistory.point(op.tuple());
                BagHistory.Use safety = standing.get(point);
                Set<Priority> priorities = priorities(commit);
                if (priorities.equals(Set.of(Priority.SAFETY))) {
                    standing.put(point, new BagHistory.Use(commit, op));
                } else if (safety != null && !Objects.equals(safety.op().tuple(), op.tuple())) {
                    standing.remove(point);
                    if (!priorities.contains(Priority.SAFETY)
                            && wasKeptWaitingBefore(commit, safety.commit().decidedUs())) {
                        findings.add(
                                device.name()
                                        + " had its safety command undone by a transaction that had been waiting for a hold",
                                safety.commit().attempt(),
                                commit.attempt());
                    }
                }
            }
        }
    }

    private boolean wasKeptWaitingBefore(Commit commit, long atUs) {
        List<Sources.Source> candidates = sources.of(commit);
        if (candidates.size() != 1) {
            return false;
        }
        Sources.Source source = candidates.get(0);
        long fromUs = begunUs(commit, source);
        long toUs = fromUs + Times.SECOND_US;
        return toUs < atUs
                && source.lines().stream()
                        .skip(source.whenLines())
                        .allMatch(line ->
                                line instanceof Line.Put put && !put.underHolds() && put.write() != Line.Write.RELEASE)
                && commit.attempt().ops().stream()
                                .filter(this::isCommand)
                                .map(RecordedOp::bag)
                                .distinct()
                                .count()
                        > 1
                && !history.outages().disturbing(FaultLine.Target.COORDINATOR).touches(0, toUs)
                && !history.outages()
                        .preventing(history.devicesOf(source.lines()))
                        .touches(fromUs, toUs)
                && commit.attempt().ops().stream().anyMatch(op -> isCommand(op) && isMasked(op, fromUs, toUs));
    }

    /** A rule's earlier attempts count if they began with the very readings and events that the commit has. */
    private long begunUs(Commit commit, Sources.Source source) {
        Rule rule = history.rule(commit.attempt().rule());
        if (rule == null) {
            return commit.begunUs();
        }
        long matchUs = Long.MIN_VALUE;
        Map<Integer, RecordedOp> ops = Binding.of(source.lines(), commit).ops();
        for (int line = 0; line < source.whenLines(); line++) {
            RecordedOp op = ops.get(line);
            DeviceHistory device = op == null ? null : history.device(op.bag());
            DeviceLine published = op == null || device == null ? null : device.published(op.id());
            matchUs = Math.max(matchUs, published == null ? Long.MAX_VALUE : published.atUs());
        }
        long sinceUs = matchUs;
        return history.failures(rule).stream()
                .filter(attempt -> "nok".equals(attempt.reason()))
                .mapToLong(Attempt::begunUs)
                .filter(us -> us >= sinceUs)
                .reduce(commit.begunUs(), Math::min);
    }

    private boolean isMasked(RecordedOp command, long fromUs, long toUs) {
        NavigableMap<Long, Optional<RecordedOp>> changes =
                tops.get(List.of(command.bag(), DeviceHistory.point(command.tuple())));
        Map.Entry<Long, Optional<RecordedOp>> top = changes == null ? null : changes.floorEntry(toUs);
        return top != null
                && top.getKey() <= fromUs
                && top.getValue()
                        .filter(hold -> !Objects.equals(hold.tuple(), command.tuple())
                                && (command.claim() == null
                                        || HoldStack.priority(hold).compareTo(HoldStack.priority(command)) < 0))
                        .isPresent();
    }

    private boolean isCommand(RecordedOp op) {
        DeviceHistory device = history.device(op.bag());
        return op.verb() == RecordedOp.Verb.HOLD
                || (op.verb() == RecordedOp.Verb.PUT
                        && device != null
                        && device.role(op.tuple()) == Point.Role.ACTUATOR);
    }

    private Set<Priority> priorities(Commit commit) {
        return sources.of(commit).stream().map(Sources.Source::priority).collect(Collectors.toSet());
    }
}
