package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.record.Attempt;
import org.rouse.record.RecordLine;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.tuples.Value;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/** Each match that ended has an attempt of its own on record. If it was a safety rule's and did not commit, an alarm too. */
final class NoSilentMiss {
    private static final Value MISSED = Value.of("missed");

    private final History history;
    private final Findings findings;
    private final EndedMatches ended;
    private final Set<Value> alarmed = new HashSet<>();
    private final Set<String> answered = new HashSet<>();

    private NoSilentMiss(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        ended = new EndedMatches(history);
        for (RecordLine.Bag bag : history.record().bags()) {
            if (history.device(bag.bag()) == null) {
                answered.add(Names.building(bag.bag()));
            }
            if (bag.bag().equals(Names.alarms(Names.building(bag.bag())))) {
                bag.tuples().stream()
                        .filter(alarm -> alarm.size() == 4 && alarm.get(3).equals(MISSED))
                        .forEach(alarm -> alarmed.add(alarm.get(0)));
            }
        }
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
            // A sample that a lock holds back reaches the shard before it is published.
            long fromUs = history.takenUs(match.begin()) - history.slackUs();
            while (next < attempts.size()
                    && (attempts.get(next).decidedUs() < fromUs
                            || (match.event() && attempts.get(next).committed()))) {
                next++;
            }
            String what = (match.event() ? "the event for " : "the match of ") + rule.name() + " at "
                    + Times.text(match.begin().atUs());
            if (next == attempts.size() || attempts.get(next).decidedUs() > match.overUs()) {
                findings.add(what + " ended with no attempt on record", match.begin());
                continue;
            }
            Attempt attempt = attempts.get(next++);
            if (rule.priority() == Priority.SAFETY
                    && !alarmed.contains(Value.of(rule.name()))
                    && match.overUs() < history.closingUs()
                    && (answered.contains(attempt.home()) || !ended.leadersFailed())
                    && (match.event()
                            || Times.between(attempts, Attempt::decidedUs, fromUs, match.overUs()).stream()
                                    .noneMatch(Attempt::committed))) {
                findings.add(what + " ended without a commit, and no alarm waits for a person", match.begin(), attempt);
            }
        }
    }
}
