package org.rouse.commands;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.hardware.LockObserver;
import org.rouse.launch.node.DeviceWatcher;
import org.rouse.launch.node.DevicesShell;
import org.rouse.launch.node.TypedScenario;
import org.rouse.network.Credentials;
import org.rouse.node.Addresses;
import org.rouse.node.GatewayShell;
import org.rouse.node.Threads;
import org.rouse.record.DeviceLine;
import org.rouse.scenario.Scenario;
import org.rouse.site.SiteGateway;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "devices",
        description = "Run simulated devices: whole cells, or one device of a cell that runs elsewhere.",
        footer = "%nA line such as 'b01/c01/lab-1/co2 ppm 1200' on standard input is a new sample or an event.")
@SuppressWarnings("NullAway.Init")
public final class DevicesCommand implements Callable<Integer> {

    @Parameters(
            paramLabel = "FOLDER",
            description = "A scenario, or a site, whose devices are then one hop away at 10%% loss.")
    private Path folder;

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            defaultValue = "credentials",
            description = "What 'rouse init' made, to give the devices their keys (./${DEFAULT-VALUE}).")
    private Path credentials;

    @Option(names = "--data", required = true, paramLabel = "DIR", description = "Where their flash is kept.")
    private Path data;

    @Option(
            names = "--radio",
            paramLabel = "HOST:PORT",
            defaultValue = GatewayShell.DEFAULT_RADIO,
            description = "The UDP address of the cells' radio (${DEFAULT-VALUE}).")
    private String radio;

    @Option(names = "--cell", split = ",", paramLabel = "GATEWAY", description = "Only these cells.")
    private List<String> cells = new ArrayList<>();

    @Option(names = "--elsewhere", split = ",", paramLabel = "DEVICE", description = "Leave these to --device.")
    private List<String> elsewhere = new ArrayList<>();

    @Option(names = "--device", description = "Run only this device, attached to the cell at --radio.")
    private @Nullable String device;

    @Option(
            names = "--unit",
            paramLabel = "DEVICE=N",
            description =
                    "Fit the unit that 'rouse replace' named, in place of the device's first. It may be repeated.")
    private Map<String, Integer> units = new HashMap<>();

    // Gives the rules something to fire on. It is off so that devices sense only what is typed; turn it on for
    // unattended load. The gain was not measured. No journal entry covers it.
    @Option(names = "--play", description = "Play the scenario's stimuli, counting from now.")
    private boolean play;

    // Gives a witness of what the hardware did. It is off because a large site prints thousands of lines a second; turn
    // it on to follow a few devices, or in a check. The gain was not measured. See
    // journal/decisions/testing/independent-check.md.
    @Option(names = "--show", description = "Print each sample, lock and action.")
    private boolean show;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (device != null && !(cells.isEmpty() && elsewhere.isEmpty())) {
            throw Exit.badInput("--device runs one device alone, so it goes with neither --cell nor --elsewhere");
        }
        if (units.values().stream().anyMatch(unit -> unit < 1)) {
            throw Exit.badInput("units are numbered from 1");
        }
        Scenario scenario = TypedScenario.load(folder);
        DevicesShell shell = start(scenario);
        shell.powerOn();
        if (play) {
            shell.playFromNow();
        }
        output.result(
                Map.of("devices", shell.deviceCount()),
                () -> "running " + Terminal.count(shell.deviceCount(), "device") + " on the radio at " + radio);
        BufferedReader typed = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = typed.readLine(); line != null; line = typed.readLine()) {
            try {
                if (!line.isBlank()) {
                    shell.stimulate(TypedScenario.stimulus(scenario, line));
                }
            } catch (IllegalArgumentException wrong) {
                output.progress("rouse: " + wrong.getMessage());
            }
        }
        Thread.currentThread().join();
        return Exit.FINE;
    }

    private DevicesShell start(Scenario scenario) throws IOException {
        InetSocketAddress address = Addresses.parse(radio);
        DevicesShell.Settings settings = new DevicesShell.Settings(
                        scenario,
                        Credentials.open(credentials)::cellSecret,
                        data,
                        new DeviceWatcher(this::show),
                        LockObserver.NONE)
                .withUnits(units);
        Threads threads = new Threads(UnaryOperator.identity());
        if (device != null) {
            return DevicesShell.attachDevice(settings, device, address, threads);
        }
        List<String> hosted = cells.isEmpty()
                ? scenario.site().gateways().stream().map(SiteGateway::name).toList()
                : cells.stream().distinct().toList();
        Set<String> absent = new HashSet<>(elsewhere);
        scenario.site().devices().stream()
                .filter(wired -> wired.wiring() != null)
                .forEach(wired -> absent.add(wired.name()));
        return DevicesShell.hostCells(settings, hosted, absent, address, threads);
    }

    private void show(DeviceLine line) {
        if (show) {
            String event = line.event().name().toLowerCase(Locale.ROOT);
            String tuple = Objects.toString(line.tuple(), "");
            output.result(
                    Map.of("device", line.device(), "event", event, "tuple", tuple),
                    () -> (line.device() + " " + event + " " + tuple).strip());
        }
    }
}
