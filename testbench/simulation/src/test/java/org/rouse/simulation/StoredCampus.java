package org.rouse.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.rouse.coordinator.Coordinator;
import org.rouse.gateway.Protocol;
import org.rouse.hardware.Flash;
import org.rouse.hardware.FlashFile;
import org.rouse.hardware.LockObserver;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Answer;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.network.Credentials;
import org.rouse.platform.VirtualClock;
import org.rouse.record.DeviceLine;
import org.rouse.record.MemoryRecorder;
import org.rouse.replication.Sizes;
import org.rouse.replication.disk.Disk;
import org.rouse.rules.Names;
import org.rouse.scenario.Link;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Stimulus;
import org.rouse.simulation.play.Play;
import org.rouse.site.Device;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Value;
import org.rouse.wire.CellSecret;
import org.rouse.wire.HardwareId;

/** Today's code on the files that a release left behind, a minute after it was stopped. */
final class StoredCampus {
    private static final String REPLACED = "b2/hall/sign";

    final Path folder;
    final SimulatedCampus campus;
    private final VirtualClock clock;
    private final MemoryRecorder recorder = new MemoryRecorder();
    private final Site site;
    private int keys;

    StoredCampus(String release, Path folder) throws IOException {
        this.folder = folder;
        unpack(Path.of("src/test/releases", release, "data.zip"), folder);
        Instant stopped =
                Instant.parse(Files.readString(folder.resolve("stopped.txt")).strip());
        clock = new VirtualClock(stopped.plusSeconds(60).toEpochMilli() * 1000);
        SiteFiles files = SiteFiles.read(folder.resolve("site"));
        site = SiteLoader.loadStored(files);
        Credentials credentials = Credentials.open(folder.resolve("credentials"));
        Map<String, Link> links = new HashMap<>();
        Map<String, CellSecret> secrets = new HashMap<>();
        Map<Long, Flash> flash = new HashMap<>();
        for (Device device : site.devices()) {
            links.put(device.name(), new Link(1, 0.1));
            secrets.put(device.cell(), credentials.cellSecret(device.cell()));
            Path file = folder.resolve("data/flash/" + URLEncoder.encode(device.cell(), UTF_8) + ".flash");
            for (long id : List.of(HardwareId.of(device.name(), 1), HardwareId.of(device.name(), 2))) {
                flash.put(id, FlashFile.open(file, List.of(id)).of(id));
            }
        }
        campus = new SimulatedCampus(
                clock,
                new Scenario(files, site, Settings.of(1, Duration.ZERO, Duration.ZERO), links, List.of(), List.of()),
                Protocol.WAKE_AWARE,
                Sizes.DEFAULT,
                recorder,
                LockObserver.NONE,
                seen -> {},
                secrets,
                id -> requireNonNull(flash.get(id)));
    }

    void loadDisks() throws IOException {
        for (int number = 1; number <= 3; number++) {
            String node = Play.coordinator(number);
            try (Stream<Path> files = Files.list(folder.resolve("data").resolve(node))) {
                for (Path file : files.toList()) {
                    List<ByteBuffer> bytes = List.of(ByteBuffer.wrap(Files.readAllBytes(file)));
                    campus.disk(node).append(Disk.Lane.BULK, file.getFileName().toString(), bytes, failure -> {});
                }
            }
        }
        pass(1);
    }

    void startCoordinators() {
        campus.startCoordinators();
        pass(15);
    }

    /** The rooms are as they were left: stuffy, and in smoke. */
    void startRadio() {
        sample("b1/lab/co2", "ppm", Value.of(1200));
        sample("b1/lab/smoke", "alarm", Value.of(true));
        campus.startGateways();
        campus.fitUnit(REPLACED, 2);
        campus.powerDevicesOn();
        pass(30);
    }

    void sample(String device, String point, Value value) {
        campus.cell(requireNonNull(site.device(device)).cell())
                .devices()
                .stimulate(new Stimulus(1, 0, device, point, value, List.of()));
        pass(5);
    }

    void pass(int seconds) {
        clock.advance(seconds * 1_000_000L);
    }

    <T> T await(CompletableFuture<T> answer) {
        for (int step = 0; step < 6_000 && !answer.isDone(); step++) {
            clock.advance(10_000);
        }
        assertThat(answer).isDone();
        return answer.join();
    }

    Coordinator node() {
        return campus.node(Play.coordinator(1)).orElseThrow();
    }

    ShardReply ask(String building, ShardRequest.Builder request) {
        return await(campus.request(building, request.build()));
    }

    Answer lookUp(String key) {
        return ask("b1", ShardRequest.newBuilder().setLookUp(key)).getAnswer();
    }

    Answer submit(String building, Urgency urgency, String lines) {
        Submit.Builder submit = Submit.newBuilder()
                .setKey("new-" + ++keys)
                .setLines(lines)
                .setDeadlineMs(10_000)
                .setUrgency(urgency);
        Answer answer =
                ask(building, ShardRequest.newBuilder().setSubmit(submit)).getAnswer();
        pass(5);
        return answer;
    }

    List<String> tuples(String bag) {
        ShardRequest.Builder read =
                ShardRequest.newBuilder().setRead(ReadBag.newBuilder().setBag(bag));
        return ask(Names.building(bag), read).getContents().getBags(0).getEntriesList().stream()
                .map(entry -> Protos.tuple(entry.getTuple()).toString())
                .toList();
    }

    /** Simulated outputs begin at their initial values, so a device that boots drives them to where its flash says. */
    List<String> moves(String device) {
        return lines(DeviceLine.Event.ACT)
                .filter(act -> act.device().equals(device))
                .map(act -> String.valueOf(act.tuple()))
                .toList();
    }

    Stream<DeviceLine> lines(DeviceLine.Event event) {
        return recorder.lines().stream()
                .filter(DeviceLine.class::isInstance)
                .map(DeviceLine.class::cast)
                .filter(line -> line.event() == event);
    }

    private static void unpack(Path archive, Path folder) throws IOException {
        try (ZipFile zip = new ZipFile(archive.toFile())) {
            for (ZipEntry entry : Collections.list(zip.entries())) {
                Path path = folder.resolve(entry.getName());
                if (entry.isDirectory()) {
                    Files.createDirectories(path);
                } else {
                    Files.copy(zip.getInputStream(entry), path);
                    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-------"));
                }
            }
        }
    }
}
