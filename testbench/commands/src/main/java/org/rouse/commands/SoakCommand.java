package org.rouse.commands;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.simulation.Traces;
import org.rouse.simulation.owed.OwedTrial;
import org.rouse.simulation.soak.Soak;
import org.rouse.simulation.soak.StageVotes;
import org.rouse.simulation.soak.Sweep;
import org.rouse.simulation.wired.ValveSoak;
import org.rouse.simulation.wired.WiredSoak;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "soak", description = "Simulate random sites, rules and faults, one a seed, and check every promise.")
@SuppressWarnings("NullAway.Init")
public final class SoakCommand implements Callable<Integer> {
    private static final int MOST_THREADS = 1_024;
    private static final int PROGRESS_EVERY = 1_000;

    @Option(names = "--from", paramLabel = "N", description = "The first seed. Default: 1.")
    private long from = 1;

    @Option(names = "--seeds", paramLabel = "M", description = "How many. Default: 1,000, or one with --out.")
    private @Nullable Long seeds;

    @Option(names = "--threads", paramLabel = "T", description = "Default: one a core.")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--out", paramLabel = "DIR", description = "Play one seed, and write its scenario and record here.")
    private @Nullable Path out;

    // Finds failures in fewer seeds: of 109 that failed in 100,000, 101 were among the 2,439 rough ones. It is off
    // because each takes seconds, and the other kinds of seed go unplayed. Turn it on after a change to the radio or to
    // pacing. See journal/decisions/testing/seeded-simulation.md.
    @Option(names = "--rough", description = "Play only crowded cells, wide and shared rules, bursts and long outages.")
    private boolean rough;

    // Plays more seeds in the same time; how many more was not measured. It is off because most failures are in rough
    // seeds, and its result says nothing of them. Turn it on to hunt for rare faults of the commit protocol. See
    // journal/decisions/testing/changed-checks.md.
    @Option(
            names = "--skip-rough",
            description = "Leave out the rough seeds, which are every 41st and take the longest.")
    private boolean skipRough;

    @Option(names = "--wired", description = "Play plant rooms of Modbus drives instead, and judge their outputs.")
    private boolean wired;

    @Option(names = "--bacnet", description = "The same as --wired, with BACnet controllers.")
    private boolean bacnet;

    @Option(
            names = "--mqtt",
            description = "Play devices over MQTT, with bridges that echo, retain, lose commands and restart.")
    private boolean mqtt;

    @Option(
            names = "--rooms",
            description = "Play histories of one room under outages, which try when rules fire and what they record.")
    private boolean rooms;

    @Option(
            names = "--sites",
            description = "Play small health systems that lose lines, machine rooms and a site's power.")
    private boolean sites;

    @Option(
            names = "--plant",
            description =
                    "Play loops, stages, holds, interlocks, settings and safety commands on a few shared outputs.")
    private boolean plant;

    @Option(
            names = "--owed",
            description =
                    "Play returning devices, waiting stages and rival events, and judge them by what was committed.")
    private boolean owed;

    // Gives what 'rouse conform' replays. It is off because traces are large, and kept in memory until the run ends.
    // Turn it on
    // to check a port of the firmware. See journal/decisions/devices/chip-image.md.
    @Option(
            names = "--traces",
            paramLabel = "DIR",
            description = "Record each device's trace here, in a folder for each seed.")
    private @Nullable Path traces;

    @Mixin
    private Terminal output;

    private long done;

