package org.rouse.cli.site;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.AllDevices;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.network.Credentials;
import org.rouse.rules.Glob;
import org.rouse.rules.Names;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.wire.DeviceKeys;
import org.rouse.wire.HardwareId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "keys",
        description = "Print the hardware ids and radio keys that devices are to be installed with, as CSV.",
        footer = "%nIt needs the credentials folder with its authority/. The keys are secret.")
@SuppressWarnings("NullAway.Init")
public final class KeysCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "NAME", description = "Devices, zones or globs; '*' for all.")
    private List<String> names;

    @Option(
            names = "--site",
            paramLabel = "SITE",
            description =
                    "Go by this folder, not the cluster. A device with no hardware_id gets the keys of its first unit.")
    private @Nullable Path site;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    /** {@code isAssumed} if it is taken to be the first unit, which only the cluster could confirm. */
    private record Unit(String device, String cell, long hardwareId, boolean isAssumed) {}

    private record Keys(String device, String cell, String hardwareId, String deviceKey, String cellKey) {}

    @Override
    public Integer call() throws IOException {
        Credentials credentials = Credentials.open(cluster.credentials());
        List<Unit> units = site == null ? inForce() : listedIn(site);
        for (String name : names) {
            if (units.stream().noneMatch(unit -> covers(new Glob(name), unit.device))) {
                throw Exit.badInput(Names.quoted(name) + " names no radio device"
                        + Names.suggestion(
                                name, units.stream().map(Unit::device).toList()));
            }
        }
        List<Glob> globs = names.stream().map(Glob::new).toList();
        List<Keys> keys = new ArrayList<>();
        int assumed = 0;
        for (Unit unit : units) {
            if (globs.stream().anyMatch(glob -> covers(glob, unit.device))) {
                assumed += unit.isAssumed ? 1 : 0;
                DeviceKeys its = credentials.cellSecret(unit.cell).keysOf(unit.hardwareId);
                keys.add(new Keys(
                        unit.device,
                        unit.cell,
                        HardwareId.text(unit.hardwareId),
                        text(its.device()),
                        text(its.cell())));
            }
        }
        output.result(
                keys,
                () -> "device,cell,hardware_id,device_key,cell_key"
                        + keys.stream()
                                .map(row -> "\n"
                                        + String.join(
                                                ",", row.device, row.cell, row.hardwareId, row.deviceKey, row.cellKey))
                                .collect(joining()));
        if (assumed > 0) {
            output.progress("For " + Terminal.count(assumed, "device")
                    + " with no hardware_id, these are the first unit's keys. 'rouse replace' shuts that unit out,"
                    + " so after it leave out --site.");
        }
        return Exit.FINE;
    }

    private List<Unit> inForce() throws IOException {
        return AllDevices.of(cluster.client()).stream()
                .filter(device -> device.hardwareId() != null)
                .map(device -> new Unit(
                        device.name(), device.cell(), HardwareId.parse(requireNonNull(device.hardwareId())), false))
                .toList();
    }

    /** The site may be in force since an earlier release, whose rules this one would not accept anew. */
    private static List<Unit> listedIn(Path folder) {
        return SiteLoader.loadStored(SiteFiles.read(folder)).devices().stream()
                .filter(device -> device.wiring() == null)
                .map(device -> new Unit(
                        device.name(),
                        device.cell(),
                        requireNonNullElseGet(device.hardwareId(), () -> HardwareId.of(device.name())),
                        device.hardwareId() == null))
                .toList();
    }

    /** Whether it matches the device or one of its zones. */
    private static boolean covers(Glob glob, String path) {
        int slash = path.lastIndexOf('/');
        return glob.matches(path) || (slash > 0 && covers(glob, path.substring(0, slash)));
    }

    private static String text(SecretKey key) {
        return HexFormat.ofDelimiter(":").formatHex(key.getEncoded());
    }
}
