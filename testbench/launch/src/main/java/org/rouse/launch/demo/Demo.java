package org.rouse.launch.demo;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.Protocol;
import org.rouse.launch.fleet.Fleet;
import org.rouse.launch.fleet.Layouts;
import org.rouse.launch.fleet.RunClock;
import org.rouse.launch.fleet.Slot;
import org.rouse.launch.proto.Briefing;
import org.rouse.launch.proto.Job;
import org.rouse.launch.proto.Order;
import org.rouse.launch.proto.Reading;
import org.rouse.launch.proto.Report;
import org.rouse.messages.proto.ValueData;
import org.rouse.network.Credentials;
import org.rouse.node.Threads;
import org.rouse.platform.Loop;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;

/** Runs the demo campus, raises the CO2 in one lab after another, and tells what follows. */
public final class Demo implements Fleet.Listener {
    static final long STEP_US = 2_500_000;
    private static final long RESTART_US = 10_000_000;
    private static final List<Integer> PPM = List.of(850, 1240, 930, 640);
    private static final int PURGE_ABOVE_PPM = 1000;
    private static final int SETTLE_BELOW_PPM = 800;

    private final Fleet fleet;
    private final Loop loop;
    private volatile @Nullable Narrator narrator;

    private Demo(Fleet fleet, Loop loop) {
        this.fleet = fleet;
        this.loop = loop;
    }

    /** Returns once it has shown the campus for that long, with nothing left running or on disk. */
    public static void run(Duration length, boolean sites, Consumer<String> out)
            throws IOException, InterruptedException {
        Scenario scenario = sites ? DemoCampus.atTwoSites() : DemoCampus.scenario();
        long offsetUs = RunClock.offsetUs(Instant.now());
        try (Fleet fleet = new Fleet(scenario, Path.of(System.getProperty("java.io.tmpdir")));
                Threads threads = new Threads(loop -> new RunClock(loop, offsetUs))) {
            Path folder = ScenarioFolder.inRecord(fleet.folder());
            ScenarioFolder.write(scenario, folder);
            Demo demo = new Demo(fleet, threads.loop("demo"));
            Briefing briefing = Briefing.newBuilder()
                    .setScenarioFolder(folder.toString())
                    .setClockOffsetUs(offsetUs)
                    .setProtocol(Protocol.WAKE_AWARE.name())
                    .build();
            fleet.start(briefing, fleet.folder().resolve("logs"), demo, out);
            out.accept("waiting for the devices to join");
            fleet.awaitShards(shard -> shard.getJoined() == shard.getDevices(), "let every device join");
            out.accept(demo.directions(folder) + (sites ? DemoLines.DIRECTIONS + "\n" : ""));
            demo.show(length, sites, out);
        }
    }

    @Override
    public void heard(Slot from, Report news) {
        Narrator telling = narrator;
        if (telling != null) {
            loop.execute(() -> telling.heard(from.job().getName(), news));
        }
    }

    @Override
    public void died(Slot slot, int exitCode) {
        Narrator telling = narrator;
        if (telling == null) {
            fleet.fail(slot, exitCode);
            return;
        }
        loop.execute(() -> telling.say(slot.job().getName(), "has died (exit code " + exitCode + "); back in 10 s"));
        loop.after(RESTART_US, () -> {
            slot.restart();
            if (slot.job().hasDevices()) {
                slot.tell(Order.newBuilder().setPowerOn(true));
            }
            telling.say(slot.job().getName(), "starts again, with pid " + slot.pid());
        });
    }

    private void show(Duration length, boolean sites, Consumer<String> out) throws InterruptedException {
        Narrator telling = new Narrator(loop, out);
        narrator = telling;
        CompletableFuture<Boolean> over = new CompletableFuture<>();
        loop.execute(() -> step(0, telling));
        if (sites) {
            new DemoLines(fleet, loop, telling).start();
        }
        loop.after(length.toMillis() * 1000, () -> over.complete(true));
        fleet.await(over, length.plusMinutes(1), "keep going");
    }

    private void step(long number, Narrator telling) {
        String lab = DemoCampus.BUSY_LABS.get((int) (number / PPM.size() % DemoCampus.BUSY_LABS.size()));
        int ppm = PPM.get((int) (number % PPM.size()));
        if (ppm > PURGE_ABOVE_PPM || ppm < SETTLE_BELOW_PPM) {
            telling.pause();
            telling.say(
                    lab,
                    ppm > PURGE_ABOVE_PPM
                            ? "CO2 rises past " + PURGE_ABOVE_PPM + " ppm with the hood running, which fires purge"
                            : "CO2 falls below " + SETTLE_BELOW_PPM + " ppm, which fires settle");
        }
        Reading.Builder reading = Reading.newBuilder()
                .setDevice(lab + "/co2")
                .setPoint("ppm")
                .setValue(ValueData.newBuilder().setInteger(ppm));
        fleet.device(reading.getDevice()).tell(Order.newBuilder().setStimulate(reading));
        loop.after(STEP_US, () -> step(number + 1, telling));
    }

    private String directions(Path scenarioFolder) {
        Path client = Credentials.clientFolder(fleet.credentials());
        return """

                The campus is up. Ctrl-C stops it and deletes its files. Kill any process, and the rules go on.

                %s

                  console     %s/console/
                  token file  %s
                  site        %s
                  logs        %s

                In another terminal:
                  export ROUSE_SERVER=%s
                  export ROUSE_CREDENTIALS=%s
                  ./rouse status
                  ./rouse txn 'put %s/damper-a ("position", 60)' 'put %s/fan ("speed", 50)'
                """.formatted(
                        fleet.slots(job -> true).stream().map(Demo::describe).collect(Collectors.joining("\n")),
                        fleet.apis().get(0),
                        client.resolve("token"),
                        scenarioFolder.resolve(ScenarioFolder.SITE),
                        fleet.folder().resolve("logs"),
                        fleet.apis().stream().map(URI::toString).collect(Collectors.joining(",")),
                        client,
                        DemoCampus.QUIET_LAB,
                        DemoCampus.QUIET_LAB);
    }

    private static String describe(Slot slot) {
        Job job = slot.job();
        String what = job.hasCoordinator()
                ? Layouts.api(job).toString()
                : job.hasGateways()
                        ? String.join(", ", job.getGateways().getGatewaysList())
                        : "the cell of " + String.join(", ", job.getDevices().getCellsList());
        return "  %-14s pid %-8d %s".formatted(job.getName(), slot.pid(), what);
    }
}
