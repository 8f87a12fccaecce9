package org.rouse.cli.watching;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Output;
import org.rouse.client.OpenAlarm;

/**
 * Tells a URL of each alarm as it opens and clears. What the URL has not accepted is sent again at the next look, even
 * if the alarm has cleared by then. One thread may look while another posts.
 */
final class Webhook {
    private static final int MOST_OWED = 10_000;
    private static final String CLUSTER = "cluster";

    private final URI url;
    private final Duration patience;
    private final HttpClient http;
    private final Map<String, OpenAlarm> owed = new LinkedHashMap<>();
    private Map<String, OpenAlarm> open = Map.of();
    private Map<String, OpenAlarm> told = Map.of();

    /** Those that a post without an answer said had cleared. It may have arrived all the same. */
    private final Set<String> mayThinkCleared = new HashSet<>();

    private record News(Map<String, OpenAlarm> all, String json) {}

    Webhook(URI url, Duration patience) {
        if (url.getHost() == null || !List.of("http", "https").contains(url.getScheme())) {
            throw Exit.badInput("a webhook is an http or https URL");
        }
        this.url = url;
        this.patience = patience;
        http = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .connectTimeout(patience)
                .build();
    }

    synchronized void saw(Map<String, OpenAlarm> seen) {
        Map<String, OpenAlarm> now = new LinkedHashMap<>(seen);
        // A building without a leader shows no alarms, which does not mean that they have cleared.
        open.forEach((key, alarm) -> {
            if (seen.containsKey("leaderless " + alarm.building())) {
                now.putIfAbsent(key, alarm);
            }
        });
        follow(now);
    }

    /** The cluster could not be asked, which is an alarm too, and clears no other. */
    synchronized void sawNothing(String why, Instant since) {
        Map<String, OpenAlarm> now = new LinkedHashMap<>(open);
        now.putIfAbsent(CLUSTER, new OpenAlarm(null, "", "cluster-down", CLUSTER, why, since.toString(), 1));
        follow(now);
    }

    void post() throws IOException, InterruptedException {
        News news = news();
        if (news != null) {
            send(news.json);
            accepted(news);
        }
    }

    private synchronized @Nullable News news() {
        Map<String, OpenAlarm> all = new LinkedHashMap<>(owed);
        all.putAll(open);
        List<OpenAlarm> opened = all.entrySet().stream()
                .filter(alarm -> isNews(alarm.getKey(), alarm.getValue()))
                .map(Map.Entry::getValue)
                .toList();
        Map<String, OpenAlarm> cleared = new LinkedHashMap<>(told);
        cleared.keySet().removeAll(all.keySet());
        if (opened.isEmpty() && cleared.isEmpty()) {
            return null;
        }
        mayThinkCleared.addAll(cleared.keySet());
        return new News(all, Output.json(Map.of("opened", opened, "cleared", cleared.values())));
    }

    private synchronized void accepted(News news) {
        mayThinkCleared.clear();
        told = news.all;
        owed.entrySet().removeIf(alarm -> !isNews(alarm.getKey(), alarm.getValue()));
    }

    private void follow(Map<String, OpenAlarm> now) {
        open = now;
        now.forEach((key, alarm) -> {
            if (isNews(key, alarm) && (owed.size() < MOST_OWED || owed.containsKey(key))) {
                owed.put(key, alarm);
            }
        });
    }

    /** An alarm that is raised again has a higher count. */
    private boolean isNews(String key, OpenAlarm alarm) {
        OpenAlarm known = told.get(key);
        return known == null || known.count() != alarm.count() || mayThinkCleared.contains(key);
    }

    /** The request's own timeout would end with the answer's headers, and its body may never come. */
    private void send(String json) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(url)
                .header("content-type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(json))
                .build();
        CompletableFuture<HttpResponse<Void>> answer = http.sendAsync(request, HttpResponse.BodyHandlers.discarding());
        try {
            int status = answer.get(patience.toMillis(), TimeUnit.MILLISECONDS).statusCode();
            if (status / 100 != 2) {
                throw new IOException("the webhook answered " + status);
            }
        } catch (TimeoutException late) {
            throw new IOException("the webhook did not finish its answer in " + patience.toMillis() + " ms", late);
        } catch (ExecutionException failed) {
            throw new IOException("the webhook could not be reached: " + failed.getCause(), failed);
        } finally {
            answer.cancel(true);
        }
    }
}
