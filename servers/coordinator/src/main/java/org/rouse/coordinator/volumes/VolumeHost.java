package org.rouse.coordinator.volumes;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.peers.GuardedTransport;
import org.rouse.platform.Loop;
import org.rouse.replication.disk.Disk;

/** What all the stores of one node share. Any thread may use it. */
public final class VolumeHost {
    /** From this cluster version on, every coordinator keeps volumes. */
    public static final int FIRST_VERSION = 4;

    final Disk disk;
    final Executor background;
    final GuardedTransport transport;
    final Consumer<String> fatal;
    final BiConsumer<String, Throwable> onError;
    /** Each holds a volume in memory, and a merge a thread too. */
    final Turns merges = new Turns(1);

    final Turns copies = new Turns(4);
    private final UnwrittenRecords unwritten;
    private @Nullable Map<String, List<String>> filesByPrefix;

    /** Lets only so many tasks run at once, whatever the number of buildings. */
    static final class Turns {
        private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
        private int free;

        Turns(int free) {
            this.free = free;
        }

        /** The task runs on the loop, and must lead to one call of {@link #end}. */
        synchronized void take(Loop loop, Runnable task) {
            waiting.add(() -> loop.execute(task));
            startNext();
        }

        synchronized void end() {
            free++;
            startNext();
        }

        private void startNext() {
            if (free > 0 && !waiting.isEmpty()) {
                free--;
                waiting.remove().run();
            }
        }
    }

    /** {@code fatal} stops the node. {@code onError} is told of an internal error in a group's reading or merging, which changes nothing. */
    public VolumeHost(
            Disk disk,
            Executor background,
            GuardedTransport transport,
            Consumer<String> fatal,
            BiConsumer<String, Throwable> onError) {
        this.disk = disk;
        this.background = background;
        this.transport = transport;
        this.fatal = fatal;
        this.onError = onError;
        unwritten = new UnwrittenRecords(fatal);
    }

    public UnwrittenRecords unwritten() {
        return unwritten;
    }

    /** The files that a store has from earlier lives of this node. It asks once, before it writes. The first call blocks. */
    synchronized List<String> claim(String prefix) throws IOException {
        if (filesByPrefix == null) {
            filesByPrefix = disk.list().stream()
                    .collect(Collectors.groupingBy(
                            file -> file.substring(0, file.lastIndexOf('-') + 1), HashMap::new, Collectors.toList()));
        }
        return Objects.requireNonNullElse(filesByPrefix.remove(prefix), List.of());
    }
}
