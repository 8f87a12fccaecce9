package org.rouse.cli.watching;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Output;
import org.rouse.client.OpenAlarm;

/** Tells a URL of each alarm as it opens and clears. What the URL has not accepted is sent again at the next look. */
final class Webhook {
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private final URI url;
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(PATIENCE)
            .build();
    private Map<String, OpenAlarm> told = Map.of();

    Webhook(URI url) {
        if (url.getHost() == null || !List.of("http", "https").contains(url.getScheme())) {
            throw Exit.badInput("a webhook is an http or https URL");
        }
        this.url = url;
    }

    void tell(Map<String, OpenAlarm> seen) throws IOException, InterruptedException {
        Map<String, OpenAlarm> open = new LinkedHashMap<>(seen);
        // A building without a leader shows no alarms, which does not mean that they have cleared.
        told.forEach((key, alarm) -> {
            if (seen.containsKey("leaderless " + alarm.building())) {
                open.putIfAbsent(key, alarm);
            }
        });
        List<OpenAlarm> opened = apartFrom(open, told);
        List<OpenAlarm> cleared = apartFrom(told, open);
        if (opened.isEmpty() && cleared.isEmpty()) {
            return;
        }
        HttpRequest request = HttpRequest.newBuilder(url)
                .timeout(PATIENCE)
                .header("content-type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(Output.json(Map.of("opened", opened, "cleared", cleared))))
                .build();
        int status = http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        if (status / 100 != 2) {
            throw new IOException("the webhook answered " + status);
        }
        told = open;
    }

    private static List<OpenAlarm> apartFrom(Map<String, OpenAlarm> alarms, Map<String, OpenAlarm> others) {
        return alarms.entrySet().stream()
                .filter(alarm -> !others.containsKey(alarm.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }
}
