package org.rouse.simulation;

import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.rouse.gateway.Protocol;
import org.rouse.gateway.scheduler.Tuning;
import org.rouse.hardware.MemoryFlash;
import org.rouse.hardware.UsedFlash;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.platform.VirtualClock;
import org.rouse.record.MemoryRecorder;
import org.rouse.record.RecordFolder;
import org.rouse.record.RecordMerge;
import org.rouse.record.RunRecord;
import org.rouse.replication.LogSizes;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.simulation.play.Play;
import org.rouse.simulation.play.Progress;
import org.rouse.verification.Verifier;
import org.rouse.verification.report.Report;

/** Plays a scenario on the real protocol code in the calling thread, on a virtual clock. One seed gives one record. */
public final class Simulation {
    /** Summed over all replicas. One seed whose rules run away must not take the heap from a whole sweep. */
    private static final long MOST_HASTY_DECISIONS = 300_000;

    private static final long STEP_US = 50_000;
    private static final long STARTING_PATIENCE_US = 60_000_000;
    private static final long REHEARSAL_MARGIN_US = 3_000_000;

    private final Scenario scenario;
    private final VirtualClock clock;
    private final MemoryRecorder recorder = new MemoryRecorder();
    private final SimulatedCampus campus;
    private final Play play;
    private long decisionsLeft;

    private Simulation(
            Scenario scenario, Protocol protocol, Economy economy, Consumer<Progress> progress, long firstWallUs) {
        this.scenario = scenario;
        this.clock = new VirtualClock(firstWallUs);
        this.campus = new SimulatedCampus(
                clock,
                scenario,
                protocol,
                economy.logSizes(),
                recorder,
                this::lockChanged,
                this::decided,
                Map.of(),
                id -> economy.usedFlash() ? UsedFlash.of(scenario.settings().seed() ^ id) : new MemoryFlash());
        this.play = new Play(clock, scenario, campus, recorder, Play.Label.of("sim", protocol), progress);
        decisionsLeft = economy.hasty() ? MOST_HASTY_DECISIONS : Long.MAX_VALUE;
        if (economy.hasty()) {
            play.hasten();
            campus.compareReplicas();
        }
    }

    /**
     * How a test gets much from a short run.
     *
     * @param logSizes small ones make it meet snapshots and new log segments
     * @param hasty see {@link Play#hasten}. Such a run is small, so its replicas are also compared whole.
     * @param usedFlash makes devices meet checkpoints and erases
     */
    public record Economy(LogSizes logSizes, boolean hasty, boolean usedFlash) {
        public Economy(LogSizes logSizes, boolean hasty) {
            this(logSizes, hasty, false);
        }
    }

    /** As {@link #run(Scenario, Protocol, Consumer, Consumer)}, on devices whose flash has been used. */
    public static RunRecord runOnUsedFlash(Scenario scenario, Consumer<SimulatedCampus> atZero) {
        return run(scenario, Protocol.WAKE_AWARE, new Economy(LogSizes.DEFAULT, false, true), progress -> {}, atZero);
    }

    /** Plays a scenario folder, with its own seed unless one is given, and writes the record and its report. */
    public static Report run(
            Path scenarioFolder, Path out, OptionalLong seed, Protocol protocol, Consumer<Progress> progress) {
        Scenario scenario = ScenarioFolder.load(scenarioFolder);
        if (seed.isPresent()) {
            scenario = scenario.withSettings(scenario.settings().withSeed(seed.getAsLong()));
        }
        ScenarioFolder.copy(scenarioFolder, out);
        RunRecord record = run(scenario, protocol, progress, campus -> {});
        RecordFolder.write(record, out);
        Report report = Verifier.verify(scenario, record);
        report.write(out);
        return report;
    }

    /** Touches no file. */
    public static RunRecord run(Scenario scenario, Protocol protocol) {
        return run(scenario, protocol, progress -> {}, campus -> {});
    }

    /**
     * Touches no file. Whatever the protocol code throws comes out as an {@link IllegalStateException} that names the
     * seed and the moment.
     *
     * @param atZero is called at time 0, and may schedule faults that a scenario cannot express
     */
    public static RunRecord run(
            Scenario scenario, Protocol protocol, Consumer<Progress> progress, Consumer<SimulatedCampus> atZero) {
        return run(scenario, protocol, new Economy(LogSizes.DEFAULT, false), progress, atZero);
    }

