package org.rouse.shard.clients;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.rouse.messages.proto.ShardReply;

/** The requests that are waiting on this leader. If it loses its term, each is told to ask again. */
public final class Replies {
    private final Set<Consumer<ShardReply>> waiting = new LinkedHashSet<>();

    public static ShardReply unavailable(String why) {
        return ShardReply.newBuilder().setUnavailable(why).build();
    }

    /** Returns the way to answer the request, which works once. */
    public Consumer<ShardReply> track(Consumer<ShardReply> reply) {
        Consumer<ShardReply> tracked = new Consumer<>() {
            @Override
            public void accept(ShardReply answer) {
                if (waiting.remove(this)) {
                    reply.accept(answer);
                }
            }
        };
        waiting.add(tracked);
        return tracked;
    }

    public void abandon(String why) {
        List.copyOf(waiting).forEach(reply -> reply.accept(unavailable(why)));
    }
}
