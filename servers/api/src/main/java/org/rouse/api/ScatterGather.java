package org.rouse.api;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.rouse.coordinator.Coordinator;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;

/**
 * Puts one question, which must be safe to repeat, to some buildings' leaders. It has room for their replies before it
 * asks: a leader whose reply would not fit says how much it needs, and all are asked again once there is that much.
 */
final class ScatterGather {
    /** Enough for most replies that are not pages. */
    static final int USUAL_BYTES = 16 << 10;

    private static final int MOST_ROUNDS = 6;

    private final Coordinator coordinator;
    private final Call call;
    private final ShardRequest question;
    private final Map<String, Integer> mostBytes = new LinkedHashMap<>();
    private long patienceMs;
    private int rounds;

    ScatterGather(
            Coordinator coordinator, Call call, List<String> buildings, ShardRequest.Builder question, int firstBytes) {
        this.coordinator = coordinator;
        this.call = call;
        this.question = question.build();
        buildings.forEach(building -> mostBytes.put(building, firstBytes));
    }

    /** A leader that takes longer gets an empty reply. */
    ScatterGather within(long ms) {
        patienceMs = ms;
        return this;
    }

    /** The replies are by building, in the order given. */
    void then(Consumer<Map<String, ShardReply>> then) {
        if (++rounds > MOST_ROUNDS) {
            throw new Rejection(Rejection.Kind.UNAVAILABLE, "the answer keeps growing; ask again");
        }
        call.withRoom(mostBytes.values().stream().mapToLong(bytes -> bytes).sum(), () -> ask(then));
    }

    private void ask(Consumer<Map<String, ShardReply>> then) {
        Map<String, CompletableFuture<ShardReply>> asked = new LinkedHashMap<>();
        mostBytes.forEach((building, bytes) -> {
            CompletableFuture<ShardReply> reply = new CompletableFuture<>();
            coordinator.request(
                    building, question.toBuilder().setMostBytes(bytes).build(), reply::complete);
            asked.put(
                    building,
                    patienceMs == 0
                            ? reply
                            : reply.completeOnTimeout(
                                    ShardReply.getDefaultInstance(), patienceMs, TimeUnit.MILLISECONDS));
        });
        call.await(CompletableFuture.allOf(asked.values().toArray(CompletableFuture<?>[]::new)), done -> {
            Map<String, ShardReply> replies = new LinkedHashMap<>();
            asked.forEach((building, reply) -> replies.put(building, reply.join()));
            if (replies.values().stream().anyMatch(ShardReply::hasNeedsBytes)) {
                replies.forEach((building, reply) -> mostBytes.merge(building, reply.getNeedsBytes(), Math::max));
                then(then);
            } else {
                LargeAnswerTurns.take(
                        call,
                        replies.values().stream()
                                .mapToLong(ShardReply::getSerializedSize)
                                .sum(),
                        () -> then.accept(replies));
            }
        });
    }
}
