package org.rouse.commands;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.hardware.DeviceSetup;
import org.rouse.hardware.FrameFormat;
import org.rouse.hardware.LockObserver;
import org.rouse.launch.chip.EmulatedChip;
import org.rouse.launch.chip.Emulator;
import org.rouse.launch.node.DeviceWatcher;
import org.rouse.launch.node.DevicesShell;
import org.rouse.launch.node.TypedScenario;
import org.rouse.network.Credentials;
import org.rouse.node.Addresses;
import org.rouse.node.GatewayShell;
import org.rouse.node.Threads;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Stimulus;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteGateway;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "chips",
        description = "Run a small site's devices on emulated microcontrollers, with a simulated radio.",
        footer = {
            "%nOn standard input, 'DEVICE POINT VALUE' is a new sample or an event, and 'cut DEVICE' cuts a chip's power"
                    + " for a moment. Add 'lock', 'word N' or 'slice N' to cut it at its next lock, in the Nth word that it"
                    + " writes, or in the Nth slice that it erases."
        })
@SuppressWarnings("NullAway.Init")
public final class ChipsCommand implements Callable<Integer>, EmulatedChip.Watcher {
    /** Each is a process. */
    private static final int MOST_CHIPS = 64;

    private static final Pattern CUT =
            Pattern.compile("cut\\s+(\\S+)(?:\\s+(lock|word|slice)(?:\\s+([1-9]\\d{0,5}))?)?");

    @Parameters(index = "0", paramLabel = "IMAGE", description = "What radio/chip/build made.")
    private Path image;

    @Parameters(
            index = "1",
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

    @Option(
            names = "--random-source",
            paramLabel = "FILE",
            defaultValue = "/dev/urandom",
            description = "The device or pipe that plays the chips' random source (${DEFAULT-VALUE}).")
    private Path randomSource;

    @Mixin
    private Terminal output;

    private final Map<String, EmulatedChip> chips = new HashMap<>();
    private final CompletableFuture<String> failure = new CompletableFuture<>();

    @Override
    public Integer call() throws IOException {
        Scenario scenario = TypedScenario.load(folder);
        start(scenario);
        Threads.daemon("input", () -> read(scenario)).start();
        throw Exit.failed(failure.join());
    }

    @Override
    public void happened(String device, String event, String detail) {
        output.result(
                Map.of("device", device, "event", event, "detail", detail),
                () -> (device + " " + event + " " + detail).strip());
    }

    @Override
    public void failed(String device, String why) {
        failure.complete(device + " has stopped: " + why);
    }

    private void start(Scenario scenario) throws IOException {
        List<SiteDevice> wireless = scenario.site().devices().stream()
                .filter(device -> device.wiring() == null)
                .toList();
        if (wireless.isEmpty() || wireless.size() > MOST_CHIPS) {
            throw Exit.badInput(
                    "the site has " + wireless.size() + " wireless devices, and this runs 1 to " + MOST_CHIPS);
        }
        EmulatedChip.Rack rack = new EmulatedChip.Rack(
                new Emulator(image),
                data,
                randomSource,
                FrameFormat.of(scenario.settings().radio()).payloadLimitBytes(),
                this);
        Credentials keys = Credentials.open(credentials);
        DevicesShell air = DevicesShell.hostCells(
                new DevicesShell.Settings(
                        scenario, keys::cellSecret, data, new DeviceWatcher(line -> {}), LockObserver.NONE),
                scenario.site().gateways().stream().map(SiteGateway::name).toList(),
                scenario.site().devices().stream().map(SiteDevice::name).collect(Collectors.toSet()),
                Addresses.parse(radio),
                new Threads(UnaryOperator.identity()));
        for (SiteDevice device : wireless) {
            DeviceSetup setup = DeviceSetup.of(device, scenario.link(device.name()), keys.cellSecret(device.cell()));
            EmulatedChip chip = new EmulatedChip(rack, setup);
            chips.put(device.name(), chip);
            chip.powerOn(station -> air.admit(device, setup.provisioning().hardwareId(), station));
        }
    }

    private void read(Scenario scenario) {
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                .lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .forEach(line -> {
                    try {
                        obey(scenario, line);
                    } catch (IllegalArgumentException wrong) {
                        output.progress("rouse: " + wrong.getMessage());
                    }
                });
    }

    private void obey(Scenario scenario, String line) {
        if (!line.startsWith("cut ")) {
            Stimulus stimulus = TypedScenario.stimulus(scenario, line);
            chip(scenario, stimulus.device()).sample(stimulus.point(), stimulus.value());
            return;
        }
        Matcher cut = CUT.matcher(line);
        if (!cut.matches()) {
            throw new IllegalArgumentException("after 'cut DEVICE' may come 'lock', 'word N' or 'slice N'");
        }
        EmulatedChip chip = chip(scenario, cut.group(1));
        int nth = cut.group(3) == null ? 1 : Integer.parseInt(cut.group(3));
        switch (String.valueOf(cut.group(2))) {
            case "lock" -> chip.cutAtLock();
            case "word" -> chip.cutInWord(nth);
            case "slice" -> chip.cutInSlice(nth);
            default -> chip.cutNow();
        }
    }

    private EmulatedChip chip(Scenario scenario, String name) {
        EmulatedChip chip = chips.get(DevicesShell.device(scenario, name).name());
        if (chip == null) {
            throw new IllegalArgumentException(name + " is wired, and has no chip");
        }
        return chip;
    }
}
