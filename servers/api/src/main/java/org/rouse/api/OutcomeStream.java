package org.rouse.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.Context;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerResponse;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rouse.api.Rejection.Kind;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.UnavailableException;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Watch;

/**
 * Outcomes as server-sent events. A building is asked for more only once the client has taken its last page, so a slow reader falls behind in the shard's own window, and is told how many it missed.
 */
final class OutcomeStream {
    /** Stands in a page for a decision outside the reader's scope, so that the others keep their numbers. */
    static final Decision HIDDEN = Decision.getDefaultInstance();

    /** After so many hidden decisions the reader is given its place, or it would fall out of the shard's window while it keeps up. */
    private static final int HIDDEN_BETWEEN_POSITIONS = 512;

    private static final String EVENTS = "text/event-stream";
    private static final String LAST_ID = "last-event-id";
    private static final long TICK_MS = 250;
    private static final int TICKS_BETWEEN_COMMENTS = 4;
    /** A quiet building's question waits for a second with its room reserved, so it has little. A busy one's grows. */
    private static final int FEW_BYTES = 4 << 10;

    private static final int PAGE_BYTES = 1 << 20;
    private static final int GROWTH = 4;

    /** An event's id lists these: BUILDING=CURSOR, and after a new epoch @EPOCH. The name is percent-encoded, for a header. */
    private static final Pattern PLACE =
            Pattern.compile("((?:[^=%]|%\\p{XDigit}{2})++)=([0-9]{1,18})(?:@([0-9]{1,18}))?");

    /** In an id, before the name of a building that has yet to say where it is. Earlier releases take it for an unknown building. */
    private static final String UNPLACED = "?";

    private static final Watch FROM_THE_FIRST = Watch.newBuilder().setCursor(0).build();

    private final Coordinator coordinator;
    private final RequestGate gate;
    private final Call call;
    private final HttpServerResponse response;
    private final @Nullable String only;
    private final Map<String, Watch> cursors;
    private final ResponseRoom room;
    private final ResponseWriter responseWriter;
    /** Buildings to follow from wherever they say that they are. Any other without a place is newer than the reader. */
    private final Set<String> fromNow = new TreeSet<>();

    /** Those of them that an earlier stream was waiting for. Nobody can count what they have decided since it began. */
    private final Set<String> leftWaiting = new HashSet<>();

    /** The buildings whose page is being asked for or sent. */
    private final Set<String> underWay = new HashSet<>();

    /** Former buildings that the reader never followed. Their outcomes may be of any age, so they count as missed. */
    private final Set<String> passedOver = new HashSet<>();

    private boolean ending;
    private long ticks;

    private OutcomeStream(
            Coordinator coordinator,
            RequestGate gate,
            ResponseRoom room,
            Call call,
            @Nullable String only,
            Map<String, Watch> cursors) {
        this.coordinator = coordinator;
        this.gate = gate;
        this.call = call;
        this.only = only;
        this.cursors = cursors;
        this.room = room;
        responseWriter = new ResponseWriter(call, room, ResponseRoom.Use.STREAM);
        for (String name : List.copyOf(cursors.keySet())) {
            if (name.startsWith(UNPLACED)) {
                cursors.remove(name);
                leftWaiting.add(name.substring(UNPLACED.length()));
            }
        }
        leftWaiting.removeAll(cursors.keySet());
        fromNow.addAll(leftWaiting);
        if (cursors.isEmpty() && leftWaiting.isEmpty()) {
            fromNow.addAll(only == null ? Buildings.pastAndPresent(coordinator) : List.of(only));
        }
        // A proxy such as nginx would otherwise hold events back until its buffer is full.
        response = call.begin(200, EVENTS).putHeader("x-accel-buffering", "no").setChunked(true);
    }

