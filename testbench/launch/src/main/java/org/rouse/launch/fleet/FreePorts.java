package org.rouse.launch.fleet;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * Loopback ports that nothing uses. They lie outside those that the system gives to outgoing connections, so a worker
 * finds its port still free when it starts, and a killed coordinator when it comes back.
 */
public final class FreePorts implements IntSupplier {
    private static final Path OUTGOING_ON_LINUX = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final String OUTGOING_ELSEWHERE = "32768 65535";
    /** Above the ports of common services, and those that browsers refuse. */
    private static final int LOWEST = 10_100;

    private static final int HIGHEST = 65_535;
    /** A system that leaves fewer has no safe place, so any port will do. */
    private static final int ENOUGH = 1_000;

    private final int[] ports;
    private final int start;
    private int tried;

    public FreePorts() throws IOException {
        this(
                Files.exists(OUTGOING_ON_LINUX)
                        ? Files.readAllLines(OUTGOING_ON_LINUX).get(0)
                        : OUTGOING_ELSEWHERE);
    }

    /** {@code outgoing} has the first and the last port that the system gives out. */
    FreePorts(String outgoing) {
        Scanner range = new Scanner(outgoing);
        int first = range.nextInt();
        int last = range.nextInt();
        int[] outside = IntStream.rangeClosed(LOWEST, HIGHEST)
                .filter(port -> port < first || port > last)
                .toArray();
        ports = outside.length < ENOUGH ? IntStream.rangeClosed(LOWEST, HIGHEST).toArray() : outside;
        start = ThreadLocalRandom.current().nextInt(ports.length);
    }

    @Override
    public int getAsInt() {
        while (tried < ports.length) {
            int port = ports[(start + tried++) % ports.length];
            if (isFree(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))) {
                return port;
            }
        }
        throw new RunFailure("this machine has no free port from " + LOWEST + " to " + HIGHEST);
    }

    private static boolean isFree(InetSocketAddress address) {
        try (ServerSocket stream = new ServerSocket();
                DatagramSocket datagrams = new DatagramSocket(address)) {
            stream.bind(address);
            return datagrams.isBound();
        } catch (IOException taken) {
            return false;
        }
    }
}
