package org.rouse.launch.ideal;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The processor time that each thread of some processes has used, from Linux's /proc.
 *
 * @param allNs of the whole processes. It includes threads that have ended, as the compiler's do when they fall idle
 */
record ThreadTimes(Map<Path, Used> byThread, long allNs) {
    static final String ENDED = "ended threads";

    /** {@code kind} is the thread's name without its number. */
    record Used(String kind, long ns) {}

    static ThreadTimes of(List<Long> pids) throws IOException {
        Map<Path, Used> byThread = new HashMap<>();
        long allNs = 0;
        for (long pid : pids) {
            allNs += ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .orElseThrow(() -> new IOException("the process " + pid + " has ended"))
                    .toNanos();
            try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + pid + "/task"))) {
                for (Path thread : threads) {
                    try {
                        String kind = read(thread, "comm").replaceAll("[-# \\d\n]+$", "");
                        long ns = Long.parseLong(read(thread, "schedstat").split(" ", 2)[0]);
                        byThread.put(thread, new Used(kind, ns));
                    } catch (IOException ended) {
                        // Its time is in the process's.
                    }
                }
            }
        }
        return new ThreadTimes(byThread, allNs);
    }

    Map<String, Double> coresByKind(ThreadTimes before, double seconds) {
        Map<String, Double> cores = new TreeMap<>();
        byThread.forEach((thread, used) -> {
            long beforeNs =
                    before.byThread.getOrDefault(thread, new Used("", 0)).ns();
            cores.merge(used.kind(), (used.ns() - beforeNs) / 1e9 / seconds, Double::sum);
        });
        double ofLiving = cores.values().stream().reduce(0.0, Double::sum);
        cores.put(ENDED, Math.max(0, (allNs - before.allNs) / 1e9 / seconds - ofLiving));
        return cores;
    }

    private static String read(Path thread, String file) throws IOException {
        return Files.readString(thread.resolve(file), StandardCharsets.ISO_8859_1);
    }
}
