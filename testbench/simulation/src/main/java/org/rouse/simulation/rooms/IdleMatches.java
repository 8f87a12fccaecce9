package org.rouse.simulation.rooms;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.rouse.record.FaultLine;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.JudgedRoom;
import org.rouse.verification.room.Matches;
import org.rouse.verification.room.Stretch;

/**
 * Finds the matches that nothing hindered and that did not commit, so that a shard which only keeps records cannot pass. A room's
 * {@code do} lines can always be met. A rule below {@code safety} may decline a match that it cannot tell from the last, if it says so.
 */
final class IdleMatches {
    /** A device that could not be reached has been heard again by then, if anything needs it. */
    private static final long RECOVERS_WITHIN_US = 25 * Times.SECOND_US;

    /** It allows for a lossy path, a device that cannot be woken, and asking after a silent one. */
    private static final long COMMITS_WITHIN_US = 11 * Times.SECOND_US;

    private IdleMatches() {}

    static List<String> in(History history) {
        List<String> idle = new ArrayList<>();
        JudgedRoom room = new JudgedRoom(history);
        for (Rule rule : history.scenario().site().rules()) {
            Matches matches = requireNonNull(room.matchesOf(rule, Set.of()));
            if (matches.eventPoint() != null || !rule.rest().isZero()) {
                continue;
            }
            Spans hindered = history.outages()
                    .preventing(history.devicesOf(rule.actions()))
                    .union(history.outages().disturbing(FaultLine.Target.COORDINATOR))
                    .union(history.outages().disturbing(FaultLine.Target.GATEWAY))
                    .union(history.outages().on(rule, "disable"))
                    .union(history.outages().on(rule, "edit"))
                    .lengthened(RECOVERS_WITHIN_US);
            long needsUs = Times.micros(rule.dwell()) + COMMITS_WITHIN_US;
            List<Stretch> real = matches.real(null).possible();
            for (Stretch heard : matches.heard(RECOVERS_WITHIN_US).sure()) {
                long untilUs = Math.min(heard.earliestEndUs(), history.endUs());
                if (hindered.longestGapUs(heard.latestBeginUs(), untilUs) >= needsUs
                        && !wasServed(history, rule, around(real, heard))) {
                    idle.add("idle-match: nothing hindered the match of " + rule.name() + " at "
                            + Times.text(heard.begin().atUs()) + ", and it did not commit");
                }
            }
        }
        return idle;
    }

    private static Stretch around(List<Stretch> real, Stretch heard) {
        int begun = Times.countUpTo(
                real, stretch -> stretch.begin().atUs(), heard.begin().atUs());
        return real.get(Math.max(0, begun - 1));
    }

    private static boolean wasServed(History history, Rule rule, Stretch real) {
        long fromUs = real.earliestBeginUs();
        return !Times.between(history.firings(rule), Commit::decidedUs, fromUs, real.latestEndUs())
                        .isEmpty()
                || (rule.priority() != Priority.SAFETY
                        && history.failures(rule).stream()
                                .anyMatch(attempt -> attempt.doubt().mayHaveMissed() && attempt.decidedUs() >= fromUs));
    }
}
