package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/**
 * What a commit puts at another site arrives there once: soon after the lines allow it, never before the stages above it are applied,
 * and otherwise in the order of its home's commits.
 */
final class PutsArrive {
    private static final long PATIENCE_US = 30 * Times.SECOND_US;

    private final History history;
    private final Findings findings;
    private final Map<Attempt.Stage, Long> opened;

    /** By home and building, the last follow-up of a put that waited for no stage. */
    private final Map<List<String>, Commit> latest = new HashMap<>();

    private record Arrival(Commit followUp, RecordedOp op) {
        boolean carriesOut(RecordedOp sent) {
            return requireNonNull(followUp.attempt().follows()).number() == sent.stage()
                    && op.bag().equals(sent.bag())
                    && Objects.equals(op.tuple(), sent.tuple());
        }
    }

    private PutsArrive(History history, Map<Attempt.Stage, Long> opened, Findings findings) {
        this.opened = opened;
        this.history = history;
        this.findings = findings;
    }

    static void check(History history, List<Commit> promising, Map<Attempt.Stage, Long> opened, Findings findings) {
        promising.forEach(new PutsArrive(history, opened, findings)::follow);
    }

    private void follow(Commit commit) {
        List<Arrival> unclaimed = new ArrayList<>();
        commit.followUps().forEach(followUp -> followUp.ops().stream()
                .filter(op -> history.isSent(commit, op))
                .forEach(op -> unclaimed.add(new Arrival(followUp, op))));
        for (RecordedOp op : commit.attempt().ops()) {
            if (op.stage() > 0 && history.isSent(commit, op)) {
                Arrival arrival = unclaimed.stream()
                        .filter(each -> each.carriesOut(op))
                        .findFirst()
                        .orElse(null);
                unclaimed.remove(arrival);
                judge(commit, op, arrival == null ? null : arrival.followUp);
            } else if (op.stage() == RecordedOp.TO_OTHER_SITE
                    && !commit.withheld().contains(op.bag())) {
                findings.add(
                        "a line on " + op.bag() + " was left for later, though it puts at no other site",
                        commit.attempt());
            }
        }
        unclaimed.forEach(arrival -> findings.add(
                arrival.op.bag() + " got from another site what was not put, or got it again",
                commit.attempt(),
                arrival.followUp.attempt()));
    }

    private void judge(Commit commit, RecordedOp op, @Nullable Commit followUp) {
        long openUs =
                opened.getOrDefault(new Attempt.Stage(commit.attempt().txn(), op.writtenStage()), commit.decidedUs());
        long arrivedUs = followUp == null ? history.endUs() : followUp.decidedUs();
        if (openUs < arrivedUs && history.outages().ofShards().longestGapUs(openUs, arrivedUs) > PATIENCE_US) {
            findings.add("a put did not reach " + op.bag() + " long after the lines allowed it", commit.attempt());
        }
        if (followUp == null) {
            return;
        }
        if (arrivedUs + history.slackUs() < openUs) {
            findings.add(
                    "a put reached " + op.bag() + " before the earlier stages were applied",
                    commit.attempt(),
                    followUp.attempt());
        }
        Commit before = op.writtenStage() == 0 ? latest.put(List.of(commit.home(), followUp.home()), followUp) : null;
        if (before != null && before.index() > followUp.index()) {
            findings.add("a put for " + op.bag() + " passed an earlier one", followUp.attempt(), before.attempt());
        }
    }
}
