package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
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
                for (RecordedOp op : part.ops()) {
                    if (op.verb() != RecordedOp.Verb.RD || device.role(op.tuple()) != Point.Role.SENSOR) {
                        continue;
                    }
                    List<DeviceLine> samples = device.samples(DeviceHistory.point(op.tuple()));
                    Pattern pattern = history.pattern(op);
                    int taken = DeviceHistory.countUpTo(samples, part.commit().decidedUs());
                    int first = taken;
                    while (first > 0 && contradicts(device, samples.get(first - 1), pattern)) {
                        first--;
                    }
                    if (first < taken) {
                        found.add(new Contradiction(part.commit(), samples.get(first)));
                    }
                }
            }
        }
        return found;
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
        Spans slowLog = history.outages().disturbing(FaultLine.Target.COORDINATOR);
        long stalestUs = STALEST_US + history.record().uncertaintyUs();
        for (Contradiction stale : contradictions(history)) {
            if (stale.staleUs() <= stalestUs) {
                continue;
            }
            RecordLine.StaleVote report = history.staleVote(stale.commit());
            String wrong = null;
            if (history.isSimulated()
                    && !slowLog.touches(stale.sample().atUs(), stale.commit().decidedUs())) {
                wrong = "";
            } else if (report == null) {
                wrong = ", and no stale vote was reported";
            } else if (stale.staleUs() - report.waitedUs() > stalestUs) {
                wrong = ", which had waited only " + Times.text(report.waitedUs());
            } else if (stale.staleUs() > report.ageUs() + history.slackUs()) {
                wrong = ", whose vote was reported as " + Times.text(report.ageUs()) + " old";
            }
            if (wrong != null) {
                findings.add(
                        "a sample had contradicted an rd for " + Times.text(stale.staleUs()) + " at its commit" + wrong,
                        stale.sample(),
                        stale.commit().attempt());
            }
        }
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
                if (lock == null) {
                    findings.add(
                            device.name() + " had not locked its part when " + attempt.txn() + " committed", attempt);
                } else if (!lock.wiped() && lock.endUs(Spans.FOREVER_US) + history.slackUs() < attempt.decidedUs()) {
                    findings.add(device.name() + " unlocked before the commit", lock.taken(), lock.ended(), attempt);
                }
            }
        }
    }

    private static boolean onlyReadsSensors(CommittedPart part) {
        return part.ops().stream()
                .allMatch(op -> op.verb() == RecordedOp.Verb.NONE
                        || (op.verb() == RecordedOp.Verb.RD && part.device().role(op.tuple()) == Point.Role.SENSOR));
    }
}
