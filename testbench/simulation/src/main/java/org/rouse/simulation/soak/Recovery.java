package org.rouse.simulation.soak;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Answer;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.Outcome;
import org.rouse.record.RunRecord;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.scenario.Request;
import org.rouse.site.Device;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.StoreBag;

/** What is demanded once the faults are over, beyond the promises that hold at all times. */
final class Recovery {
    private static final List<Integer> ROUNDS_AT_S = List.of(0, 10, 30, 50, 70, 100);
    private static final Duration PROBE_DEADLINE = Duration.ofSeconds(15);
    private static final long STARVING_US = 60_000_000;
    private static final int STARVING_ATTEMPTS = 3;

    private static final double DEAF_DAYS = 1.9;

    /** A device that loses power charges itself for what it may have spent and not yet written down. */
    private static final double BOOT_UC = 2_400;

    private Recovery() {}

    /** Rounds of one transaction for each device and each store bag. It can always be met, and a device must lock for it. */
    static List<Request> probes(Site site, Duration healed, Duration calm) {
        List<Request> probes = new ArrayList<>();
        for (int round = 0; round < ROUNDS_AT_S.size() && ROUNDS_AT_S.get(round) < calm.toSeconds(); round++) {
            long atUs = healed.plusSeconds(ROUNDS_AT_S.get(round)).toNanos() / 1000;
            for (Device device : site.devices()) {
                Point point = device.points().get(0);
                String line = point.role() == Point.Role.ACTUATOR ? "put %s (\"%s\", 3)" : "none %s (\"%s\", -1)";
                probes.add(new Request(
                        atUs,
                        keyPrefix(device.name()) + round,
                        PROBE_DEADLINE,
                        Priority.NORMAL,
                        line.formatted(device.name(), point.name())));
            }
            for (StoreBag bag : site.bags()) {
                probes.add(new Request(
                        atUs,
                        keyPrefix(bag.name()) + round,
                        PROBE_DEADLINE,
                        Priority.NORMAL,
                        "none " + bag.name() + " (\"probe\")"));
            }
        }
        return probes;
    }

    /** What has not come right by the end of the record. */
    static List<String> doubts(Site site, RunRecord record) {
        List<String> doubts = new ArrayList<>();
        for (Device device : site.devices()) {
            List<Answer> answers = record.answers().stream()
                    .filter(answer -> answer.key().startsWith(keyPrefix(device.name())))
                    .toList();
            if (answers.stream()
                    .noneMatch(answer -> answer.outcome() == Outcome.COMMITTED || isSpent(answer, device, record))) {
                doubts.add("no-progress: no probe of " + device.name() + " committed: "
                        + answers.stream()
                                .map(answer -> answer.outcome() + " " + answer.reason())
                                .toList());
            }
        }
        for (StoreBag bag : site.bags()) {
            if (record.answers().stream()
                    .noneMatch(answer ->
                            answer.key().startsWith(keyPrefix(bag.name())) && answer.outcome() == Outcome.COMMITTED)) {
                doubts.add("no-progress: no probe of " + bag.name() + " committed");
            }
        }
        record.answers().stream()
                .filter(answer -> answer.outcome() == Outcome.UNANSWERED)
                .forEach(answer -> doubts.add("no-progress: the key " + answer.key() + " got no outcome"));
        site.rules().stream()
                .filter(rule -> starves(rule, site, record))
                .forEach(rule ->
                        doubts.add("starved: " + rule.name() + " kept running out of time long after the last fault"));
        return doubts;
    }

    /** Its last attempts, all in the calm, failed for want of a turn or of a device that has charge to spare. */
    private static boolean starves(Rule rule, Site site, RunRecord record) {
        List<Attempt> late = record.transactions().stream()
                .filter(attempt -> rule.name().equals(attempt.rule()))
                .filter(attempt -> attempt.decidedUs() > record.run().endUs() - STARVING_US)
                .toList();
        return late.size() >= STARVING_ATTEMPTS
                && late.stream()
                        .allMatch(attempt -> "deadline".equals(attempt.reason())
                                || ("unreachable".equals(attempt.reason()) && !isFrugal(site, attempt.bag())));
    }

    private static boolean isFrugal(Site site, @Nullable String bag) {
        Device device = bag == null ? null : site.device(bag);
        return device != null && device.allowanceUa() < 1;
    }

    /**
     * The record's meters start at time 0, when a very small bucket may be empty already. A device that has used up its
     * overdraft too is deaf to wake calls, and looks unreachable.
     */
    private static boolean isSpent(Answer answer, Device device, RunRecord record) {
        double days = record.energy().stream()
                .filter(energy -> energy.device().equals(device.name()))
                .mapToDouble(energy -> energy.extraUc() / energy.allowanceUcADay())
                .max()
                .orElse(0);
        return "budget".equals(answer.reason())
                ? days > 0.5 || device.allowanceUa() < 1
                : "unreachable".equals(answer.reason()) && mayBeDeaf(device.allowanceUa(), days, boots(device, record));
    }

    /** Even from a bucket that was empty at time 0, it takes the whole overdraft. */
    static boolean mayBeDeaf(double allowanceUa, double spentDays, long boots) {
        double bootDays = boots * BOOT_UC / (allowanceUa * Duration.ofDays(1).toSeconds());
        return spentDays > 1 && spentDays + bootDays > DEAF_DAYS;
    }

    private static long boots(Device device, RunRecord record) {
        return record.devices().stream()
                .filter(line -> line.event() == DeviceLine.Event.BOOT && line.atUs() >= 0)
                .filter(line -> line.device().equals(device.name()))
                .count();
    }

    private static String keyPrefix(String bag) {
        return "probe:" + bag + ":";
    }
}
