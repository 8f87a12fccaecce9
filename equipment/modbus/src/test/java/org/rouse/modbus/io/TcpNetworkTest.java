package org.rouse.modbus.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.rouse.modbus.ModbusNetwork;
import org.rouse.platform.Loop;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TcpNetworkTest implements Loop, ModbusNetwork.Listener {
    private static final String FRAME = "000100000003018301";

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final List<String> heard = new ArrayList<>();

    @Test
    void aConnectionIsResetSoThatNoAbandonedWriteIsSentAgain() throws IOException, InterruptedException {
        try (ServerSocket drive = listen()) {
            ModbusNetwork.Connection connection = connect(drive);
            hear(1);
            try (Socket accepted = drive.accept()) {
                connection.send(new byte[12]);
                assertThat(accepted.getInputStream().readNBytes(12)).hasSize(12);
                connection.reset();

                assertThatThrownBy(() -> accepted.getInputStream().read()).isInstanceOf(SocketException.class);
            }
        }
    }

    @Test
    void framesComeWholeAndOneThatIsTooLongEndsTheConnection() throws IOException, InterruptedException {
        try (ServerSocket drive = listen()) {
            connect(drive);
            hear(1);
            try (Socket accepted = drive.accept()) {
                accepted.getOutputStream().write(HexFormat.of().parseHex(FRAME + FRAME + "00010000ffff01"));
                hear(4);
            }
        }

        assertThat(heard).containsExactly("opened", FRAME, FRAME, "closed");
    }

    @Test
    void aNameThatIsSlowToLookUpDelaysNoOtherHostAndTakesOneThread() throws IOException, InterruptedException {
        Semaphore nameServer = new Semaphore(0);
        BlockingQueue<String> asked = new LinkedBlockingQueue<>();
        TcpNetwork network = new TcpNetwork(this, host -> {
            asked.add(host);
            if (host.equals("meter")) {
                nameServer.acquireUninterruptibly();
                throw new UnknownHostException(host);
            }
            return InetAddress.getLoopbackAddress();
        });
        try (ServerSocket drive = listen()) {
            network.connect("meter", drive.getLocalPort(), this).reset();
            network.connect("meter", drive.getLocalPort(), this);
            network.connect("fan", drive.getLocalPort(), this);
            hear(1);
            nameServer.release();
            hear(2);
        }

        assertThat(heard).containsExactly("opened", "closed");
        assertThat(asked).containsExactlyInAnyOrder("meter", "fan");
    }

    private static ServerSocket listen() throws IOException {
        return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    }

    private ModbusNetwork.Connection connect(ServerSocket drive) {
        return new TcpNetwork(this).connect(drive.getInetAddress().getHostAddress(), drive.getLocalPort(), this);
    }

    private void hear(int count) throws InterruptedException {
        while (heard.size() < count) {
            tasks.take().run();
        }
    }

    @Override
    public void opened() {
        heard.add("opened");
    }

    @Override
    public void received(byte[] frame) {
        heard.add(HexFormat.of().formatHex(frame));
    }

    @Override
    public void closed(String why) {
        heard.add("closed");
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
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Timer after(long delayUs, Runnable task) {
        throw new UnsupportedOperationException("a network sets no timer");
    }
}
