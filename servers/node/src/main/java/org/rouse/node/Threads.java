package org.rouse.node;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import org.rouse.network.Network;
import org.rouse.network.ThreadLoop;
import org.rouse.network.UdpPort;
import org.rouse.platform.Loop;

/** The threads of one process's nodes, which end together. */
public final class Threads implements AutoCloseable {
    /** A process whose cores have since been taken away is starved, however fully it uses the rest. */
    private static final int CORES_AT_START = cores();

    private final UnaryOperator<Loop> clock;
    private final List<Runnable> closers = new ArrayList<>();
    private final IdentityHashMap<Loop, ThreadLoop> threadsByLoop = new IdentityHashMap<>();

    /** {@code clock} may give each loop another idea of the time. */
    public Threads(UnaryOperator<Loop> clock) {
        this.clock = clock;
    }

    public static int cores() {
        return Runtime.getRuntime().availableProcessors();
    }

    /** The processor time that this process has used, for each core. */
    static long machineUs() {
        return ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toNanos()
                / 1_000
                / CORES_AT_START;
    }

    /** Boot nonces and session numbers come from it, so no two starts may share a seed. */
    public static SplittableRandom freshRandom() {
        return new SplittableRandom(new SecureRandom().nextLong());
    }

    public Loop loop(String name) {
        return loop(name, ThreadLoop.SHORT_NAP);
    }

    public Loop loop(String name, Duration nap) {
        return adopt(ThreadLoop.start(name, nap));
    }

    /** Gives the loop this process's clock, and ends it with the rest. */
    Loop adopt(ThreadLoop thread) {
        closers.add(thread::close);
        Loop loop = clock.apply(thread);
        threadsByLoop.put(loop, thread);
        return loop;
    }

    /** The loop must be one of these threads. */
    public UdpPort bind(InetSocketAddress address, Loop loop) throws IOException {
        return UdpPort.bind(address, Objects.requireNonNull(threadsByLoop.get(loop)));
    }

    /** A port for talking to one address alone, which is on loopback if that is. */
    public UdpPort portFacing(InetSocketAddress peer, Loop loop) throws IOException {
        InetAddress own = peer.getAddress().isLoopbackAddress() ? peer.getAddress() : null;
        return bind(new InetSocketAddress(own, 0), loop);
    }

    public Network network(Loop loop, int handshakeThreads) {
        Network network = new Network(Objects.requireNonNull(threadsByLoop.get(loop)), handshakeThreads);
        closers.add(network::close);
        return network;
    }

    void closeWithTheRest(Runnable closer) {
        closers.add(closer);
    }

    /** For work that would stall a loop. */
    public ExecutorService pool(String name, int threadCount) {
        ExecutorService pool = Executors.newFixedThreadPool(threadCount, task -> vital(name, task));
        closers.add(pool::shutdownNow);
        return pool;
    }

    /** Others wait for its work, so if it dies the process stops, and does not seem alive while it can finish nothing. */
    static Thread vital(String name, Runnable task) {
        Thread thread = daemon(name, task);
        thread.setUncaughtExceptionHandler((dead, failure) -> ThreadLoop.halt(dead.getName(), failure));
        return thread;
    }

    public static Thread daemon(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        return thread;
    }

    @Override
    public void close() {
        closers.forEach(Runnable::run);
    }
}
