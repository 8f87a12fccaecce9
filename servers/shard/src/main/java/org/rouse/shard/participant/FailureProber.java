package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Finding;
import org.rouse.shard.proto.Progress;
import org.rouse.tuples.Entry;

/**
 * Probes what each rule's last round failed of in this building, for a home that has met an open breaker. A probe holds nothing
 * and wakes no device but the culprit. A wrong finding costs time or a part of a reserve, and cannot break the battery table.
 * Clients that name the same bags count as one rule.
 */
final class FailureProber {
    private static final long FORGOTTEN_AFTER_US = 7_200_000_000L;
    private static final int MOST_CAUSES = 16_384;

    private final LeaderContext context;
    private final Suspects suspects;

    /** The least recently used first. */
    private final Map<Integer, Failure> byCause = new LinkedHashMap<>(16, 0.75f, true);

    private final Map<String, List<Suspect>> byBag = new HashMap<>();

    /** One rule's last failed round. */
    private static final class Failure {
        List<Suspect> suspects = List.of();
        long beganUs;
        long usedUs;
        int width;

        /** How many rounds have failed after this shard had found a recovery. */
        int misled;

        /** No probe came before that round, so that nothing ails now is news by itself. */
        boolean unprobed = true;

        /** A machine had recovered before that round, or its leader has been replaced since. */
        boolean mended;

        Finding lastFinding = Finding.UNCHANGED;
    }

    FailureProber(LeaderContext context, Cells cells, Reachability reach) {
        this.context = context;
        suspects = new Suspects(context, cells, reach);
    }

    /** Adds the finding to the answer to a probe. */
    void probe(Branch branch, Progress.Builder answer) {
        Failure failure = byCause.get(branch.request.getCause());
        if (failure == null) {
            // Another leader saw that round, or this shard did not answer it.
            failure = new Failure();
            if (context.batteryAdmission().takeInherited(branch.request.getCause())) {
                failure.mended = true;
                failure.beganUs = context.steadyUs();
                failure.suspects = suspects.of(branch, List.of());
            }
            remember(branch.request.getCause(), failure);
        }
        failure.usedUs = context.steadyUs();
        Finding finding = failure.unprobed ? Finding.RECOVERED : Finding.UNCHANGED;
        answer.setMended(failure.mended);
        for (Suspect suspect : failure.suspects) {
            long signUs = suspect.probe(branch);
            long calmForUs = context.steadyUs() - signUs;
            // The breaker bounds a trial by itself, so false recoveries need not put one off.
            if (calmForUs < suspect.firstCalmUs()) {
                answer.setAils(answer.getAils() || !suspect.isJudgedByTime());
            } else if (suspect.isAMachine() && signUs >= failure.beganUs) {
                answer.setMended(true);
            }
            if (calmForUs >= suspect.calmUs(failure.misled)) {
                finding = signUs >= failure.beganUs ? Finding.RECOVERED : finding;
            } else if (suspect.stops(branch)) {
                finding = Finding.AILING;
                answer.setReason(suspect.reason).setBag(suspect.bag).setDetail(suspect.why);
                break;
            }
        }
        failure.lastFinding = finding;
        answer.setFinding(finding);
    }

    /** A branch is about to let its devices go. */
    void ending(Branch branch, boolean commit) {
        if (!byBag.isEmpty()) {
            branch.claims.keySet().forEach(bag -> watching(bag).forEach(suspect -> suspect.used(branch)));
        }
        int cause = branch.request.getCause();
        Failure last = byCause.isEmpty() ? null : byCause.get(cause);
        if (commit) {
            // A commit by "else" does not show that the rule's other devices would no longer be woken in vain.
            if (last != null && branch.request.getWidth() >= last.width) {
                forget(cause);
            }
        } else if (wokeDevices(branch) && (last == null || !branch.fellWithItsRule)) {
            Failure failure = new Failure();
            failure.beganUs = branch.beganUs;
            failure.width = branch.request.getWidth();
            failure.mended = branch.request.getMended();
            failure.unprobed = !branch.request.getProbed();
            if (last != null) {
                failure.misled = last.misled + (!failure.unprobed && last.lastFinding == Finding.RECOVERED ? 1 : 0);
            }
            failure.suspects = suspects.of(branch, last == null ? List.of() : last.suspects);
            remember(cause, failure);
        }
    }

    private static boolean wokeDevices(Branch branch) {
        return (branch.request.getWidth() > 0 && branch.wantsVotes())
                || branch.claims.values().stream().anyMatch(BagClaim::wasAsked);
    }

    void read(String device, Entry reading) {
        watching(device).forEach(suspect -> suspect.read(reading));
    }

    private List<Suspect> watching(String bag) {
        return byBag.getOrDefault(bag, List.of());
    }

    private void remember(int cause, Failure failure) {
        forget(cause);
        failure.usedUs = context.steadyUs();
        for (Iterator<Failure> oldest = byCause.values().iterator(); oldest.hasNext(); oldest.remove()) {
            Failure old = oldest.next();
            if (failure.usedUs - old.usedUs < FORGOTTEN_AFTER_US && byCause.size() < MOST_CAUSES) {
                break;
            }
            unwatch(old);
        }
        byCause.put(cause, failure);
        for (Suspect suspect : failure.suspects) {
            if (!suspect.bag.isEmpty()) {
                byBag.computeIfAbsent(suspect.bag, any -> new ArrayList<>(1)).add(suspect);
            }
        }
    }

    private void forget(int cause) {
        unwatch(byCause.remove(cause));
    }

    private void unwatch(@Nullable Failure failure) {
        for (Suspect suspect : failure == null ? List.<Suspect>of() : failure.suspects) {
            byBag.computeIfPresent(suspect.bag, (any, all) -> all.remove(suspect) && all.isEmpty() ? null : all);
        }
    }
}
