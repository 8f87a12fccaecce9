package org.rouse.proxy.io;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.device.flash.RingLayout;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.platform.Loop;
import org.rouse.platform.files.DurableFiles;
import org.rouse.proxy.EquipmentDisk;
import org.rouse.proxy.EquipmentStore;

/** A folder that one gateway has to itself. It is not touched until there is equipment. */
public final class EquipmentFolder implements EquipmentDisk {
    /** The cell's radio waits meanwhile, though only once for a disk that hangs. */
    private static final long PATIENCE_S = 3;

    private final Path folder;
    private final Loop loop;
    private final Executor disk;
    private final Consumer<String> fatal;
    private @Nullable FileChannel lock;
    /** By address, until {@link #open} has handed them over. */
    private final Map<Integer, Opening> openings = new HashMap<>();

    private record Opening(long layout, CompletableFuture<EquipmentStore> files) {}

    /**
     * @param disk one thread
     * @param fatal ends the process. A gateway that votes cannot go on without its disk.
     */
    public EquipmentFolder(Path folder, Loop loop, Executor disk, Consumer<String> fatal) {
        this.folder = folder;
        this.loop = loop;
        this.disk = disk;
        this.fatal = fatal;
    }

    @Override
    public EquipmentStore open(DeviceSpec device, long layout) {
        boolean isBehind = openings.values().stream().anyMatch(earlier -> !earlier.files.isDone());
        CompletableFuture<EquipmentStore> files = opening(device, layout);
        try {
            EquipmentStore store = files.copy()
                    .orTimeout(isBehind ? 0 : PATIENCE_S, TimeUnit.SECONDS)
                    .join();
            openings.remove(device.getAddress());
            return store;
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof TimeoutException) {
                throw new UncheckedIOException(new IOException("the disk of " + folder + " does not answer yet"));
            }
            throw failure.getCause() instanceof UncheckedIOException cause ? cause : failure;
        }
    }

    @Override
    public boolean isReady(DeviceSpec device, long layout) {
        CompletableFuture<EquipmentStore> files = opening(device, layout);
        return files.isDone() && !files.isCompletedExceptionally();
    }

    /** Files that open too late for their caller are kept for the next, since a slow disk may always be too late. */
    private CompletableFuture<EquipmentStore> opening(DeviceSpec device, long layout) {
        Opening last = openings.get(device.getAddress());
        if (last == null || last.layout != layout || last.files.isCompletedExceptionally()) {
            last = new Opening(layout, CompletableFuture.supplyAsync(() -> openFiles(device, layout), disk));
            openings.put(device.getAddress(), last);
        }
        return last.files;
    }

    private EquipmentStore openFiles(DeviceSpec device, long layout) {
        String prefix = device.getAddress() + "-";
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
            return new EquipmentFiles(
                    folder, stem, RingLayout.of(device.getPointsCount()).bytes(), disk, loop, fatal);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Equipment cannot tell two writers apart, so a second process of this gateway must not become one. */
    private void lockFolder() throws IOException {
        if (lock == null) {
            FileChannel channel =
                    FileChannel.open(DurableFiles.createFolders(folder).resolve("lock"), CREATE, WRITE);
            if (channel.tryLock() == null) {
                channel.close();
                throw new IOException("another process is using " + folder);
            }
            lock = channel;
        }
    }
}
