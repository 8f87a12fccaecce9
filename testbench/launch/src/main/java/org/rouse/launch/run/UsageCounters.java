package org.rouse.launch.run;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import org.rouse.launch.proto.Allocated;
import org.rouse.record.NodeUsage.Counter;

/**
 * Running totals of what some processes have used. The system forgets a thread's or a process's counts when it ends, so
 * the totals keep the last reading of each. Any thread may call it.
 */
final class UsageCounters {
    private static final Map<String, Counter> PROC_FIELDS = Map.of(
            "voluntary_ctxt_switches", Counter.WAKEUPS,
            "nonvoluntary_ctxt_switches", Counter.PREEMPTIONS,
            "syscr", Counter.READ_WRITE_CALLS,
            "syscw", Counter.READ_WRITE_CALLS);

    private final Path proc;
    private final Map<String, Long> lastReadings = new HashMap<>();
    private final Map<Counter, Long> totals = new EnumMap<>(Counter.class);

    /** {@code proc} is where Linux's /proc is, or would be. */
    UsageCounters(Path proc) {
        this.proc = proc;
    }

    /** Reads a process from outside, which costs it nothing and works while it is paused. */
    void read(long pid) {
        ProcessHandle.of(pid)
                .flatMap(process -> process.info().totalCpuDuration())
                .ifPresent(used -> note(Counter.PROCESSOR_US, pid + " processor", used.toNanos() / 1000));
        Path process = proc.resolve(Long.toString(pid));
        readFields(process.resolve("io"));
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(process.resolve("task"))) {
            threads.forEach(thread -> readFields(thread.resolve("status")));
        } catch (IOException | DirectoryIteratorException absent) {
            // The process has ended, or the system has no /proc.
        }
    }

    void add(Allocated allocated) {
        allocated
                .getBytesByThreadMap()
                .forEach((thread, bytes) -> note(Counter.ALLOCATED_BYTES, allocated.getPid() + " " + thread, bytes));
    }

    /** A counter that has never been readable is left out, so that it cannot pass for zero. */
    synchronized Map<Counter, Long> totals() {
        return new EnumMap<>(totals);
    }

    private void readFields(Path file) {
        try {
            // The kernel may cut a thread's name in the middle of a character, which UTF-8 would refuse.
            for (String line : Files.readAllLines(file, StandardCharsets.ISO_8859_1)) {
                String[] field = line.split(":", 2);
                Counter counter = PROC_FIELDS.get(field[0]);
                if (counter != null) {
                    note(counter, file + " " + field[0], Long.parseLong(field[1].strip()));
                }
            }
        } catch (IOException absent) {
            // The thread has ended, or the system does not keep these counts.
        }
    }

    private synchronized void note(Counter counter, String source, long reading) {
        Long last = lastReadings.put(source, reading);
        // A count that has fallen belongs to a new thread or process, which was given the id of one that ended.
        totals.merge(counter, last == null || reading < last ? reading : reading - last, Long::sum);
    }
}
