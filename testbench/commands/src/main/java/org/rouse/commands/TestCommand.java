package org.rouse.commands;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.sequences.JunitReport;
import org.rouse.sequences.SiteTests;
import org.rouse.sequences.TestOutcome;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "test", description = "Run the tests of a site's rules, without a cluster.")
@SuppressWarnings("NullAway.Init")
public final class TestCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SITE", description = "The folder that holds devices.csv, and files named NAME.test.")
    private Path folder;

    @Option(names = "--only", paramLabel = "TEXT", description = "Run the tests whose name or file has this text.")
    private String only = "";

    @Option(names = "--timeline", description = "Show the timelines of the tests that pass too.")
    private boolean timeline;

    @Option(names = "--junit", paramLabel = "FILE", description = "Also write the results here, as JUnit XML.")
    private @Nullable Path junit;

    @Mixin
    private Terminal output;

    private record Tested(long passed, long failed, List<TestOutcome> tests) {}

    @Override
    public Integer call() {
        List<TestOutcome> outcomes = SiteTests.run(folder, only);
        if (outcomes.isEmpty()) {
            throw Exit.badInput("no test has \"" + only + "\" in its name or its file's");
        }
        long passed = outcomes.stream().filter(TestOutcome::passed).count();
        Tested tested = new Tested(passed, outcomes.size() - passed, outcomes);
        output.result(
                tested,
                () -> outcomes.stream()
                                .map(outcome -> outcome.text(timeline) + "\n")
                                .collect(Collectors.joining()) + Terminal.count(passed, "test") + " passed, "
                        + tested.failed() + " failed.");
        if (junit != null) {
            try {
                Files.createDirectories(junit.toAbsolutePath().resolveSibling(""));
                Files.writeString(junit, JunitReport.of(outcomes));
            } catch (IOException e) {
                throw Exit.badInput(junit + " cannot be written: " + e);
            }
        }
        return tested.failed() == 0 ? Exit.FINE : Exit.FAILED;
    }
}
