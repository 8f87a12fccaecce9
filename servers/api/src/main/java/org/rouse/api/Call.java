package org.rouse.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.HttpVersion;
import io.vertx.ext.web.RoutingContext;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.api.Rejection.Kind;
import org.rouse.coordinator.TokenGrant;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request and its response. All of its work is brought back to the connection's thread. */
final class Call {
    private static final Logger LOG = LoggerFactory.getLogger(Call.class);
    private static final CharSequence JSON = HttpHeaders.createOptimized("application/json");
    private static final CharSequence TYPE_OPTIONS = HttpHeaders.createOptimized("x-content-type-options");
    private static final CharSequence NO_SNIFF = HttpHeaders.createOptimized("nosniff");
    private static final CharSequence NO_STORE = HttpHeaders.createOptimized("no-store");
    private static final CharSequence WHY = HttpHeaders.createOptimized("rouse-why");
    private static final int MOST_PARAMETERS = 32;
    /** The connection's own buffer has room for a body up to this size, unless its client has stopped reading. */
    private static final int UNCOUNTED_BYTES = 8 << 10;

    private static final long LINGER_MS = 1_000;
    private static final long KEEP_ALIVE_MS = 10_000;

    private final RoutingContext routing;
    private final Context thread;
    private final Metrics metrics;
    private final ResponseRoom room;
    private RequestRoom.@Nullable Place place;
    private ResponseRoom.@Nullable Lease reserved;
    private @Nullable TokenGrant token;
    private BooleanSupplier awaited = () -> true;
    private volatile String why = "";
    private boolean answered;

    Call(RoutingContext routing, Metrics metrics, ResponseRoom room) {
        this.room = room;
        this.routing = routing;
        this.metrics = metrics;
        thread = routing.vertx().getOrCreateContext();
    }

    HttpServerRequest request() {
        return routing.request();
    }

    Context thread() {
        return thread;
    }

    String path(String name) {
        Target.requireEncoded(request().path());
        return Objects.requireNonNull(routing.pathParam(name), name);
    }

    RequestFields query(List<String> known) {
        try {
            return RequestFields.ofQuery(
                    new QueryStringDecoder(Target.encoded(request().uri()), UTF_8, true, MOST_PARAMETERS, true)
                            .parameters(),
                    known);
        } catch (IllegalArgumentException malformed) {
            throw Rejection.invalid("the query is not percent-encoded as it should be");
        }
    }

    /** The fields of a write's body, which may also have its reason. */
    RequestFields order(Buffer body, List<String> known) {
        return noteReason(RequestFields.ofBody(
                body, Stream.concat(known.stream(), Stream.of("why")).toList()));
    }

    RequestFields noteReason(RequestFields fields) {
        String given = fields.optionalText("why");
        if (given != null && !given.isEmpty()) {
            why = RequestFields.why(given);
        }
        return fields;
    }

    /** A header can carry the reason of any write, even of one that has no JSON body. */
    void noteReasonInHeader() {
        String header = request().getHeader(WHY);
        if (header != null) {
            why = RequestFields.why(Target.decoded(header, "the header Rouse-Why"));
        }
    }

    /** Empty if no reason was given. Any thread may ask. */
    String why() {
        return why;
    }

    void admittedWith(TokenGrant admitted) {
        token = admitted;
    }

    /** Throws for a route that has admitted nobody. */
    TokenGrant token() {
        return Objects.requireNonNull(token);
    }

    /** Nothing more is done for it once this is false. */
    void dependOn(BooleanSupplier stillAwaited) {
        awaited = stillAwaited;
    }

    BooleanSupplier awaited() {
        return awaited;
    }

    /** It is left when the answer is given, whether or not the client is still there. */
    void occupy(RequestRoom.Place waiting) {
        place = waiting;
    }

    RequestRoom.Place place() {
        return Objects.requireNonNull(place);
    }

    /** Goes on once there is room for an answer of this size, in place of any room that it had. */
    void withRoom(long bytes, Runnable then) {
        giveUpRoom();
        room.reserve(
                ResponseRoom.Use.ANSWER,
                bytes,
                lease -> thread.runOnContext(turn -> {
                    reserved = lease;
                    if (answered || routing.response().closed()) {
                        giveUpRoom();
                        reject(noRoom());
                    } else {
                        attempt(then);
                    }
                }),
                () -> thread.runOnContext(turn -> reject(noRoom())));
    }

    /** Refuses a body that is declared too large, and otherwise invites it. */
    void admitBody(long mostBytes) {
        HttpServerRequest request = request();
        String declared = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        if (declared != null && Long.parseLong(declared) > mostBytes) {
            throw tooLarge(mostBytes);
        }
        if (request.headers().contains(HttpHeaders.EXPECT)) {
            request.response().writeContinue();
        }
    }

