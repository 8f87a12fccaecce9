package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.record.Attempt;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/** Each match that ended has an attempt of its own on record. If it was a safety rule's and did not commit, an alarm too. */
final class NoSilentMiss {
    private final History history;
    private final Findings findings;
    private final EndedMatches ended;
    private final Set<String> alarmed = new HashSet<>();
    private final KnownAlarms alarms;

    private NoSilentMiss(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        ended = new EndedMatches(history);
        alarms = new KnownAlarms(history);
        alarms.ofKind("missed").keySet().forEach(alarm -> alarmed.add(alarm.subject()));
    }

    static void check(History history, Findings findings) {
        NoSilentMiss check = new NoSilentMiss(history, findings);
        Map<String, List<Attempt>> attempts = new HashMap<>();
        for (Attempt attempt : history.record().transactions()) {
            if (attempt.rule() != null) {
                attempts.computeIfAbsent(attempt.rule(), any -> new ArrayList<>())
                        .add(attempt);
            }
        }
        for (Rule rule : history.scenario().site().rules()) {
            check.judge(rule, attempts.getOrDefault(rule.name(), List.of()));
        }
    }

    /** Each match claims the earliest attempt that can be its own, which leaves the most for the later ones. */
    private void judge(Rule rule, List<Attempt> attempts) {
        int next = 0;
        for (EndedMatches.Match match : ended.of(rule)) {
            long fromUs = match.beginUs() - history.slackUs();
            while (next < attempts.size()
                    && (attempts.get(next).decidedUs() < fromUs
                            || (match.event() && attempts.get(next).committed()))) {
                next++;
            }
            String what = (match.event() ? "the event for " : "the match of ") + rule.name() + " at "
                    + Times.text(match.beginUs());
            if (next == attempts.size() || attempts.get(next).decidedUs() > match.overUs()) {
                findings.add(what + " ended with no attempt on record", match.begin());
                continue;
            }
            Attempt attempt = attempts.get(next++);
            if (rule.priority() == Priority.SAFETY
                    && !alarmed.contains(rule.name())
                    && match.overUs() < history.closingUs()
                    && (alarms.answered(attempt.home()) || !ended.leadersFailed())
                    && (match.event()
                            || Times.between(attempts, Attempt::decidedUs, fromUs, match.overUs()).stream()
                                    .noneMatch(Attempt::committed))) {
                findings.add(what + " ended without a commit, and no alarm waits for a person", match.begin(), attempt);
            }
        }
    }
}
