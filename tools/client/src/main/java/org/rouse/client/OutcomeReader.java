package org.rouse.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the stream of outcomes from one server to the next. An event is held until the end of its id, which follows it and is where the next connection resumes, so a broken stream repeats none.
 */
final class OutcomeReader {
    private static final Duration SILENCE = Duration.ofSeconds(5);
    private static final long PAUSE_MS = 50;

    private final String path;
    private final RouseClient.Watcher watcher;
    private String lastId = "";
    private boolean hasOpened;

    /** For another server, which reaches a building that the present one does not. */
    private CompletableFuture<Optional<Server>> search = CompletableFuture.completedFuture(Optional.empty());

    /** The buildings that the present server has said that it does not reach, since the last search began. */
    private final Set<String> unreachable = new HashSet<>();

    OutcomeReader(String path, RouseClient.Watcher watcher) {
        this.path = path;
        this.watcher = watcher;
    }

    void follow(Failover failover) {
        while (failover.run(Duration.ZERO, server -> read(server, failover))) {
            search.getNow(Optional.empty()).ifPresent(failover::prefer);
            Failover.pause(PAUSE_MS);
        }
    }

    /** Whether to go on. */
    private boolean read(Server server, Failover failover) throws IOException {
        search = CompletableFuture.completedFuture(Optional.empty());
        unreachable.clear();
        HttpURLConnection http = server.open("GET", path, SILENCE);
        http.setRequestProperty("Last-Event-ID", lastId);
        BufferedReader lines = new BufferedReader(new InputStreamReader(Server.body(http), UTF_8));
        try {
            return read(lines, server, failover);
        } catch (SocketTimeoutException silent) {
            // A frozen server still takes connections, and would cost a second silence.
            search = CompletableFuture.completedFuture(Optional.of(failover.after(server)));
            return true;
        } catch (IOException broken) {
            return true;
        } finally {
            http.disconnect();
        }
    }

    private boolean read(BufferedReader lines, Server server, Failover failover) throws IOException {
        // Without an id the server takes this for a new reader, and cannot tell it of a gap.
        boolean followsGap = hasOpened && lastId.isEmpty();
        hasOpened = true;
        List<BooleanSupplier> held = new ArrayList<>();
        String event = "";
        for (String line = wholeLine(lines); line != null; line = wholeLine(lines)) {
            if (Thread.currentThread().isInterrupted()) {
                return false;
            }
            if (isBetterElsewhere(server, failover)) {
                return true;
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
            } else if (line.startsWith("data:") && event.equals("position")) {
                Place place = Json.read(value.getBytes(UTF_8), Place.class);
                if (followsGap) {
                    held.add(() -> watcher.missed(place.building(), 1));
                }
                held.add(() -> watcher.following(place.building()));
            } else if (line.startsWith("data:") && event.equals("unreachable")) {
                unreachable.add(Json.read(value.getBytes(UTF_8), Place.class).building());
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

    /** Null at the end, even in mid-line. A proxy may pass a cut on as a clean end. */
    private static @Nullable String wholeLine(BufferedReader lines) throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = lines.read(); next != '\n'; next = lines.read()) {
            if (next < 0) {
                return null;
            }
            line.append((char) next);
        }
        return line.toString();
    }

    /** The other buildings' outcomes go on coming while it looks. */
    private boolean isBetterElsewhere(Server present, Failover failover) {
        if (search.isDone() && search.join().isEmpty() && !unreachable.isEmpty()) {
            Set<String> wanted = Set.copyOf(unreachable);
            unreachable.clear();
            search = CompletableFuture.supplyAsync(
                    () -> failover.otherThat(present, server -> RouseClient.status(server).buildings().stream()
                            .anyMatch(building -> building.leader() != null && wanted.contains(building.name()))),
                    Failover::inBackground);
        }
        return search.getNow(Optional.empty()).isPresent();
    }

    private record Place(String building) {}

    private record Gap(String building, long missed) {}
}
