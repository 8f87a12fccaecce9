package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/**
 * Each match that a shard came to know of has a commit or another attempt of its own on record. If it ended with no commit, and the rule
 * is {@code safety} or has an {@code alarm} line, an alarm is raised for it too, which no other match shares. The matches that one summary hides may share a record that says so.
 */
final class NoSilentMiss {
    private final History history;
    private final Findings findings;
    private final UnservedMatches unserved;
    private final KnownAlarms alarms;
    private final SkippedSpans skipped;

    private NoSilentMiss(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        unserved = new UnservedMatches(history);
        skipped = new SkippedSpans(history);
        alarms = new KnownAlarms(history);
    }

    static void check(History history, Findings findings) {
        NoSilentMiss check = new NoSilentMiss(history, findings);
        history.scenario().site().rulesThatFireOnMatches().forEach(check::judge);
    }

    /** Each match claims the earliest attempt that can be its own, which leaves the most for the later ones. */
    private void judge(Rule rule) {
        List<Attempt> free = new ArrayList<>(history.failures(rule));
        List<UnservedMatches.Match> ended = new ArrayList<>();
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
            } else if (match.kind() != UnservedMatches.Kind.OPEN && match.recordedByUs() < history.closingUs()) {
                ended.add(match);
            }
        }
        if (callsAPerson(rule) && !history.failures(rule).isEmpty()) {
            judgeAlarms(rule, ended);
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

    private static boolean callsAPerson(Rule rule) {
        return rule.priority() == Priority.SAFETY
                || rule.actions().stream().anyMatch(line -> Names.ALARMS.equals(line.bag()));
    }

    /**
     * An alarm counts how often it was raised. Each {@code missed} attempt needs one raising, and so does each match that no such attempt can
     * stand for. While a blind sensor hides a match's end, the alarm {@code blocked} calls the person instead.
     * Where {@code do} uses a reading, an attempt may tell only of the last values of a match that did commit, so there the matches count.
     */
    private void judgeAlarms(Rule rule, List<UnservedMatches.Match> ended) {
        List<Attempt> failures = history.failures(rule);
        if (leadersFailed() && !failures.stream().map(Attempt::home).allMatch(alarms::answered)) {
            return;
        }
        List<Attempt> records = failures.stream()
                .filter(attempt -> attempt.missed() && attempt.decidedUs() < history.closingUs())
                .filter(attempt -> attempt.doubt().mayHaveMissed()
                        || Binding.signature(rule).isEmpty())
                .toList();
        List<@Nullable RecordLine> owed = new ArrayList<>(records);
        long blocked = alarms.raisings("blocked", rule.name());
        int next = 0;
        for (UnservedMatches.Match match : ended) {
            next = Math.max(next, Times.countUpTo(records, Attempt::decidedUs, match.dueUs() - 1));
            if (next++ >= records.size() && (match.kind() != UnservedMatches.Kind.ENDED_UNSEEN || blocked-- <= 0)) {
                owed.add(match.begin());
            }
        }
        long raised = alarms.raisings("missed", rule.name());
        if (raised < owed.size()) {
            findings.add(
                    owed.size() + " matches of " + rule.name() + " ended without a commit, and "
                            + (raised == 0 ? "no alarm waits for a person" : "its alarms count only " + raised),
                    owed.stream().filter(Objects::nonNull).toList());
        }
    }

    private boolean leadersFailed() {
        return history.record().faults().stream().anyMatch(fault -> fault.target() == FaultLine.Target.COORDINATOR);
    }
}
