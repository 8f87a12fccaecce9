package org.rouse.api;

import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.rouse.coordinator.ClusterStatus;
import org.rouse.coordinator.DiskUsage;
import org.rouse.coordinator.SeenCertificate;
import org.rouse.messages.Figures;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.CellRow;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.messages.proto.Totals;

/** The metrics of the whole cluster, which are the same at every node. */
final class ClusterMetrics {
    private static final String BUILDING = "building";

    private ClusterMetrics() {}

    static void writeStatus(PrometheusPage page, ClusterStatus cluster) {
        page.family("rouse_coordinator_up", "gauge", "Whether the coordinator answered this node");
        cluster.coordinators().forEach(node -> page.sample(node.up() ? 1 : 0, "coordinator", node.name()));
        page.family(
                "rouse_failures_to_spare", "gauge", "How many more coordinators may fail with every building going on");
        page.sample(cluster.margin().failuresToSpare());
        page.family("rouse_site_failures_to_spare", "gauge", "The same for each site that is in reach");
        for (ClusterStatus.Site site : cluster.margin().sites()) {
            Integer spare = site.failuresToSpare();
            if (spare != null) {
                page.sample(spare, "site", site.name().isEmpty() ? "(data centres)" : site.name());
            }
        }
        page.family("rouse_coordinator_disk_slow", "gauge", "Whether its disk is too slow to count as a spare");
        cluster.coordinators().forEach(node -> page.sample(node.slowDisk() ? 1 : 0, "coordinator", node.name()));
        page.family("rouse_building_up", "gauge", "Whether the building has a leader that answered");
        Map<String, ShardStatus> led = new LinkedHashMap<>();
        for (ClusterStatus.Building building : cluster.buildings()) {
            ShardStatus status = building.status();
            page.sample(status == null ? 0 : 1, BUILDING, building.name());
            if (status != null) {
                led.put(building.name(), status);
            }
        }
        page.family("rouse_building_alarms", "gauge", "Alarms that are open");
        led.forEach((building, status) -> page.sample(status.getAlarmsCount(), BUILDING, building));
        page.family("rouse_building_alarms_by_kind", "gauge", "Alarms that are open, for each kind that has any");
        led.forEach((building, status) -> status.getAlarmsList().stream()
                .collect(Collectors.groupingBy(Alarm::getKind, TreeMap::new, Collectors.counting()))
                .forEach((kind, count) -> page.sample(count, BUILDING, building, "kind", kind)));
        page.family("rouse_building_devices_by_health", "gauge", "Devices in each state of health");
        led.forEach((building, status) -> status.getHealthMap()
                .forEach((health, count) -> page.sample(count, BUILDING, building, "health", health)));
        for (ShardFigure figure : ShardFigure.values()) {
            page.family(
                    "rouse_building_" + Protos.word(figure) + (figure.isCounter() ? "_total" : ""),
                    figure.isCounter() ? "counter" : "gauge",
                    figure.meaning);
            led.forEach((building, status) -> page.sample(figure.of(status), BUILDING, building));
        }
    }

    /** What will run out: disk space, and the certificates that this node has seen. */
    static void writeUpkeep(PrometheusPage page, List<DiskUsage> disks, List<SeenCertificate> certificates) {
        page.family("rouse_coordinator_disk_free_bytes", "gauge", "Free space where the coordinator keeps its data");
        disks.forEach(disk -> page.sample(disk.freeMib() << 20, "coordinator", disk.node()));
        page.family("rouse_coordinator_disk_size_bytes", "gauge", "The size of that file system");
        disks.forEach(disk -> page.sample(disk.totalMib() << 20, "coordinator", disk.node()));
        page.family(
                "rouse_certificate_expiry_timestamp_seconds",
                "gauge",
                "When the node's certificate ends, in Unix time");
        for (SeenCertificate certificate : certificates) {
            Instant expires = certificate.expires();
            if (expires != null && certificate.state() != SeenCertificate.State.REVOKED) {
                page.sample(expires.getEpochSecond(), "node", certificate.node());
            }
        }
    }

    /** From the leaders' replies to the view {@code METRICS}. */
    static void writeCounts(PrometheusPage page, Map<String, ShardReply> replies) {
        Map<String, Totals> totals = new LinkedHashMap<>();
        List<CellRow> shares = new ArrayList<>();
        replies.forEach((building, reply) -> {
            if (reply.hasInspection()) {
                totals.put(building, reply.getInspection().getTotals());
                shares.addAll(reply.getInspection().getCellsList());
            }
        });
        page.family(
                "rouse_building_wait_seconds",
                "histogram",
                "From a sample to its firing's last action, under this leader");
        totals.forEach((building, total) ->
                page.histogram(Figures.WAIT_BOUNDS_MS, total.getWaitsList(), total.getWaitedUs(), BUILDING, building));
        page.family(
                "rouse_building_aborts_by_reason_total",
                "counter",
                "Transactions aborted or refused, under this leader");
        totals.forEach((building, total) -> total.getAbortsMap()
                .forEach((reason, count) -> page.sample(count, BUILDING, building, "reason", reason)));
        List<CellRow> cells = CellRows.merged(shares);
        page.family("rouse_cell_served", "gauge", "Whether a gateway serves the cell");
        cells.forEach(cell -> page.sample(cell.getGateway().isEmpty() ? 0 : 1, "cell", cell.getName()));
        page.family("rouse_cell_spare_gateway", "gauge", "Whether its other gateway could take over and serve well");
        cells.stream()
                .filter(CellRow::hasSpare)
                .forEach(cell -> page.sample(cell.getSpare() ? 1 : 0, "cell", cell.getName()));
        page.family("rouse_cell_gateway_delay_seconds", "gauge", "What the gateway that serves it adds to a firing");
        cells.forEach(cell -> page.sample(cell.getDelayMs() / 1e3, "cell", cell.getName()));
        page.family(
                "rouse_cell_channel_use_ratio",
                "gauge",
                "The share of the last ten seconds or so that its data channel was busy");
        cells.forEach(cell -> page.sample(cell.getChannelUse(), "cell", cell.getName()));
    }
}
