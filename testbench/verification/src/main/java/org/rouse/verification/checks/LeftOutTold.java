package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Names;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;
import org.rouse.verification.history.Troubles;

/** Each status shows the alarm {@code left-out} for just the devices that are owed a command. One that is replaced is on record. */
final class LeftOutTold {
    private static final String ALARM = "left-out ";

    /** How long another building may take to hear of a commit. */
    private static final long TOLD_WITHIN_US = 2 * Times.SECOND_US;

    private record Debt(String device, long fromUs, long toUs) {}

    private final History history;
    private final Findings findings;
    private final Spans unled;
    private final List<RecordLine.OpenAlarms> statuses;
    private final List<Debt> debts = new ArrayList<>();

    LeftOutTold(History history, Findings findings) {
        this.history = history;
        this.findings = findings;
        unled = new Troubles(history).ofCoordinators();
        statuses = history.record().extras(RecordLine.OpenAlarms.class);
    }

    void judge(Commit commit, RecordedOp owed, @Nullable Commit delivery, @Nullable Commit replacer) {
        long owedUntilUs = Stream.of(delivery, replacer)
                .filter(Objects::nonNull)
                .mapToLong(Commit::begunUs)
                .reduce(Spans.FOREVER_US, Math::min);
        statuses.stream()
                .filter(status -> status.building().equals(Names.building(owed.bag())))
                .filter(status -> status.askedUs() > toldUs(commit) && status.atUs() < owedUntilUs)
                .filter(status -> !status.alarms().contains(ALARM + owed.bag()))
                .limit(1)
                .forEach(status -> findings.add(
                        owed.bag() + " was owed a command, and no alarm said so", commit.attempt(), status));
        Commit ender = delivery != null ? delivery : replacer;
        debts.add(new Debt(owed.bag(), commit.begunUs(), ender == null ? Spans.FOREVER_US : toldUs(ender)));
        if (delivery == null
                && replacer != null
                && toldUs(replacer) < history.closingUs()
                && !isOnRecord(commit, owed)) {
            findings.add(
                    "a left-out command to " + owed.bag() + " was replaced, and that is not recorded",
                    commit.attempt(),
                    replacer.attempt());
        }
    }

    /** Call once every left-out command has been judged. */
    void judgeIdleAlarms() {
        for (RecordLine.OpenAlarms status : statuses) {
            status.alarms().stream()
                    .filter(alarm -> alarm.startsWith(ALARM))
                    .map(alarm -> alarm.substring(ALARM.length()))
                    .filter(device -> debts.stream()
                            .noneMatch(debt -> debt.device.equals(device)
                                    && debt.fromUs <= status.atUs()
                                    && debt.toUs >= status.askedUs()))
                    .forEach(device -> findings.add(device + " had the alarm left-out, and was owed nothing", status));
        }
    }

    private boolean isOnRecord(Commit commit, RecordedOp owed) {
        return history.record().transactions().stream()
                .anyMatch(told -> ThenOrder.SUPERSEDED.equals(told.reason())
                        && owed.bag().equals(told.bag())
                        && told.follows() != null
                        && told.follows().txn().equals(commit.origin().attempt().txn()));
    }

    private long toldUs(Commit commit) {
        return unled.firstGapUs(commit.decidedUs(), TOLD_WITHIN_US) + TOLD_WITHIN_US;
    }
}
