package org.rouse.api;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.rouse.coordinator.ClusterStatus;
import org.rouse.coordinator.TokenGrant;
import org.rouse.messages.AlarmIds;
import org.rouse.messages.Protos;
import org.rouse.messages.VotingTime;
import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Answer;
import org.rouse.messages.proto.BagContents;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.EntryData;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.messages.proto.Shelving;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.ValueData;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Proofs;
import org.rouse.rules.Severity;
import org.rouse.site.Place;

/** What the cluster says, in the shapes of openapi.yaml. */
final class Views {
    private Views() {}

    static void answer(JsonGenerator json, String building, Answer answer) throws IOException {
        decision(json, building, answer.getDecision());
        Set<String> unvoted = answer.getDecision().getOpsList().stream()
                .filter(Op::getNoVote)
                .map(Op::getBag)
                .collect(Collectors.toSet());
        JsonWriter.objects(json, "parts", answer.getPartsList(), part -> {
            json.writeStringField("device", part.getDevice());
            json.writeStringField("state", Protos.word(part.getState()).replace('_', '-'));
            if (unvoted.contains(part.getDevice())) {
                json.writeBooleanField("no_vote", true);
            }
            if (!part.getApart().isEmpty()) {
                json.writeStringField("apart", part.getApart());
            }
        });
    }

    static void decision(JsonGenerator json, String building, Decision decision) throws IOException {
        Outcome outcome = decision.getOutcome();
        json.writeStringField("outcome", outcome == Outcome.UNDECIDED ? "unknown" : Protos.word(outcome));
        if (decision.hasRule()) {
            json.writeStringField("rule", decision.getRule());
        } else if (decision.hasFollows()) {
            json.writeStringField("follows", Protos.text(decision.getFollows().getTxn()));
            if (AbleLines.isOwed(decision.getFollows().getNumber())) {
                json.writeBooleanField("was_left_out", true);
            }
            if (Proofs.isWayOut(decision.getFollows().getNumber())) {
                json.writeBooleanField("way_out", true);
            }
        } else {
            json.writeStringField("key", decision.getKey());
        }
        if (!decision.getBy().isEmpty()) {
            json.writeStringField("by", decision.getBy());
        }
        if (!decision.getWhy().isEmpty()) {
            json.writeStringField("why", decision.getWhy());
        }
        json.writeStringField("building", building);
        json.writeStringField("txn", decision.hasTxn() ? Protos.text(decision.getTxn()) : null);
        Reason reason = decision.getReason();
        json.writeStringField("reason", reason == Reason.NO_REASON ? null : Protos.word(reason));
        JsonWriter.textOrNull(json, "bag", decision.getBag());
        JsonWriter.textOrNull(json, "detail", decision.getDetail());
        if (decision.getMayBeRepeat()) {
            json.writeBooleanField("may_be_repeat", true);
        }
        if (decision.getMayHaveMissed()) {
            json.writeBooleanField("may_have_missed", true);
        }
        if (decision.getUnheardCount() > 0) {
            JsonWriter.strings(json, "unheard", decision.getUnheardList());
        }
        if (decision.getLatchedByCount() > 0) {
            JsonWriter.strings(
                    json,
                    "latched_by",
                    decision.getLatchedByList().stream().map(Protos::text).toList());
        }
        if (decision.getVoteAgeMs() > 0) {
            json.writeNumberField("vote_age_ms", decision.getVoteAgeMs());
        }
        if (decision.getVoteAgeMs() == VotingTime.UNKNOWN_AGE_MS) {
            json.writeBooleanField("vote_age_unknown", true);
        }
        time(json, "begun", decision.getBegunUs());
        time(json, "decided", decision.getProposedUs());
        JsonWriter.objects(json, "ops", decision.getOpsList(), op -> {
            json.writeStringField("op", Protos.word(op.getVerb()));
            json.writeStringField("bag", op.getBag());
            stageTerms(json, op);
            if (op.getIfAble()) {
                json.writeBooleanField("if_able", true);
            }
            if (!op.getLeftOut().isEmpty()) {
                json.writeStringField("left_out", op.getLeftOut());
            }
            if (op.getNoVote()) {
                json.writeBooleanField("no_vote", true);
            }
            if (op.getToOtherSite()) {
                json.writeBooleanField("to_other_site", true);
            }
            if (op.hasEntry()) {
                entry(json, op.getEntry());
            }
            holdTerms(json, op);
        });
    }

    static void action(JsonGenerator json, String building, Action action) throws IOException {
        time(json, "at", action.getAtUs());
        JsonWriter.textOrNull(json, "by", action.getBy());
        json.writeStringField("action", action.getVerb());
        JsonWriter.textOrNull(json, "building", building);
        json.writeStringField("subject", action.getSubject());
        JsonWriter.textOrNull(json, "detail", action.getDetail());
        JsonWriter.textOrNull(json, "why", action.getWhy());
    }

