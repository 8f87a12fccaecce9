package org.rouse.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A proxy ends a stream of outcomes cleanly, in the middle of an event. */
@Timeout(30)
class CutStreamTest {
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5, 8, 15})
    void theReaderResumesAfterTheLastWholeId(int lostBytes) throws IOException {
        List<String> resumedFrom = new CopyOnWriteArrayList<>();
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/v1/outcomes", exchange -> {
            String whole = event(11) + event(12);
            String body =
                    resumedFrom.isEmpty() ? whole.substring(0, whole.length() - lostBytes) : event(12) + event(13);
            resumedFrom.add(exchange.getRequestHeaders().getFirst("Last-Event-ID"));
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
            exchange.close();
        });
        proxy.start();
        List<String> keys = new ArrayList<>();
        try {
            new RouseClient(
                            List.of(URI.create(
                                    "http://127.0.0.1:" + proxy.getAddress().getPort())),
                            "secret")
                    .watch(null, new RouseClient.Watcher() {
                        @Override
                        public boolean outcome(Answer answer) {
                            keys.add(String.valueOf(answer.key()));
                            return !keys.contains("k13");
                        }

                        @Override
                        public boolean missed(String building, long count) {
                            return false;
                        }
                    });
        } finally {
            proxy.stop(0);
        }

        assertThat(keys).containsExactly("k11", "k12", "k13");
        assertThat(resumedFrom).containsExactly("", "b1=11");
    }

    private static String event(int number) {
        return "event: outcome\ndata: {\"key\": \"k" + number + "\"}\nid: b1=" + number + "\n\n";
    }
}
