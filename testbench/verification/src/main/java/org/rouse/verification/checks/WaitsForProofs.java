package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Value;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.LockSpan;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;
import org.rouse.verification.history.Troubles;
import org.rouse.verification.room.JudgedRoom;

/**
 * A wait for a proof, by the devices' own lines. The first votes' locks end at once, and no device is locked again before the readings
 * fit. A proof that has long been true, with nothing in its stage's way, is not given up.
 */
final class WaitsForProofs {
    /** How long a shard and a device that hear each other may take over one step, beside the device's sleep. */
    private static final long STEP_US = 2 * Times.SECOND_US;

    private final History history;
    private final Findings findings;
    private final Troubles troubles;
    private final JudgedRoom room;

    private WaitsForProofs(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        troubles = new Troubles(history);
        room = new JudgedRoom(history);
    }

    static void check(History history, Findings findings) {
        List<Commit> waiters = history.commits().stream()
                .filter(commit ->
                        commit.promisedOps() > 0 && !commit.course().proofs().isEmpty())
                .toList();
        if (!waiters.isEmpty()) {
            WaitsForProofs check = new WaitsForProofs(history, findings);
            for (Commit commit : waiters) {
                devices(history, commit).forEach(device -> check.judgeLocks(commit, device));
                commit.course().failures().forEach(failure -> check.judgeFailure(commit, failure));
            }
        }
    }

    private void judgeLocks(Commit commit, DeviceHistory device) {
        int firstProof = commit.course().proofs().get(0).stage();
        boolean onlyWaits = commit.attempt().ops().stream()
                .noneMatch(op -> op.bag().equals(device.name()) && op.stage() < firstProof);
        for (LockSpan lock : device.locks()) {
            Attempt locker = history.attempt(lock.taken().txn());
            Attempt.Stage follows = locker == null ? null : locker.follows();
            if (commit.attempt().equals(locker)
                    && onlyWaits
                    && troubles.unheard(device)
                                    .longestGapUs(
                                            isAtAnothersCall(commit, device, lock)
                                                    ? Math.max(
                                                            commit.decidedUs(),
                                                            lock.taken().atUs())
                                                    : commit.decidedUs(),
                                            lock.endUs(history.endUs()))
                            > stepUs(device)) {
                findings.add(
                        device.name() + " stayed locked while its stage waited for a proof",
                        commit.attempt(),
                        lock.taken(),
                        lock.ended());
            } else if (locker != null
                    && follows != null
                    && follows.txn().equals(commit.attempt().txn())
                    && lock.taken().atUs() >= locker.begunUs()
                    && !proofsOf(commit, follows.number()).allMatch(proof -> mayHaveSeemedTrue(proof, locker))) {
                findings.add(
                        device.name() + " was locked before the readings of its proof fitted", locker, lock.taken());
            }
        }
    }

    /**
     * A left-out device never heard of its number, and votes under it when it is next called. The call was for another transaction if
     * that had begun by then, and the lock went straight to it.
     */
    private boolean isAtAnothersCall(Commit commit, DeviceHistory device, LockSpan lock) {
        return commit.attempt().ops().stream().anyMatch(op -> op.bag().equals(device.name()) && op.leftOut() != null)
                && device.locks().stream()
                        .filter(next -> next.taken().atUs() == lock.endUs(history.endUs()))
                        .map(next -> history.attempt(next.taken().txn()))
                        .anyMatch(other -> other != null
                                && !other.equals(commit.attempt())
                                && other.begunUs() <= lock.taken().atUs());
    }

    /** The shard had the last reading that it had shown, or a later one. */
    private boolean mayHaveSeemedTrue(RecordedOp proof, Attempt attempt) {
        List<DeviceLine> readings = readings(proof);
        for (int index = DeviceHistory.countUpTo(readings, attempt.decidedUs()) - 1; index >= 0; index--) {
            if (fits(proof, readings.get(index))) {
                return true;
            }
            if (room.shownUs(readings.get(index)) + history.slackUs() < attempt.begunUs()) {
                return false;
            }
        }
        return readings.isEmpty();
    }

