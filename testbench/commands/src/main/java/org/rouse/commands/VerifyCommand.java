package org.rouse.commands;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.verification.Verifier;
import org.rouse.verification.report.Report;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Check a record against every promise, and write its report.")
@SuppressWarnings("NullAway.Init")
public final class VerifyCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "What 'rouse run' or 'rouse sim' wrote.")
    private Path folder;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() {
        output.progress("Checking " + folder + "...");
        return verdict(output, Verifier.verifyFolder(folder));
    }

    /** Prints a record's report, and gives the exit code that goes with it. */
    static int verdict(Terminal output, Report report) {
        output.result(report.json(), report::summary);
        return report.passed() ? Exit.FINE : Exit.FAILED;
    }
}
