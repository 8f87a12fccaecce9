package org.rouse.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An admin's calls for backups, restores, pauses and replaced devices. They throw as those of {@link RouseClient} do. */
public final class Maintenance {
    private static final Duration TRY = Duration.ofSeconds(150);
    private static final Duration WORK = Duration.ofSeconds(30);

    private final RouseClient client;
    private final Failover failover;

    Maintenance(RouseClient client, Failover failover) {
        this.client = client;
        this.failover = failover;
    }

    /** Writes a backup over this file, which stays open, and gives its size. One that is disturbed is tried again for half a minute. */
    public long backUp(SeekableByteChannel file) {
        return backUp(file, () -> {});
    }

    /** The same, and runs the task if a leader had yet to copy some of the audit, which the backup then may lack. */
    public long backUp(SeekableByteChannel file, Runnable ifAuditIsIncomplete) {
        return failover.run(WORK, server -> {
            HttpURLConnection http = server.open("GET", "/v1/backup", TRY);
            try (InputStream in = Server.body(http)) {
                long bytes = in.transferTo(Channels.newOutputStream(file.truncate(0)));
                // The JDK takes a broken connection for the body's end.
                if (bytes != http.getContentLengthLong()) {
                    throw new IOException("the backup was cut short");
                }
                if ("incomplete".equals(http.getHeaderField("Rouse-Audit"))) {
                    ifAuditIsIncomplete.run();
                }
                return bytes;
            }
        });
    }

    /** Gives the buildings, which are now paused. */
    public List<Paused> restore(Path file) {
        return restore(file, lacks -> {});
    }

    /** The same, and tells what the backup does not hold. */
    public List<Paused> restore(Path file, Consumer<List<String>> lacks) {
        return restore(file, false, lacks);
    }

    /** With {@code stagesAtOnce} it accepts a backup from before cluster version 5 that uses {@code then}. */
    public List<Paused> restore(Path file, boolean stagesAtOnce, Consumer<List<String>> lacks) {
        Order order = new Order();
        return failover.run(WORK, server -> {
            HttpURLConnection http = order.named(server.open("PUT", "/v1/backup", TRY));
            http.setRequestProperty(
                    "Date", DateTimeFormatter.RFC_1123_DATE_TIME.format(ZonedDateTime.now(ZoneOffset.UTC)));
            http.setRequestProperty("Rouse-Stages-At-Once", String.valueOf(stagesAtOnce));
            Upload.gzip(http, file);
            try (InputStream answer = Server.body(http)) {
                Pauses restored = Json.read(answer.readAllBytes(), Pauses.class);
                lacks.accept(restored.lacks());
                return restored.paused();
            }
        });
    }

    public List<Paused> pause(String building, String why) {
        return post("/v1/pause", Map.of("building", building, "why", why));
    }

    /** How the comparison stands in one building, or in all that are paused. */
    public List<Paused> compare(@Nullable String building, boolean afresh) {
        return post(
                "/v1/compare",
                building == null ? Map.of("afresh", afresh) : Map.of("afresh", afresh, "building", building));
    }

    public void resume(Paused paused) {
        post("/v1/resume", Map.of("building", paused.building(), "epoch", paused.epoch()));
    }

    /** Which unit is the device now, from 1. */
    public int unit(String device) {
        return client.callPatiently("GET", "/v1/unit?device=" + RouseClient.encode(device), null, Unit.class)
                .unit();
    }

    public void replace(String device, int unit) {
        replace(device, unit, List.of());
    }

    /** {@code disarm} has the safety rules that may lose a unit which still works. */
    public void replace(String device, int unit, List<String> disarm) {
        Map<String, Object> body = new HashMap<>(Map.of("device", device, "unit", unit));
        if (!disarm.isEmpty()) {
            body.put("disarm", disarm);
        }
        client.call("PUT", "/v1/unit", body, TRY, WORK, Unit.class);
    }

    private List<Paused> post(String path, Map<String, Object> body) {
        return client.callPatiently("POST", path, body, Pauses.class).paused();
    }

    private record Pauses(List<Paused> paused, List<String> lacks) {}

    private record Unit(int unit) {}
}
