package org.rouse.launch.run;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.Protocol;
import org.rouse.launch.fleet.Fleet;
import org.rouse.launch.fleet.RunClock;
import org.rouse.launch.fleet.Slot;
import org.rouse.launch.proto.Briefing;
import org.rouse.launch.proto.Interest;
import org.rouse.launch.proto.LockChanged;
import org.rouse.launch.proto.Order;
import org.rouse.launch.proto.Report;
import org.rouse.launch.proto.RuleDecided;
import org.rouse.node.Threads;
import org.rouse.platform.Loop;
import org.rouse.record.FileRecorder;
import org.rouse.record.NodeUsage;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.simulation.play.Play;
import org.rouse.simulation.play.Progress;
import org.rouse.site.SiteDevice;
import org.rouse.verification.Verifier;
import org.rouse.verification.history.Times;

/** Plays a scenario in real time on a fleet of processes, which write the parts of its record. */
public final class Runner implements Fleet.Listener {
    private static final Duration BEYOND_DURATION = Duration.ofMinutes(30);
    private static final long PROGRESS_GAP_US = 4_000_000;
    private static final Duration START_ALLOWANCE = Duration.ofSeconds(30);

    private final Scenario scenario;
    private final Fleet fleet;
    private final Loop loop;
    private final Loop meterLoop;
    private @Nullable Play play;
    private long quietUntilUs = Long.MIN_VALUE;

    private Runner(Scenario scenario, Fleet fleet, Threads threads) {
        this.scenario = scenario;
        this.fleet = fleet;
        loop = threads.loop("play");
        meterLoop = threads.loop("meter");
    }

    /** Writes the record and its report to {@code out}. Nothing is running when it returns or throws. */
    public static org.rouse.verification.report.Report run(
            Path scenarioFolder, Path out, Protocol protocol, Consumer<String> progress)
            throws IOException, InterruptedException {
        Scenario scenario = ScenarioFolder.load(scenarioFolder);
        OutFolder folder = new OutFolder(out);
        folder.clearEarlierRun();
        ScenarioFolder.copy(scenarioFolder, out);
        record(scenario, folder, protocol, progress);
        progress.accept("merging and checking the record");
        var report = Verifier.verifyFolder(out);
        if (report.passed()) {
            folder.deleteParts();
        }
        return report;
    }

    private static void record(Scenario scenario, OutFolder folder, Protocol protocol, Consumer<String> progress)
            throws IOException, InterruptedException {
        Path out = folder.path();
        Instant start = scenario.settings().start();
        // Time 0 must wait for the scenario's start only if something can see the time.
        boolean waits = scenario.readsClock();
        Duration allowance =
                START_ALLOWANCE.plusMillis(scenario.site().devices().size() / 2);
        long offsetUs = RunClock.offsetUs(waits ? start.minus(allowance) : start);
        long startUs = ChronoUnit.MICROS.between(Instant.EPOCH, start);
        Briefing briefing = Briefing.newBuilder()
                .setScenarioFolder(ScenarioFolder.inRecord(out).toAbsolutePath().toString())
                .setRecordFolder(out.toAbsolutePath().toString())
                .setClockOffsetUs(offsetUs)
                .setProtocol(protocol.name())
                .setInterest(interest(scenario))
                .build();
        try (Fleet fleet = new Fleet(scenario, out);
                Recorder recorder = FileRecorder.open(out, "runner");
                Threads threads = new Threads(loop -> new RunClock(loop, offsetUs))) {
            Runner runner = new Runner(scenario, fleet, threads);
            fleet.start(briefing, folder.logs(), runner, progress);
            RecordLine.Run run = runner.play(recorder, Play.Label.of("run", protocol), waits ? startUs : 0, progress);
            if (waits && run.zeroUs() - startUs > 1_000_000) {
                progress.accept("the cluster was slow to start, so its clock ran "
                        + (run.zeroUs() - startUs) / 1_000_000 + " s ahead of the scenario's");
            }
        }
    }

    @Override
    public void heard(Slot from, Report news) {
        loop.execute(() -> {
            LockChanged lock = news.getLock();
            RuleDecided decided = news.getDecided();
            if (play != null && news.hasLock()) {
                play.lockChanged(lock.getDevice(), lock.getNumber(), lock.getHeld());
            } else if (play != null && news.hasDecided()) {
                play.decided(decided.getRule(), decided.getCommitted(), decided.getProposedUs());
            }
            if (news.hasDecided()) {
                from.tell(Order.newBuilder().setCarryOn(true));
            }
        });
    }

    @Override
    public void died(Slot slot, int exitCode) {
        fleet.fail(slot, exitCode);
    }

    private RecordLine.Run play(Recorder recorder, Play.Label label, long earliestZeroUs, Consumer<String> progress)
            throws IOException, InterruptedException {
        ProcessCluster cluster = new ProcessCluster(fleet);
        CompletableFuture<List<NodeUsage>> usage = cluster.zeroWallUs().thenCompose(this::measureAfterWarmup);
        CompletableFuture<RecordLine.Run> played = CompletableFuture.completedFuture(earliestZeroUs)
                .thenComposeAsync(
                        zeroUs -> {
                            if (!scenario.settings().faults().isEmpty()) {
                                cluster.followLeaders(loop);
                            }
                            play = new Play(loop, scenario, cluster, recorder, label, step -> show(step, progress));
                            return play.start(zeroUs);
                        },
                        loop::execute);
        RecordLine.Run run =
                fleet.await(played, scenario.settings().duration().plus(BEYOND_DURATION), "finish the scenario");
        fleet.await(usage, BEYOND_DURATION, "tell what it used").forEach(recorder::write);
        return run;
    }

    private CompletableFuture<List<NodeUsage>> measureAfterWarmup(long zeroWallUs) {
        return new UsageMeter(meterLoop, fleet)
                .measure(
                        zeroWallUs + Times.micros(scenario.settings().warmup()),
                        zeroWallUs + Times.micros(scenario.settings().duration()));
    }

    private void show(Progress step, Consumer<String> progress) {
        if (loop.nowUs() >= quietUntilUs) {
            quietUntilUs = loop.nowUs() + PROGRESS_GAP_US;
            progress.accept(step.toString());
        }
    }

    private static Interest interest(Scenario scenario) {
        Interest.Builder interest = Interest.newBuilder();
        for (Fault fault : scenario.settings().faults()) {
            if (fault.trigger() instanceof Fault.Locked locked) {
                interest.addRules(locked.rule());
            } else if (fault.trigger() instanceof Fault.Decided decided) {
                interest.addRules(decided.rule());
            }
        }
        Set<String> rules = Set.copyOf(interest.getRulesList());
        List<String> devices = scenario.site().rules().stream()
                .filter(rule -> rules.contains(rule.name()))
                .flatMap(rule -> scenario.site().devicesOf(rule).stream())
                .map(SiteDevice::name)
                .distinct()
                .toList();
        return interest.addAllDevices(devices).build();
    }
}
