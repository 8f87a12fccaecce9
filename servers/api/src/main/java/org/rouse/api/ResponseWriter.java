package org.rouse.api;

import io.netty.channel.ChannelHandlerContext;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Sends bodies to one client in order, a slice at a time and only as fast as it reads. Each holds its room until it has
 * gone. It is used on the connection's thread.
 */
final class ResponseWriter {
    private final HttpServerRequest request;
    private final Context thread;
    private final ResponseRoom room;
    private final ResponseRoom.Use use;
    private final ArrayDeque<Queued> queue = new ArrayDeque<>();

    private record Queued(Body body, ResponseRoom.Lease lease, Runnable sent) {}

    ResponseWriter(Call call, ResponseRoom room, ResponseRoom.Use use) {
        this.use = use;
        request = call.request();
        thread = call.thread();
        this.room = room;
    }

    boolean isIdle() {
        return queue.isEmpty();
    }

    /** {@code sent} is never run if the connection ends first. */
    void send(Body body, ResponseRoom.@Nullable Lease reserved, Runnable sent) {
        queue.add(new Queued(body, room.send(use, body.length(), reserved, this::cutOff), sent));
        if (queue.size() == 1) {
            writeNext();
        }
    }

    private void writeNext() {
        HttpServerResponse response = request.response();
        if (queue.isEmpty() || response.closed() || response.ended()) {
            abandon();
            return;
        }
        Queued first = queue.element();
        Buffer slice = first.body.slices.poll();
        if (slice == null) {
            queue.remove().lease.release();
            if (!queue.isEmpty()) {
                writeNext();
            }
            first.sent.run();
            return;
        }
        response.write(slice).onComplete(written -> {
            if (written.failed()) {
                abandon();
            } else {
                queue.forEach(waiting -> waiting.lease.moved());
                // In a turn of its own, or a quick reader would keep the thread from everyone else.
                thread.runOnContext(turn -> writeNext());
            }
        });
    }

    private void abandon() {
        queue.forEach(unsent -> unsent.lease.release());
        queue.clear();
    }

    /** Every orderly way to close waits for the bytes that the client is not taking. */
    private void cutOff() {
        ChannelHandlerContext socketEnd =
                ((ConnectionBase) request.connection()).channel().pipeline().firstContext();
        if (socketEnd != null) {
            socketEnd.executor().execute(() -> {
                var unused = socketEnd.close();
            });
        }
    }
}
