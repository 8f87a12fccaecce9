package org.rouse.verification.checks;

import java.util.stream.Stream;
import org.rouse.rules.Interlock;
import org.rouse.rules.Names;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.LockSpan;

/**
 * A commit's part is withheld only in another building than its home, and only once an exempt rule has commanded an output of one of its
 * interlocks while the commit was under way. A dropped part has its alarm.
 */
final class WithheldParts {
    private WithheldParts() {}

    static void check(History history, Findings findings) {
        for (Commit commit : history.commits()) {
            for (String device : commit.withheld()) {
                if (Names.building(device).equals(commit.home()) || !wasOvertaken(history, commit, device)) {
                    findings.add("a part on " + device + " was withheld for no exempt rule", commit.attempt());
                } else if (commit.stage() == 0 && new DroppedParts(history).surelyLacksAlarm(commit, device)) {
                    findings.add("a part on " + device + " was withheld, and no alarm says so", commit.attempt());
                }
            }
        }
    }

    private static boolean wasOvertaken(History history, Commit commit, String device) {
        ReplayedPlant plant = new ReplayedPlant(history);
        long releasedUs = releasedUs(history, commit, device);
        return history.scenario().site().interlocks().stream()
                .filter(interlock -> interlock.devices().contains(device) && !plant.isExempt(commit, interlock))
                .anyMatch(interlock -> history.commits().stream()
                        .anyMatch(other -> plant.isExempt(other, interlock)
                                && commands(other, interlock)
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

    private static boolean commands(Commit commit, Interlock interlock) {
        return commit.ops().stream()
                .anyMatch(op ->
                        op.writes() && interlock.terms().stream().anyMatch(term -> ReplayedPlant.names(term, op)));
    }
}