    private static void stageTerms(JsonGenerator json, Op op) throws IOException {
        if (Proofs.isWayOut(op.getStage())) {
            json.writeNumberField("stage", op.getStage() - Proofs.WAY_OUT + 1);
            json.writeBooleanField("way_out", true);
        } else if (AbleLines.writtenStage(op.getStage()) > 0) {
            json.writeNumberField("stage", AbleLines.writtenStage(op.getStage()));
        }
        if (op.getVerb() == Verb.RD && op.getStage() > 0) {
            json.writeStringField("proof", Protos.pattern(op.getPatternList()).toString());
            json.writeNumberField("within_ms", op.getLastsMs());
        }
    }

    private static void holdTerms(JsonGenerator json, Op op) throws IOException {
        if (op.getVerb() == Verb.HOLD || op.getVerb() == Verb.RELEASE) {
            json.writeStringField("priority", Protos.word(op.getPriority()));
            JsonWriter.textOrNull(json, "owner", op.getOwner());
        }
        if (op.getVerb() == Verb.HOLD && op.getLastsMs() > 0) {
            json.writeNumberField("for_ms", op.getLastsMs());
        }
        if (op.getPreempts()) {
            json.writeBooleanField("preempts", true);
        }
        if (op.getEndsNothing()) {
            json.writeBooleanField("ends_nothing", true);
        }
        if (op.hasHeldBy()) {
            json.writeObjectFieldStart("held_by");
            JsonWriter.textOrNull(json, "owner", op.getHeldBy().getOwner());
            json.writeStringField("priority", Protos.word(op.getHeldBy().getPriority()));
            json.writeFieldName("value");
            value(json, op.getHeldBy().getValue());
            json.writeEndObject();
        }
    }

    static void bag(JsonGenerator json, BagContents.Bag bag) throws IOException {
        json.writeStringField("bag", bag.getName());
        json.writeNumberField("size", bag.getSize());
        JsonWriter.objects(json, "entries", bag.getEntriesList(), entry -> entry(json, entry));
        if (bag.getHoldsCount() > 0) {
            JsonWriter.objects(json, "holds", bag.getHoldsList(), hold -> RowWriter.write(json, hold));
        }
        if (bag.getNoVote()) {
            json.writeBooleanField("no_vote", true);
        }
        if (!bag.getHealth().isEmpty()) {
            json.writeStringField("health", bag.getHealth());
            json.writeFieldName("standing");
            RowWriter.value(json, bag.getStandingList());
        }
    }

    static void token(JsonGenerator json, TokenGrant token) throws IOException {
        json.writeStringField("name", token.name());
        json.writeStringField("role", Protos.word(token.role()));
        json.writeBooleanField("safety", token.safety());
        JsonWriter.strings(json, "safety_zones", token.safetyScope().zones());
        JsonWriter.strings(json, "roles", token.roleTexts());
        json.writeStringField("expires", Objects.toString(token.expires(), null));
        json.writeBooleanField("person", token.person());
        json.writeStringField("owner", token.owner());
    }

    static void status(JsonGenerator json, ClusterStatus status) throws IOException {
        json.writeNumberField("site_version", status.siteVersion());
        json.writeNumberField("cluster_version", status.clusterVersion());
        json.writeStringField("catalog_leader", status.catalogLeader());
        json.writeNumberField("replicas", status.margin().replicas());
        json.writeNumberField("failures_to_spare", status.margin().failuresToSpare());
        JsonWriter.objects(json, "coordinators", status.coordinators(), node -> {
            json.writeStringField("name", node.name());
            place(json, node.place());
            json.writeBooleanField("up", node.up());
            json.writeBooleanField("slow_disk", node.slowDisk());
            json.writeBooleanField("leaving", node.leaving());
            json.writeNumberField("replicas", node.replicas());
            json.writeNumberField("leads", node.leads());
            json.writeBooleanField(
                    "safe_to_restart", status.margin().safeToRestart().contains(node.name()));
            JsonWriter.textOrNull(json, "url", node.apiUrl());
            JsonWriter.textOrNull(json, "release", node.release());
        });
        JsonWriter.objects(json, "sites", status.margin().sites(), site -> {
            JsonWriter.textOrNull(json, "name", site.name());
            json.writeObjectField("failures_to_spare", site.failuresToSpare());
        });
        JsonWriter.objects(json, "rooms", status.margin().rooms(), room -> {
            place(json, room.place());
            JsonWriter.strings(json, "coordinators", room.coordinators());
            if (room.outOfReach()) {
                json.writeNullField("loss_stops");
                json.writeNullField("loss_stops_catalog");
            } else {
                JsonWriter.strings(json, "loss_stops", room.stops());
                json.writeBooleanField("loss_stops_catalog", room.stopsCatalog());
            }
        });
        JsonWriter.strings(json, "former_buildings", status.formerBuildings());
        JsonWriter.objects(json, "buildings", status.buildings(), building -> {
            json.writeStringField("name", building.name());
            JsonWriter.textOrNull(json, "site", building.site());
            json.writeBooleanField("moving", building.moving());
            json.writeBooleanField("out_of_reach", building.outOfReach());
            JsonWriter.strings(json, "members", building.members());
            ShardStatus shard = building.status();
            if (shard == null) {
                json.writeNullField("leader");
                json.writeStringField("waiting_for", building.waitingFor());
            } else {
                shard(json, shard);
            }
        });
    }

