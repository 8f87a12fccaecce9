package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.rouse.record.Attempt;
import org.rouse.record.ClientAnswer;
import org.rouse.record.DeviceLine;
import org.rouse.record.Outcome;
import org.rouse.record.RecordLine;
import org.rouse.rules.Names;
import org.rouse.scenario.Request;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.LockSpan;
import org.rouse.verification.history.ProofCourse;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/** Each attempt and each key ends in exactly one explicit result, and clients are told that one. */
final class OneResult {
    private static final long KEY_KEPT_US = 600 * Times.SECOND_US;
    /** How long after its deadline an answer may take, on a healthy cluster and on one that is failing over. */
    private static final long HEALTHY_MARGIN_US = 5 * Times.SECOND_US;

    private static final long FAULTY_MARGIN_US = 30 * Times.SECOND_US;
    private static final Map<Outcome, Set<String>> REASONS = Map.of(
            Outcome.ABORTED, Set.of("nok", "unreachable", "deadline", "budget", "failover"),
            Outcome.REFUSED, Set.of("invalid", "unreachable", "budget", "overload"));

    private final History history;
    private final Findings findings;
    private final Map<String, List<Attempt>> attemptsByKey = new HashMap<>();

    private OneResult(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
    }

    static void replicasAgree(History history, Findings findings) {
        for (RecordLine.Disagreement line : history.record().extras(RecordLine.Disagreement.class)) {
            findings.add("replicas applied different facts", line);
        }
    }

    static void check(History history, Findings findings) {
        OneResult check = new OneResult(history, findings);
        history.record().transactions().forEach(check::attempt);
        history.devices().forEach(check::lockers);
        Map<String, List<Request>> requests = new LinkedHashMap<>();
        Map<String, List<ClientAnswer>> answers = new LinkedHashMap<>();
        history.scenario().requests().forEach(request -> file(requests, request.key(), request));
        history.record().answers().forEach(answer -> file(answers, answer.key(), answer));
        requests.forEach((key, sent) -> check.answered(sent, answers.getOrDefault(key, List.of())));
        answers.forEach((key, told) -> check.told(requests.getOrDefault(key, List.of()), told));
    }

    private void attempt(Attempt attempt) {
        Attempt first = requireNonNull(history.attempt(attempt.txn()));
        if (!first.equals(attempt)) {
            findings.add(attempt.txn() + " has two results", first, attempt);
            return;
        }
        if (!attempt.committed()
                && !(ThenOrder.SUPERSEDED.equals(attempt.reason())
                        && (attempt.follows() != null || EventsInOrder.mayBeSuperseded(history, attempt)))
                && !(attempt.follows() != null && ProofCourse.UNPROVEN.equals(attempt.reason()))
                && !(attempt.rule() != null
                        && ("missed".equals(attempt.reason())
                                || attempt.discarded()
                                || LoopSteps.WATCHING.equals(attempt.reason())))
                && (attempt.reason() == null
                        || !REASONS.getOrDefault(attempt.outcome(), Set.of()).contains(attempt.reason()))) {
            findings.add(attempt.txn() + " failed without a reason that its outcome can have", attempt);
        }
        if (attempt.key() != null) {
            for (Attempt earlier : attemptsByKey.getOrDefault(attempt.key(), List.of())) {
                if (earlier.home().equals(attempt.home()) && attempt.decidedUs() - earlier.decidedUs() < KEY_KEPT_US) {
                    findings.add("the key " + Names.quoted(attempt.key()) + " has two results", earlier, attempt);
                    break;
                }
            }
            file(attemptsByKey, attempt.key(), attempt);
        }
    }

    /** A rule whose devices listen only in their windows may lock, let go and wait up to two wake periods more. */
    private void lockers(DeviceHistory device) {
        for (LockSpan lock : device.locks()) {
            DeviceLine line = lock.taken();
            // A paused building's comparison locks each device for a moment, outside any transaction.
            boolean compared =
                    line.txn() == null && history.outages().ofPauses().touches(line.atUs(), line.atUs());
            if (line.event() == DeviceLine.Event.OFFER || compared) {
                continue;
            }
            if (line.txn() == null) {
                findings.add(device.name() + " locked under a number that no log gave out", line);
            } else if (history.attempt(line.txn()) == null
                    && history.outages()
                                    .ofShards()
                                    .longestGapUs(earliestStartUs(device, lock, line.txn()), history.endUs())
                            > TimeBounds.LOCK_US + 2 * longestSleepUs()) {
                findings.add(line.txn() + " locked " + device.name() + " and never had a result", line);
            }
        }
    }

