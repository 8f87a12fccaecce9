package org.rouse.verification.room;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Rule;
import org.rouse.scenario.Stimulus;
import org.rouse.site.Point;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/** One firing that {@code expects} names after the warm-up, and the commit that served it if one did. */
public record Expected(
        Stimulus stimulus, Rule rule, @Nullable Commit servedBy, long waitUs) {
    /** The wait of a firing that was not served. */
    public static final long ENDLESS_US = Long.MAX_VALUE;

    private static final Comparator<Stimulus> IN_ORDER =
            comparingLong(Stimulus::atUs).thenComparingInt(Stimulus::row);

    /** One commit serves one row: one that it read or took, or else the latest before those, if its match has lasted since then. */
    public static List<Expected> in(History history) {
        JudgedRoom room = new JudgedRoom(history);
        Map<String, List<Stimulus>> rows = new HashMap<>();
        for (Stimulus stimulus : history.scenario().stimuli()) {
            stimulus.expects().forEach(rule -> rows.computeIfAbsent(rule, name -> new ArrayList<>())
                    .add(stimulus));
        }
        long warmupUs = Times.micros(history.scenario().settings().warmup());
        List<Expected> expected = new ArrayList<>();
        for (Rule rule : history.scenario().site().rulesThatFireOnMatches()) {
            List<Stimulus> ofRule = rows.getOrDefault(rule.name(), List.of());
            @Nullable Commit[] servers = new Commit[ofRule.size()];
            Map<String, RoomTimeline> sensed = new HashMap<>(2);
            for (Commit commit : history.firings(rule)) {
                int row = rowServed(
                        history, commit, ofRule, () -> sensed.computeIfAbsent(rule.name(), name -> room.sensed(rule)));
                if (row >= 0 && servers[row] == null && commit.isFullyApplied()) {
                    servers[row] = commit;
                }
            }
            for (int row = 0; row < servers.length; row++) {
                if (ofRule.get(row).atUs() >= warmupUs) {
                    Stimulus stimulus = ofRule.get(row);
                    expected.add(new Expected(stimulus, rule, servers[row], waitUs(stimulus, rule, servers[row])));
                }
            }
        }
        return expected;
    }

    /** From the row to the last {@code act}, or to the decision without an actuator, less any {@code when for}. */
    private static long waitUs(Stimulus stimulus, Rule rule, @Nullable Commit servedBy) {
        if (servedBy == null) {
            return ENDLESS_US;
        }
        long doneUs = servedBy.partsOfAllStages().stream()
                .filter(CommittedPart::commands)
                .mapToLong(Expected::lastActUs)
                .max()
                .orElse(servedBy.decidedUs());
        return doneUs - stimulus.atUs() - Times.micros(rule.dwell());
    }

    private static long lastActUs(CommittedPart part) {
        return part.changes().stream()
                .filter(change -> part.restore() == null && change.event() == DeviceLine.Event.ACT)
                .mapToLong(DeviceLine::atUs)
                .max()
                .orElse(part.appliedUs());
    }

    /** An event's row is served only by the commit that took it. Negative if the commit serves none. */
    private static int rowServed(
            History history, Commit commit, List<Stimulus> expected, Supplier<RoomTimeline> sensed) {
        Stimulus newest = null;
        for (CommittedPart part : commit.parts()) {
            for (RecordedOp op : part.ops()) {
                DeviceLine published = op.verb() == RecordedOp.Verb.RD || op.verb() == RecordedOp.Verb.GET
                        ? part.device().published(op.id())
                        : null;
                Stimulus seen = published == null ? null : history.stimulus(published.row());
                int own = seen != null && isEvent(history, seen)
                        ? Collections.binarySearch(expected, seen, IN_ORDER)
                        : -1;
                if (own >= 0) {
                    return own;
                }
                if (seen != null && (newest == null || IN_ORDER.compare(seen, newest) > 0)) {
                    newest = seen;
                }
            }
        }
        if (newest == null) {
            return -1;
        }
        int found = Collections.binarySearch(expected, newest, IN_ORDER);
        if (found >= -1) {
            return found;
        }
        Stimulus earlier = expected.get(-found - 2);
        boolean lasted = !isEvent(history, earlier)
                && sensed.get().during(earlier.atUs() + history.slackUs(), newest.atUs() - history.slackUs()).stream()
                        .noneMatch(moment -> moment.truth() == Truth.FALSE);
        return lasted ? -found - 2 : -1;
    }

    private static boolean isEvent(History history, Stimulus stimulus) {
        return requireNonNull(history.device(stimulus.device())).role(stimulus.tuple()) == Point.Role.EVENT;
    }
}
