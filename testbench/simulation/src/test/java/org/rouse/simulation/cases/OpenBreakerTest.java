package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.messages.proto.Decision;
import org.rouse.rules.Priority;

class OpenBreakerTest {
    /** Brief matches open the rule's breakers. Its attempt from 15 s to 20 s then meets a latch, which gives way too late for a round. */
    @Test
    void anAttemptThatBlamesALatchNamesIt(@TempDir Path folder) {
        Stage stage = new Stage(folder)
                .actuators("a/fan")
                .allowanceUa(0.1)
                .actuators("a/lamp")
                .allowanceUa(60)
                .path(6, 0)
                .actuators("b/damper")
                .rules("bag a/go")
                .rules("rule vent; when; rd a/go (1); do; put a/fan (\"v\", 1); put a/lamp (\"v\", 1); "
                        + "put b/damper (\"v\", 1); end");
        for (int atMs = 1_000; atMs < 8_000; atMs += 2_000) {
            stage.request(atMs, "go" + atMs, 5_000, "put a/go (1)")
                    .request(atMs + 40, "stop" + atMs, Priority.SAFETY, "get a/go (1)");
        }
        stage.request(10_000, "go", 5_000, "put a/go (1)")
                .request(17_000, "latch", Priority.SAFETY, "put a/fan (\"v\", 0)")
                .request(19_300, "agree", Priority.SAFETY, "put a/fan (\"v\", 1)");
        CompletableFuture<Decision> latch = stage.decisionAt(21_000, "latch");
        CompletableFuture<List<Decision>> history = stage.historyAt(21_000, "vent");
        stage.playUnjudged(23);

        Decision last = history.join().get(0);
        assertThat(last.getDetail()).contains("is latched");
        assertThat(last.getLatchedByList()).containsExactly(latch.join().getTxn());
    }
}