    private static void place(JsonGenerator json, Place place) throws IOException {
        JsonWriter.textOrNull(json, "site", place.site());
        JsonWriter.textOrNull(json, "room", place.room());
    }

    private static void map(JsonGenerator json, String name, Map<?, ?> entries) throws IOException {
        json.writeObjectFieldStart(name);
        for (Map.Entry<?, ?> entry : entries.entrySet()) {
            json.writeObjectField(entry.getKey().toString(), entry.getValue());
        }
        json.writeEndObject();
    }

    private static void shard(JsonGenerator json, ShardStatus shard) throws IOException {
        json.writeStringField("leader", shard.getLeader());
        for (ShardFigure figure : ShardFigure.values()) {
            json.writeNumberField(Protos.word(figure), figure.of(shard));
        }
        json.writeStringField("time_zone", shard.getTimeZone().isEmpty() ? "UTC" : shard.getTimeZone());
        map(json, "gateway_releases", shard.getGatewayReleasesMap());
        map(json, "radio_versions", shard.getRadioVersionsMap());
        map(json, "health", shard.getHealthMap());
        JsonWriter.objects(json, "alarms", shard.getAlarmsList(), alarm -> alarm(json, alarm));
        JsonWriter.objects(json, "shelvings", shard.getShelvingsList(), shelving -> shelving(json, shelving));
        JsonWriter.objects(json, "blocked_rules", shard.getBlockedRulesList(), blocked -> {
            json.writeStringField("rule", blocked.getRule());
            json.writeStringField("cause", blocked.getCause());
            time(json, "since", blocked.getSinceUs());
        });
        JsonWriter.strings(json, "routes", shard.getRoutesList());
    }

    private static void shelving(JsonGenerator json, Shelving shelving) throws IOException {
        json.writeStringField("id", shelving.getId());
        json.writeStringField("kind", shelving.getKind());
        json.writeStringField("subject", shelving.getSubject());
        json.writeStringField("by", shelving.getBy());
        json.writeStringField("why", shelving.getWhy());
        time(json, "until", shelving.getUntilUs());
        json.writeStringField("stamp", AlarmIds.stamp(shelving));
    }

    static void alarm(JsonGenerator json, Alarm alarm) throws IOException {
        json.writeStringField("kind", alarm.getKind());
        json.writeStringField("subject", alarm.getSubject());
        json.writeStringField("text", alarm.getText());
        time(json, "since", alarm.getSinceUs());
        json.writeStringField("id", AlarmIds.text(alarm));
        json.writeNumberField("count", Math.max(1, alarm.getCount()));
        json.writeBooleanField("clears_itself", alarm.getId() == 0);
        json.writeBooleanField("active", !alarm.getCauseEnded());
        json.writeBooleanField("unconfirmed", alarm.getUnconfirmed());
        json.writeStringField(
                "severity",
                alarm.getSeverity().isEmpty() ? Severity.usual(alarm.getKind()).toString() : alarm.getSeverity());
        JsonWriter.textOrNull(json, "route", alarm.getRoute());
        JsonWriter.strings(json, "also_routes", alarm.getAlsoRoutesList());
        JsonWriter.textOrNull(json, "escalated_to", alarm.getEscalatedTo());
        JsonWriter.textOrNull(json, "latest_text", alarm.getLatestText());
        time(json, "raised_at", alarm.getRaisedUs());
        json.writeStringField("stamp", AlarmIds.stamp(alarm));
        if (alarm.hasShelved()) {
            json.writeObjectFieldStart("shelved");
            shelving(json, alarm.getShelved());
            json.writeEndObject();
        }
        json.writeBooleanField("acknowledged", alarm.hasAcknowledged());
        if (alarm.hasAcknowledged()) {
            json.writeStringField("acknowledged_by", alarm.getAcknowledged().getBy());
            time(json, "acknowledged_at", alarm.getAcknowledged().getAtUs());
        }
    }

    /** An id is a string because it has more bits than many readers of JSON keep in a number. */
    private static void entry(JsonGenerator json, EntryData entry) throws IOException {
        json.writeFieldName("tuple");
        tuple(json, entry.getTuple());
        json.writeStringField("id", Long.toString(entry.getId()));
    }

    static void tuple(JsonGenerator json, TupleData tuple) throws IOException {
        json.writeStartArray();
        for (ValueData value : tuple.getFieldsList()) {
            value(json, value);
        }
        json.writeEndArray();
    }

    static void value(JsonGenerator json, ValueData value) throws IOException {
        switch (value.getKindCase()) {
            case TEXT -> json.writeString(value.getText());
            case INTEGER -> json.writeNumber(value.getInteger());
            case DECIMAL -> json.writeNumber(value.getDecimal());
            case TRUTH -> json.writeBoolean(value.getTruth());
            case KIND_NOT_SET -> json.writeNull();
        }
    }

    static void time(JsonGenerator json, String field, long wallUs) throws IOException {
        json.writeStringField(
                field,
                wallUs == 0
                        ? null
                        : Instant.EPOCH.plus(wallUs, ChronoUnit.MICROS).toString());
    }
}
