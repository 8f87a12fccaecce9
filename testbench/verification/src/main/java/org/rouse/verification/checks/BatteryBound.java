package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Energy;
import org.rouse.record.Op;
import org.rouse.rules.Priority;
import org.rouse.site.Point;
import org.rouse.site.SiteDevice;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Part;
import org.rouse.verification.history.Times;

/**
 * The battery table, for every stretch between two of a device's energy lines. In days of its allowance:
 *
 * <pre>
 * none of its parts committed          a quarter in an hour
 * only those of rules on readings      two in an hour, and that quarter
 * any                                  three in an hour, and seven in a day
 * </pre>
 *
 * What a device spends on its own samples is its room's doing, and is left out of a stretch in which it took any.
 */
final class BatteryBound {
    private static final long MINUTE_US = 60 * Times.SECOND_US;
    private static final long HOUR_US = 60 * MINUTE_US;
    private static final long DAY_US = 24 * HOUR_US;
    /** Meters are read by timers, which run late. */
    private static final long LATE_US = 5 * Times.SECOND_US;

    /** Four seconds awake: the parts under way at a limit are still finished, on a busy channel too. */
    private static final double UNDER_WAY_UC = 24_000;
    /** An outage costs the same whatever the allowance, so a smaller one is held to the quarter of the default. */
    private static final double USUAL_DAY_UC = SiteDevice.DEFAULT_ALLOWANCE_UA * 86_400;

    private final History history;
    private final DeviceHistory device;
    private final boolean isUrgent;
    private final List<Long> commitsUs;
    private final List<Long> commandsUs;

    private BatteryBound(History history, DeviceHistory device, boolean isUrgent) {
        this.history = history;
        this.device = device;
        this.isUrgent = isUrgent;
        commitsUs = device.parts().stream()
                .map(part -> part.commit().decidedUs())
                .sorted()
                .toList();
        commandsUs = device.parts().stream()
                .map(Part::commit)
                .filter(commit -> !isOnReadings(history, commit))
                .map(Commit::decidedUs)
                .sorted()
                .toList();
    }

    static void check(History history, Findings findings) {
        Set<String> urgent = new HashSet<>();
        history.scenario().site().rules().stream()
                .filter(rule -> isUrgent(rule.priority()))
                .forEach(rule -> history.devicesOf(rule.lines()).forEach(device -> urgent.add(device.name())));
        boolean urgentClients =
                history.scenario().requests().stream().anyMatch(request -> isUrgent(request.priority()));
        Map<String, List<Energy>> meters = new LinkedHashMap<>();
        history.record().energy().forEach(line -> meters.computeIfAbsent(line.device(), name -> new ArrayList<>())
                .add(line));
        meters.forEach((name, lines) -> {
            DeviceHistory device = history.device(name);
            Energy last = lines.get(lines.size() - 1);
            if (device != null && last.extraUc() > last.allowanceUcADay() / 4) {
                new BatteryBound(history, device, urgentClients || urgent.contains(name)).check(lines, findings);
            }
        });
    }

    /** The devices that have spent enough on transactions for the table to have slowed their rules. */
    static Set<String> strained(History history) {
        Set<String> strained = new HashSet<>();
        for (Energy energy : history.record().energy()) {
            // The meters start at time 0, when a very small allowance may be partly spent.
            if (energy.extraUc() - energy.unavoidableUc() + UNDER_WAY_UC > 1.5 * energy.allowanceUcADay()) {
                strained.add(energy.device());
            }
        }
        return strained;
    }

    /**
     * For each device that has spent a twentieth of a day on transactions, how long the table may pace a rule that has failed
     * there: until a tenth of a day in each hour has paid for all that twice over.
     */
    static Map<String, Long> longestPacingUs(History history) {
        Map<String, Long> pacingUs = new HashMap<>();
        for (Energy energy : history.record().energy()) {
            double days = (energy.extraUc() - energy.unavoidableUc()) / energy.allowanceUcADay();
            if (days > 0.05) {
                pacingUs.put(energy.device(), (long) (20 * Math.min(days, 0.5) * HOUR_US));
            }
        }
        return pacingUs;
    }

    private static boolean isUrgent(Priority priority) {
        return priority == Priority.SAFETY || priority == Priority.MANUAL;
    }

    private static boolean isOnReadings(History history, Commit commit) {
        boolean readsASensor = false;
        for (Op op : commit.ops()) {
            DeviceHistory device = history.device(op.bag());
            if (op.verb() == Op.Verb.GET) {
                return false;
            }
            readsASensor |= device != null && device.role(op.tuple()) == Point.Role.SENSOR;
        }
        return commit.attempt().rule() != null && commit.attempt().follows() == null && readsASensor;
    }

    private void check(List<Energy> lines, Findings findings) {
        for (int to = 0; to < lines.size(); to++) {
            for (int from = to - 1; from >= -1; from--) {
                Energy since = from < 0 ? null : lines.get(from);
                Energy now = lines.get(to);
                long fromUs = since == null ? 0 : since.atUs();
                if (from < to - 1 && now.atUs() - fromUs > DAY_US + LATE_US) {
                    break;
                }
                double mostUc = mostUc(fromUs, now);
                double spentUc = spentUc(since, now, tookSamples(fromUs, now.atUs()));
                if (spentUc > mostUc) {
                    findings.add(
                            "%s spent %d uC in %s, and may spend %d"
                                    .formatted(
                                            device.name(),
                                            Math.round(spentUc),
                                            Times.text(now.atUs() - fromUs),
                                            Math.round(mostUc)),
                            since,
                            now);
                    return;
                }
            }
        }
    }

    private double mostUc(long fromUs, Energy now) {
        long spanUs = Math.max(1, now.atUs() - fromUs - LATE_US);
        double hours = Math.ceil((double) spanUs / HOUR_US);
        double dayUc = now.allowanceUcADay();
        double wasteUc = hours * Math.max(dayUc, USUAL_DAY_UC) / 4;
        long sinceUs = fromUs - TimeBounds.LOCK_US;
        long untilUs = now.atUs() + TimeBounds.LOCK_US;
        double allUc = Math.min(3 * hours, 7 * Math.ceil((double) spanUs / DAY_US)) * dayUc;
        double mostUc = !occurs(commitsUs, sinceUs, untilUs)
                ? wasteUc
                : occurs(commandsUs, sinceUs, untilUs) ? allUc : Math.min(allUc, 2 * hours * dayUc + wasteUc);
        // The table's own margins are too small for one exchange where the allowance is tiny.
        double marginUc =
                dayUc >= USUAL_DAY_UC ? 0 : UNDER_WAY_UC + wasteUc * (isUrgent || history.hadFaults() ? 1 : 0);
        // The level is in flash, so a wipe starts it afresh.
        return (1 + device.wipes().size()) * (mostUc + marginUc);
    }

    private boolean tookSamples(long fromUs, long toUs) {
        return device.spec().points().stream()
                .map(point -> device.samples(point.name()))
                .anyMatch(samples -> DeviceHistory.countUpTo(samples, toUs) > DeviceHistory.countUpTo(samples, fromUs));
    }

    private static double spentUc(@Nullable Energy since, Energy now, boolean apartFromItsOwn) {
        double spentUc = now.extraUc() - (apartFromItsOwn ? now.unavoidableUc() : 0);
        return since == null ? spentUc : spentUc - spentUc(null, since, apartFromItsOwn);
    }

    private static boolean occurs(List<Long> timesUs, long fromUs, long toUs) {
        return Times.countUpTo(timesUs, Long::longValue, toUs) > Times.countUpTo(timesUs, Long::longValue, fromUs);
    }
}
