package org.rouse.cli.watching;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.rouse.client.OpenAlarm;

class WebhookTest {
    @Test
    void aWebhookHearsOfAnAlarmOnceItAcceptsAndAgainOnlyWhenItHasReallyCleared()
            throws IOException, InterruptedException {
        List<String> bodies = new CopyOnWriteArrayList<>();
        AtomicInteger status = new AtomicInteger(503);
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            bodies.add(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
            exchange.sendResponseHeaders(status.get(), -1);
            exchange.close();
        });
        server.start();
        try {
            Webhook webhook = new Webhook(
                    URI.create("http://localhost:" + server.getAddress().getPort() + "/"));
            Map<String, OpenAlarm> silent =
                    Map.of("silent b1/fan", new OpenAlarm(null, "b1", "silent", "b1/fan", "", null));
            assertThatThrownBy(() -> webhook.tell(silent)).hasMessageContaining("503");
            status.set(204);
            webhook.tell(silent);
            webhook.tell(silent);
            webhook.tell(Map.of("leaderless b1", new OpenAlarm(null, "b1", "leaderless", "b1", "", null)));
            webhook.tell(Map.of());
        } finally {
            server.stop(0);
        }

        assertThat(bodies).hasSize(4);
        assertThat(bodies.get(1)).contains("b1/fan", "\"cleared\":[]");
        assertThat(bodies.get(2)).doesNotContain("b1/fan");
        assertThat(bodies.get(3)).contains("b1/fan", "\"opened\":[]");
    }
}
