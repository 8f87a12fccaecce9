package org.rouse.mqtt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.rouse.broker.BrokerSettings;

class BrokerTest {
    private static final byte[] CONNACK = {0x20, 3, 0, 0, 0};
    private static final byte[] DISCONNECT = {(byte) 0xe0, 0};

    @Test
    void aSessionThatOpensAfterTheBridgeGaveUpIsClosed() throws Exception {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            URI url = URI.create("mqtt://127.0.0.1:" + server.getLocalPort());
            Broker broker = new Broker(new BrokerSettings(url, null, null, null, null), "p", line -> {}, Duration.ZERO);
            assertThatThrownBy(broker::connect).hasMessage("the broker does not answer");

            try (Socket late = server.accept()) {
                late.setSoTimeout(60_000);
                assertThat(late.getInputStream().read()).as("CONNECT").isEqualTo(0x10);
                late.getOutputStream().write(CONNACK);

                assertThat(late.getInputStream().readAllBytes()).endsWith(DISCONNECT);
            }
        }
    }
}
