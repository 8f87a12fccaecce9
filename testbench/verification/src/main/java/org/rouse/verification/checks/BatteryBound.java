package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.Energy;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.site.SiteDevice;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.LockSpan;
import org.rouse.verification.history.Times;

/**
 * The battery table, for every stretch between two of a device's energy lines. In days of its allowance:
 *
 * <pre>
 * none of its parts committed          a quarter in an hour
 * only those of rules on readings      two in an hour, and that quarter
 * any                                  three in an hour, and seven in a day
 * small rules on conditions add        what their commits account for, up to 14 in an hour and 49 in a day
 * small rules on events add            what their commits account for
 * </pre>
 *
 * Beyond the quarter, a commit accounts for no more than being awake from its beginning until it was acknowledged.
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
    /** One second awake: the exchange that reaches a limit is still finished. */
    private static final double LAST_EXCHANGE_UC = 6_000;

    private static final double AWAKE_UC_A_US = 0.006;
    private static final long ACKNOWLEDGED_US = 5 * Times.SECOND_US;

    private static final double USUAL_DAY_UC = SiteDevice.DEFAULT_ALLOWANCE_UA * 86_400;

    /** A rule on fewer devices is small. */
    private static final int WIDE = 16;

    private final DeviceHistory device;
    private final Map<String, String> rulesByTxn;
    private final List<Long> commitsUs;
    private final List<Long> commandsUs;
    private final List<CommittedPart> onConditions;
    private final List<CommittedPart> onEvents;

    private BatteryBound(History history, DeviceHistory device, Map<String, String> rulesByTxn) {
        this.rulesByTxn = rulesByTxn;
        this.device = device;
        commitsUs = times(any -> true);
        commandsUs = times(commit -> !isOnReadings(history, commit));
        onEvents = partsOfSmallRules(history, when -> takesFromADevice(history, when));
        onConditions = partsOfSmallRules(
                history,
                when -> !takesFromADevice(history, when)
                        && when.stream().allMatch(line -> line.variables().isEmpty()));
    }

    static void check(History history, Findings findings) {
        Map<String, List<Energy>> meters = new LinkedHashMap<>();
        history.record().energy().forEach(line -> meters.computeIfAbsent(line.device(), name -> new ArrayList<>())
                .add(line));
        Map<String, String> rulesByTxn = new HashMap<>();
        for (Commit commit : history.commits()) {
            Attempt.Stage follows = commit.attempt().follows();
            String rule = follows == null ? commit.attempt().rule() : rulesByTxn.get(follows.txn());
            if (rule != null) {
                rulesByTxn.put(commit.attempt().txn(), rule);
            }
        }
        meters.forEach((name, lines) -> {
            DeviceHistory device = history.device(name);
            Energy last = lines.get(lines.size() - 1);
            if (device != null && last.extraUc() > last.allowanceUcADay() / 4) {
                new BatteryBound(history, device, rulesByTxn).check(lines, findings);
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

    private static boolean isOnReadings(History history, Commit commit) {
        boolean readsASensor = false;
        for (RecordedOp op : commit.ops()) {
            DeviceHistory device = history.device(op.bag());
            if (op.verb() == RecordedOp.Verb.GET) {
                return false;
            }
            readsASensor |= device != null && device.role(op.tuple()) == Point.Role.SENSOR;
        }
        return commit.attempt().rule() != null && commit.attempt().follows() == null && readsASensor;
    }

    private List<CommittedPart> partsOfSmallRules(History history, Predicate<List<Line>> when) {
        return device.parts().stream()
                .filter(part -> isOfASmallRule(history, part.commit(), when))
                .toList();
    }

    /** Whether the commit is a firing, or a later stage, of a small rule whose {@code when} is like this. */
    private boolean isOfASmallRule(History history, Commit commit, Predicate<List<Line>> when) {
        List<Rule> versions = history.versionsOf(rulesByTxn.get(commit.attempt().txn()));
        return !versions.isEmpty()
                && versions.stream().allMatch(rule -> when.test(rule.when()))
                && commit.ops().stream()
                                .map(RecordedOp::bag)
                                .filter(bag -> history.device(bag) != null)
                                .distinct()
                                .count()
                        < WIDE;
    }

    private static boolean takesFromADevice(History history, List<Line> when) {
        return when.stream()
                .anyMatch(line ->
                        line instanceof Line.Seek seek && seek.is(Line.Verb.GET) && history.device(seek.bag()) != null);
    }

    private List<Long> times(Predicate<Commit> wanted) {
        return device.parts().stream()
                .map(CommittedPart::commit)
                .filter(wanted)
                .map(Commit::decidedUs)
                .sorted()
                .toList();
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
                // An outage costs the same whatever the allowance, so a small one cannot be held to its share of that.
                boolean small = now.allowanceUcADay() < USUAL_DAY_UC;
                double spentUc = spentUc(since, now, small || tookSamples(fromUs, now.atUs()));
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
        long sinceUs = fromUs - TimeBounds.LOCK_US;
        long untilUs = now.atUs() + TimeBounds.LOCK_US;
        // The table's own margins are too small for one exchange where the allowance is small.
        boolean small = dayUc < USUAL_DAY_UC;
        double days = Math.ceil((double) spanUs / DAY_US);
        double allUc = Math.min(3 * hours, 7 * days) * dayUc + (small ? LAST_EXCHANGE_UC : 0);
        double wasteUc = hours * dayUc / 4 + (small ? UNDER_WAY_UC : 0);
        double mostUc = !occurs(commitsUs, sinceUs, untilUs)
                ? wasteUc
                : occurs(commandsUs, sinceUs, untilUs) ? allUc : 2 * hours * dayUc + wasteUc;
        double tableUc = Math.min(mostUc, allUc)
                + Math.min(Math.min(14 * hours, 49 * days) * dayUc, workUc(onConditions, sinceUs, untilUs))
                + workUc(onEvents, sinceUs, untilUs);
        // The level is in flash, so a wipe starts it afresh.
        return (1 + device.wipes().size()) * Math.min(tableUc, wasteUc + workUc(device.parts(), sinceUs, untilUs));
    }

    /** One without a wake-up receiver is also kept attentive for a minute. */
    private double workUc(List<CommittedPart> parts, long fromUs, long toUs) {
        long afterUs = ACKNOWLEDGED_US + (device.spec().onDemand() ? 0 : MINUTE_US);
        double awakeUs = 0;
        for (CommittedPart part : parts) {
            long decidedUs = part.commit().decidedUs();
            if (decidedUs > fromUs && decidedUs <= toUs) {
                LockSpan lock = part.lock();
                long endUs = lock == null ? decidedUs : Math.max(decidedUs, lock.endUs(toUs));
                // A step of the leader's clock can put the beginning after the lock.
                long begunUs = Math.min(
                        part.commit().attempt().begunUs(),
                        lock == null ? decidedUs : lock.taken().atUs());
                awakeUs += (double) (endUs - begunUs + afterUs);
            }
        }
        return AWAKE_UC_A_US * awakeUs;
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
