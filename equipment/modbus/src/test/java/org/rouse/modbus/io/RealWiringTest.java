package org.rouse.modbus.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.ModbusSpec;
import org.rouse.messages.proto.RegisterSpec;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.modbus.Bus;
import org.rouse.platform.VirtualClock;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RealWiringTest {
    private final VirtualClock loop = new VirtualClock(0);

    @Test
    void aConnectionIsResetSoThatNoAbandonedWriteIsSentAgain() throws IOException {
        try (ServerSocket drive = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            Bus bus = new TcpBus(
                    ModbusSpec.newBuilder()
                            .setHost(drive.getInetAddress().getHostAddress())
                            .setPort(drive.getLocalPort())
                            .build(),
                    loop);
            bus.write(RegisterSpec.Table.HOLDING, 1, List.of(0), reply -> {});
            try (Socket connection = drive.accept()) {
                assertThat(connection.getInputStream().readNBytes(12)).hasSize(12);
                bus.close();

                assertThatThrownBy(() -> connection.getInputStream().read()).isInstanceOf(SocketException.class);
            }
        }
    }

    @Test
    void aSlowDiskIsWaitedForOnceAndWhatItOpensLateIsUsed(@TempDir Path folder) {
        List<Runnable> waiting = new ArrayList<>();
        RealWiring wiring = new RealWiring(folder, loop, waiting::add, Assertions::fail);
        DeviceSpec fan = DeviceSpec.newBuilder().setAddress(7).build();
        for (int tries = 0; tries < 2; tries++) {
            assertThatThrownBy(() -> wiring.open(fan, 1)).hasMessageContaining("does not answer");
        }
        assertThat(waiting).hasSize(1);

        assertThat(wiring.isReady(fan, 1)).isFalse();
        waiting.get(0).run();
        assertThat(wiring.isReady(fan, 1)).isTrue();
        assertThat(wiring.open(fan, 1).readOutputs().getByPointMap()).isEmpty();
    }

    @Test
    void outputsThatNameTheirPlacesOutlastAnEdit(@TempDir Path folder) {
        RealWiring wiring = new RealWiring(folder, loop, Runnable::run, Assertions::fail);
        DeviceSpec fan = DeviceSpec.newBuilder().setAddress(7).build();
        wiring.open(fan, 1)
                .writeOutputs(
                        WrittenOutputs.newBuilder()
                                .putByPoint(
                                        "speed",
                                        WrittenOutputs.Output.newBuilder()
                                                .setPlace(5)
                                                .build())
                                .putByPoint("run", WrittenOutputs.Output.getDefaultInstance())
                                .build(),
                        () -> {});

        assertThat(wiring.open(fan, 1).readOutputs().getByPointMap()).containsOnlyKeys("speed", "run");
        assertThat(wiring.open(fan, 2).readOutputs().getByPointMap()).containsOnlyKeys("speed");
    }
}
