package org.rouse.launch.run;

import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.client.Transaction;
import org.rouse.record.Outcome;
import org.rouse.scenario.Request;
import org.rouse.simulation.play.Cluster;

/** Sends a scenario's requests over HTTP. */
public final class RequestSender {
    /** The play asks again by itself, so the client need only outlast one failover. */
    public static final Duration PATIENCE = Duration.ofSeconds(1);

    private RequestSender() {}

    public static CompletableFuture<Cluster.Reply> send(RouseClient client, Request request) {
        String priority = request.priority().name().toLowerCase(Locale.ROOT);
        return (request.why().isEmpty() ? client : client.because(request.why()))
                .submitAsync(new Transaction(request.key(), request.ops(), request.deadline(), priority))
                .thenApply(answer -> new Cluster.Reply(
                        Outcome.valueOf(answer.outcome().toUpperCase(Locale.ROOT)), answer.reason(), answer.txn()))
                .exceptionallyCompose(failure -> failure.getCause() instanceof RejectedException
                        ? CompletableFuture.completedFuture(new Cluster.Reply(Outcome.ERROR, null, null))
                        : CompletableFuture.failedFuture(failure));
    }
}