    public static RunRecord run(
            Scenario scenario,
            Protocol protocol,
            Economy economy,
            Consumer<Progress> progress,
            Consumer<SimulatedCampus> atZero) {
        long startWallUs =
                ChronoUnit.MICROS.between(Instant.EPOCH, scenario.settings().start());
        long leadUs = 0;
        // Time 0 must fall on the scenario's start, and a clock that jumped there would upset `when for`. So, where
        // anything reads the clock, a rehearsal measures how much earlier to begin.
        if (scenario.readsClock()) {
            Simulation rehearsal = new Simulation(scenario, protocol, economy, unseen -> {}, startWallUs);
            CompletableFuture<?> unused = rehearsal.startUp(0);
            leadUs = rehearsal.clock.nowUs() + REHEARSAL_MARGIN_US;
        }
        Simulation simulation = new Simulation(scenario, protocol, economy, progress, startWallUs - leadUs);
        return simulation.play(startWallUs, atZero);
    }

    /** With other constants for the radio scheduler, on a scenario that reads no clock. */
    public static RunRecord run(Scenario scenario, Tuning tuning) {
        Simulation simulation =
                new Simulation(scenario, Protocol.WAKE_AWARE, new Economy(LogSizes.DEFAULT, false), progress -> {}, 0);
        simulation.campus.tune(tuning);
        return simulation.play(0, campus -> {});
    }

    private RunRecord play(long startWallUs, Consumer<SimulatedCampus> atZero) {
        CompletableFuture<?> finished = startUp(startWallUs);
        clock.after(campus.zeroWallUs().join() - clock.wallUs(), () -> atZero.accept(campus));
        advanceUntil(finished);
        rethrow(finished);
        return RecordMerge.merge(List.of(recorder.lines()));
    }

    /** Runs until time 0 has been chosen, and returns the end of the play. */
    private CompletableFuture<?> startUp(long earliestZeroWallUs) {
        campus.startCoordinators();
        insist("the site could not be applied", () -> campus.client().apply(scenario.siteFiles()), applied -> true);
        campus.startGateways();
        insist("some cell has no gateway", campus::shards, shards -> shards.stream()
                .allMatch(shard -> shard.getCellsServed() == shard.getCells()));
        campus.powerDevicesOn();
        CompletableFuture<?> finished = play.start(earliestZeroWallUs);
        advanceUntil(CompletableFuture.anyOf(campus.zeroWallUs(), finished));
        rethrow(finished);
        return finished;
    }

    private <T> void insist(String otherwise, Supplier<CompletableFuture<T>> ask, Predicate<T> enough) {
        long untilUs = clock.nowUs() + STARTING_PATIENCE_US;
        String lastFailure = "";
        while (clock.nowUs() < untilUs) {
            CompletableFuture<T> answer = ask.get();
            do {
                step();
            } while (!answer.isDone() && clock.nowUs() < untilUs);
            try {
                if (answer.isDone() && enough.test(answer.join())) {
                    return;
                }
            } catch (CompletionException failure) {
                lastFailure = ": " + failure.getCause();
            }
        }
        throw new IllegalStateException(where() + otherwise + " within a minute" + lastFailure);
    }

    private void advanceUntil(CompletableFuture<?> event) {
        while (!event.isDone()) {
            step();
        }
    }

    private void step() {
        try {
            clock.advance(STEP_US);
        } catch (RuntimeException failure) {
            throw new IllegalStateException(where() + failure, failure);
        }
    }

    private void rethrow(CompletableFuture<?> finished) {
        try {
            finished.getNow(null);
        } catch (CompletionException failure) {
            throw new IllegalStateException(where() + failure.getCause(), failure.getCause());
        }
    }

    private String where() {
        String moment = campus.zeroWallUs().isDone()
                ? "at " + (clock.wallUs() - campus.zeroWallUs().join()) / 1000 + " ms"
                : "before time 0";
        return "seed " + scenario.settings().seed() + ", " + moment + ": ";
    }

    private void lockChanged(String device, long number, boolean held) {
        play.lockChanged(device, number, held);
    }

    private void decided(Decision decision) {
        if (--decisionsLeft < 0) {
            throw new IllegalStateException("rules fire without end, such as " + decision.getRule());
        }
        if (decision.hasRule()) {
            play.decided(decision.getRule(), decision.getOutcome() == Outcome.COMMITTED, decision.getProposedUs());
        }
    }
}
