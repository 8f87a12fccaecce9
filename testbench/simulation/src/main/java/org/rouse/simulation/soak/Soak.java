package org.rouse.simulation.soak;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.RecordFolder;
import org.rouse.record.RunRecord;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.verification.Verifier;
import org.rouse.verification.report.Report;

/**
 * Plays and judges one seed. Most clusters are whole again moments after the last fault, so a seed is first played with
 * a short calm. If anything is still open at its end, it is played again with a longer one, and at last with one
 * that outlasts every time bound.
 */
public final class Soak {
    private static final List<Duration> CALMS =
            List.of(Duration.ofSeconds(2), Duration.ofSeconds(12), Duration.ofSeconds(120));
    private static final int LONGEST = CALMS.size() - 1;
    private static final int ALWAYS_LONG_EVERY = 100;
    private static final int STACK_LINES = 8;

    private Soak() {}

    /** What a seed did, and each promise that it broke. A failure's first word names its kind. */
    public record Verdict(long seed, List<String> failures, long commits, long aborts, long faults) {
        public boolean passed() {
            return failures.isEmpty();
        }
    }

    /** With a folder, it also writes the scenario, the record and its report there. */
    public static Verdict run(long seed, @Nullable Path out) {
        try {
            return run(seed, seed % ALWAYS_LONG_EVERY == 0 ? LONGEST : 0, out);
        } catch (RuntimeException | AssertionError | StackOverflowError thrown) {
            return new Verdict(seed, List.of(describe(thrown)), 0, 0, 0);
        }
    }

    private static Verdict run(long seed, int calm, @Nullable Path out) {
        Trial trial = Trial.of(seed, CALMS.get(calm));
        if (out != null) {
            ScenarioFolder.write(trial.scenario(), ScenarioFolder.inRecord(out));
        }
        RunRecord record = trial.play();
        Report report = Verifier.verify(trial.scenario(), record);
        if (out != null) {
            RecordFolder.write(record, out);
            report.write(out);
        }
        List<String> failures = new ArrayList<>();
        report.violations().forEach(violation -> failures.add(violation.toString()));
        List<String> doubts = Recovery.doubts(trial.scenario().site(), record);
        if (calm == LONGEST) {
            failures.addAll(doubts);
        } else if (failures.isEmpty() && !(doubts.isEmpty() && Verifier.isAtRest(trial.scenario(), record))) {
            return run(seed, calm + 1, out);
        }
        long commits = record.transactions().stream().filter(Attempt::committed).count();
        long faults = record.faults().stream().filter(fault -> !fault.healed()).count();
        return new Verdict(seed, failures, commits, record.transactions().size() - commits, faults);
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
