package org.rouse.coordinator.recovery;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.MistakeException;
import org.rouse.coordinator.RevokedException;
import org.rouse.coordinator.UnavailableException;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Mended;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;

/** Gives orders to several buildings at once. */
record ShardBroadcast(Coordinator coordinator, List<String> buildings) {
    /** A large store can cost its shard a leader. */
    private static final int MOST_TRIES = 10;

    /** Ends when every building has answered, and fails if any has not obeyed. */
    CompletableFuture<Map<String, Mended>> order(Function<String, Mend.Builder> orders) {
        return all(buildings, building -> order(coordinator, building, orders.apply(building)));
    }

    static CompletableFuture<Mended> order(Coordinator coordinator, String building, Mend.Builder order) {
        return ask(coordinator, building, ShardRequest.newBuilder().setMend(order))
                .thenApply(ShardReply::getMended);
    }

    /** For work that is safe to repeat. */
    static <T> CompletableFuture<T> insist(Supplier<CompletableFuture<T>> work) {
        return insist(work, MOST_TRIES);
    }

    private static <T> CompletableFuture<T> insist(Supplier<CompletableFuture<T>> work, int tries) {
        return work.get()
                .exceptionallyCompose(failure -> tries > 1 && failure.getCause() instanceof UnavailableException
                        ? insist(work, tries - 1)
                        : CompletableFuture.failedFuture(failure));
    }

    static CompletableFuture<ShardReply> ask(Coordinator coordinator, String building, ShardRequest.Builder request) {
        CompletableFuture<ShardReply> reply = new CompletableFuture<>();
        coordinator.request(building, request.build(), reply::complete);
        return reply.thenApply(ShardBroadcast::unlessRefused);
    }

    /** Starts the work for every building at once, and gives the results in the buildings' order. */
    static <T> CompletableFuture<Map<String, T>> all(
            Collection<String> buildings, Function<String, CompletableFuture<T>> work) {
        Map<String, CompletableFuture<T>> asked = new LinkedHashMap<>();
        buildings.forEach(building -> asked.put(building, work.apply(building)));
        return CompletableFuture.allOf(asked.values().toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> {
                    Map<String, T> answers = new LinkedHashMap<>();
                    asked.forEach((building, answer) -> answers.put(building, answer.join()));
                    return answers;
                });
    }

    private static ShardReply unlessRefused(ShardReply reply) {
        return switch (reply.getKindCase()) {
            case MENDED, AUDIT -> reply;
            case MISTAKE -> throw new MistakeException(reply.getMistake());
            case REVOKED -> throw new RevokedException();
            case NOT_FOUND -> throw new MistakeException(reply.getNotFound());
            default -> throw new UnavailableException(reply.getUnavailable());
        };
    }
}