    void readBody(int mostBytes, Consumer<Buffer> then) {
        admitBody(mostBytes);
        HttpServerRequest request = request();
        Buffer body = Buffer.buffer();
        request.handler(chunk -> attempt(() -> {
            if (body.length() + chunk.length() > mostBytes) {
                throw tooLarge(mostBytes);
            }
            // A site alone is larger than all the room, and only an admin may send one.
            if (mostBytes <= ApiLimits.BODY_BYTES) {
                place().holdBody(body.length() + chunk.length() - ApiLimits.FREE_BODY_BYTES);
            }
            body.appendBuffer(chunk);
        }));
        request.exceptionHandler(broken -> reject(Rejection.invalid("the body was cut short")));
        request.endHandler(end -> attempt(() -> then.accept(body)));
    }

    /** Until the answer, sends an interim response now and then, so that neither end takes long work for silence. */
    void keepAlive() {
        routing.vertx().setPeriodic(KEEP_ALIVE_MS, timer -> {
            if (answered || routing.response().closed()) {
                routing.vertx().cancelTimer(timer);
            } else if (request().isEnded() && request().version() != HttpVersion.HTTP_1_0) {
                routing.response().writeContinue();
            }
        });
    }

    /** A callback that any thread may call. */
    <T> Consumer<T> resume(Consumer<T> then) {
        return value -> thread.runOnContext(turn -> attempt(() -> then.accept(value)));
    }

    <T> void await(CompletableFuture<T> future, Consumer<T> then) {
        var unused = future.whenComplete((value, failure) -> thread.runOnContext(turn -> {
            if (failure == null) {
                attempt(() -> then.accept(value));
            } else {
                reject(failure);
            }
        }));
    }

    void attempt(Runnable work) {
        try {
            if (!answered) {
                work.run();
            }
        } catch (RuntimeException failure) {
            reject(failure);
        }
    }

    void reply(int status, JsonWriter.Content content) {
        reply(status, JSON, JsonWriter.line(new Body(), content));
    }

    void reply(int status, CharSequence type, Body body) {
        if (answered) {
            return;
        }
        HttpServerResponse response = answer(status, type);
        if (response.closed()) {
            giveUpRoom();
        } else if (body.length() <= UNCOUNTED_BYTES && !response.writeQueueFull()) {
            giveUpRoom();
            response.end(body.slices.isEmpty() ? Buffer.buffer() : body.slices.element());
        } else {
            response.putHeader(HttpHeaders.CONTENT_LENGTH, Long.toString(body.length()));
            new ResponseWriter(this, room, ResponseRoom.Use.ANSWER).send(body, reserved, response::end);
        }
    }

    /** Counts as the answer, and leaves the body to the caller. */
    HttpServerResponse begin(int status, CharSequence type) {
        giveUpRoom();
        return answer(status, type);
    }

    private HttpServerResponse answer(int status, CharSequence type) {
        answered = true;
        if (place != null) {
            place.leave();
        }
        metrics.responded(status);
        return routing.response()
                .setStatusCode(status)
                .putHeader(HttpHeaders.CONTENT_TYPE, type)
                .putHeader(HttpHeaders.CACHE_CONTROL, NO_STORE)
                .putHeader(TYPE_OPTIONS, NO_SNIFF);
    }

    void reject(Throwable failure) {
        Rejection rejection = Rejection.of(failure);
        if (rejection == null) {
            LOG.error("failed to serve {} {}", request().method(), request().path(), failure);
            rejection = new Rejection(Kind.INTERNAL, "this node failed; its log says why. Ask another");
        }
        if (answered) {
            return;
        }
        switch (rejection.kind()) {
            case UNAUTHENTICATED -> routing.response().putHeader("www-authenticate", "Bearer");
            case TOO_FAST, UNAVAILABLE -> routing.response().putHeader("retry-after", "1");
            default -> {}
        }
        reply(rejection.kind().status, rejection.content());
        hangUpOnUnreadBody();
    }

    private void giveUpRoom() {
        if (reserved != null) {
            reserved.release();
            reserved = null;
        }
    }

    private static Rejection noRoom() {
        return new Rejection(Kind.UNAVAILABLE, "too many answers wait for their readers at this node; ask again");
    }

    /** Closing at once could reset the connection before the client has read why. */
    private void hangUpOnUnreadBody() {
        if (!request().isEnded()) {
            routing.vertx().setTimer(LINGER_MS, timer -> {
                if (!request().isEnded()) {
                    request().connection().close();
                }
            });
        }
    }

    private static Rejection tooLarge(long mostBytes) {
        return new Rejection(Kind.TOO_LARGE, "the body may have at most " + mostBytes + " bytes");
    }
}
