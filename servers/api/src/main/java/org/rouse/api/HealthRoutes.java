package org.rouse.api;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rouse.api.Rejection.Kind;
import org.rouse.coordinator.ClusterStatus;
import org.rouse.coordinator.Coordinator;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Revocations;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.network.EndedCertificates;
import org.rouse.network.Identity;

/** How the cluster is, for people, load balancers and Prometheus. */
final class HealthRoutes {
    private static final long FRESH_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MOST_SURVEYS = 4;

    private final Coordinator coordinator;
    private final Metrics metrics;
    private @Nullable CompletableFuture<ClusterStatus> latest;
    private long askedNs;
    private int surveys;
    private @Nullable CompletableFuture<ClusterStatus> next;

    HealthRoutes(Coordinator coordinator, Metrics metrics) {
        this.coordinator = coordinator;
        this.metrics = metrics;
    }

    /** A client asks here whether another coordinator may be given its token. */
    void live(Call call) {
        List<Revocations.Certificate> changed = coordinator.revocations().getCertificatesList().stream()
                .filter(node -> Identity.isCoordinator(node.getNode()))
                .toList();
        call.reply(200, json -> {
            json.writeStringField("health", "live");
            if (!changed.isEmpty()) {
                JsonWriter.objects(json, "ended_certificates", changed, node -> {
                    EndedCertificates ended = EndedCertificates.before(
                            node.getGeneration() + (node.getRevoked() ? 1 : 0), node.getIssuedAfterS());
                    json.writeStringField("node", node.getNode());
                    json.writeStringField("least_serial", ended.leastSerial().toString(16));
                    json.writeNumberField("lasting_until_s", ended.lastingUntilS());
                });
            }
        });
    }

    /** One building without a leader must not take every node out of a load balancer. */
    void ready(Call call) {
        call.await(recent(), status -> {
            boolean ready = status.buildings().isEmpty()
                    ? status.catalogLeader() != null
                    : status.buildings().stream().anyMatch(building -> building.status() != null);
            if (!ready) {
                throw new Rejection(Kind.UNAVAILABLE, "this node reaches no leader");
            }
            call.reply(200, json -> json.writeStringField("health", "ready"));
        });
    }

    void status(Call call) {
        call.await(
                fresh(),
                status -> call.withRoom(
                        bytes(status),
                        () -> call.reply(200, json -> {
                            json.writeStringField("node", coordinator.name());
                            json.writeBooleanField("rejoined", coordinator.hasRejoined());
                            json.writeBooleanField("cut_off", coordinator.isCutOff());
                            Views.status(json, new ScopeFilter(call.token(), coordinator).status(status));
                        })));
    }

    void metrics(Call call) {
        ShardRequest.Builder counts =
                ShardRequest.newBuilder().setInspect(Inspect.newBuilder().setView(Inspect.View.METRICS));
        call.await(recent(), status -> {
            List<String> led = status.buildings().stream()
                    .filter(building -> building.status() != null)
                    .map(ClusterStatus.Building::name)
                    .toList();
            new ScatterGather(coordinator, call, led, counts, InspectionRoutes.FIRST_BYTES)
                    .within(InspectionRoutes.PATIENCE_MS)
                    .then(replies -> {
                        PrometheusPage page = new PrometheusPage();
                        metrics.writeTo(page);
                        ClusterMetrics.writeStatus(page, status);
                        ClusterMetrics.writeUpkeep(page, coordinator.disks(), coordinator.certificates());
                        ClusterMetrics.writeCounts(page, replies);
                        call.reply(200, PrometheusPage.TYPE, page.body());
                    });
        });
    }

    /** Anyone may ask about readiness, so asking must not set every shard to work. */
    private synchronized CompletableFuture<ClusterStatus> recent() {
        if (latest == null || (latest.isDone() && System.nanoTime() - askedNs > FRESH_NS)) {
            askedNs = System.nanoTime();
            latest = coordinator.status();
        }
        return latest;
    }

    /** A survey that starts after this call. Only so many run at once, and all who ask meanwhile share the next. */
    private synchronized CompletableFuture<ClusterStatus> fresh() {
        if (surveys < MOST_SURVEYS) {
            surveys++;
            return coordinator.status().whenComplete((status, never) -> surveyed());
        }
        next = next != null ? next : new CompletableFuture<>();
        return next;
    }

    private synchronized void surveyed() {
        surveys--;
        CompletableFuture<ClusterStatus> shared = next;
        next = null;
        if (shared != null) {
            var unused = fresh().thenAccept(shared::complete);
        }
    }

    private static long bytes(ClusterStatus status) {
        return status.buildings().stream()
                .map(ClusterStatus.Building::status)
                .filter(Objects::nonNull)
                .mapToLong(ShardStatus::getSerializedSize)
                .sum();
    }
}
