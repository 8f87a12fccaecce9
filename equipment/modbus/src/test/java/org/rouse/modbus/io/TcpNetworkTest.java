package org.rouse.modbus.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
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
            try (Socket accepted = drive.accept()) {
                hear(1);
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
            try (Socket accepted = drive.accept()) {
                accepted.getOutputStream().write(HexFormat.of().parseHex(FRAME + FRAME + "00010000ffff01"));
                hear(4);
            }
        }

        assertThat(heard).containsExactly("opened", FRAME, FRAME, "closed");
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