    @Override
    public Integer call() {
        if ((seeds != null && seeds < 1) || threads < 1 || threads > MOST_THREADS) {
            throw Exit.badInput("--seeds must be at least 1, and --threads from 1 to " + MOST_THREADS);
        }
        if (rough && skipRough) {
            throw Exit.badInput("--rough with --skip-rough would play nothing; leave one out");
        }
        if (mqtt && (wired || bacnet)) {
            throw Exit.badInput("--mqtt plays other seeds than --wired and --bacnet; leave one out");
        }
        wired |= bacnet || mqtt;
        if (wired && (rough || skipRough)) {
            throw Exit.badInput("--wired has no rough seeds; leave out --rough and --skip-rough");
        }
        if (rooms && wired) {
            throw Exit.badInput("--rooms and --wired play different seeds; leave one out");
        }
        if (rooms && (rough || skipRough)) {
            throw Exit.badInput("--rooms has no rough seeds; leave out --rough and --skip-rough");
        }
        if (sites && (rooms || wired || rough || skipRough)) {
            throw Exit.badInput("--sites plays seeds of its own; leave out the other kinds");
        }
        if (plant && (sites || rooms || wired || rough || skipRough)) {
            throw Exit.badInput("--plant plays seeds of its own; leave out the other kinds");
        }
        if (owed && (plant || sites || rooms || wired || rough || skipRough)) {
            throw Exit.badInput("--owed plays seeds of its own; leave out the other kinds");
        }
        if (out != null) {
            return playOne(out);
        }
        // Thousands of simulated nodes would bury the failures under their elections.
        System.setProperty("org.slf4j.simpleLogger.log.org.rouse", "off");
        LongStream chosen = LongStream.iterate(from, seed -> seed + 1)
                .filter(seed -> !(skipRough && Soak.isRough(seed)))
                .limit(seeds == null ? 1_000 : seeds);
        Sweep.Totals totals = Sweep.run(chosen, threads, seed -> play(seed, null), this::show);
        output.result(
                totals,
                () -> String.join(
                                ", ",
                                Terminal.count(totals.seeds(), "seed"),
                                Terminal.count(totals.faults(), "fault"),
                                Terminal.count(totals.commits(), "commit"),
                                Terminal.count(totals.aborts(), "abort"))
                        + inWords(totals.stageVotes())
                        + (totals.failed().isEmpty()
                                ? "; every promise held"
                                : "; " + totals.failed().size() + " failed. See one with: rouse soak --from "
                                        + totals.failed().get(0)
                                        + (rough
                                                ? " --rough"
                                                : bacnet
                                                        ? " --bacnet"
                                                        : wired
                                                                ? (mqtt ? " --mqtt" : " --wired")
                                                                : rooms ? " --rooms" : sites ? " --sites" : "")
                                        + (plant ? " --plant" : owed ? " --owed" : "") + " --out DIR"));
        return totals.failed().isEmpty() ? Exit.FINE : Exit.FAILED;
    }

    private static String inWords(StageVotes votes) {
        return votes.equals(StageVotes.NONE)
                ? ""
                : "; later stages used " + Terminal.count(votes.kept(), "kept vote") + " and "
                        + Terminal.count(votes.afresh(), "new one");
    }

    private int playOne(Path folder) {
        if (seeds != null && seeds != 1) {
            throw Exit.badInput("--out holds one seed's record; leave out --seeds");
        }
        Soak.Verdict verdict = play(from, folder);
        output.result(verdict, () -> verdict.passed() ? "every promise held" : String.join("\n", verdict.failures()));
        return verdict.passed() ? Exit.FINE : Exit.FAILED;
    }

    private Soak.Verdict play(long seed, @Nullable Path folder) {
        return Traces.record(traces == null ? null : traces.resolve("seed-" + seed), () -> simulate(seed, folder));
    }

    private Soak.Verdict simulate(long seed, @Nullable Path folder) {
        if (owed) {
            return OwedTrial.run(seed, folder);
        }
        if (plant) {
            return Soak.runPlant(seed, folder);
        }
        if (sites) {
            return Soak.runSites(seed, folder);
        }
        if (rooms) {
            return Soak.runRoom(seed, folder);
        }
        if (mqtt) {
            return ValveSoak.run(seed, folder);
        }
        return wired
                ? WiredSoak.run(bacnet ? WiredSoak.Bus.BACNET : WiredSoak.Bus.MODBUS, seed, folder)
                : rough ? Soak.runRoughAsPlanned(seed, folder) : Soak.run(seed, folder);
    }

    private void show(Soak.Verdict verdict) {
        if (!verdict.passed()) {
            output.progress("seed " + verdict.seed() + ": " + verdict.failures().get(0));
        }
        if (++done % PROGRESS_EVERY == 0) {
            output.progress(Terminal.count(done, "seed") + " done");
        }
    }
}
