package org.rouse.api;

import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.api.Rejection.Kind;
import org.rouse.coordinator.Coordinator;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Watch;

/**
 * Outcomes as server-sent events. A building is asked for more only while the client keeps up, so a slow reader costs
 * no memory here: it falls behind in the shard's own window, and is told how many it missed.
 */
final class OutcomeStream {
    private static final long TICK_MS = 250;
    private static final int TICKS_BETWEEN_COMMENTS = 4;
    /** An event's id lists these: BUILDING=CURSOR, and after a new epoch @EPOCH. */
    private static final Pattern PLACE = Pattern.compile("([^=]+)=([0-9]{1,18})(?:@([0-9]{1,18}))?");

    private static final Watch FROM_THE_FIRST = Watch.newBuilder().setCursor(0).build();

    private final Coordinator coordinator;
    private final Gate gate;
    private final Call call;
    private final HttpServerResponse response;
    private final @Nullable String only;
    private final Map<String, Watch> cursors;
    private final List<String> atOpening;
    private final Set<String> asked = new HashSet<>();
    private long ticks;

    private OutcomeStream(
            Coordinator coordinator, Gate gate, Call call, @Nullable String only, Map<String, Watch> cursors) {
        this.coordinator = coordinator;
        this.gate = gate;
        this.call = call;
        this.only = only;
        this.cursors = cursors;
        atOpening = coordinator.buildings();
        response = call.begin(200, "text/event-stream").setChunked(true);
    }

    static void open(Coordinator coordinator, Gate gate, Semaphore streams, Call call) {
        String only = call.query(List.of("building")).optionalText("building");
        List<String> buildings = Buildings.chosen(coordinator, only);
        Map<String, Watch> cursors = cursors(call.request().getHeader("last-event-id"));
        cursors.keySet().retainAll(buildings);
        if (!streams.tryAcquire()) {
            throw new Rejection(Kind.UNAVAILABLE, "this node has all the streams that it allows; ask another");
        }
        OutcomeStream stream = new OutcomeStream(coordinator, gate, call, only, cursors);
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

    private static Map<String, Watch> cursors(@Nullable String eventId) {
        Map<String, Watch> cursors = new TreeMap<>();
        if (eventId != null && !eventId.isEmpty()) {
            for (String pair : eventId.split(",", -1)) {
                Matcher place = PLACE.matcher(pair);
                if (!place.matches()) {
                    throw Rejection.invalid("Last-Event-ID must be an id that this stream gave");
                }
                long epoch = place.group(3) == null ? 0 : Long.parseLong(place.group(3));
                cursors.put(place.group(1), after(Long.parseLong(place.group(2)), epoch));
            }
        }
        return cursors;
    }

    private boolean isOver() {
        return response.closed() || response.ended();
    }

    /** Notices a revoked token, a new building, a leader that is back and a client that has caught up. */
    private void tick() {
        try {
            gate.identify(call.request());
        } catch (Rejection revoked) {
            response.end(event(Buffer.buffer(), "error", revoked.content()));
            return;
        }
        (only == null ? coordinator.buildings() : List.of(only)).forEach(this::ask);
        if (ticks++ % TICKS_BETWEEN_COMMENTS == 0 && !response.writeQueueFull()) {
            response.write(":\n\n");
        }
    }

    private void ask(String building) {
        if (response.writeQueueFull() || !asked.add(building)) {
            return;
        }
        Watch watch = cursors.getOrDefault(
                building, atOpening.contains(building) ? Watch.getDefaultInstance() : FROM_THE_FIRST);
        coordinator.request(building, ShardRequest.newBuilder().setWatch(watch).build(), reply -> call.thread()
                .runOnContext(turn -> answered(building, reply)));
    }

    private void answered(String building, ShardReply reply) {
        asked.remove(building);
        if (isOver() || !reply.hasDecisions()) {
            return;
        }
        Decisions decisions = reply.getDecisions();
        Buffer events = Buffer.buffer();
        if (decisions.getMissed() > 0) {
            event(events, "missed", json -> {
                json.writeStringField("building", building);
                json.writeNumberField("missed", decisions.getMissed());
            });
        }
        for (Decision decision : decisions.getDecisionsList()) {
            event(events, "outcome", json -> Views.decision(json, building, decision));
        }
        Watch before = cursors.put(building, after(decisions.getCursor(), decisions.getEpoch()));
        if (before == null || events.length() > 0) {
            String id = cursors.entrySet().stream()
                    .map(cursor -> place(cursor.getKey(), cursor.getValue()))
                    .collect(Collectors.joining(","));
            response.write(events.appendString("id: " + id + "\n\n"));
        }
        ask(building);
    }

    private static Watch after(long cursor, long epoch) {
        return Watch.newBuilder().setCursor(cursor).setEpoch(epoch).build();
    }

    private static String place(String building, Watch next) {
        return building + "=" + next.getCursor() + (next.getEpoch() == 0 ? "" : "@" + next.getEpoch());
    }

    private static Buffer event(Buffer events, String name, Json.Content content) {
        return events.appendString("event: " + name + "\ndata: ")
                .appendBuffer(Json.line(content))
                .appendString("\n");
    }
}
