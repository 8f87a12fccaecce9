package org.rouse.api;

import io.vertx.core.buffer.Buffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rouse.api.Rejection.Kind;
import org.rouse.coordinator.ClusterStatus;
import org.rouse.coordinator.Coordinator;

/** How the cluster is, for people, load balancers and Prometheus. */
final class Health {
    private static final long FRESH_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Coordinator coordinator;
    private final Metrics metrics;
    private @Nullable CompletableFuture<ClusterStatus> latest;
    private long askedNs;

    Health(Coordinator coordinator, Metrics metrics) {
        this.coordinator = coordinator;
        this.metrics = metrics;
    }

    void live(Call call) {
        call.reply(200, json -> json.writeStringField("health", "live"));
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
                coordinator.status(),
                status -> call.reply(200, json -> {
                    json.writeStringField("node", coordinator.name());
                    json.writeBooleanField("rejoined", coordinator.hasRejoined());
                    Views.status(json, status);
                }));
    }

    void metrics(Call call) {
        call.await(
                recent(),
                status -> call.reply(
                        200, "text/plain; version=0.0.4; charset=utf-8", Buffer.buffer(metrics.text(status))));
    }

    /** Anyone may ask about readiness, so asking must not set every shard to work. */
    private synchronized CompletableFuture<ClusterStatus> recent() {
        if (latest == null || (latest.isDone() && System.nanoTime() - askedNs > FRESH_NS)) {
            askedNs = System.nanoTime();
            latest = coordinator.status();
        }
        return latest;
    }
}
