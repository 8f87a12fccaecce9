package org.rouse.simulation.soak;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.RecordFolder;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.simulation.Simulation;
import org.rouse.simulation.plant.PlantTrial;
import org.rouse.simulation.rooms.RoomTrial;
import org.rouse.simulation.sites.SiteTrial;
import org.rouse.verification.Verifier;
import org.rouse.verification.history.History;
import org.rouse.verification.report.Report;

/**
 * Plays and judges one seed. Most clusters are whole again moments after the last fault, so a seed is first played with
 * a short calm. If anything is still open at its end, it is played again with a longer one, and at last with one
 * that outlasts every time bound. An operator comes only if a {@code safety} stage still waits at the end of that.
 */
public final class Soak {
    private static final List<Duration> CALMS =
            List.of(Duration.ofSeconds(2), Duration.ofSeconds(12), Duration.ofSeconds(120));
    private static final int LONGEST = CALMS.size() - 1;
    private static final int ALWAYS_LONG_EVERY = 100;
    /** Odd, so that rough seeds meet every kind of radio. */
    private static final int ROUGH_EVERY = 41;

    private static final int STACK_LINES = 8;

    private Soak() {}

    /** What a seed did, and each promise that it broke. A failure's first word names its kind. */
    public record Verdict(
            long seed, List<String> failures, long commits, long aborts, long faults, StageVotes stageVotes) {
        public Verdict(long seed, List<String> failures, long commits, long aborts, long faults) {
            this(seed, failures, commits, aborts, faults, StageVotes.NONE);
        }

        public boolean passed() {
            return failures.isEmpty();
        }
    }

    public static boolean isRough(long seed) {
        return seed % ROUGH_EVERY == 0;
    }

    /** With a folder, it also writes the scenario, the record and its report there. */
    public static Verdict run(long seed, @Nullable Path out) {
        if (isRough(seed)) {
            return runRoughAsPlanned(seed, out);
        }
        return caught(seed, () -> run(seed, seed % ALWAYS_LONG_EVERY == 0 ? LONGEST : 0, false, out));
    }

    /** The same for the seed's {@link RoughTrial}. */
    public static Verdict runRough(long seed, @Nullable Path out) {
        return runRough(seed, out, false);
    }

    /** The same, but a rule that {@code rouse plan} refuses may be late. Every promise must hold beside it. */
    public static Verdict runRoughAsPlanned(long seed, @Nullable Path out) {
        return runRough(seed, out, true);
    }

    private static Verdict runRough(long seed, @Nullable Path out, boolean asPlanned) {
        return caught(seed, () -> {
            RoughTrial trial = RoughTrial.of(seed);
            Scenario scenario = trial.scenario();
            List<String> failures = new ArrayList<>();
            RunRecord record =
                    play(() -> scenario, () -> Simulation.runOnUsedFlash(scenario, campus -> {}), out, failures);
            failures.addAll(trial.doubts(
                    new History(scenario, record), rule -> !(asPlanned && RefusedRules.isRefused(rule, scenario))));
            failures.replaceAll(failure -> failure + "\n    in " + trial);
            return verdict(seed, failures, record);
        });
    }

    /** The same for the seed's {@link RoomTrial}. Its first failure ends with the room's story. */
    public static Verdict runRoom(long seed, @Nullable Path out) {
        return caught(seed, () -> {
            RoomTrial trial = new RoomTrial(seed);
            List<String> failures = new ArrayList<>();
            RunRecord record = play(trial::scenario, trial::play, out, failures);
            failures.addAll(trial.doubts(new History(trial.scenario(), record)));
            if (!failures.isEmpty()) {
                failures.set(0, failures.get(0).lines().findFirst().orElse("") + "\n    " + trial.tell(record));
            }
            return verdict(seed, failures, record);
        });
    }

    /** The same for the seed's {@link PlantTrial}. */
    public static Verdict runPlant(long seed, @Nullable Path out) {
        return caught(seed, () -> {
            PlantTrial trial = new PlantTrial(seed);
            List<String> failures = new ArrayList<>();
            return verdict(seed, failures, play(trial::scenario, trial::play, out, failures));
        });
    }

    /** The same for the seed's {@link SiteTrial}. */
    public static Verdict runSites(long seed, @Nullable Path out) {
        return caught(seed, () -> {
            Scenario scenario = new SiteTrial(seed).scenario();
            List<String> failures = new ArrayList<>();
            RunRecord record =
                    play(() -> scenario, () -> Simulation.runOnUsedFlash(scenario, campus -> {}), out, failures);
            failures.addAll(SiteTrial.doubts(new History(scenario, record)));
            return verdict(seed, failures, record);
        });
    }

    private static Verdict run(long seed, int calm, boolean isAttended, @Nullable Path out) {
        Trial trial = Trial.of(seed, CALMS.get(calm), isAttended);
        List<String> failures = new ArrayList<>();
        RunRecord record = play(trial::scenario, trial::play, out, failures);
        List<String> doubts = Recovery.doubts(trial.scenario().site(), record);
        if (calm == LONGEST) {
            List<String> owed = Recovery.bagsOwedASafetyPut(trial.scenario(), record);
            boolean onlyTheyAreBlocked = failures.stream().allMatch(failure -> owed.stream()
                    .anyMatch(bag -> failure.startsWith("no-bag-blocked: " + bag + " ")));
            if (!isAttended && onlyTheyAreBlocked && !doubts.isEmpty() && !owed.isEmpty()) {
                return run(seed, calm, true, out);
            }
            failures.addAll(doubts);
        } else if (failures.isEmpty() && !(doubts.isEmpty() && Verifier.isAtRest(trial.scenario(), record))) {
            return run(seed, calm + 1, false, out);
        }
        return verdict(seed, failures, record);
    }

    /** Adds the broken promises to {@code failures}. An operator may add to the scenario as it is played. */
    private static RunRecord play(
            Supplier<Scenario> played, Supplier<RunRecord> player, @Nullable Path out, List<String> failures) {
        RunRecord record;
        try {
            record = player.get();
        } finally {
            if (out != null) {
                ScenarioFolder.write(played.get(), ScenarioFolder.inRecord(out));
            }
        }
        Scenario scenario = played.get();
        Report report = Verifier.verify(scenario, record);
        if (out != null) {
            RecordFolder.write(record, out);
            report.write(out);
        }
        report.violations().forEach(violation -> failures.add(violation.toString()));
        return record;
    }

    public static Verdict verdict(long seed, List<String> failures, RunRecord record) {
        long commits = record.transactions().stream().filter(Attempt::committed).count();
        long faults = record.faults().stream().filter(fault -> !fault.healed()).count();
        return new Verdict(
                seed, failures, commits, record.transactions().size() - commits, faults, StageVotes.of(record));
    }

    /** What is thrown counts as a failure. */
    public static Verdict caught(long seed, Supplier<Verdict> judge) {
        try {
            return judge.get();
        } catch (RuntimeException | AssertionError | StackOverflowError thrown) {
            return new Verdict(seed, List.of(describe(thrown)), 0, 0, 0);
        }
    }

    private static String describe(Throwable thrown) {
        Throwable cause = thrown;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        StringBuilder text = new StringBuilder("crash: " + thrown.getMessage());
        Arrays.stream(cause.getStackTrace()).limit(STACK_LINES).forEach(frame -> text.append("\n    at " + frame));
        return text.toString();
    }
}
