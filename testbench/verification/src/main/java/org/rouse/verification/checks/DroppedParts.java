package org.rouse.verification.checks;

import java.util.regex.Pattern;
import org.rouse.record.Attempt;
import org.rouse.record.RecordLine;
import org.rouse.rules.Names;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;

/** The parts that a shard gave up because their device had lost its memory, or heard too late. An alarm names each. */
final class DroppedParts {
    private static final String KIND = "dropped";

    private final History history;
    private final KnownAlarms alarms;

    DroppedParts(History history) {
        this.history = history;
        alarms = new KnownAlarms(history);
    }

    /** It may have been carried out all the same, if only its acknowledgement was lost. */
    boolean has(CommittedPart part) {
        return part.lost()
                || part.cameTooLate()
                || (part.device().restores().stream().anyMatch(restore -> restore.number() > part.number())
                        && hasAlarm(part));
    }

    boolean hasAlarm(CommittedPart part) {
        return alarms.ofKind(KIND).keySet().stream().anyMatch(alarm -> isAbout(part, alarm.subject(), alarm.text()));
    }

    long acknowledgedUs(CommittedPart part) {
        return history.record().extras(RecordLine.Acknowledged.class).stream()
                .filter(line -> line.kind().equals(KIND) && isAbout(part, line.subject(), line.text()))
                .mapToLong(RecordLine.Acknowledged::atUs)
                .min()
                .orElse(Spans.FOREVER_US);
    }

    /** When an alarm about the commit's part on the device was first acknowledged from this time on. */
    long acknowledgedUs(Attempt commit, String device, long fromUs) {
        Pattern name = partOf(commit);
        return history.record().extras(RecordLine.Acknowledged.class).stream()
                .filter(line -> line.kind().equals(KIND) && line.subject().equals(device) && line.atUs() >= fromUs)
                .filter(line -> name.matcher(line.text()).find())
                .mapToLong(RecordLine.Acknowledged::atUs)
                .min()
                .orElse(Spans.FOREVER_US);
    }

    /** Whether the device's building has told its alarms, and none is about the commit's part there. */
    boolean surelyLacksAlarm(Commit commit, String device) {
        return alarms.answered(Names.building(device))
                && alarms.ofKind(KIND).keySet().stream()
                        .noneMatch(alarm -> alarm.subject().equals(device)
                                && partOf(commit.attempt())
                                        .matcher(alarm.text())
                                        .find());
    }

    private static Pattern partOf(Attempt commit) {
        return Pattern.compile("part of " + Pattern.quote(commit.txn()) + "[ ,]");
    }

    private static boolean isAbout(CommittedPart part, String subject, String text) {
        return subject.equals(part.device().name())
                && text.contains(" " + part.commit().attempt().txn() + " ");
    }
}
