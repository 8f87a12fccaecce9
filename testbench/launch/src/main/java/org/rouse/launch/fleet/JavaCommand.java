package org.rouse.launch.fleet;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rouse.launch.proto.Job;

/** The command line of a worker: this JVM, with options that suit the job and its share of the machine. */
record JavaCommand(int cores, int devices) {
    /** More options for every worker, separated by spaces. They come last, so they win. */
    static final String OPTIONS_VARIABLE = "ROUSE_NODE_JAVA_OPTS";
    /** The same, for coordinators alone. */
    static final String COORDINATOR_OPTIONS_VARIABLE = "ROUSE_COORDINATOR_JAVA_OPTS";

    /** The launcher's archive of a coordinator's classes. */
    private static final String CLASSES_PROPERTY = "rouse.coordinator.classes";

    // Below this, the optimising compiler and a concurrent collector cost a worker more than they save it.
    private static final int LARGE_SITE_DEVICES = 1_000;

    // What survives one collection is mostly log and state, and stays, so it is copied only once.
    // The heap grows only for want of room: G1 would grow it to save time too, and touch the new memory inside a pause.
    private static final List<String> COORDINATORS_COLLECTOR = List.of(
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=40",
            "-XX:MaxTenuringThreshold=1",
            "-XX:G1RSetUpdatingPauseTimePercent=40",
            "-XX:GCTimeRatio=1");

    private static final List<String> GATEWAYS_COLLECTOR =
            List.of("-XX:+UseParallelGC", "-XX:ParallelGCThreads=4", "-Xms48m", "-XX:MaxNewSize=768m");

    private static final List<String> LARGE_PAGES_IF_ANY =
            List.of("-XX:+IgnoreUnrecognizedVMOptions", "-XX:+UseTransparentHugePages", "-Xlog:pagesize=off");

    // With the usual inlining, the optimising compiler is still busy a minute into the peak.
    private static final List<String> LESS_INLINING =
            List.of("-XX:FreqInlineSize=60", "-XX:InlineSmallCode=600", "-XX:MaxInlineLevel=5");

    // Overload and failures take branches that never ran. The compiler would have left those out, and throw its code
    // away just then.
    private static final List<String> NO_GUESSING = List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0");

    static boolean isLarge(int devices) {
        return devices >= LARGE_SITE_DEVICES;
    }

    List<String> of(Job job) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                // Standard output carries the worker's reports.
                "-XX:+DisplayVMOutputToStderr",
                "-Xlog:disable",
                "-Xlog:all=warning:stderr",
                "-XX:-UsePerfData",
                // Loading classes, as for the first request, would otherwise set off a collection.
                "-XX:MetaspaceSize=256m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:ActiveProcessorCount=" + Math.min(cores, job.hasCoordinator() ? 8 : 2 + cells(job) / 25),
                "-Dorg.slf4j.simpleLogger.log.io.microraft=error",
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS"));
        if (!isLarge(devices)) {
            command.addAll(List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xms48m", "-Xmn24m"));
        } else if (job.hasGateways()) {
            command.addAll(GATEWAYS_COLLECTOR);
            command.addAll(LARGE_PAGES_IF_ANY);
            command.addAll(LESS_INLINING);
            command.addAll(NO_GUESSING);
        } else {
            // Memory is touched at the start, in large pages, since a page fault is slow in a virtual machine.
            command.addAll(
                    List.of("-XX:+AlwaysPreTouch", "-Xms" + heapMib(job) + "m", "-Xmx" + 3 * heapMib(job) + "m"));
            command.addAll(LESS_INLINING);
            command.addAll(job.hasCoordinator() ? NO_GUESSING : List.of());
            command.addAll(job.hasCoordinator() ? COORDINATORS_COLLECTOR : cellsCollector(job));
            if (System.getProperty("os.name").equals("Linux")) {
                command.add("-XX:+UseTransparentHugePages");
            }
        }
        String classes = System.getProperty(CLASSES_PROPERTY, "");
        if (job.hasCoordinator() && Files.isRegularFile(Path.of(classes))) {
            command.add("-XX:SharedArchiveFile=" + classes);
        }
        command.addAll(options(OPTIONS_VARIABLE));
        if (job.hasCoordinator()) {
            command.addAll(options(COORDINATOR_OPTIONS_VARIABLE));
        }
        command.addAll(List.of(Worker.class.getName(), job.getName()));
        return command;
    }

    /** Next to nothing of theirs outlives a few seconds, so a large young generation makes pauses rarer and no longer. */
    private static List<String> cellsCollector(Job job) {
        return List.of(
                "-XX:+UseParallelGC",
                "-XX:-UseAdaptiveSizePolicy",
                "-Xmn" + youngMib(job) + "m",
                "-XX:InitialTenuringThreshold=2",
                "-XX:MaxTenuringThreshold=2");
    }

    private static int youngMib(Job job) {
        return 64 + 6 * cells(job);
    }

    private static List<String> options(String variable) {
        String options = System.getenv().getOrDefault(variable, "").strip();
        return options.isEmpty() ? List.of() : List.of(options.split("\\s+"));
    }

    private int heapMib(Job job) {
        if (job.hasCoordinator()) {
            return 384 + devices / 30;
        }
        // A devices process reads the whole scenario before it keeps its own share.
        return youngMib(job) + 96 + 4 * cells(job) + (job.hasDevices() ? devices / 200 : 0);
    }

    private static int cells(Job job) {
        return job.getGateways().getGatewaysCount() + job.getDevices().getCellsCount();
    }
}
