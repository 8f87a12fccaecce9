package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.FaultLine;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/**
 * Each match that a shard came to know of has a commit or another attempt of its own on record. If it ended with no commit, and the rule
 * is {@code safety} or has an {@code alarm} line, an alarm too. The matches that one summary hides may share a record that says so.
 */
final class NoSilentMiss {
    private final History history;
    private final Findings findings;
    private final UnservedMatches unserved;
    private final Set<String> alarmed = new HashSet<>();
    private final Set<String> blocked = new HashSet<>();
    private final KnownAlarms alarms;
    private final SkippedSpans skipped;

    private NoSilentMiss(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        unserved = new UnservedMatches(history);
        skipped = new SkippedSpans(history);
        alarms = new KnownAlarms(history);
        alarms.ofKind("missed").keySet().forEach(alarm -> alarmed.add(alarm.subject()));
        alarms.ofKind("blocked").keySet().forEach(alarm -> blocked.add(alarm.subject()));
    }

    static void check(History history, Findings findings) {
        NoSilentMiss check = new NoSilentMiss(history, findings);
        history.scenario().site().rulesThatFireOnMatches().forEach(check::judge);
    }

    /** Each match claims the earliest attempt that can be its own, which leaves the most for the later ones. */
    private void judge(Rule rule) {
        List<Attempt> free = new ArrayList<>(history.failures(rule));
        for (UnservedMatches.Match match : unserved.of(rule)) {
            if (match.kind() != UnservedMatches.Kind.OPEN
                    && history.failures(rule).stream()
                            .anyMatch(doubt -> skipped.isOwnedUpToBy(doubt, match.beginUs(), match.endUs()))) {
                continue;
            }
            String what = (match.kind() == UnservedMatches.Kind.EVENT ? "the event for " : "the match of ")
                    + rule.name() + " at " + Times.text(Math.max(0, match.beginUs()));
            Attempt attempt = claim(free, match);
            if (match.recordedByUs() > history.endUs()) {
                continue;
            }
            if (attempt == null && match.kind() != UnservedMatches.Kind.OPEN) {
                findings.add(what + " ended with no attempt on record", match.begin());
            } else if (attempt == null && !wasFailing(rule, match)) {
                findings.add(what + " has no attempt on record", match.begin());
            } else if (attempt != null && lacksAlarm(rule, match, attempt)) {
                findings.add(what + " ended without a commit, and no alarm waits for a person", match.begin(), attempt);
            }
        }
    }

    private static @Nullable Attempt claim(List<Attempt> free, UnservedMatches.Match match) {
        for (int at = Times.countUpTo(free, Attempt::decidedUs, match.dueUs() - 1); at < free.size(); at++) {
            if (free.get(at).missed() || free.get(at).decidedUs() <= match.triedByUs()) {
                return free.remove(at);
            }
        }
        return null;
    }

    /** A rule whose attempts were failing already is paced, and its shard may take this match for the same one. */
    private boolean wasFailing(Rule rule, UnservedMatches.Match match) {
        long sinceUs = history.firings(rule).stream()
                .mapToLong(Commit::decidedUs)
                .filter(atUs -> atUs <= match.dueUs())
                .max()
                .orElse(Long.MIN_VALUE);
        return history.failures(rule).stream().anyMatch(attempt -> !attempt.missed() && attempt.decidedUs() >= sinceUs);
    }

    private boolean lacksAlarm(Rule rule, UnservedMatches.Match match, Attempt attempt) {
        boolean callsAPerson = rule.priority() == Priority.SAFETY
                || rule.actions().stream().anyMatch(line -> Names.ALARMS.equals(line.bag()));
        return callsAPerson
                && match.kind() != UnservedMatches.Kind.OPEN
                && !alarmed.contains(rule.name())
                && !(match.kind() == UnservedMatches.Kind.ENDED_UNSEEN && blocked.contains(rule.name()))
                && match.recordedByUs() < history.closingUs()
                && (alarms.answered(attempt.home()) || !leadersFailed());
    }

    private boolean leadersFailed() {
        return history.record().faults().stream().anyMatch(fault -> fault.target() == FaultLine.Target.COORDINATOR);
    }
}