    /**
     * The number of an offer that was wiped before any log saw it is given out again, so that lock may be far older than
     * the transaction which it is filed under. So may one that outlasted a power cut, and was shared afterward. Ids are given in order,
     * which dates the transaction instead.
     */
    private long earliestStartUs(DeviceHistory device, LockSpan lock, String txn) {
        boolean mayBeOlder = lock.wiped()
                || history.outages().unpowered(device).touches(lock.taken().atUs(), lock.endUs(history.endUs()));
        String term = txn.substring(0, txn.lastIndexOf('.') + 1);
        return history.record().transactions().stream()
                .filter(other -> mayBeOlder && other.txn().startsWith(term) && counter(other.txn()) < counter(txn))
                .mapToLong(other -> Math.min(other.begunUs(), other.decidedUs()))
                .reduce(lock.taken().atUs(), Math::max);
    }

    private static long counter(String txn) {
        return Long.parseLong(txn.substring(txn.lastIndexOf('.') + 1));
    }

    private long longestSleepUs() {
        return history.scenario().site().devices().stream()
                .filter(device -> !device.onDemand())
                .mapToLong(device -> Times.micros(device.wakePeriod()))
                .max()
                .orElse(0);
    }

    private void answered(List<Request> requests, List<ClientAnswer> answers) {
        long marginUs = history.hadFaults() ? FAULTY_MARGIN_US : HEALTHY_MARGIN_US;
        long allowedUs = marginUs
                + requests.stream()
                        .mapToLong(request -> Times.micros(request.deadline()))
                        .max()
                        .orElseThrow();
        Spans outages = history.outages().ofShards();
        for (ClientAnswer answer : answers) {
            long waitedUs = outages.longestGapUs(answer.sentUs(), answer.answeredUs());
            if (waitedUs > allowedUs) {
                findings.add("a client had no outcome for " + Times.text(waitedUs) + " without an outage", answer);
            }
        }
        long due = requests.stream()
                .filter(request -> outages.longestGapUs(request.atUs(), history.endUs()) > allowedUs)
                .count();
        if (answers.size() < due) {
            findings.add(
                    "a request with the key " + Names.quoted(requests.get(0).key()) + " was never answered", answers);
        }
    }

    private void told(List<Request> requests, List<ClientAnswer> answers) {
        // A key that is sent with different lines may belong to several buildings, or be an error.
        boolean oneMeaning = requests.stream().map(Request::ops).distinct().count() <= 1;
        ClientAnswer previous = null;
        for (ClientAnswer answer : answers) {
            if (answer.outcome() == Outcome.UNANSWERED || (answer.outcome() == Outcome.ERROR && !oneMeaning)) {
                continue;
            }
            toldTheDecision(answer, oneMeaning);
            if (oneMeaning && previous != null && answer.answeredUs() - previous.sentUs() < KEY_KEPT_US) {
                if (previous.outcome() != answer.outcome() || !Objects.equals(previous.txn(), answer.txn())) {
                    findings.add("one key got two answers", previous, answer);
                }
            } else if (previous == null) {
                previous = answer;
            }
        }
    }

    private void toldTheDecision(ClientAnswer answer, boolean oneMeaning) {
        Attempt named = history.attempt(answer.txn());
        if (named != null
                && (named.outcome() != answer.outcome() || !answer.key().equals(named.key()))) {
            findings.add("a client was told something other than the decision", answer, named);
        } else if (named != null && answer.answeredUs() + history.slackUs() < named.decidedUs()) {
            findings.add("a client was told an outcome before it was decided", answer, named);
        } else if (named == null && answer.outcome() == Outcome.COMMITTED) {
            findings.add("a client was told of a commit that no replica recorded", answer);
        } else if (named == null && oneMeaning) {
            attemptsByKey.getOrDefault(answer.key(), List.of()).stream()
                    .filter(attempt ->
                            attempt.committed() && Math.abs(attempt.decidedUs() - answer.answeredUs()) < KEY_KEPT_US)
                    .forEach(commit ->
                            findings.add("a client was told of a failure, yet its key committed", answer, commit));
        }
    }

    private static <T> void file(Map<String, List<T>> byKey, String key, T item) {
        byKey.computeIfAbsent(key, any -> new ArrayList<>(1)).add(item);
    }
}
