package org.rouse.verification.checks;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;
import org.rouse.scenario.Settings;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * A part shows as applied soon after its device has acted. The time starts afresh after an outage or a failover. The known bug
 * {@code applied-shown-late} is not judged: a radio whose frames collide, a cell with a crowd, and a path of over three hops.
 */
final class ShownInTime {
    private static final long BOUND_US = 5 * Times.SECOND_US;

    private static final int CROWD = 24;
    private static final int MOST_HOPS = 3;

    private ShownInTime() {}

    static void check(History history, Findings findings) {
        Map<CommittedPart, Long> shownUs = new HashMap<>();
        history.record()
                .extras(RecordLine.ShownApplied.class)
                .forEach(line -> shownUs.merge(history.part(line.txn(), line.device()), line.atUs(), Math::min));
        // Noting what is shown is optional in a record.
        if (shownUs.isEmpty() || !isJudged(history)) {
            return;
        }
        Spans failovers = history.outages()
                .disturbing(FaultLine.Target.COORDINATOR)
                .union(history.outages().disturbing(FaultLine.Target.GATEWAY));
        Set<String> crowded = cellsWithCrowds(history);
        DroppedParts dropped = new DroppedParts(history);
        for (DeviceHistory device : history.devices()) {
            if (crowded.contains(device.spec().cell())
                    || history.scenario().link(device.name()).hops() > MOST_HOPS) {
                continue;
            }
            Spans excused = failovers.union(history.outages().of(device));
            for (CommittedPart part : device.parts()) {
                if (!part.writes() || !part.applied() || part.lost() || part.cameTooLate()) {
                    continue;
                }
                long untilUs = shownUs.getOrDefault(part, dropped.has(part) ? rejoinedUs(part) : history.endUs());
                long lagUs = excused.longestGapUs(part.appliedUs(), untilUs);
                if (lagUs > BOUND_US + history.slackUs()) {
                    findings.add(
                            "a part still showed as pending " + Times.text(lagUs) + " after " + device.name()
                                    + " had acted",
                            part.commit().attempt());
                }
            }
        }
    }

    /** A part whose device was wiped before it could say that it had acted may show as dropped, from the device's next join. */
    private static long rejoinedUs(CommittedPart part) {
        return part.device().restores().stream()
                .filter(restore -> restore.number() > part.number())
                .mapToLong(DeviceLine::atUs)
                .min()
                .orElseThrow();
    }

    /** The record of real processes cannot tell a late part from a machine that was short of time for a second. */
    private static boolean isJudged(History history) {
        Settings.Radio radio = history.scenario().settings().radio();
        return history.isSimulated() && radio.access() == Settings.Access.QUEUE;
    }

    private static Set<String> cellsWithCrowds(History history) {
        Set<String> cells = new HashSet<>();
        for (Commit commit : history.commits()) {
            Map<String, Integer> parts = new HashMap<>();
            for (CommittedPart part : commit.parts()) {
                if (parts.merge(part.device().spec().cell(), 1, Integer::sum) == CROWD) {
                    cells.add(part.device().spec().cell());
                }
            }
        }
        return cells;
    }
}
