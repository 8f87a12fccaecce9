package org.rouse.verification.checks;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.LockSpan;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/** The two time bounds. Each starts afresh when an outage ends, so what counts is the longest stretch without one. */
final class TimeBounds {
    static final long LOCK_US = 30 * Times.SECOND_US;
    private static final long ACTION_MARGIN_US = 10 * Times.SECOND_US;

    private TimeBounds() {}

    static void locks(History history, Findings findings) {
        for (DeviceHistory device : history.devices()) {
            Spans outages = history.outages().of(device);
            for (LockSpan lock : device.locks()) {
                long heldUs = outages.longestGapUs(lock.taken().atUs(), lock.endUs(history.endUs()));
                if (heldUs > LOCK_US + history.slackUs()) {
                    findings.add(
                            device.name() + " stayed locked for " + Times.text(heldUs) + " without an outage"
                                    + (lock.ended() == null ? ", and was still locked at the end" : ""),
                            lock.taken(),
                            history.attempt(lock.taken().txn()),
                            lock.ended());
                }
            }
        }
    }

    static void actions(History history, Findings findings) {
        for (DeviceHistory device : history.devices()) {
            for (CommittedPart part : device.parts()) {
                if (part.applied() && isOverdue(history, part, part.appliedUs())) {
                    findings.add(
                            device.name() + " applied its part "
                                    + Times.text(
                                            part.appliedUs() - part.commit().decidedUs())
                                    + " after the commit; its bound is " + Times.text(boundUs(device)),
                            part.commit().attempt(),
                            lastLine(part));
                }
            }
        }
    }

    static void pendingUntilApplied(History history, Findings findings) {
        List<RecordLine.ShownApplied> shown = history.record().extras(RecordLine.ShownApplied.class);
        for (RecordLine.ShownApplied line : shown) {
            CommittedPart part = history.part(line.txn(), line.device());
            if (part != null
                    && part.writes()
                    && (!part.applied()
                            || part.lost()
                            || part.cameTooLate()
                            || line.atUs() + history.slackUs() < part.appliedUs())) {
                findings.add(
                        "a part showed as applied before " + line.device() + " had applied it", line, lastLine(part));
            }
        }
    }

    static boolean isOverdue(History history, CommittedPart part, long untilUs) {
        long waitedUs =
                history.outages().of(part.device()).longestGapUs(part.commit().decidedUs(), untilUs);
        return waitedUs > boundUs(part.device()) + history.slackUs();
    }

    private static long boundUs(DeviceHistory device) {
        return Times.micros(device.spec().wakePeriod()) + ACTION_MARGIN_US;
    }

    private static @Nullable DeviceLine lastLine(CommittedPart part) {
        return part.restore() != null || part.changes().isEmpty()
                ? part.restore()
                : part.changes().get(part.changes().size() - 1);
    }
}
