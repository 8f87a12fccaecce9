package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Owners;
import org.rouse.rules.Priority;
import org.rouse.site.Point;
import org.rouse.tuples.Pattern;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.LockSpan;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/** Every commit rests on a lock at each of its devices, and on readings that the room had not long left behind. */
public final class Votes {
    private static final long STALEST_US = 2 * Times.SECOND_US;

    /** A sample that had contradicted a commit's {@code rd} ever since it was taken. */
    public record Contradiction(Commit commit, DeviceLine sample) {
        public long staleUs() {
            return commit.decidedUs() - sample.atUs();
        }
    }

    private Votes() {}

    public static List<Contradiction> contradictions(History history) {
        List<Contradiction> found = new ArrayList<>();
        for (DeviceHistory device : history.devices()) {
            for (CommittedPart part : device.parts()) {
                for (RecordedOp op : sensorReads(part)) {
                    List<DeviceLine> samples = device.samples(DeviceHistory.point(op.tuple()));
                    DeviceLine sample = contradiction(
                            device, samples, history.pattern(op), part.commit().decidedUs());
                    if (sample != null) {
                        found.add(new Contradiction(part.commit(), sample));
                    }
                }
            }
        }
        return found;
    }

    private static List<RecordedOp> sensorReads(CommittedPart part) {
        return part.ops().stream()
                .filter(op -> op.verb() == RecordedOp.Verb.RD && part.device().role(op.tuple()) == Point.Role.SENSOR)
                .toList();
    }

    /** The first of the samples that had contradicted the pattern without a break up to this time. */
    private static @Nullable DeviceLine contradiction(
            DeviceHistory device, List<DeviceLine> samples, Pattern pattern, long atUs) {
        int taken = DeviceHistory.countUpTo(samples, atUs);
        int first = taken;
        while (first > 0 && contradicts(device, samples.get(first - 1), pattern)) {
            first--;
        }
        return first < taken ? samples.get(first) : null;
    }

    private static boolean contradicts(DeviceHistory device, DeviceLine sample, Pattern pattern) {
        return device.isBroken(sample)
                || (!pattern.fits(requireNonNull(sample.tuple())) && !Deadbands.hides(device, sample, pattern));
    }

    /**
     * The bound holds at the proposal. Only a stalled log can hold the commit up beyond it, and the cluster must then say so. In simulation
     * that takes a fault of coordinators. Real ones can also be short of processor time, which no record shows.
     */
    static void fresh(History history, Findings findings) {
        Map<CommittedPart, RecordLine.LastHeard> lastHeard = new HashMap<>();
        for (RecordLine.LastHeard line : history.record().extras(RecordLine.LastHeard.class)) {
            Optional.ofNullable(history.part(line.txn(), line.device())).ifPresent(part -> lastHeard.put(part, line));
        }
        Spans slowLog = history.outages().disturbing(FaultLine.Target.COORDINATOR);
        for (DeviceHistory device : history.devices()) {
            for (CommittedPart part : device.parts()) {
                for (RecordedOp op : sensorReads(part)) {
                    DeviceLine sample = endOfVote(history, part, op);
                    RecordLine.LastHeard heard = lastHeard.get(part);
                    if (heard != null && (sample == null || heard.atUs() < sample.atUs())) {
                        String what = device.name() + " had last been heard ";
                        judge(history, slowLog, part.commit(), heard.atUs(), what, heard, findings);
                    } else if (sample != null) {
                        String what = "a sample had contradicted an rd ";
                        judge(history, slowLog, part.commit(), sample.atUs(), what, sample, findings);
                    }
                }
            }
        }
    }

    /** The vote was given no later than {@code votedUs}, as {@code what} says and {@code proof} shows. */
    private static void judge(
            History history,
            Spans slowLog,
            Commit commit,
            long votedUs,
            String what,
            RecordLine proof,
            Findings findings) {
        long stalestUs = STALEST_US + history.record().uncertaintyUs();
        long ageUs = commit.decidedUs() - votedUs;
        if (ageUs <= stalestUs) {
            return;
        }
        RecordLine.StaleVote report = history.staleVote(commit);
        long proposedUs = history.proposedUs(commit);
        String wrong = null;
        if (history.isSimulated() && !slowLog.touches(votedUs, commit.decidedUs())) {
            wrong = "";
        } else if (report == null) {
            wrong = ", and no stale vote was reported";
        } else if (proposedUs - votedUs > stalestUs) {
            wrong = ", which had waited only " + Times.text(commit.decidedUs() - proposedUs);
        } else if (ageUs > report.ageUs() + history.slackUs()) {
            wrong = ", whose vote was reported as " + Times.text(report.ageUs()) + " old";
        }
        if (wrong != null) {
            findings.add(what + Times.text(ageUs) + " before its commit" + wrong, proof, commit.attempt());
        }
    }

