package org.rouse.api;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.audit.AuditSearch;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.rules.Names;

/** The audit of all buildings and the catalog, or of one building, a page at a time. */
final class AuditRoutes {
    private static final int USUAL_RECORDS = 100;
    private static final int LEAST_SHARE = 20;
    private static final int USUAL_RECORD_BYTES = 300;

    private final Coordinator coordinator;

    private enum Order {
        OLDEST,
        NEWEST
    }

    AuditRoutes(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    void page(Call call) {
        RequestFields fields = call.query(List.of("building", "name", "kind", "since", "until", "limit", "first"));
        int limit = (int) fields.number("limit", USUAL_RECORDS, AuditSearch.MOST_A_PAGE);
        String kind = Objects.requireNonNullElse(fields.optionalText("kind"), "");
        if (!kind.isEmpty() && !AuditSearch.KINDS.contains(kind)) {
            throw Rejection.invalid("kind must be one of " + AuditSearch.KINDS + ", not " + Names.quoted(kind));
        }
        String only = fields.optionalText("building");
        boolean asksCatalog = only == null && !Buildings.isAlone(coordinator);
        if (asksCatalog && coordinator.mayLackBuildings()) {
            throw Buildings.mayLackSome(coordinator);
        }
        List<String> buildings = only == null ? Buildings.audited(coordinator) : Buildings.chosen(coordinator, only);

        Recall.Builder wanted = HistoryRoutes.recall(fields);
        AuditQuery query = AuditQuery.newBuilder()
                .setName(wanted.getName())
                .setKind(kind)
                .setSinceUs(wanted.getSinceUs())
                .setUntilUs(wanted.getUntilUs())
                .setLimit(Math.min(limit, Math.max(LEAST_SHARE, 4 * limit / (buildings.size() + 1))))
                .setNewestFirst(fields.choice("first", Order.OLDEST) == Order.NEWEST)
                .build();
        new ScatterGather(
                        coordinator,
                        call,
                        buildings,
                        ShardRequest.newBuilder().setAudit(query),
                        ScatterGather.USUAL_BYTES + query.getLimit() * USUAL_RECORD_BYTES)
                .then(replies -> {
                    Map<String, AuditPage> pages = new LinkedHashMap<>();
                    replies.forEach((building, reply) -> {
                        if (!reply.hasAudit() && (only != null || !coordinator.isOutOfReach(building))) {
                            throw Rejection.of(reply);
                        }
                        pages.put(
                                building,
                                reply.hasAudit()
                                        ? reply.getAudit()
                                        : AuditPage.newBuilder()
                                                .setIncomplete(true)
                                                .build());
                    });
                    call.await(
                            asksCatalog
                                    ? coordinator.audit(query)
                                    : CompletableFuture.completedFuture(AuditPage.newBuilder()
                                            .setIncomplete(only == null)
                                            .build()),
                            ofCatalog -> {
                                pages.put(Directories.CATALOG, ofCatalog);
                                AuditPage page = AuditSearch.merged(pages.values(), limit, query.getNewestFirst());
                                call.reply(200, json -> {
                                    JsonWriter.objects(
                                            json,
                                            "records",
                                            page.getRecordsList().stream()
                                                    .filter(record -> only == null
                                                            || record.getBuilding()
                                                                    .equals(only))
                                                    .toList(),
                                            record -> write(json, record));
                                    Views.time(json, "next", page.getNextUs());
                                    JsonWriter.strings(
                                            json,
                                            "missing",
                                            pages.entrySet().stream()
                                                    .filter(one ->
                                                            one.getValue().getIncomplete())
                                                    .map(Map.Entry::getKey)
                                                    .toList());
                                });
                            });
                });
    }

    private static void write(JsonGenerator json, AuditRecord record) throws IOException {
        Views.time(json, "at", record.getAtUs());
        json.writeStringField("kind", AuditSearch.kind(record));
        JsonWriter.textOrNull(json, "building", record.getBuilding());
        json.writeBooleanField("may_be_undone", record.getMayBeUndone());
        if (record.hasDecision()) {
            json.writeStringField("priority", Protos.word(record.getUrgency()));
            json.writeObjectFieldStart("decision");
            Views.decision(json, record.getBuilding(), record.getDecision());
        } else if (record.hasAlarm()) {
            json.writeStringField("change", record.getAlarm().getChange());
            json.writeObjectFieldStart("alarm");
            Views.alarm(json, record.getAlarm().getAlarm());
        } else {
            json.writeObjectFieldStart("action");
            Views.action(json, record.getBuilding(), record.getAction());
        }
        json.writeEndObject();
    }
}
