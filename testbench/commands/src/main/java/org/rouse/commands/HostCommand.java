package org.rouse.commands;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.launch.hosts.Hosts;
import org.rouse.launch.hosts.MachineShare;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "host",
        description = "Play this machine's share of a scenario that runs on separate machines.",
        footer = "%nAfter a power cut, give the same command again. At the end, gather the --out folders for 'verify'.")
@SuppressWarnings("NullAway.Init")
public final class HostCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO", description = "The scenario's folder, the same on every machine.")
    private Path scenario;

    @Option(names = "--hosts", required = true, paramLabel = "FILE", description = "A table of machine,address,runs.")
    private Path hosts;

    @Option(names = "--machine", required = true, paramLabel = "NAME", description = "This machine's row.")
    private String machine;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            defaultValue = "credentials",
            description = "The folder from 'rouse init' (./${DEFAULT-VALUE}). Only this machine's nodes need be in it.")
    private Path credentials;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "For the log on disk, or the flash.")
    private Path data;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "For its part of the record.")
    private Path out;

    // Gains simulated hardware that keeps time better: its lag at p99 was 0.8 ms, against 1.9 ms with syncs. It is off
    // because real flash loses no finished write, and this does when the machine loses power. Turn it on for a slow
    // disk, in a run with no power cut. See journal/decisions/measuring/separate-machines.md.
    @Option(
            names = "--unsynced-flash",
            description = "Spare a slow disk the sync of each flash write. The machine must then keep its power.")
    private boolean unsyncedFlash;

    @Mixin
    private ProtocolOption protocol;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Hosts all = Hosts.read(hosts);
        new MachineShare(scenario, all, all.named(machine), credentials, data, out, !unsyncedFlash)
                .play(protocol.protocol(), output::progress);
        output.result(Map.of("record", out.toString()), () -> "This machine's part of the record is in " + out + ".");
        return Exit.FINE;
    }
}
