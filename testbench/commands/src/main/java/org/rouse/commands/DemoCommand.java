package org.rouse.commands;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.launch.demo.Demo;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "demo", description = "Start a small campus as separate processes, and show its rules firing.")
public final class DemoCommand implements Callable<Integer> {
    private static final Duration UNTIL_STOPPED = Duration.ofDays(3650);

    @Option(names = "--seconds", paramLabel = "N", description = "Stop after this long, instead of at Ctrl-C.")
    private @Nullable Integer seconds;

    @Option(
            names = "--sites",
            description = "Keep each building at a site of its own, and take one site's line down now and then.")
    private boolean sites;

    @Mixin
    @SuppressWarnings("NullAway.Init")
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (seconds != null && seconds < 1) {
            throw Exit.badInput("--seconds must be at least 1");
        }
        Demo.run(
                seconds == null ? UNTIL_STOPPED : Duration.ofSeconds(seconds),
                sites,
                line -> output.result(Map.of("text", line), () -> line));
        return Exit.FINE;
    }
}
