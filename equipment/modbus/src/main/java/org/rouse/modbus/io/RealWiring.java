package org.rouse.modbus.io;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.ModbusSpec;
import org.rouse.modbus.Bus;
import org.rouse.modbus.EquipmentStore;
import org.rouse.modbus.Wiring;
import org.rouse.platform.Loop;

/** TCP connections, and a folder that one gateway has to itself. Neither is touched until there is equipment. */
public final class RealWiring implements Wiring {
    /** The cell's radio waits meanwhile, though only once for a disk that hangs. */
    private static final long PATIENCE_S = 3;

    private final Path folder;
    private final Loop loop;
    private final Executor disk;
    private final Consumer<String> fatal;
    private @Nullable FileChannel lock;
    private CompletableFuture<?> opening = CompletableFuture.allOf();

    /**
     * @param disk one thread
     * @param fatal ends the process. A gateway that votes cannot go on without its disk.
     */
    public RealWiring(Path folder, Loop loop, Executor disk, Consumer<String> fatal) {
        this.folder = folder;
        this.loop = loop;
        this.disk = disk;
        this.fatal = fatal;
    }

    @Override
    public Bus connect(ModbusSpec equipment) {
        return new TcpBus(equipment, loop);
    }

    @Override
    public EquipmentStore open(DeviceSpec device, long layout) {
        if (!opening.isDone()) {
            throw hung();
        }
        CompletableFuture<EquipmentStore> files =
                CompletableFuture.supplyAsync(() -> openFiles(device.getAddress() + "-", layout), disk);
        opening = files;
        try {
            return files.copy().orTimeout(PATIENCE_S, TimeUnit.SECONDS).join();
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof TimeoutException) {
                throw hung();
            }
            throw failure.getCause() instanceof UncheckedIOException cause ? cause : failure;
        }
    }

    private UncheckedIOException hung() {
        return new UncheckedIOException(new IOException("the disk of " + folder + " does not answer"));
    }

    private EquipmentStore openFiles(String prefix, long layout) {
        String stem = prefix + "%016x".formatted(layout);
        try {
            lockFolder();
            EquipmentFiles.carryOutputsOver(folder, prefix, stem);
            try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, prefix + "*")) {
                for (Path file : files) {
                    if (!file.getFileName().toString().startsWith(stem)) {
                        Files.delete(file);
                    }
                }
            }
            return new EquipmentFiles(folder, stem, disk, loop, fatal);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Modbus cannot tell two writers apart, so a second process of this gateway must not become one. */
    private void lockFolder() throws IOException {
        if (lock == null) {
            FileChannel channel =
                    FileChannel.open(Files.createDirectories(folder).resolve("lock"), CREATE, WRITE);
            if (channel.tryLock() == null) {
                channel.close();
                throw new IOException("another process is using " + folder);
            }
            lock = channel;
        }
    }
}
