package org.rouse.launch.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.rouse.launch.proto.Briefing;
import org.rouse.launch.proto.Order;
import org.rouse.launch.proto.Report;
import org.rouse.node.Threads;

/** One life of a {@link Worker}, as its runner holds it. No call blocks on a worker that is paused or slow. */
final class Child {
    private static final int MOST_ORDERS = 500_000;
    private static final long ANSWER_PATIENCE_S = 60;

    private final Process process;
    private final BlockingQueue<Order> orders = new LinkedBlockingQueue<>(MOST_ORDERS);
    private final Map<Long, CompletableFuture<Report>> asked = new ConcurrentHashMap<>();
    private final AtomicLong ids = new AtomicLong();
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private volatile boolean killed;

    /** {@code died} hears the exit code if the process ends without {@link #kill} or {@link #stop}. */
    Child(List<String> command, Path log, Briefing briefing, Consumer<Report> news, IntConsumer died)
            throws IOException {
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.appendTo(log.toFile()));
        // Not on the command line, where it would push the job's name out of a process listing.
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        process = builder.start();
        String name = briefing.getJob().getName();
        Thread writer = Threads.daemon("to-" + name, () -> write(briefing));
        writer.start();
        Threads.daemon("from-" + name, () -> {
                    read(news);
                    writer.interrupt();
                    int code = process.onExit().join().exitValue();
                    if (!killed) {
                        died.accept(code);
                    }
                    asked.values().forEach(answer -> answer.completeExceptionally(new RunFailure(name + " has ended")));
                })
                .start();
    }

    long pid() {
        return process.pid();
    }

    CompletableFuture<Void> ready() {
        return ready;
    }

    boolean isServing() {
        return ready.isDone() && !killed && process.isAlive();
    }

    void tell(Order.Builder order) {
        if (!orders.offer(order.build())) {
            throw new RunFailure("the process " + pid() + " has stopped reading its orders");
        }
    }

    CompletableFuture<Report> ask(Order.Builder order) {
        long id = ids.incrementAndGet();
        CompletableFuture<Report> answer = new CompletableFuture<>();
        asked.put(id, answer);
        tell(order.clone().setId(id));
        return answer.orTimeout(ANSWER_PATIENCE_S, TimeUnit.SECONDS)
                .whenComplete((report, failure) -> asked.remove(id));
    }

    /** Sends SIGTERM. */
    void stop() {
        killed = true;
        process.toHandle().destroy();
    }

    /** Sends SIGKILL. */
    void kill() {
        killed = true;
        process.toHandle().destroyForcibly();
    }

    void awaitEnd() {
        process.onExit().join();
    }

    private void write(Briefing briefing) {
        try (var out = process.getOutputStream()) {
            briefing.writeDelimitedTo(out);
            while (true) {
                out.flush();
                orders.take().writeDelimitedTo(out);
            }
        } catch (IOException | InterruptedException ended) {
            // The reader finds that the process has ended, and reports it.
        }
    }

    private void read(Consumer<Report> news) {
        try (var in = process.getInputStream()) {
            for (Report report = Report.parseDelimitedFrom(in);
                    report != null;
                    report = Report.parseDelimitedFrom(in)) {
                CompletableFuture<Report> answer = asked.get(report.getId());
                if (report.hasReady()) {
                    ready.complete(null);
                } else if (report.getId() == 0) {
                    news.accept(report);
                } else if (answer != null && report.hasFailed()) {
                    answer.completeExceptionally(new RunFailure(report.getFailed()));
                } else if (answer != null) {
                    answer.complete(report);
                }
            }
        } catch (IOException cutShort) {
            process.toHandle().destroyForcibly();
        }
    }
}
