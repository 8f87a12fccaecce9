package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.verification.checks.KnownAlarms.Alarm;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.room.JudgedRoom;
import org.rouse.verification.room.Matches;
import org.rouse.verification.room.RoomTimeline;
import org.rouse.verification.room.Truth;

/**
 * One match is one alarm: of texts that differ only in numbers, each commit is counted under that of its match's first. The room says which
 * commits share a match. Where it cannot, either count will do.
 */
final class AlarmOfAMatch {
    private final History history;
    private final JudgedRoom room;
    private final Map<Alarm, List<Raise>> byCause = new HashMap<>();

    private record Raise(Alarm alarm, Commit commit) {}

    private enum Link {
        SAME_MATCH,
        NEW_MATCH,
        UNKNOWN
    }

    AlarmOfAMatch(History history) {
        this.history = history;
        room = new JudgedRoom(history);
    }

    /** Call it in the order of the commits. */
    void add(Alarm cause, Alarm alarm, Commit commit) {
        byCause.computeIfAbsent(cause, any -> new ArrayList<>()).add(new Raise(alarm, commit));
    }

    void check(Alarm cause, KnownAlarms known, Findings findings) {
        List<Raise> raises = byCause.getOrDefault(cause, List.of());
        Rule rule = history.rule(cause.subject());
        // Two lines of one commit with the same words have an alarm each, and nothing says which.
        if (rule == null
                || raises.stream().allMatch(raise -> raise.alarm.equals(cause))
                || raises.stream().map(raise -> raise.commit.index()).distinct().count() < raises.size()) {
            return;
        }
        Map<Alarm, Long> counts = known.ofKind(KnownAlarms.RAISED);
        boolean toldAll = (known.answered(cause.building()) || !history.hadFaults())
                && counts.keySet().stream()
                        .noneMatch(alarm -> alarm.building().equals(cause.building())
                                && alarm.subject().equals(Names.ALARMS));
        Matches matches = room.matchesOf(rule, Set.of());
        RoomTimeline real = matches == null ? null : matches.real(null);
        Map<Alarm, Integer> least = new HashMap<>();
        Map<Alarm, Integer> most = new LinkedHashMap<>();
        Set<Alarm> firsts = new LinkedHashSet<>();
        Commit previous = null;
        for (Raise raise : raises) {
            Link link = previous == null ? Link.NEW_MATCH : link(rule, real, previous, raise.commit);
            if (link == Link.NEW_MATCH) {
                firsts.clear();
            }
            if (link != Link.SAME_MATCH) {
                firsts.add(raise.alarm);
            }
            firsts.forEach(alarm -> most.merge(alarm, 1, Integer::sum));
            if (firsts.size() == 1 && toldAll && raise.commit.decidedUs() < history.closingUs()) {
                least.merge(firsts.iterator().next(), 1, Integer::sum);
            }
            previous = raise.commit;
        }
        raises.stream().map(Raise::alarm).distinct().forEach(alarm -> {
            long count = counts.getOrDefault(alarm, 0L);
            int from = least.getOrDefault(alarm, 0);
            int to = most.getOrDefault(alarm, 0);
            if (count < from || count > to) {
                findings.add(
                        "the alarm " + Names.quoted(alarm.text()) + " of " + alarm.subject() + " counts " + count
                                + ", and the matches that began with that text had " + from + " to " + to + " commits",
                        raises.stream().map(raise -> raise.commit.attempt()).toList());
            }
        });
    }

    /** A fault can hide a break from the shard, or make it see one. */
    private Link link(Rule rule, @Nullable RoomTimeline real, Commit first, Commit second) {
        long fromUs = Witness.of(history, rule, first).votedUs();
        long untilUs = second.decidedUs() + history.slackUs();
        if (real == null
                || history.record().faults().stream().anyMatch(fault -> fault.atUs() <= untilUs)
                || second.attempt().doubt().mayBeRepeat()) {
            return Link.UNKNOWN;
        }
        if (real.during(fromUs, untilUs).stream().allMatch(moment -> moment.truth() == Truth.TRUE)) {
            return Link.SAME_MATCH;
        }
        return real
                        .after(
                                first.decidedUs() + history.slackUs(),
                                Witness.of(history, rule, second).fromUs())
                        .stream()
                        .anyMatch(moment -> moment.truth() == Truth.FALSE)
                ? Link.NEW_MATCH
                : Link.UNKNOWN;
    }
}
