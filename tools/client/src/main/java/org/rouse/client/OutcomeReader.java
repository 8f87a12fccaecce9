package org.rouse.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Follows the stream of outcomes from one server to the next. An event is held until its id, which follows it and is where the next connection resumes, so a broken stream repeats none.
 */
final class OutcomeReader {
    private static final Duration SILENCE = Duration.ofSeconds(5);
    private static final long PAUSE_MS = 50;

    private final String path;
    private final RouseClient.Watcher watcher;
    private String lastId = "";

    OutcomeReader(String path, RouseClient.Watcher watcher) {
        this.path = path;
        this.watcher = watcher;
    }

    void follow(Failover failover) {
        while (failover.run(Duration.ZERO, this::read)) {
            Failover.pause(PAUSE_MS);
        }
    }

    /** Whether to go on. */
    private boolean read(Server server) throws IOException {
        HttpURLConnection http = server.open("GET", path, SILENCE);
        http.setRequestProperty("Last-Event-ID", lastId);
        BufferedReader lines = new BufferedReader(new InputStreamReader(Server.body(http), UTF_8));
        try {
            return read(lines);
        } catch (IOException broken) {
            return true;
        } finally {
            http.disconnect();
        }
    }

    private boolean read(BufferedReader lines) throws IOException {
        List<BooleanSupplier> held = new ArrayList<>();
        String event = "";
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            if (Thread.currentThread().isInterrupted()) {
                return false;
            }
            String value = line.substring(line.indexOf(':') + 1).strip();
            if (line.startsWith("event:")) {
                event = value;
            } else if (line.startsWith("data:") && event.equals("outcome")) {
                Answer answer = Json.read(value.getBytes(UTF_8), Answer.class);
                held.add(() -> watcher.outcome(answer));
            } else if (line.startsWith("data:") && event.equals("missed")) {
                Gap gap = Json.read(value.getBytes(UTF_8), Gap.class);
                held.add(() -> watcher.missed(gap.building(), gap.missed()));
            } else if (line.startsWith("id:")) {
                lastId = value;
                if (!held.stream().allMatch(BooleanSupplier::getAsBoolean)) {
                    return false;
                }
                held.clear();
            }
        }
        return true;
    }

    private record Gap(String building, long missed) {}
}
