package org.rouse.api;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.rouse.messages.Figures;

/** Counts this node's requests. */
final class Metrics {
    private static final List<Long> BOUNDS_MS =
            List.of(1L, 2L, 5L, 10L, 25L, 50L, 100L, 250L, 500L, 1_000L, 2_500L, 5_000L, 25_000L);

    private final ResponseRoom room;
    private final Map<Integer, LongAdder> responses = new ConcurrentHashMap<>();
    private final List<LongAdder> waits =
            Stream.generate(LongAdder::new).limit(BOUNDS_MS.size() + 1L).toList();
    private final LongAdder waitedUs = new LongAdder();

    Metrics(ResponseRoom room) {
        this.room = room;
    }

    void responded(int status) {
        responses.computeIfAbsent(status, first -> new LongAdder()).increment();
    }

    void decidedAfter(long waitNs) {
        waits.get(Figures.bucket(BOUNDS_MS, waitNs / 1000)).increment();
        waitedUs.add(waitNs / 1000);
    }

    void writeTo(PrometheusPage page) {
        page.family("rouse_api_responses_total", "counter", "Responses of this node, by HTTP status");
        new TreeMap<>(responses).forEach((status, count) -> page.sample(count.sum(), "status", status));
        page.family("rouse_api_transaction_seconds", "histogram", "From a request at this node to its outcome");
        page.histogram(BOUNDS_MS, waits.stream().map(LongAdder::sum).toList(), waitedUs.sum());
        page.family("rouse_api_response_bytes", "gauge", "Room held by responses that are being gathered or sent");
        page.sample(room.usedBytes());
    }
}
