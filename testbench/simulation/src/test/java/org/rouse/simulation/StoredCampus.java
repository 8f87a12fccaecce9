package org.rouse.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.rouse.hardware.Flash;
import org.rouse.hardware.FlashFile;
import org.rouse.network.Credentials;
import org.rouse.replication.disk.Disk;
import org.rouse.simulation.play.Play;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Value;
import org.rouse.wire.CellSecret;
import org.rouse.wire.HardwareId;

/** Today's code on the files that a release left behind, a minute after it was stopped. */
final class StoredCampus extends OperatedCampus {
    private static final String REPLACED = "b2/hall/sign";

    final Path folder;

    private StoredCampus(
            Path folder, SiteFiles files, Instant start, Map<String, CellSecret> secrets, Map<Long, Flash> flash) {
        super(files, start, secrets, id -> requireNonNull(flash.get(id)));
        this.folder = folder;
    }

    static StoredCampus of(String release, Path folder) throws IOException {
        unpack("/" + release + "/data.zip", folder);
        Instant stopped =
                Instant.parse(Files.readString(folder.resolve("stopped.txt")).strip());
        SiteFiles files = SiteFiles.read(folder.resolve("site"));
        Credentials credentials = Credentials.open(folder.resolve("credentials"));
        Map<String, CellSecret> secrets = new HashMap<>();
        Map<Long, Flash> flash = new HashMap<>();
        for (SiteDevice device : SiteLoader.loadStored(files).devices()) {
            secrets.put(device.cell(), credentials.cellSecret(device.cell()));
            Path file = folder.resolve("data/flash/" + URLEncoder.encode(device.cell(), UTF_8) + ".flash");
            for (long id : List.of(HardwareId.of(device.name(), 1), HardwareId.of(device.name(), 2))) {
                flash.put(id, FlashFile.open(file, List.of(id)).of(id));
            }
        }
        return new StoredCampus(folder, files, stopped.plusSeconds(60), secrets, flash);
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

    private static void unpack(String archive, Path folder) throws IOException {
        try (ZipInputStream zip = new ZipInputStream(requireNonNull(StoredCampus.class.getResourceAsStream(archive)))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path path = folder.resolve(entry.getName());
                if (entry.isDirectory()) {
                    Files.createDirectories(path);
                } else {
                    Files.copy(zip, path);
                    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-------"));
                }
            }
        }
    }
}
