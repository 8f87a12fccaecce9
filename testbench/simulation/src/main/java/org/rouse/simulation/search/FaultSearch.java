package org.rouse.simulation.search;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.Protocol;
import org.rouse.record.Attempt;
import org.rouse.record.RecordFolder;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.Simulation;
import org.rouse.simulation.soak.Soak;
import org.rouse.verification.checks.Check;
import org.rouse.verification.history.History;

/** Plays a seed's {@link Contention} once in peace, and then once for each {@link TargetedFaults} that its messages allow. */
public final class FaultSearch {
    /** These rest on the record's account of outages, which has no words for faults that are aimed at some messages alone. */
    private static final Set<Check> NOT_JUDGED = EnumSet.of(
            Check.ENOUGH_COMMITTED, Check.BATTERY_BOUND, Check.TRUE_HEALTH, Check.ACTION_BOUND, Check.SHOWN_IN_TIME);

    private final long seed;
    private final Contention workload;
    private final List<TargetedFaults> ambushes = new ArrayList<>(List.of(TargetedFaults.NONE));

    /** See {@link FaultTargeter}. */
    public enum Mode {
        DEPOSED,
        STORM,
        EACH;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private FaultSearch(Mode mode, long seed) {
        this.seed = seed;
        workload = new Contention(seed);
        FaultInjector idle = new FaultInjector(workload, TargetedFaults.NONE, line -> {});
        play(workload.scenario(0), idle);
        FaultTargeter possible = new FaultTargeter(idle.seen());
        ambushes.addAll(
                switch (mode) {
                    case DEPOSED -> possible.depositions();
                    case STORM -> possible.storms(new Dice(~seed));
                    case EACH -> possible.each();
                });
    }

    /** Stops at the seed's first run that fails. Each failure names its run. */
    public static Soak.Verdict run(Mode mode, long seed) {
        return Soak.caught(seed, () -> new FaultSearch(mode, seed).playAll());
    }

    /** Plays one run again, tells of each message and blow, and writes the scenario and the record to the folder. */
    public static Soak.Verdict replay(Mode mode, long seed, int run, Path out, Consumer<String> trace) {
        FaultSearch search = new FaultSearch(mode, seed);
        if (run < 0 || run >= search.ambushes.size()) {
            throw new IllegalArgumentException("seed " + seed + " has the runs 0 to " + (search.ambushes.size() - 1));
        }
        trace.accept(search.ambushes.get(run).toString());
        return search.judge(search.ambushes.get(run), out, trace);
    }

    private Soak.Verdict playAll() {
        long commits = 0;
        long aborts = 0;
        long faults = 0;
        List<String> failures = new ArrayList<>();
        for (int run = 0; run < ambushes.size() && failures.isEmpty(); run++) {
            Soak.Verdict verdict = judge(ambushes.get(run), null, line -> {});
            commits += verdict.commits();
            aborts += verdict.aborts();
            faults += verdict.faults();
            for (String failure : verdict.failures()) {
                failures.add("run " + run + ": " + failure);
            }
        }
        return new Soak.Verdict(seed, failures, commits, aborts, faults);
    }

    private Soak.Verdict judge(TargetedFaults targetedFaults, @Nullable Path out, Consumer<String> trace) {
        Scenario scenario = workload.scenario(targetedFaults.roomChangesUs());
        if (out != null) {
            ScenarioFolder.write(scenario, ScenarioFolder.inRecord(out));
        }
        return Soak.caught(seed, () -> {
            RunRecord record = play(scenario, new FaultInjector(workload, targetedFaults, trace));
            if (out != null) {
                RecordFolder.write(record, out);
            }
            History history = new History(scenario, record);
            List<String> failures = new ArrayList<>();
            for (Check check : EnumSet.complementOf(EnumSet.copyOf(NOT_JUDGED))) {
                check.run(history).violations().forEach(violation -> failures.add(violation.toString()));
            }
            failures.addAll(notConserved(record));
            return Soak.verdict(seed, failures, record);
        });
    }

    private RunRecord play(Scenario scenario, FaultInjector faultInjector) {
        return Simulation.run(
                scenario,
                Protocol.WAKE_AWARE,
                new Simulation.Economy(workload.logSizes(), true),
                progress -> {},
                faultInjector::begin);
    }

    /** Each token is in one bag at the end, and each counter shows its commits. */
    private List<String> notConserved(RunRecord record) {
        List<String> failures = new ArrayList<>();
        List<String> tokens = new ArrayList<>();
        for (RecordLine.Bag bag : record.bags()) {
            tokens.addAll(named("t", bag));
            long increments = record.transactions().stream()
                    .filter(Attempt::committed)
                    .flatMap(commit -> commit.ops().stream())
                    .filter(op -> op.verb() == RecordedOp.Verb.PUT
                            && op.bag().equals(bag.bag())
                            && isNamed("n", String.valueOf(op.tuple())))
                    .count();
            if (bag.bag().matches(".*/(count|panel)")
                    && !named("n", bag).equals(List.of("(\"n\", " + increments + ")"))) {
                failures.add("conservation: " + bag + " after " + increments + " increments");
            }
        }
        if (tokens.size() != Contention.TOKENS_A_BUILDING * workload.buildings().size()
                || Set.copyOf(tokens).size() != tokens.size()) {
            failures.add("conservation: the tokens are " + tokens);
        }
        return failures;
    }

    private static List<String> named(String name, RecordLine.Bag bag) {
        return bag.tuples().stream()
                .map(Object::toString)
                .filter(tuple -> isNamed(name, tuple))
                .toList();
    }

    private static boolean isNamed(String name, String tuple) {
        return tuple.startsWith("(\"" + name + "\"");
    }
}
