package org.rouse.benchmark;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.rouse.benchmark.Load.Result;
import org.rouse.benchmark.Load.Shape;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs each cluster alone on this machine, under the same load from the same threads. */
@SuppressWarnings("NullAway.Init")
@Command(
        name = "benchmarks/etcd/run",
        description = "Read-modify-write on three Rouse coordinators and on three etcd members.",
        mixinStandardHelpOptions = true,
        showDefaultValues = true)
public final class EtcdComparison implements Callable<Integer> {
    @Option(names = "--rouse", required = true, hidden = true)
    private Path rouse;

    @Option(names = "--clients", description = "Each waits for one answer before it asks again.")
    private int clients = 64;

    @Option(names = "--warm-up", description = "Seconds before each measurement.")
    private int warmUpS = 15;

    @Option(names = "--seconds", description = "Of each measurement.")
    private int seconds = 8;

    @Option(names = "--etcd-connections", description = "How many connections the clients of etcd share.")
    private int etcdConnections = 4;

    @Option(names = "--etcd-back-off-ms", description = "The longest random pause after a failed compare-and-swap.")
    private int etcdBackOffMs;

    @Option(names = "--only", description = "rouse or etcd.")
    private String only = "";

    @Option(names = "--counters", split = ",", description = "HOT, SPREAD or both.")
    private List<Shape> shapes = List.of(Shape.values());

    @Option(names = "--folder", description = "Where both keep their data; it should be on a real disk.")
    private Path folder = Path.of(System.getProperty("java.io.tmpdir"));

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new EtcdComparison())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        System.out.printf(
                "%d clients, %d s of warm-up and %d s measured, on %d cores%n%n%-8s %-12s %10s %10s %10s  %s%n",
                clients,
                warmUpS,
                seconds,
                Runtime.getRuntime().availableProcessors(),
                "counters",
                "system",
                "a second",
                "p50 ms",
                "p99 ms",
                "final counts");
        Map<Shape, Result> theirs = only.equals("rouse")
                ? Map.of()
                : measure(servers -> Etcd.start(servers, clients, etcdConnections, etcdBackOffMs));
        Map<Shape, Result> ours = only.equals("etcd") ? Map.of() : measure(servers -> Rouse.start(servers, rouse));
        ours.forEach((shape, result) -> {
            Result other = theirs.get(shape);
            if (other != null) {
                System.out.printf(
                        "%s: Rouse has %.2f times etcd's rate, and %.3f times its p99%n",
                        word(shape), result.perSecond() / other.perSecond(), result.p99Ms() / other.p99Ms());
            }
        });
        return theirs.values().stream().allMatch(Result::exact)
                        && ours.values().stream().allMatch(Result::exact)
                ? 0
                : 1;
    }

    private Map<Shape, Result> measure(Starter starter) throws IOException, InterruptedException, ExecutionException {
        Load load = new Load(clients, Duration.ofSeconds(warmUpS), Duration.ofSeconds(seconds));
        Map<Shape, Result> results = new EnumMap<>(Shape.class);
        for (Shape shape : shapes) {
            Result result = measure(starter, load, shape);
            results.put(shape, result);
            System.out.printf(
                    "%-8s %-12s %,10.0f %,10.2f %,10.2f  %s (%,d)%n",
                    word(shape),
                    result.store(),
                    result.perSecond(),
                    result.p50Ms(),
                    result.p99Ms(),
                    result.exact() ? "exact" : "WRONG",
                    result.increments());
        }
        return results;
    }

    /** On a fresh cluster, since both keep something of each increment: etcd a revision, and Rouse the answer to its key. */
    private Result measure(Starter starter, Load load, Shape shape)
            throws IOException, InterruptedException, ExecutionException {
        try (Processes servers = new Processes(folder)) {
            try {
                return load.run(starter.start(servers), shape);
            } catch (IOException | ExecutionException | RuntimeException failure) {
                System.err.print(servers.logs());
                throw failure;
            }
        }
    }

    private static String word(Shape shape) {
        return shape.name().toLowerCase(Locale.ROOT);
    }

    private interface Starter {
        Store start(Processes servers) throws IOException, InterruptedException;
    }
}