    private void judgeFailure(Commit commit, Attempt failure) {
        int stage = requireNonNull(failure.follows()).number();
        List<DeviceHistory> devices = devices(history, commit);
        Spans trouble = devices.stream()
                .map(troubles::of)
                .reduce(Spans::union)
                .orElseThrow()
                .lengthened(TrueAbsence.RETURN_US);
        long fromUs = trueSinceUs(commit, stage, failure.begunUs());
        long patienceUs =
                3 * devices.stream().mapToLong(WaitsForProofs::stepUs).max().orElseThrow();
        if (trouble.longestGapUs(fromUs, failure.begunUs()) > patienceUs
                && !mayBeHindered(commit, stage, fromUs, failure.begunUs())) {
            findings.add(
                    "a proof was given up although it had been true since " + Times.text(fromUs),
                    commit.attempt(),
                    failure);
        }
    }

    /** Since when the stages above had been applied and all the stage's readings had fitted, up to this time. */
    private long trueSinceUs(Commit commit, int stage, long atUs) {
        List<Commit> above = new ArrayList<>(List.of(commit));
        commit.followUps().stream().filter(followUp -> followUp.stage() < stage).forEach(above::add);
        long carried = above.stream()
                .flatMap(each -> each.ops().stream())
                .filter(op -> op.writes() && !op.preempts())
                .count();
        if (carried
                < commit.attempt().ops().stream()
                        .filter(op -> op.writes() && !op.preempts() && op.stage() < stage)
                        .count()) {
            return Spans.FOREVER_US;
        }
        long sinceUs = above.get(above.size() - 1).decidedUs();
        for (CommittedPart part : above.stream()
                .flatMap(each -> each.parts().stream())
                .filter(CommittedPart::writes)
                .toList()) {
            sinceUs = Math.max(
                    sinceUs,
                    part.applied() && !part.lost() && !part.cameTooLate() ? part.appliedUs() : Spans.FOREVER_US);
        }
        for (RecordedOp proof : proofsOf(commit, stage).toList()) {
            List<DeviceLine> readings = readings(proof);
            long fitsUs = Spans.FOREVER_US;
            for (int index = DeviceHistory.countUpTo(readings, atUs) - 1;
                    index >= 0 && fits(proof, readings.get(index));
                    index--) {
                fitsUs = readings.get(index).atUs();
            }
            sinceUs = Math.max(sinceUs, fitsUs);
        }
        return sinceUs;
    }

    /** A hold, an interlock or another commit's waiting stage may keep a stage back. */
    private boolean mayBeHindered(Commit commit, int stage, long fromUs, long toUs) {
        ReplayedPlant plant = new ReplayedPlant(history);
        return commit.attempt().ops().stream()
                .filter(op -> op.stage() == stage && (plant.isCommand(op) || op.claim() != null))
                .anyMatch(op -> plant.lastHinderedUs(op, fromUs, toUs) > fromUs);
    }

    private List<DeviceLine> readings(RecordedOp proof) {
        DeviceHistory sensor = requireNonNull(history.device(proof.bag()));
        Pattern pattern = history.pattern(proof);
        return sensor.spec().points().stream()
                .filter(point -> pattern.conditions().get(0).accepts(Value.of(point.name())))
                .flatMap(point -> sensor.publishes(point.name()).stream())
                .toList();
    }

    private boolean fits(RecordedOp proof, DeviceLine reading) {
        return history.pattern(proof).fits(requireNonNull(reading.tuple()));
    }

    private static Stream<RecordedOp> proofsOf(Commit commit, int stage) {
        return commit.course().proofs().stream().filter(proof -> proof.stage() == stage);
    }

    private static long stepUs(DeviceHistory device) {
        return STEP_US
                + (device.spec().onDemand() ? 0 : Times.micros(device.spec().wakePeriod()));
    }

    private static List<DeviceHistory> devices(History history, Commit commit) {
        return commit.attempt().ops().stream()
                .map(op -> history.device(op.bag()))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }
}
