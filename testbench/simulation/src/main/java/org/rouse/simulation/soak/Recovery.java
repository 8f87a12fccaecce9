package org.rouse.simulation.soak;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.ClientAnswer;
import org.rouse.record.Energy;
import org.rouse.record.Outcome;
import org.rouse.record.RecordedOp;
import org.rouse.record.RunRecord;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.scenario.Request;
import org.rouse.scenario.Scenario;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.simulation.plant.PlantTrial;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.StoreBag;
import org.rouse.tuples.BatteryBudget;

/** What is demanded once the faults are over, beyond the promises that hold at all times. */
final class Recovery {
    private static final List<Integer> ROUNDS_AT_S = List.of(0, 10, 30, 50, 70, 100);
    private static final Duration PROBE_DEADLINE = Duration.ofSeconds(15);
    private static final String PROBE = "probe:";
    private static final int OPERATOR_EVERY_S = 15;
    private static final long STARVING_US = 60_000_000;
    private static final int STARVING_ATTEMPTS = 3;

    /** What a device may have spent before the meters start, on the rules that fire at install. */
    private static final double BEFORE_ZERO_UC = 12_000;

    private Recovery() {}

    /** Rounds of one transaction for each device and each store bag. It can always be met, and a device must lock for it. */
    static List<Request> probes(Site site, Duration healed, Duration calm) {
        List<Request> probes = new ArrayList<>();
        for (int round = 0; round < ROUNDS_AT_S.size() && ROUNDS_AT_S.get(round) < calm.toSeconds(); round++) {
            long atUs = healed.plusSeconds(ROUNDS_AT_S.get(round)).toNanos() / 1000;
            for (SiteDevice device : site.devices()) {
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

    /**
     * The operator, for whom the stages after a dropped part wait, and with them each lesser put to a point that a {@code safety} stage
     * owes. Call at time 0.
     */
    static void acknowledgeDropped(SimulatedCampus campus, Site site, Duration healed, Duration calm) {
        List<String> buildings = site.devices().stream()
                .map(device -> Names.building(device.name()))
                .distinct()
                .toList();
        for (long atS = OPERATOR_EVERY_S; atS < calm.toSeconds(); atS += OPERATOR_EVERY_S) {
            campus.loop()
                    .after(
                            healed.plusSeconds(atS).toNanos() / 1000,
                            () -> buildings.forEach(building -> PlantTrial.acknowledge(campus, building)));
        }
    }

    /** The bags where a {@code safety} commit's put after {@code then} has been neither carried out nor superseded. */
    static List<String> bagsOwedASafetyPut(Scenario scenario, RunRecord record) {
        return record.transactions().stream()
                .filter(attempt -> attempt.committed() && isSafety(scenario, attempt))
                .flatMap(origin -> origin.ops().stream()
                        .filter(op -> op.stage() > 0 && op.verb() == RecordedOp.Verb.PUT)
                        .filter(op -> !isOver(new Attempt.Stage(origin.txn(), op.stage()), op.bag(), record)))
                .map(RecordedOp::bag)
                .toList();
    }

    private static boolean isSafety(Scenario scenario, Attempt attempt) {
        return scenario.site().rules().stream()
                        .anyMatch(rule -> rule.priority() == Priority.SAFETY
                                && rule.name().equals(attempt.rule()))
                || scenario.requests().stream()
                        .anyMatch(request -> request.priority() == Priority.SAFETY
                                && request.key().equals(attempt.key()));
    }

    private static boolean isOver(Attempt.Stage stage, String bag, RunRecord record) {
        return record.transactions().stream()
                .filter(attempt -> stage.equals(attempt.follows()))
                .anyMatch(attempt -> attempt.committed()
                        ? attempt.ops().stream().anyMatch(op -> op.bag().equals(bag))
                        : "superseded".equals(attempt.reason()) && bag.equals(attempt.bag()));
    }

    /** What has not come right by the end of the record. */
    static List<String> doubts(Site site, RunRecord record) {
        List<String> doubts = new ArrayList<>();
        for (SiteDevice device : site.devices()) {
            List<ClientAnswer> answers = record.answers().stream()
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
                .filter(rule -> keepsFailing(rule, record, attempt -> starved(attempt, record.energy())))
                .forEach(rule ->
                        doubts.add("starved: " + rule.name() + " kept running out of time long after the last fault"));
        site.rules().stream()
                .filter(rule -> keepsFailing(rule, record, attempt -> heldBack(attempt, record.energy())))
                .forEach(rule -> doubts.add(
                        "held-back: " + rule.name() + " still waited for its breaker long after the last fault"));
        return doubts;
    }

    /** Whether the rule's last attempts, all in the calm, failed in such a way. */
    private static boolean keepsFailing(Rule rule, RunRecord record, Predicate<Attempt> way) {
        List<Attempt> late = record.transactions().stream()
                .filter(attempt -> rule.name().equals(attempt.rule()))
                .filter(attempt -> attempt.decidedUs() > record.run().endUs() - STARVING_US)
                .toList();
        return late.size() >= STARVING_ATTEMPTS && late.stream().allMatch(way);
    }

    /** It lacked a turn, or a device that has charge to spare. */
    static boolean starved(Attempt attempt, List<Energy> meters) {
        return "deadline".equals(attempt.reason())
                || ("unreachable".equals(attempt.reason()) && !shows(meters, attempt.bag(), Recovery::isSpent));
    }

    /** It was turned away for a battery on which the table would allow another round. */
    static boolean heldBack(Attempt attempt, List<Energy> meters) {
        return "budget".equals(attempt.reason())
                && !shows(meters, attempt.bag(), meter -> hasSpent(meter, BatteryBudget.WASTE_AN_HOUR));
    }

    private static boolean shows(List<Energy> meters, @Nullable String device, Predicate<Energy> state) {
        return meters.stream().anyMatch(meter -> meter.device().equals(device) && state.test(meter));
    }

    /** A device that is deaf to wake calls looks unreachable. */
    private static boolean isSpent(ClientAnswer answer, SiteDevice device, RunRecord record) {
        boolean spent = shows(record.energy(), device.name(), Recovery::isSpent);
        return spent && ("budget".equals(answer.reason()) || "unreachable".equals(answer.reason()));
    }

    /** Only transactions can use up a ration. Boots and outages are no excuse. */
    static boolean isSpent(Energy energy) {
        return energy.extraUc() - energy.unavoidableUc() + energy.earlierUc()
                > BatteryBudget.SPENT * energy.allowanceUcADay();
    }

    private static boolean hasSpent(Energy energy, double days) {
        return energy.extraUc() - energy.unavoidableUc() + BEFORE_ZERO_UC > days * energy.allowanceUcADay();
    }

    static boolean isProbe(Request request) {
        return request.key().startsWith(PROBE);
    }

    private static String keyPrefix(String bag) {
        return PROBE + bag + ":";
    }
}
