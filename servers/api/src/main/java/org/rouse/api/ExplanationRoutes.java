package org.rouse.api;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.TokenGrant;
import org.rouse.messages.AlarmIds;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.Explanation;
import org.rouse.messages.proto.HandBack;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Shelve;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Names;

/** Questions and orders about a rule, a bag, a transaction or an alarm. A rule's name need not say where its home is, so every building is asked. */
final class ExplanationRoutes {
    private static final Duration LONGEST_OUT_OF_SERVICE = Duration.ofDays(90);
    private static final Duration LONGEST_SHELVED = Duration.ofDays(31);
    private static final long LONGEST_DISABLED_MS = Duration.ofDays(366).toMillis();

    private final Coordinator coordinator;

    ExplanationRoutes(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    void why(Call call) {
        String name = call.query(List.of("name")).text("name");
        askAll(call, ShardRequest.newBuilder().setExplain(name), replies -> {
            Explanation found = replies.stream()
                    .filter(ShardReply::hasExplanation)
                    .findFirst()
                    .orElseThrow(() -> worst(replies))
                    .getExplanation();
            call.reply(200, json -> {
                json.writeStringField("name", name);
                json.writeStringField("kind", found.getKind());
                JsonWriter.strings(json, "facts", found.getFactsList());
                JsonWriter.objects(json, "items", found.getItemsList(), item -> {
                    json.writeStringField("line", item.getLine());
                    JsonWriter.textOrNull(json, "verdict", item.getVerdict());
                    JsonWriter.strings(json, "tuples", item.getTuplesList());
                    json.writeNumberField("more_tuples", item.getMoreTuples());
                    JsonWriter.textOrNull(json, "changed_by", item.getChangedBy());
                    json.writeNumberField("age_ms", item.getAgeMs());
                    JsonWriter.strings(json, "held_by", item.getHeldByList());
                    JsonWriter.strings(json, "holds", item.getHoldsList());
                    JsonWriter.textOrNull(json, "doubt", item.getDoubt());
                });
            });
        });
    }

    void disable(Call call, TokenGrant token) {
        call.readBody(ApiLimits.BODY_BYTES, body -> {
            RequestFields fields = call.order(body, List.of("rule", "for_ms"));
            Disable.Builder order = Disable.newBuilder()
                    .setRule(fields.text("rule"))
                    .setForMs(fields.number("for_ms", 0, LONGEST_DISABLED_MS))
                    .setBy(token.name());
            give(call, Buildings.allKnown(coordinator), order, replies -> {
                List<String> rules = replies.values().stream()
                        .flatMap(reply -> reply.getExplanation().getFactsList().stream())
                        .toList();
                if (rules.isEmpty()) {
                    throw worst(List.copyOf(replies.values()));
                }
                Runnable answer = () -> {
                    // A template may have more rules at a site that is out of reach. A rule has only one home.
                    if (!rules.equals(List.of(order.getRule()))) {
                        replies.values().stream()
                                .filter(ShardReply::hasUnavailable)
                                .findFirst()
                                .ifPresent(reply -> {
                                    throw new Rejection(
                                            Rejection.Kind.OUT_OF_REACH,
                                            "that holds for " + rules.size() + " of its rules, and there may be more: "
                                                    + reply.getUnavailable());
                                });
                    }
                    call.reply(200, json -> JsonWriter.strings(json, "rules", rules));
                };
                // An edit that is being applied may be about to move the rule to one of these.
                List<String> others = replies.entrySet().stream()
                        .filter(reply -> reply.getValue().hasNotFound())
                        .map(Map.Entry::getKey)
                        .toList();
                if (order.getForMs() == 0 || others.isEmpty()) {
                    answer.run();
                } else {
                    give(call, others, order.setCarried(true), any -> answer.run());
                }
            });
        });
    }

    private void give(
            Call call, List<String> buildings, Disable.Builder order, Consumer<Map<String, ShardReply>> then) {
        new ScatterGather(
                        coordinator,
                        call,
                        buildings,
                        ShardRequest.newBuilder().setDisable(order),
                        ScatterGather.USUAL_BYTES)
                .then(replies -> {
                    replies.forEach((building, reply) -> {
                        if (!reply.hasExplanation()
                                && !reply.hasNotFound()
                                && !(reply.hasUnavailable() && coordinator.isOutOfReach(building))) {
                            throw Rejection.of(reply);
                        }
                    });
                    then.accept(replies);
                });
    }

    void acknowledge(Call call, TokenGrant token) {
        orderForAlarm(call, token, List.of("building", "id", "shown"), (fields, alarm) -> ShardRequest.newBuilder()
                .setAcknowledge(alarm));
    }

    void shelve(Call call, TokenGrant token) {
        orderForAlarm(call, token, List.of("building", "id", "for_ms", "shown"), (fields, alarm) -> {
            long forMs = fields.number("for_ms", Long.MAX_VALUE, Long.MAX_VALUE);
            if (forMs > LONGEST_SHELVED.toMillis()) {
                throw Rejection.invalid(
                        "an alarm is shelved for a given time, of at most " + LONGEST_SHELVED.toDays() + " days");
            }
            return ShardRequest.newBuilder()
                    .setShelve(Shelve.newBuilder().setAlarm(alarm).setForMs(forMs));
        });
    }

    void unshelve(Call call, TokenGrant token) {
        orderForAlarm(call, token, List.of("building", "id", "shown"), (fields, alarm) -> ShardRequest.newBuilder()
                .setShelve(Shelve.newBuilder().setAlarm(alarm)));
    }

    private void orderForAlarm(
            Call call,
            TokenGrant token,
            List<String> known,
            BiFunction<RequestFields, Acknowledge, ShardRequest.Builder> order) {
        call.readBody(ApiLimits.BODY_BYTES, body -> {
            RequestFields fields = call.order(body, known);
            String id = fields.text("id");
            boolean isCondition = id.startsWith(AlarmIds.OF_A_CONDITION);
            long number = RequestFields.positive(
                    "id", isCondition ? id.substring(AlarmIds.OF_A_CONDITION.length()) : id, Long.MAX_VALUE);
            Acknowledge.Builder by = Acknowledge.newBuilder().setBy(token.name());
            if (fields.has("shown")) {
                by.setShown(fields.text("shown"));
            }
            Acknowledge alarm = (isCondition ? by.setCondition(number) : by.setAlarm(number)).build();
            coordinator.request(
                    fields.text("building"), order.apply(fields, alarm).build(), call.resume(reply -> {
                        if (!reply.hasStatus()) {
                            throw Rejection.of(reply);
                        }
                        call.reply(200, json -> json.writeStringField("name", AlarmIds.text(alarm)));
                    }));
        });
    }

    void handBack(Call call, TokenGrant token) {
        call.readBody(ApiLimits.BODY_BYTES, body -> {
            RequestFields fields = call.order(body, List.of("device", "old_gateway_is_off"));
            String device = fields.text("device");
            ShardRequest request = ShardRequest.newBuilder()
                    .setHandBack(HandBack.newBuilder()
                            .setDevice(device)
                            .setOldGatewayIsOff(fields.truth("old_gateway_is_off"))
                            .setBy(token.name()))
                    .build();
            coordinator.request(Names.building(device), request, call.resume(reply -> {
                if (!reply.hasExplanation()) {
                    throw Rejection.of(reply);
                }
                call.reply(
                        200,
                        json -> json.writeBooleanField(
                                "was_overridden", reply.getExplanation().getFactsCount() > 0));
            }));
        });
    }

    void outOfService(Call call, TokenGrant token) {
        call.readBody(ApiLimits.BODY_BYTES, body -> {
            RequestFields fields = call.order(body, List.of("device", "for_ms", "leave_out", "shown"));
            String device = fields.text("device");
            long forMs = fields.number("for_ms", 0, Long.MAX_VALUE);
            if (forMs > LONGEST_OUT_OF_SERVICE.toMillis()) {
                throw Rejection.invalid("a device is taken out of service for at most "
                        + LONGEST_OUT_OF_SERVICE.toDays() + " days; for longer, mark it in devices.csv");
            }
            if (coordinator.clusterVersion() < AbleLines.CLUSTER_VERSION) {
                throw Rejection.invalid(AbleLines.NOT_YET_OUT_OF_SERVICE);
            }
            ServiceOrder.Builder order = ServiceOrder.newBuilder();
            if (fields.has("shown")) {
                order.setShown(fields.text("shown"));
            }
            ShardRequest request = ShardRequest.newBuilder()
                    .setService(order.setDevice(device)
                            .setForMs(forMs)
                            .setLeaveOut(fields.truth("leave_out"))
                            .setMayDisarm(token.scope(TokenGrant.Role.ADMIN).covers(device)
                                    || token.safetyScope().covers(device))
                            .setBy(token.name()))
                    .build();
            coordinator.request(Names.building(device), request, call.resume(reply -> {
                if (!reply.hasExplanation()) {
                    throw Rejection.of(reply);
                }
                call.reply(
                        200,
                        json -> JsonWriter.strings(
                                json, "facts", reply.getExplanation().getFactsList()));
            }));
        });
    }

    private void askAll(Call call, ShardRequest.Builder request, Consumer<List<ShardReply>> then) {
        new ScatterGather(coordinator, call, Buildings.allKnown(coordinator), request, ScatterGather.USUAL_BYTES)
                .then(replies -> then.accept(List.copyOf(replies.values())));
    }

    /** "Not found" is said only if every building has said it, in the words of the one with the most to add. */
    private Rejection worst(List<ShardReply> replies) {
        if (Buildings.isAlone(coordinator) && replies.stream().allMatch(ShardReply::hasNotFound)) {
            return Buildings.mayLackSome(coordinator);
        }
        return Rejection.of(replies.stream()
                .filter(reply -> !reply.hasNotFound() && !reply.hasExplanation())
                .findFirst()
                .orElse(Collections.max(replies, Comparator.comparingInt(reply -> reply.getNotFound()
                        .length()))));
    }
}