    /**
     * The sample that ended the vote before the commit, if one did. A device withdraws a vote for good, so it does not matter whether later
     * samples fit again.
     */
    private static @Nullable DeviceLine endOfVote(History history, CommittedPart part, RecordedOp op) {
        DeviceHistory device = part.device();
        List<DeviceLine> samples = device.samples(DeviceHistory.point(op.tuple()));
        Pattern pattern = history.pattern(op);
        long decidedUs = part.commit().decidedUs();
        long lockedUs = part.lock() == null ? decidedUs : part.lock().taken().atUs();
        DeviceLine read = device.published(op.id());
        // A reading that goes to actuators may be newer than its lock.
        long fromUs = Math.min(decidedUs, read == null ? decidedUs : Math.max(lockedUs, history.takenUs(read)));
        return Stream.concat(
                        Stream.ofNullable(contradiction(device, samples, pattern, fromUs)),
                        Times.between(samples, DeviceLine::atUs, fromUs + 1, decidedUs).stream()
                                .filter(sample -> contradicts(device, sample, pattern)))
                .findFirst()
                .orElse(null);
    }

    /** A wipe ends a lock unseen, so a commit may still rest on the vote. */
    static void lockedAtDecision(History history, Findings findings) {
        for (DeviceHistory device : history.devices()) {
            Map<Long, CommittedPart> firstByNumber = new HashMap<>();
            for (CommittedPart part : device.parts()) {
                LockSpan lock = part.lock();
                Attempt attempt = part.commit().attempt();
                CommittedPart first = part.number() == 0 ? null : firstByNumber.putIfAbsent(part.number(), part);
                if (first != null && !(onlyReadsSensors(first) && onlyReadsSensors(part))) {
                    findings.add(
                            "one vote of " + device.name() + " served two commits, and not only to read its sensors",
                            first.commit().attempt(),
                            attempt);
                }
                if (lock == null && !catchesUpByItsJoin(history, part)) {
                    findings.add(
                            device.name() + " had not locked its part when " + attempt.txn() + " committed", attempt);
                } else if (lock != null
                        && !lock.wiped()
                        && lock.endUs(Spans.FOREVER_US) + history.slackUs() < attempt.decidedUs()) {
                    findings.add(device.name() + " unlocked before the commit", lock.taken(), lock.ended(), attempt);
                }
            }
        }
    }

    /** A blank device can lock nothing. While it is owed what was left out, its request to join is its vote for its catch-up, and for {@code safety} commands. */
    private static boolean catchesUpByItsJoin(History history, CommittedPart part) {
        DeviceHistory device = part.device();
        long decidedUs = part.commit().decidedUs();
        int joins = DeviceHistory.countUpTo(device.restores(), decidedUs);
        int wipes = DeviceHistory.countUpTo(device.wipes(), decidedUs);
        long wipedUs =
                wipes == 0 ? Long.MIN_VALUE : device.wipes().get(wipes - 1).atUs();
        boolean isBlank =
                joins == 0 || wipedUs >= device.restores().get(joins - 1).atUs();
        return isBlank
                && (part.commit().isDelivery()
                        || Owners.TIME_IS_UP.equals(part.commit().attempt().rule())
                        || new Sources(history).priority(part.commit()) == Priority.SAFETY)
                && part.ops().stream().allMatch(op -> op.writes() && device.role(op.tuple()) == Point.Role.ACTUATOR)
                && history.commits().stream()
                        .filter(commit -> commit.begunUs() <= decidedUs)
                        .anyMatch(commit -> commit.attempt().ops().stream()
                                .anyMatch(op -> op.isOwed()
                                        && op.bag().equals(device.name())
                                        && !wasSettled(history, device, commit, op, wipedUs)));
    }

    /**
     * Whether the device had applied the left-out op by then, or a newer one in its place. Only its own delivery settles a {@code safety}
     * put: the same value does not replace it, and the holds that it has ended are still to be released after a reset.
     */
    private static boolean wasSettled(
            History history, DeviceHistory device, Commit commit, RecordedOp owed, long byUs) {
        boolean isSafetyPut =
                owed.verb() == RecordedOp.Verb.PUT && new Sources(history).priority(commit) == Priority.SAFETY;
        return device.parts().stream()
                .filter(part -> part.commit().index() > commit.index() && part.applied() && part.appliedUs() < byUs)
                .filter(part -> !isSafetyPut
                        || (part.commit().isDelivery() && part.commit().origin().equals(commit.origin())))
                .flatMap(part -> part.ops().stream())
                .anyMatch(op -> op.writes() && ReplayedPlant.shareAPlace(op, owed));
    }

    private static boolean onlyReadsSensors(CommittedPart part) {
        return part.ops().stream()
                .allMatch(op -> op.verb() == RecordedOp.Verb.NONE
                        || (op.verb() == RecordedOp.Verb.RD && part.device().role(op.tuple()) == Point.Role.SENSOR));
    }
}