    static void open(Coordinator coordinator, RequestGate gate, Semaphore streams, ResponseRoom room, Call call) {
        String only = call.query(List.of("building")).optionalText("building");
        if (coordinator.isCutOff()) {
            throw Rejection.cutOff(coordinator.name());
        }
        List<String> buildings = Buildings.chosen(coordinator, only);
        Map<String, Watch> cursors = cursors(call.request().getHeader(LAST_ID));
        // This node may have yet to hear of a building, so its place is kept. A place that is made up costs only its
        // own reader.
        if (only != null) {
            cursors.keySet().removeIf(name -> !buildings.contains(name) && !name.equals(UNPLACED + only));
        }
        if (!streams.tryAcquire()) {
            throw new Rejection(Kind.UNAVAILABLE, "this node has all the streams that it allows; ask another");
        }
        OutcomeStream stream = new OutcomeStream(coordinator, gate, room, call, only, cursors);
        Vertx vertx = call.thread().owner();
        vertx.setPeriodic(0, TICK_MS, timer -> {
            if (stream.isOver()) {
                vertx.cancelTimer(timer);
                streams.release();
            } else {
                stream.tick();
            }
        });
    }

    /** An {@code EventSource} that reconnects gives up for good at any status but 200, so it gets "ask again" as an event. */
    static void turnAway(Call call, RuntimeException failure) {
        Rejection why = Rejection.of(failure);
        String id = call.request().getHeader(LAST_ID);
        if (why == null
                || (why.kind() != Kind.UNAVAILABLE && why.kind() != Kind.TOO_FAST)
                || id == null
                || !EVENTS.equals(call.request().getHeader("accept"))) {
            throw failure;
        }
        call.reply(200, EVENTS, event(new Body(), "error", why.content(), id));
    }

    private static Map<String, Watch> cursors(@Nullable String eventId) {
        Map<String, Watch> cursors = new TreeMap<>();
        if (eventId != null && !eventId.isEmpty()) {
            for (String pair : eventId.split(",", -1)) {
                Matcher place = PLACE.matcher(pair);
                if (!place.matches()) {
                    throw Rejection.invalid("Last-Event-ID must be an id that this stream gave");
                }
                long epoch = place.group(3) == null ? 0 : Long.parseLong(place.group(3));
                cursors.put(URLDecoder.decode(place.group(1), UTF_8), after(Long.parseLong(place.group(2)), epoch));
            }
        }
        return cursors;
    }

    private boolean isOver() {
        return ending || response.closed() || response.ended();
    }

    /** Notices a revoked or expired token, a node that is cut off, a new building, a leader that is back and room that has come free. */
    private void tick() {
        List<String> buildings;
        try {
            gate.identify(call.request());
            buildings = only == null ? Buildings.pastAndPresent(coordinator) : List.of(only);
        } catch (Rejection revoked) {
            end(revoked);
            return;
        } catch (UnavailableException catchingUp) {
            end(new Rejection(Kind.UNAVAILABLE, String.valueOf(catchingUp.getMessage())));
            return;
        }
        if (coordinator.isCutOff()) {
            end(Rejection.cutOff(coordinator.name()));
            return;
        }
        buildings.forEach(building -> ask(building, FEW_BYTES));
        if (ticks++ % TICKS_BETWEEN_COMMENTS == 0 && responseWriter.isIdle()) {
            responseWriter.send(new Body().add(":\n\n"), null, () -> {});
        }
    }

    private void end(Rejection why) {
        ending = true;
        responseWriter.send(event(new Body(), "error", why.content()), null, response::end);
    }

