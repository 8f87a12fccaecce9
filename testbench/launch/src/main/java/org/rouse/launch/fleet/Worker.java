package org.rouse.launch.fleet;

import com.sun.management.ThreadMXBean;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.rouse.launch.node.DeviceWatcher;
import org.rouse.launch.proto.Allocated;
import org.rouse.launch.proto.Briefing;
import org.rouse.launch.proto.Order;
import org.rouse.launch.proto.Report;
import org.rouse.network.Credentials;
import org.rouse.network.ThreadLoop;
import org.rouse.node.GatewayShell;
import org.rouse.node.Threads;
import org.rouse.record.DeviceLine;
import org.rouse.record.FileRecorder;
import org.rouse.record.Recorder;
import org.rouse.textbook.Protocols;

/**
 * One process of a fleet. It obeys the runner that started it, over standard input and output. The end of its input
 * ends it, and that comes however the runner dies, so no worker is ever left behind.
 */
public final class Worker {
    static final CompletableFuture<Report.Builder> DONE_AT_ONCE =
            CompletableFuture.completedFuture(Report.newBuilder());

    private final Briefing briefing;
    private final OutputStream reports = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out));
    private final CompletableFuture<Duty> started = new CompletableFuture<>();

    /** What a worker of one kind does with its orders. It must not block. */
    interface Duty {
        CompletableFuture<Report.Builder> obey(Order order);
    }

    private Worker(Briefing briefing) {
        this.briefing = briefing;
    }

    /** The one argument is the job's name, which is there only for those who list processes. */
    public static void main(String[] arguments) throws IOException {
        System.setOut(System.err);
        try {
            Briefing briefing = Briefing.parseDelimitedFrom(System.in);
            if (briefing != null) {
                new Worker(briefing).work();
            }
        } finally {
            Runtime.getRuntime().halt(0);
        }
    }

    Briefing briefing() {
        return briefing;
    }

    Recorder openRecorder() {
        return briefing.getRecordFolder().isEmpty()
                ? new DeviceWatcher(this::tell)
                : FileRecorder.open(
                        Path.of(briefing.getRecordFolder()), briefing.getJob().getName());
    }

    synchronized void report(Report.Builder report) {
        try {
            report.build().writeDelimitedTo(reports);
            reports.flush();
        } catch (IOException runnerIsGone) {
            Runtime.getRuntime().halt(0);
        }
    }

    private void tell(DeviceLine line) {
        Report.Builder report = Report.newBuilder();
        report.getEventBuilder()
                .setAtUs(line.atUs())
                .setDevice(line.device())
                .setEvent(line.event().name())
                .setTuple(Objects.toString(line.tuple(), ""));
        report(report);
    }

    // The node starts on another thread, so that the runner's death is noticed during a slow start too.
    private void work() throws IOException {
        Threads.daemon("start", this::start).start();
        CompletableFuture<Duty> previous = started;
        for (Order order = Order.parseDelimitedFrom(System.in);
                order != null;
                order = Order.parseDelimitedFrom(System.in)) {
            Order next = order;
            previous = previous.thenApply(duty -> obey(duty, next));
        }
    }

    private Duty obey(Duty duty, Order order) {
        CompletableFuture<?> unused = CompletableFuture.completedFuture(order)
                .thenCompose(order.hasCountAllocated() ? any -> allocated() : duty::obey)
                .exceptionally(failure -> Report.newBuilder().setFailed(String.valueOf(failure.getMessage())))
                .thenAccept(answer -> {
                    if (order.getId() != 0) {
                        report(answer.clone().setId(order.getId()));
                    } else if (answer.hasFailed()) {
                        System.err.println("rouse: could not obey " + order.getKindCase() + ": " + answer.getFailed());
                    }
                });
        return duty;
    }

    private static CompletableFuture<Report.Builder> allocated() {
        Report.Builder report = Report.newBuilder();
        Allocated.Builder allocated =
                report.getAllocatedBuilder().setPid(ProcessHandle.current().pid());
        // A trimmed runtime may lack the module, and then even naming its interface would fail.
        if (ModuleLayer.boot().findModule("jdk.management").isPresent()
                && ManagementFactory.getThreadMXBean() instanceof ThreadMXBean threads
                && threads.isThreadAllocatedMemorySupported()) {
            for (long thread : threads.getAllThreadIds()) {
                long bytes = threads.getThreadAllocatedBytes(thread);
                if (bytes >= 0) {
                    allocated.putBytesByThread(thread, bytes);
                }
            }
        }
        return CompletableFuture.completedFuture(report);
    }

    private void start() {
        try {
            Threads threads = new Threads(loop -> new RunClock(loop, briefing.getClockOffsetUs()));
            started.complete(
                    switch (briefing.getJob().getKindCase()) {
                        case COORDINATOR -> new CoordinatorDuty(this, threads);
                        case GATEWAYS -> gateways(threads);
                        case DEVICES -> new DevicesDuty(this, threads);
                        case KIND_NOT_SET -> throw new IllegalArgumentException("the briefing names no job");
                    });
            report(Report.newBuilder().setReady(true));
        } catch (IOException | RuntimeException | Error failure) {
            failure.printStackTrace(System.err);
            Runtime.getRuntime().halt(ThreadLoop.FAILED);
        }
    }

    private Duty gateways(Threads threads) throws IOException {
        Path credentials = Path.of(briefing.getCredentialsFolder());
        List<Path> folders = briefing.getJob().getGateways().getGatewaysList().stream()
                .map(gateway -> Credentials.gatewayFolder(credentials, gateway))
                .toList();
        Map<String, InetSocketAddress> radios = Layouts.radios(briefing.getLayout());
        GatewayShell shell = GatewayShell.start(
                new GatewayShell.Settings(
                        folders,
                        Layouts.coordinators(briefing.getLayout()),
                        cell -> Objects.requireNonNull(radios.get(cell), cell),
                        Protocols.named(briefing.getProtocol())),
                threads);
        shell.isolate(briefing.getImpairment().getIsolated());
        return order -> {
            shell.isolate(order.getImpair().getIsolated());
            return DONE_AT_ONCE;
        };
    }
}
