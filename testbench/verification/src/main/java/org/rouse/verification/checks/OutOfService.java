package org.rouse.verification.checks;

import java.util.List;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.site.Point;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;
import org.rouse.verification.history.Troubles;

/** An operator's order keeps transactions from a device from its answer on. It ends on time, and a hold that outlasts it is then told of. */
final class OutOfService {
    private final History history;
    private final Findings findings;
    private final Troubles troubles;
    private final DeviceHistory device;

    private OutOfService(History history, Findings findings, DeviceHistory device) {
        this.history = history;
        this.findings = findings;
        this.device = device;
        troubles = new Troubles(history);
    }

    static void check(History history, Findings findings) {
        history.record().extras(RecordLine.Order.class).stream()
                .map(order -> history.device(order.device()))
                .distinct()
                .forEach(device -> {
                    if (device != null) {
                        OutOfService check = new OutOfService(history, findings, device);
                        check.judgeCommits();
                        history.absences().outOfService(device.name()).spans().forEach(check::judgeSpell);
                    }
                });
    }

    /** Another building may have had this one's promise before the answer, but not before it began. */
    private void judgeCommits() {
        Sources sources = new Sources(history);
        Spans out = troubles.surelyOut(device.name());
        for (Commit commit : history.commits()) {
            long fromUs =
                    commit.home().equals(device.spec().building()) ? history.proposedUs(commit) : commit.begunUs();
            if (out.covers(fromUs - history.slackUs(), history.proposedUs(commit) + history.slackUs())
                    && sources.priority(commit) != null
                    && commit.attempt().ops().stream()
                            .anyMatch(
                                    op -> op.bag().equals(device.name()) && op.leftOut() == null && op.number() > 0)) {
                findings.add(device.name() + " took part in a commit while it was out of service", commit.attempt());
            }
        }
    }

    private void judgeSpell(Spans.Span spell) {
        long toUs = Math.min(spell.toUs(), history.endUs());
        if (troubles.causeOf(device, "out-of-service").longestGapUs(spell.fromUs(), toUs) > history.slackUs()) {
            findings.add(device.name() + " was out of service from " + Times.text(spell.fromUs()) + " to "
                    + Times.text(toUs) + ", which no order asked for");
        }
        KnownAlarms alarms = new KnownAlarms(history);
        if (toUs < history.closingUs()
                && alarms.answered(device.spec().building())
                && alarms.raisings("returned", device.name()) == 0
                && isHeldAt(toUs)) {
            findings.add(device.name() + " came back into service with a hold at " + Times.text(toUs)
                    + ", and no alarm said so");
        }
    }

    /** Whether the device has a hold with no time, which no later commit had yet ended or promised to end. */
    private boolean isHeldAt(long atUs) {
        ReplayedPlant plant = new ReplayedPlant(history);
        for (Point point : device.spec().points()) {
            ReplayedOutput output = plant.output(device.name(), point.name());
            for (HoldStack.Hold hold : output.at(atUs).holds()) {
                List<Commit> since = history.commits()
                        .subList(
                                output.originOf(hold).index(), history.commits().size());
                if (hold.lastsUs() == 0
                        && since.stream()
                                .filter(commit -> commit.begunUs() <= atUs + history.slackUs())
                                .flatMap(commit -> commit.attempt().ops().stream())
                                .noneMatch(op -> ReplayedPlant.shareAPlace(op, hold.op())
                                        && (op.verb() == RecordedOp.Verb.RELEASE
                                                || (op.claim() != null
                                                        && op.claim().lastsUs() > 0)))) {
                    return true;
                }
            }
        }
        return false;
    }
}
