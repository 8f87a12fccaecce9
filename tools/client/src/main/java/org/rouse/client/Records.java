package org.rouse.client;

import java.time.Duration;
import java.time.Instant;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls that read the audit and the trends. They throw as those of {@link RouseClient} do. */
public final class Records {
    private final RouseClient client;

    Records(RouseClient client) {
        this.client = client;
    }

    /** One page of the audit up to, but not at, {@code until}. An empty name or kind stands for all. */
    public Audit audit(
            String name, String kind, Instant since, @Nullable Instant until, int limit, boolean newestFirst) {
        return client.callPatiently(
                "GET",
                "/v1/audit?" + RouseClient.recall(name, since, until, limit) + "&kind=" + RouseClient.encode(kind)
                        + (newestFirst ? "&first=newest" : ""),
                null,
                Audit.class);
    }

    /**
     * Hands over each page of the trends of a device, or of a point such as {@code b01/lab-1/co2.ppm}, for as long as the reader says true.
     * With no interval there is a row for each change, and a later page does not repeat where its series stand.
     */
    public void trends(String name, Instant since, @Nullable Instant until, Duration every, Predicate<Trends> reader) {
        String path = "/v1/trends?name=" + RouseClient.encode(name) + (until == null ? "" : "&until=" + until)
                + (every.isZero() ? "" : "&every_ms=" + every.toMillis()) + "&since=";
        Trends page = client.callPatiently("GET", path + since, null, Trends.class);
        while (reader.test(page) && page.next() != null) {
            page = client.callPatiently("GET", path + page.next(), null, Trends.class);
            if (every.isZero()) {
                page = new Trends(
                        page.series().stream().map(Records::withoutStart).toList(),
                        page.next(),
                        page.incomplete(),
                        page.timeZone());
            }
        }
    }

    private static Trends.Series withoutStart(Trends.Series series) {
        return series.role().equals("event")
                ? series
                : new Trends.Series(
                        series.device(),
                        series.point(),
                        series.role(),
                        series.rows().stream().skip(1).toList());
    }
}
