package org.rouse.launch.hosts;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.rouse.launch.fleet.RunClock;
import org.rouse.launch.node.DevicesShell;
import org.rouse.launch.proto.Beat;
import org.rouse.launch.proto.Cue;
import org.rouse.network.Credentials;
import org.rouse.network.NodeCredentials;
import org.rouse.node.GatewayShell;
import org.rouse.node.Threads;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordFolder;
import org.rouse.record.Recorder;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.textbook.Protocols;
import org.rouse.wire.CellSecret;

/**
 * A machine with some cells' devices and their own gateways. Only a backup's radio datagrams leave it. After a restart,
 * its devices have had a power cut since the last line that it recorded.
 */
final class CellsShare {
    private CellsShare() {}

    static void play(MachineShare share, Consumer<String> progress) throws IOException, InterruptedException {
        List<DeviceLine> earlier =
                RecordFolder.deviceLines(share.out(), share.machine().name());
        Scenario scenario = ScenarioFolder.load(share.scenario());
        Map<String, Machine> places = share.hosts().place(scenario.site());
        List<String> cells = places.keySet().stream()
                .filter(cell -> share.machine().equals(places.get(cell)))
                .toList();
        List<Path> folders = cells.stream()
                .map(cell -> Credentials.gatewayFolder(share.credentials(), cell))
                .toList();
        Map<String, CellSecret> secrets = new HashMap<>();
        for (Path folder : folders) {
            secrets.putAll(NodeCredentials.load(folder).cellSecrets());
        }
        try (Recorder recorder = share.openRecorder();
                RunnerLink link = new RunnerLink(share, recorder);
                Threads threads = new Threads(loop -> new RunClock(loop, link.offsetUs()))) {
            DevicesShell devices = DevicesShell.hostCells(
                    new DevicesShell.Settings(
                            scenario,
                            cell -> Objects.requireNonNull(secrets.get(cell)),
                            share.data(),
                            recorder,
                            (device, number, held) -> {},
                            share.syncsFlash(),
                            Map.of()),
                    cells,
                    Set.of(),
                    share.machine().address(),
                    threads);
            devices.recall(earlier);
            GatewayShell.start(
                    new GatewayShell.Settings(
                            folders,
                            share.hosts().coordinators(),
                            cell -> Objects.requireNonNull(places.get(cell)).address(),
                            Protocols.named(link.cue().getProtocol())),
                    threads);
            progress.accept("hosting " + cells.size() + " cells with " + devices.deviceCount() + " devices");
            follow(link, devices);
        }
    }

    private static void follow(RunnerLink link, DevicesShell devices) throws IOException, InterruptedException {
        boolean playing = false;
        boolean powered = false;
        Beat.Builder beat = Beat.newBuilder();
        do {
            Cue cue = link.cue();
            // Before the power: what was missed then changes the rooms, and its events are lost.
            if (!playing && cue.getZeroUs() != 0) {
                playing = true;
                devices.play(cue.getZeroUs());
            }
            if (!powered && cue.getStage() != Cue.Stage.STARTING) {
                powered = true;
                devices.powerOn();
            }
            if (!beat.getStopped() && cue.getStage() == Cue.Stage.STOPPING) {
                devices.finish().join();
                beat.setStopped(true);
            }
            beat.setLockedDevices(devices.countLocked().join());
        } while (link.next(beat));
    }
}
