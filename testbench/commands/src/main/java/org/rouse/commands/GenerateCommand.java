package org.rouse.commands;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Conditions;
import org.rouse.scenario.generation.Generator;
import org.rouse.scenario.generation.Recipe;
import org.rouse.scenario.generation.RoughRecipe;
import org.rouse.scenario.generation.RoughWorkload;
import org.rouse.scenario.generation.Workload;
import org.rouse.site.WrittenDurations;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "generate", description = "Write a reference scenario, or a rough one.")
@SuppressWarnings("NullAway.Init")
public final class GenerateCommand implements Callable<Integer> {
    @Parameters(
            index = "0",
            paramLabel = "NAME",
            description =
                    "campus-peak, failover-peak, storm, hot-tuple, health-system or health-system-failover; or crowded-alarm, all-at-once, power-back, outage,"
                            + " highest-zone, daylight, read-all, fire-mode, shared-sensor, shared-fan, deep or heating-loop.")
    private String name;

    @Parameters(index = "1", paramLabel = "DIR", description = "Where the scenario goes.")
    private Path folder;

    @Option(
            names = "--cells",
            paramLabel = "N",
            description = "Scales devices, rules and firings; 300 is the full campus.")
    private @Nullable Integer cells;

    @Option(names = "--buildings", paramLabel = "N", description = "Else in proportion to the cells.")
    private int buildings;

    @Option(
            names = "--sites",
            paramLabel = "N",
            description = "A health system's hospitals. Else in proportion to the cells.")
    private int sites;

    @Option(
            names = "--load",
            paramLabel = "SHARE",
            description = "Scales the firing rate alone; 1, the default, is the peak.")
    private double load = 1;

    @Option(names = "--seconds", paramLabel = "N", description = "How long it runs after its warm-up.")
    private @Nullable Integer seconds;

    @Option(names = "--surge", paramLabel = "LOAD,FROM_S,SECONDS", description = "A stretch of time at another load.")
    private @Nullable String surge;

    @Option(
            names = "--fault",
            paramLabel = "KIND",
            description = "What failover-peak does: kill (the default), pause or isolate.")
    private Fault.Action fault = Fault.Action.KILL;

    @Option(names = "--allowance-ua", paramLabel = "UA", description = "Each device's battery allowance.")
    private double allowanceUa;

    @Option(names = "--seed", paramLabel = "N", description = "One seed gives one scenario (1).")
    private long seed = 1;

    @Option(names = "--ordered", description = "Use `then`, so that a lab's dampers are never open without its fan.")
    private boolean ordered;

    @Option(names = "--rooms", paramLabel = "N", description = "How many rooms take part in a rough scenario.")
    private @Nullable Integer rooms;

    // Tries the worst radio paths that a site may have. It is off because the campus that the figures describe has
    // mixed links; turn it on to see how a workload degrades. It gains no speed: docs/reference/benchmarks.md has what
    // it costs.
    // See journal/decisions/radio/channel-turns.md.
    @Option(names = "--far", description = "Make every link three hops that each lose a fifth.")
    private boolean far;

    @Option(
            names = "--radio",
            paramLabel = "KIND",
            description = "queue (the default), or csma, on which frames collide.")
    private Settings.Access access = Settings.Access.QUEUE;

    @Option(
            names = "--hidden",
            paramLabel = "SHARE",
            description = "With csma, the pairs of radios that cannot sense each other.")
    private double hidden;

    @Option(names = "--burst", paramLabel = "TIME", description = "Losses come in bursts this long, such as 150ms.")
    private String burst = "0ms";

    @Option(names = "--wake-call", paramLabel = "TIME", description = "How long a wake call takes, in place of 12ms.")
    private @Nullable String wakeCall;

    @Spec
    private CommandSpec spec;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() {
        Conditions conditions = new Conditions(far, radio());
        Scenario scenario =
                conditions.imposeOn(RoughWorkload.named(name).map(this::rough).orElseGet(this::reference));
        ScenarioFolder.write(scenario, folder);
        Written written = new Written(
                folder.toString(),
                scenario.site().devices().size(),
                scenario.site().rules().size(),
                scenario.stimuli().size());
        output.result(
                written,
                () -> "Wrote " + Terminal.count(written.devices(), "device") + ", "
                        + Terminal.count(written.rules(), "rule") + " and "
                        + Terminal.count(written.stimuli(), "reading")
                        + " to " + folder + ".");
        return Exit.FINE;
    }

    private Scenario reference() {
        Workload workload = Workload.named(name);
        refuse("--rooms", workload.hasSites() ? "--buildings" : "--sites");
        Recipe recipe = new Recipe(
                workload,
                Objects.requireNonNullElse(cells, workload.defaultCells()),
                buildings,
                sites,
                load,
                Objects.requireNonNullElse(seconds, workload.defaultSeconds()),
                surge == null ? null : surge(surge),
                fault,
                allowanceUa,
                seed,
                ordered);
        announce(recipe.cells());
        return Generator.generate(recipe);
    }

    private Scenario rough(RoughWorkload workload) {
        refuse("--buildings", "--sites", "--load", "--surge", "--fault", "--ordered");
        RoughRecipe usual = workload.usual(seed);
        RoughRecipe recipe = new RoughRecipe(
                workload,
                Objects.requireNonNullElse(cells, usual.cells()),
                Objects.requireNonNullElse(rooms, usual.rooms()),
                Objects.requireNonNullElse(seconds, usual.seconds()),
                allowanceUa,
                seed);
        announce(recipe.cells());
        return recipe.generate();
    }

    private Settings.Radio radio() {
        return new Settings.Radio(
                WrittenDurations.ofOption(burst),
                wakeCall == null ? Settings.Radio.DEFAULT.wakeCall() : WrittenDurations.ofOption(wakeCall),
                0,
                0,
                access,
                hidden);
    }

    private void announce(int cellCount) {
        output.progress("Writing " + name + " with " + Terminal.count(cellCount, "cell") + "...");
    }

    private void refuse(String... options) {
        for (String option : options) {
            if (spec.commandLine().getParseResult().hasMatchedOption(option)) {
                throw Exit.badInput(name + " has no use for " + option + "; leave it out");
            }
        }
    }

    private static Recipe.Surge surge(String text) {
        if (!text.matches("[0-9]+(\\.[0-9]+)?(,[0-9]+(\\.[0-9]+)?){2}")) {
            throw Exit.badInput("--surge takes three numbers, such as 3,40,30");
        }
        double[] numbers =
                Arrays.stream(text.split(",")).mapToDouble(Double::parseDouble).toArray();
        return new Recipe.Surge(numbers[0], numbers[1], numbers[2]);
    }

    private record Written(String folder, int devices, int rules, int stimuli) {}
}
