package org.rouse.cli.watching;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WebhookReceiverTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final List<HttpExchange> posts = new CopyOnWriteArrayList<>();
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private volatile int status = 204;
    private volatile String retryAfter = "1";
    private volatile int claimedBytes;

    WebhookReceiverTest() throws IOException {
        server.createContext("/", exchange -> {
            posts.add(exchange);
            exchange.getResponseHeaders().add("location", "/elsewhere");
            exchange.getResponseHeaders().add("retry-after", retryAfter);
            exchange.getResponseHeaders().add("content-length", String.valueOf(claimedBytes));
            exchange.sendResponseHeaders(status, -1);
            exchange.close();
        });
        server.start();
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource({"pager:example, pager:example", "pager:p%2F%23+@ü, pager:p/#+@ü", "key, key:"})
    void aUserAndPasswordInTheUrlAreSentAsBasicAuthorization(String written, String meant) throws IOException {
        new WebhookReceiver("http://" + written + "@" + address() + "/alarms?team=a%20b", PATIENCE).post("{}");

        assertThat(posts).singleElement().satisfies(post -> {
            assertThat(post.getRequestHeaders().getFirst("authorization"))
                    .isEqualTo("Basic " + Base64.getEncoder().encodeToString(meant.getBytes(UTF_8)));
            assertThat(post.getRequestURI()).hasToString("/alarms?team=a%20b");
        });
    }

    @Test
    void aRedirectIsAFailureAndIsNotFollowed() {
        status = 307;

        assertThatThrownBy(() -> new WebhookReceiver("http://" + address(), PATIENCE).post("{}"))
                .hasMessageContaining("307");
        assertThat(posts).hasSize(1);
    }

    @Test
    void aRefusalWithRetryAfterPausesTheNextPost() throws InterruptedException {
        WebhookReceiver receiver = new WebhookReceiver("http://" + address(), PATIENCE);
        status = 429;
        assertThatThrownBy(() -> receiver.post("{}")).hasMessageContaining("429");

        long startNs = System.nanoTime();
        receiver.pauseAsAsked();

        assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThan(Duration.ofMillis(990));
    }

    @Test
    void aHostWithAnUnderscoreIsAccepted() {
        assertThatCode(() -> new WebhookReceiver("http://alarm_relay:8080/alarms", PATIENCE))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "http://pager:secret/x@host/",
                "http://pager:12#secret@host/",
                "ftp://pager:secret@host/",
                "host/secret"
            })
    void aUrlThatCannotBeUsedWholeIsRefusedWithoutItsPassword(String url) {
        assertThatThrownBy(() -> new WebhookReceiver(url, PATIENCE))
                .hasMessageContaining("webhook")
                .hasMessageNotContaining("secret");
    }

    @Test
    void aHugeRetryAfterIsARefusalLikeAnyOther() {
        WebhookReceiver receiver = new WebhookReceiver("http://" + address(), PATIENCE);
        status = 503;
        retryAfter = "1800000000000";

        assertThatThrownBy(() -> receiver.post("{}"))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("503");
        assertThat(receiver.pauseS()).isEqualTo(60);
    }

    @Test
    void aRetryAfterThatIsADateIsObeyed() {
        WebhookReceiver receiver = new WebhookReceiver("http://" + address(), PATIENCE);
        status = 429;
        retryAfter = "Fri, 31 Dec 2100 23:59:59 GMT";

        assertThatThrownBy(() -> receiver.post("{}")).hasMessageContaining("429");
        assertThat(receiver.pauseS()).as("the pause").isEqualTo(60);
    }

    @Test
    void a204ThatClaimsABodyIsASuccess() throws IOException {
        claimedBytes = 2;

        new WebhookReceiver("http://" + address(), PATIENCE).post("{}");

        assertThat(posts).hasSize(1);
    }

    private String address() {
        return "127.0.0.1:" + server.getAddress().getPort();
    }
}
