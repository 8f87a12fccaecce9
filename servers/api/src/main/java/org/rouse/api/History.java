package org.rouse.api;

import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.Coordinator;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardRequest;

/** A building's past decisions, a page at a time. */
final class History {
    private final Coordinator coordinator;

    History(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    void page(Call call) {
        Fields query = call.query(List.of("building", "name", "since", "until", "limit", "before"));
        String building = query.text("building");
        Recall.Builder recall = Recall.newBuilder()
                .setName(Objects.requireNonNullElse(query.optionalText("name"), ""))
                .setSinceUs(wallUs(query.optionalText("since")))
                .setUntilUs(wallUs(query.optionalText("until")))
                .setLimit((int) query.number("limit", 0, Integer.MAX_VALUE))
                .setBefore(query.number("before", 0, Long.MAX_VALUE));
        coordinator.request(
                building, ShardRequest.newBuilder().setRecall(recall).build(), call.resume(reply -> {
                    if (!reply.hasDecisions()) {
                        throw Rejection.of(reply);
                    }
                    call.reply(200, json -> {
                        Json.objects(
                                json,
                                "decisions",
                                reply.getDecisions().getDecisionsList(),
                                decision -> Views.decision(json, building, decision));
                        json.writeNumberField("before", reply.getDecisions().getCursor());
                        json.writeNumberField("missed", reply.getDecisions().getMissed());
                    });
                }));
    }

    private static long wallUs(@Nullable String time) {
        try {
            return time == null ? 0 : Math.multiplyExact(Instant.parse(time).toEpochMilli(), 1000);
        } catch (DateTimeException | ArithmeticException unreadable) {
            throw Rejection.invalid("since and until are times such as 2027-01-05T03:00:00Z");
        }
    }
}
