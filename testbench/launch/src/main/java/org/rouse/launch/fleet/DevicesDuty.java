package org.rouse.launch.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.rouse.hardware.LockObserver;
import org.rouse.launch.node.DevicesShell;
import org.rouse.launch.proto.Briefing;
import org.rouse.launch.proto.Harm;
import org.rouse.launch.proto.Job;
import org.rouse.launch.proto.LockChanged;
import org.rouse.launch.proto.Order;
import org.rouse.launch.proto.Reading;
import org.rouse.launch.proto.Report;
import org.rouse.messages.Protos;
import org.rouse.network.Credentials;
import org.rouse.node.Threads;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.scenario.Stimulus;

/** A worker that hosts cells of simulated devices. */
final class DevicesDuty implements Worker.Duty {
    private final Scenario scenario;
    private final List<DevicesShell> shells = new ArrayList<>();
    private final Map<String, DevicesShell> shellsByCell = new HashMap<>();

    DevicesDuty(Worker worker, Threads threads) throws IOException {
        Briefing briefing = worker.briefing();
        Job job = briefing.getJob();
        Set<String> watched = Set.copyOf(briefing.getInterest().getDevicesList());
        LockObserver locks = (device, number, held) -> {
            if (watched.contains(device)) {
                worker.report(Report.newBuilder()
                        .setLock(LockChanged.newBuilder()
                                .setDevice(device)
                                .setNumber(number)
                                .setHeld(held)));
            }
        };
        scenario = ScenarioFolder.load(Path.of(briefing.getScenarioFolder()));
        Credentials credentials = Credentials.open(Path.of(briefing.getCredentialsFolder()));
        for (var radio : Layouts.cellsByRadio(job).entrySet()) {
            var settings = new DevicesShell.Settings(
                    scenario, credentials::cellSecret, Path.of(briefing.getDataFolder()), worker.openRecorder(), locks);
            DevicesShell shell = DevicesShell.hostCells(settings, radio.getValue(), Set.of(), radio.getKey(), threads);
            shells.add(shell);
            radio.getValue().forEach(cell -> shellsByCell.put(cell, shell));
        }
    }

    @Override
    public CompletableFuture<Report.Builder> obey(Order order) {
        switch (order.getKindCase()) {
            case POWER_ON -> shells.forEach(DevicesShell::powerOn);
            case PLAY_FROM_US -> shells.forEach(shell -> shell.play(order.getPlayFromUs()));
            case HARM -> harm(order.getHarm());
            case STIMULATE -> stimulate(order.getStimulate());
            case COUNT_LOCKED -> {
                return shells.stream()
                        .map(DevicesShell::countLocked)
                        .reduce(CompletableFuture.completedFuture(0), (a, b) -> a.thenCombine(b, Integer::sum))
                        .thenApply(count -> Report.newBuilder().setLocked(count));
            }
            case FINISH -> {
                return CompletableFuture.allOf(
                                shells.stream().map(DevicesShell::finish).toArray(CompletableFuture[]::new))
                        .thenApply(finished -> Report.newBuilder());
            }
            default -> throw new IllegalArgumentException("devices cannot obey " + order.getKindCase());
        }
        return Worker.DONE_AT_ONCE;
    }

    private void harm(Harm harm) {
        if (harm.getIsCell()) {
            hostOfCell(harm.getName()).jam(harm.getName(), harm.getBegins());
        } else {
            hostOf(harm.getName()).harm(harm.getName(), Fault.Action.valueOf(harm.getAction()), harm.getBegins());
        }
    }

    private void stimulate(Reading reading) {
        hostOf(reading.getDevice())
                .stimulate(new Stimulus(
                        0, 0, reading.getDevice(), reading.getPoint(), Protos.value(reading.getValue()), List.of()));
    }

    private DevicesShell hostOf(String device) {
        return hostOfCell(DevicesShell.device(scenario, device).cell());
    }

    private DevicesShell hostOfCell(String cell) {
        return Objects.requireNonNull(shellsByCell.get(cell), () -> "the cell " + cell + " is not hosted here");
    }
}
