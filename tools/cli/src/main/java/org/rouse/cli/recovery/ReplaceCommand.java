package org.rouse.cli.recovery;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.site.OutdatedCluster;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Maintenance;
import org.rouse.client.RouseClient;
import org.rouse.wire.HardwareId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "replace", description = "Shut out a device's unit for good, and let the next one join in its place.")
@SuppressWarnings("NullAway.Init")
public final class ReplaceCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DEVICE")
    private String device;

    @Option(names = "--unit", paramLabel = "N", description = "The new unit's number. Else one more than the present.")
    private @Nullable Integer given;

    // Lets a unit be shut out that a safety rule still hears, as a stolen one. It is off because the plant is then
    // unprotected
    // until somebody visits. No gain was measured. See
    // journal/mended-bugs/site-edits/replace-disarms-a-safety-rule-unasked.md.
    @Option(
            names = "--disarm",
            split = ",",
            paramLabel = "RULE",
            description = "Go ahead even if this safety rule loses a unit that still works.")
    private List<String> disarm = new ArrayList<>();

    @Mixin
    private WhyOption why;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        RouseClient client = why.client(cluster);
        Maintenance maintenance = client.maintenance();
        int unit = given != null ? given : maintenance.unit(device) + 1;
        OutdatedCluster.refuseEdits(client);
        maintenance.replace(device, unit, disarm);
        String hardwareId = "%016x".formatted(HardwareId.of(device, unit));
        output.result(
                Map.of("device", device, "unit", unit, "hardware_id", hardwareId),
                () -> "Earlier units of " + device + " are shut out. Install unit " + unit + " with the hardware id "
                        + hardwareId + " and the keys that 'rouse keys " + device
                        + "' now gives; it is restored when it joins.");
        return Exit.FINE;
    }
}
