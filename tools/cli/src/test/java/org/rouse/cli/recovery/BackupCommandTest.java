package org.rouse.cli.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.cli.Main;

/** The command as a process, against a server that answers only when the test says. */
@Timeout(120)
class BackupCommandTest {
    private final BlockingQueue<HttpExchange> asked = new LinkedBlockingQueue<>();
    private final List<Process> started = new ArrayList<>();
    private HttpServer server;
    private Path folder;

    @BeforeEach
    void startServer(@TempDir Path scratch) throws IOException {
        folder = scratch;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", asked::add);
        server.start();
    }

    @AfterEach
    void stopAll() {
        started.forEach(Process::destroyForcibly);
        server.stop(0);
    }

    @Test
    void aTerminatedBackupLeavesOnlyTheEarlierOne() throws IOException, InterruptedException {
        Files.writeString(folder.resolve("campus"), "earlier");
        Process backup = backUp("campus");
        asked.take();
        assertThat(files()).hasSize(2);

        backup.destroy();
        backup.waitFor();

        assertThat(files()).containsExactly("campus");
        assertThat(folder.resolve("campus")).hasContent("earlier");
    }

    @Test
    void theNextBackupDeletesWhatAKilledOneLeftAndSparesOneThatRuns() throws IOException, InterruptedException {
        Files.writeString(folder.resolve(".backup-notes.part"), "not Rouse's");
        Process slow = backUp("slow");
        HttpExchange slowly = asked.take();
        Process killed = backUp("monday");
        asked.take();
        killed.destroyForcibly().waitFor();
        assertThat(files()).hasSize(3);

        Process next = backUp("tuesday");
        answer(asked.take(), "whole");
        assertThat(next.waitFor()).isZero();
        answer(slowly, "late");
        assertThat(slow.waitFor()).isZero();

        assertThat(files()).containsExactlyInAnyOrder(".backup-notes.part", "slow", "tuesday");
        assertThat(folder.resolve("slow")).hasContent("late");
        assertThat(Files.getPosixFilePermissions(folder.resolve("slow")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void aBackupThatWasCutShortLeavesNothingInTheNextTry() throws IOException, InterruptedException {
        Process backup = backUp("campus");
        try (HttpExchange cut = asked.take()) {
            cut.sendResponseHeaders(200, 100);
            cut.getResponseBody().write("the start of a longer one".getBytes(UTF_8));
            cut.getResponseBody().flush();
        }
        answer(asked.take(), "whole");

        assertThat(backup.waitFor()).isZero();
        assertThat(folder.resolve("campus")).hasContent("whole");
    }

    private Process backUp(String name) throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "backup",
                        folder.resolve(name).toString(),
                        "--token=any",
                        "--server=http://localhost:" + server.getAddress().getPort())
                .start();
        started.add(process);
        return process;
    }

    private static void answer(HttpExchange exchange, String body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(200, body.length());
            exchange.getResponseBody().write(body.getBytes(UTF_8));
        }
    }

    private List<String> files() throws IOException {
        try (Stream<Path> listing = Files.list(folder)) {
            return listing.map(file -> file.getFileName().toString()).toList();
        }
    }
}
