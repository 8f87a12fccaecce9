package org.rouse.verification.checks;

import java.util.List;
import java.util.stream.Stream;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Interlock;
import org.rouse.rules.Names;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.LockSpan;

/**
 * A device's commands are withheld only in another building than their commit's home, and for one of two reasons. An exempt rule has
 * commanded an output of one of its interlocks while the commit was under way, and an alarm says so. Or one could have, and the commit also
 * takes or stores a tuple on that device. {@link ThenOrder} judges their follow-up.
 */
final class WithheldParts {
    private WithheldParts() {}

    static void check(History history, Findings findings) {
        for (Commit commit : history.commits()) {
            for (String device : commit.withheld()) {
                if (Names.building(device).equals(commit.home())
                        || !(wasOvertaken(history, commit, device) || movesTuples(history, commit, device))) {
                    findings.add("a part on " + device + " was withheld for no exempt rule", commit.attempt());
                } else if (!movesTuples(history, commit, device) && lacksAlarm(history, commit, device)) {
                    findings.add("a part on " + device + " was withheld, and no alarm says so", commit.attempt());
                }
            }
        }
    }

    private static boolean movesTuples(History history, Commit commit, String device) {
        ReplayedPlant plant = new ReplayedPlant(history);
        return commit.ops().stream().anyMatch(op -> op.writes() && op.bag().equals(device))
                && history.scenario().site().interlocks().stream()
                        .filter(interlock -> !interlock.exempt().isEmpty() && !plant.isExempt(commit, interlock))
                        .filter(interlock ->
                                Names.building(interlock.devices().get(0)).equals(Names.building(device)))
                        .anyMatch(interlock -> commands(commit.attempt().ops(), interlock));
    }

    private static boolean lacksAlarm(History history, Commit commit, String device) {
        KnownAlarms alarms = new KnownAlarms(history);
        return alarms.answered(Names.building(device))
                && alarms.ofKind("withheld").keySet().stream()
                        .noneMatch(alarm -> alarm.subject().equals(device)
                                && alarm.text()
                                        .contains(
                                                " " + commit.origin().attempt().txn() + " "));
    }

    private static boolean wasOvertaken(History history, Commit commit, String device) {
        ReplayedPlant plant = new ReplayedPlant(history);
        long releasedUs = releasedUs(history, commit, device);
        return history.scenario().site().interlocks().stream()
                .filter(interlock -> interlock.devices().contains(device) && !plant.isExempt(commit, interlock))
                .anyMatch(interlock -> history.commits().stream()
                        .anyMatch(other -> plant.isExempt(other, interlock)
                                && commands(other.ops(), interlock)
                                && other.decidedUs() + history.slackUs() >= commit.begunUs()
                                && other.begunUs() - history.slackUs() <= releasedUs));
    }

    private static long releasedUs(History history, Commit commit, String name) {
        DeviceHistory device = history.device(name);
        return (device == null ? Stream.<LockSpan>empty() : device.locks().stream())
                .filter(lock -> commit.attempt().txn().equals(lock.taken().txn()))
                .mapToLong(lock -> lock.wiped() ? history.endUs() : lock.endUs(history.endUs()))
                .max()
                .orElse(history.endUs());
    }

    private static boolean commands(List<RecordedOp> ops, Interlock interlock) {
        return ops.stream()
                .anyMatch(op ->
                        op.writes() && interlock.terms().stream().anyMatch(term -> ReplayedPlant.names(term, op)));
    }
}
