package org.rouse.api;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.TokenGrant;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Finding;
import org.rouse.messages.proto.Mended;
import org.rouse.messages.proto.Pause;

/** Pauses, comparisons and replaced devices. */
final class RecoveryRoutes {
    private static final int MOST_UNITS = 10_000;

    private final Coordinator coordinator;
    private final RecoveryOrders repairs;

    RecoveryRoutes(Coordinator coordinator) {
        this.coordinator = coordinator;
        repairs = new RecoveryOrders(coordinator);
    }

    void pause(Call call, TokenGrant token) {
        call.readBody(ApiLimits.BODY_BYTES, body -> {
            RequestFields fields = call.order(body, List.of("building"));
            String why = call.why().isEmpty() ? fields.text("why") : call.why();
            answer(call, repairs.pause(List.of(fields.text("building")), token.name(), why));
        });
    }

    void compare(Call call) {
        call.readBody(ApiLimits.BODY_BYTES, body -> {
            RequestFields fields = RequestFields.ofBody(body, List.of("building", "afresh"));
            String building = fields.optionalText("building");
            boolean afresh = fields.truth("afresh");
            answer(
                    call,
                    building == null
                            ? repairs.compareAll(Buildings.allForSure(coordinator), afresh)
                            : repairs.compare(List.of(building), afresh));
        });
    }

    void resume(Call call, TokenGrant token) {
        call.readBody(ApiLimits.BODY_BYTES, body -> {
            RequestFields fields = call.order(body, List.of("building", "epoch"));
            int epoch = (int) fields.number("epoch", 0, Integer.MAX_VALUE);
            if (epoch == 0) {
                throw Rejection.invalid("epoch is needed; a comparison gives it");
            }
            answer(call, repairs.resume(fields.text("building"), epoch, token.name()));
        });
    }

    void unit(Call call) {
        call.await(
                repairs.unit(device(call.query(List.of("device")))),
                unit -> call.reply(200, json -> json.writeNumberField("unit", unit)));
    }

    void replace(Call call, TokenGrant token) {
        call.readBody(ApiLimits.BODY_BYTES, body -> {
            RequestFields fields = call.order(body, List.of("device", "unit", "disarm"));
            int unit = (int) fields.number("unit", 0, MOST_UNITS);
            if (unit < 2) {
                throw Rejection.invalid("unit is needed: 2 for a device's first replacement, and so on");
            }
            call.await(
                    repairs.replace(device(fields), unit, token.name(), fields.names("disarm")),
                    applied -> call.reply(200, json -> json.writeNumberField("unit", unit)));
        });
    }

    private static String stored(Finding finding) {
        int tuples = finding.getStoredTuples();
        if (tuples > 0) {
            return "exactly " + tuples + (tuples == 1 ? " tuple" : " tuples");
        }
        return finding.hasStored() ? Protos.value(finding.getStored()).toString() : "";
    }

    private static String device(RequestFields fields) {
        return RequestFields.name(fields.text("device"));
    }

    private static void answer(Call call, CompletableFuture<Map<String, Mended>> asked) {
        answer(call, asked, json -> {});
    }

    /** Lists the buildings that are paused, after these fields. */
    static void answer(Call call, CompletableFuture<Map<String, Mended>> asked, JsonWriter.Content fields) {
        call.await(asked, answers -> {
            List<Map.Entry<String, Mended>> paused = answers.entrySet().stream()
                    .filter(answer -> answer.getValue().hasPause())
                    .toList();
            call.reply(200, json -> {
                fields.write(json);
                JsonWriter.objects(json, "paused", paused, answer -> {
                    Pause pause = answer.getValue().getPause();
                    json.writeStringField("building", answer.getKey());
                    json.writeNumberField("epoch", pause.getEpoch());
                    json.writeStringField("by", pause.getBy());
                    json.writeStringField("why", pause.getWhy());
                    Views.time(json, "since", pause.getSinceWallUs());
                    json.writeNumberField("agreeing", answer.getValue().getAgreeing());
                    json.writeNumberField("waiting", answer.getValue().getWaiting());
                    JsonWriter.objects(json, "findings", answer.getValue().getFindingsList(), finding -> {
                        json.writeStringField("device", finding.getDevice());
                        json.writeStringField("kind", Protos.word(finding.getKind()));
                        JsonWriter.textOrNull(json, "point", finding.getPoint());
                        JsonWriter.textOrNull(json, "stored", stored(finding));
                    });
                });
            });
        });
    }
}
