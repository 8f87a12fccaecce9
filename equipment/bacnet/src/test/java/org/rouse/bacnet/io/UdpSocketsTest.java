package org.rouse.bacnet.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.rouse.platform.Loop;
import org.rouse.site.UdpAddress;

class UdpSocketsTest {
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

    @Test
    @Timeout(60)
    void aFloodFillsOnlyItsSendersShareOfABusyLoop() throws IOException, InterruptedException {
        InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        List<Integer> heard = new ArrayList<>();
        try (UdpSockets sockets = new UdpSockets(null, new BusyLoop());
                DatagramSocket flooder = new DatagramSocket(loopback);
                DatagramSocket quiet = new DatagramSocket(loopback)) {
            sockets.listen((from, datagram) -> heard.add(from.port()));
            sockets.send(new UdpAddress("127.0.0.1", flooder.getLocalPort()), new byte[1]);
            DatagramPacket back = new DatagramPacket(new byte[1], 1);
            flooder.receive(back);
            List<Runnable> queued = new ArrayList<>();
            for (int count = 0; count < 300; count++) {
                flooder.send(back);
                if (count < 256) {
                    queued.add(tasks.take());
                }
            }
            quiet.send(back);
            queued.add(tasks.take());

            queued.forEach(Runnable::run);

            assertThat(heard).endsWith(quiet.getLocalPort());
        }
    }

    private final class BusyLoop implements Loop {
        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public long nowUs() {
            return 0;
        }

        @Override
        public long wallUs() {
            return 0;
        }

        @Override
        public Timer after(long delayUs, Runnable task) {
            throw new AssertionError("sockets need no timer");
        }
    }
}
