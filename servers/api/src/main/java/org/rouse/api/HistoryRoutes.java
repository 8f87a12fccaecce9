package org.rouse.api;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.messages.ActionLog;
import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.Actions;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;

/** The audit trail: each building's past decisions, a page at a time, and what else the holders of tokens did. */
final class HistoryRoutes {
    private static final int PAGE_BYTES = 1 << 20;
    private static final int DEFAULT_ACTIONS = 50;
    private static final int MOST_ACTIONS = 200_000;
    private static final int USUAL_ACTION_BYTES = 128;

    private final Coordinator coordinator;

    /** The building is empty for a change to the catalog. */
    private record Placed(String building, Action action) {}

    HistoryRoutes(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    void page(Call call) {
        RequestFields query = call.query(List.of("building", "name", "since", "until", "limit", "before"));
        String building = query.text("building");
        Recall.Builder recall = recall(query)
                .setLimit((int) query.number("limit", 0, Integer.MAX_VALUE))
                .setBefore(query.number("before", 0, Long.MAX_VALUE));
        new ScatterGather(
                        coordinator,
                        call,
                        List.of(building),
                        ShardRequest.newBuilder().setRecall(recall),
                        PAGE_BYTES)
                .then(replies -> {
                    ShardReply reply = Objects.requireNonNull(replies.get(building));
                    if (!reply.hasDecisions()) {
                        throw Rejection.of(reply);
                    }
                    call.reply(200, json -> {
                        JsonWriter.objects(
                                json,
                                "decisions",
                                reply.getDecisions().getDecisionsList(),
                                decision -> Views.decision(json, building, decision));
                        json.writeNumberField("before", reply.getDecisions().getCursor());
                        json.writeNumberField("missed", reply.getDecisions().getMissed());
                    });
                });
    }

    /** Those of one building, or else of all and of the catalog. */
    void actions(Call call) {
        RequestFields query = call.query(List.of("building", "name", "since", "until", "limit"));
        int limit = (int) query.number("limit", DEFAULT_ACTIONS, MOST_ACTIONS);
        Recall recall = recall(query).setLimit(limit).build();
        String only = query.optionalText("building");
        boolean lacksCatalog = only == null && Buildings.isAlone(coordinator);
        if (only == null && !lacksCatalog && coordinator.mayLackBuildings()) {
            throw Buildings.mayLackSome(coordinator);
        }
        List<String> buildings = only == null
                ? Stream.concat(coordinator.buildings().stream(), coordinator.formerBuildings().stream())
                        .toList()
                : Buildings.chosen(coordinator, only);
        int firstBytes = ScatterGather.USUAL_BYTES + Math.min(limit, ActionLog.KEPT) * USUAL_ACTION_BYTES;
        new ScatterGather(
                        coordinator, call, buildings, ShardRequest.newBuilder().setActions(recall), firstBytes)
                .then(replies -> {
                    Map<String, Actions> found = new LinkedHashMap<>();
                    List<String> missing = new ArrayList<>(lacksCatalog ? List.of(Directories.CATALOG) : List.of());
                    replies.forEach((building, reply) -> {
                        if (reply.hasActions()) {
                            found.put(building, reply.getActions());
                        } else if (only == null && coordinator.isOutOfReach(building)) {
                            missing.add(building);
                        } else {
                            throw Rejection.of(reply);
                        }
                    });
                    call.await(
                            only == null && !lacksCatalog
                                    ? coordinator.actions(recall)
                                    : CompletableFuture.completedFuture(Actions.getDefaultInstance()),
                            ofCatalog -> {
                                found.put("", ofCatalog);
                                call.reply(200, json -> {
                                    write(json, found, limit);
                                    JsonWriter.strings(json, "missing", missing);
                                });
                            });
                });
    }

    private static void write(JsonGenerator json, Map<String, Actions> found, int limit) throws IOException {
        List<Placed> all = new ArrayList<>();
        found.forEach(
                (building, actions) -> actions.getActionsList().forEach(one -> all.add(new Placed(building, one))));
        all.sort(Comparator.comparingLong(placed -> placed.action.getAtUs()));
        Collections.reverse(all);
        JsonWriter.objects(
                json,
                "actions",
                all.subList(0, Math.min(limit, all.size())),
                placed -> Views.action(json, placed.building, placed.action));
        Views.time(
                json,
                "forgotten_until",
                found.values().stream().mapToLong(Actions::getForgottenUs).max().orElse(0));
    }

    static Recall.Builder recall(RequestFields query) {
        return Recall.newBuilder()
                .setName(Objects.requireNonNullElse(query.optionalText("name"), ""))
                .setSinceUs(wallUs(query.optionalText("since")))
                .setUntilUs(wallUs(query.optionalText("until")));
    }

    private static long wallUs(@Nullable String time) {
        try {
            if (time == null) {
                return 0;
            }
            Instant instant = Instant.parse(time);
            return Math.addExact(Math.multiplyExact(instant.getEpochSecond(), 1_000_000), instant.getNano() / 1000);
        } catch (DateTimeException | ArithmeticException unreadable) {
            throw Rejection.invalid("since and until are times such as 2027-01-05T03:00:00Z");
        }
    }
}