    private void ask(String building, int mostBytes) {
        if (isOver() || !underWay.add(building)) {
            return;
        }
        if (!cursors.containsKey(building)
                && !fromNow.contains(building)
                && coordinator.formerBuildings().contains(building)) {
            passedOver.add(building);
        }
        Watch watch = cursors.getOrDefault(
                building,
                fromNow.contains(building) || passedOver.contains(building)
                        ? Watch.getDefaultInstance()
                        : FROM_THE_FIRST);
        ShardRequest request = ShardRequest.newBuilder()
                .setWatch(watch)
                .setMostBytes(mostBytes)
                .build();
        Context thread = call.thread();
        room.reserve(
                ResponseRoom.Use.STREAM,
                mostBytes,
                lease -> thread.runOnContext(granted -> {
                    if (isOver()) {
                        lease.release();
                    } else {
                        coordinator.request(
                                building,
                                request,
                                reply -> thread.runOnContext(turn -> answered(building, reply, lease)));
                    }
                }),
                () -> thread.runOnContext(refused -> underWay.remove(building)));
    }

    private void answered(String building, ShardReply reply, ResponseRoom.Lease lease) {
        // Outcomes can come between a token's end and the tick that ends its stream.
        if (isOver() || !tokenIsGood() || !reply.hasDecisions()) {
            lease.release();
            underWay.remove(building);
            if (reply.hasNeedsBytes()) {
                ask(building, reply.getNeedsBytes());
            } else if (reply.hasUnavailable() && !isOver() && responseWriter.isIdle()) {
                responseWriter.send(
                        event(new Body(), "unreachable", json -> {
                            json.writeStringField("building", building);
                            json.writeStringField("message", reply.getUnavailable());
                        }),
                        null,
                        () -> {});
            }
            return;
        }
        int nextBytes = (int) Math.max(FEW_BYTES, Math.min(PAGE_BYTES, (long) GROWTH * reply.getSerializedSize()));
        responseWriter.send(events(building, reply.getDecisions()), lease, () -> {
            underWay.remove(building);
            ask(building, nextBytes);
        });
    }

    private boolean tokenIsGood() {
        try {
            gate.identify(call.request());
            return true;
        } catch (Rejection | UnavailableException ended) {
            return false;
        }
    }

    /** Every event has the id to go on from just after it, and data, since some clients forget an id that comes alone. */
    private Body events(String building, Decisions decisions) {
        Body events = new Body();
        long cursor = decisions.getCursor() - decisions.getDecisionsCount();
        boolean isFirst = cursors.put(building, after(cursor, decisions.getEpoch())) == null;
        fromNow.remove(building);
        long missed = passedOver.remove(building)
                ? cursor
                : leftWaiting.remove(building) ? Math.min(1, cursor) : decisions.getMissed();
        if (missed > 0) {
            event(events, "missed", json -> {
                json.writeStringField("building", building);
                json.writeNumberField("missed", missed);
            });
        }
        if (isFirst) {
            event(events, "position", json -> json.writeStringField("building", building));
        }
        for (Decision decision : decisions.getDecisionsList()) {
            cursors.put(building, after(++cursor, decisions.getEpoch()));
            if (!decision.equals(HIDDEN)) {
                event(events, "outcome", json -> Views.decision(json, building, decision));
            } else if (cursor % HIDDEN_BETWEEN_POSITIONS == 0) {
                event(events, "progress", json -> json.writeStringField("building", building));
            }
        }
        return events;
    }

    private static Watch after(long cursor, long epoch) {
        return Watch.newBuilder().setCursor(cursor).setEpoch(epoch).build();
    }

    private static String place(String building, Watch next) {
        return URLEncoder.encode(building, UTF_8) + "=" + next.getCursor()
                + (next.getEpoch() == 0 ? "" : "@" + next.getEpoch());
    }

    private Body event(Body events, String name, JsonWriter.Content content) {
        StringJoiner id = new StringJoiner(",");
        cursors.forEach((building, next) -> id.add(place(building, next)));
        if (!cursors.isEmpty()) {
            fromNow.forEach(building -> id.add(place(UNPLACED + building, FROM_THE_FIRST)));
        }
        return event(events, name, content, id.toString());
    }

    private static Body event(Body events, String name, JsonWriter.Content content, String id) {
        return JsonWriter.line(events.add("event: " + name + "\ndata: "), content)
                .add("id: " + id + "\n\n");
    }
}
