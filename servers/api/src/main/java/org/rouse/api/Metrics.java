package org.rouse.api;

import java.math.BigDecimal;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.rouse.coordinator.ClusterStatus;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.ShardStatus;

/** This node's requests and the cluster's status, in Prometheus's text format. */
final class Metrics {
    private static final long[] BOUNDS_MS = {1, 2, 5, 10, 25, 50, 100, 250, 500, 1_000, 2_500, 5_000, 25_000};

    private final Map<Integer, LongAdder> responses = new ConcurrentHashMap<>();
    private final LongAdder[] waits =
            Stream.generate(LongAdder::new).limit(BOUNDS_MS.length + 1).toArray(LongAdder[]::new);
    private final LongAdder waitedNs = new LongAdder();

    void responded(int status) {
        responses.computeIfAbsent(status, first -> new LongAdder()).increment();
    }

    void decidedAfter(long waitNs) {
        int bucket = 0;
        while (bucket < BOUNDS_MS.length && waitNs > BOUNDS_MS[bucket] * 1_000_000) {
            bucket++;
        }
        waits[bucket].increment();
        waitedNs.add(waitNs);
    }

    String text(ClusterStatus cluster) {
        Page page = new Page();
        page.family("rouse_api_responses_total", "counter", "Responses of this node, by HTTP status");
        new TreeMap<>(responses).forEach((status, count) -> page.sample("", "status", status, count.sum()));
        writeWaits(page);
        page.family("rouse_coordinator_up", "gauge", "Whether the coordinator answered this node");
        cluster.coordinators().forEach(node -> page.sample("", "coordinator", node.name(), node.up() ? 1 : 0));
        page.family("rouse_building_up", "gauge", "Whether the building has a leader that answered");
        cluster.buildings().forEach(each -> page.sample("", "building", each.name(), each.status() == null ? 0 : 1));
        page.family("rouse_building_alarms", "gauge", "Alarms that are raised");
        page.eachBuilding(cluster, ShardStatus::getAlarmsCount);
        for (ShardFigure figure : ShardFigure.values()) {
            page.family(
                    "rouse_building_" + Protos.word(figure) + (figure.isCounter() ? "_total" : ""),
                    figure.isCounter() ? "counter" : "gauge",
                    figure.meaning);
            page.eachBuilding(cluster, figure::of);
        }
        return page.text.toString();
    }

    private void writeWaits(Page page) {
        page.family("rouse_api_transaction_seconds", "histogram", "From a request at this node to its outcome");
        long count = 0;
        for (int bucket = 0; bucket < waits.length; bucket++) {
            count += waits[bucket].sum();
            page.sample("_bucket", "le", bucket < BOUNDS_MS.length ? BOUNDS_MS[bucket] / 1e3 : "+Inf", count);
        }
        page.sample("_sum", BigDecimal.valueOf(waitedNs.sum(), 9).toPlainString());
        page.sample("_count", count);
    }

    private static final class Page {
        final StringBuilder text = new StringBuilder();
        private String family = "";

        void family(String name, String type, String help) {
            family = name;
            text.append("# HELP " + name + " " + help + ".\n# TYPE " + name + " " + type + "\n");
        }

        void eachBuilding(ClusterStatus cluster, ToLongFunction<ShardStatus> figure) {
            for (ClusterStatus.Building building : cluster.buildings()) {
                ShardStatus shard = building.status();
                if (shard != null) {
                    sample("", "building", building.name(), figure.applyAsLong(shard));
                }
            }
        }

        /** Labels are names from the site, which cannot hold a character that needs escaping. */
        void sample(String suffix, String label, Object labelValue, long value) {
            sample(suffix + "{" + label + "=\"" + labelValue + "\"}", value);
        }

        void sample(String suffix, Object value) {
            text.append(family).append(suffix).append(' ').append(value).append('\n');
        }
    }
}
