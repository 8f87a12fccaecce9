package org.rouse.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.rouse.coordinator.Coordinator;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TrendPage;
import org.rouse.messages.proto.TrendQuery;
import org.rouse.messages.proto.TrendRow;
import org.rouse.messages.proto.ValueData;
import org.rouse.rules.Limits;
import org.rouse.rules.Names;
import org.rouse.shard.recording.TrendSample;
import org.rouse.tuples.Value;

/** What points have shown, and for Prometheus what they show now. */
final class TrendRoutes {
    private static final int PAGE_BYTES = 1 << 20;
    private static final long LONGEST_INTERVAL_MS = Duration.ofDays(366).toMillis();

    private final Coordinator coordinator;

    TrendRoutes(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    void page(Call call) {
        RequestFields fields = call.query(List.of("name", "since", "until", "every_ms"));
        String name = fields.text("name");
        if (name.length() > 2 * Limits.NAME_CHARS || name.indexOf('/') < 1) {
            throw Rejection.invalid(
                    "name is a device or one of its points, such as b01/lab-1/co2 or b01/lab-1/co2.ppm");
        }
        Recall.Builder wanted = HistoryRoutes.recall(fields);
        long everyMs = fields.number("every_ms", 0, LONGEST_INTERVAL_MS);
        if (wanted.getSinceUs() <= 0) {
            throw Rejection.invalid("since is needed: a time after 1970, such as 2027-01-05T03:00:00Z");
        }
        if (fields.has("until") && wanted.getUntilUs() <= wanted.getSinceUs()) {
            throw Rejection.invalid("until must be later than since");
        }
        if (everyMs * 1000 % TrendSample.TICK_US != 0) {
            throw Rejection.invalid("an interval is a multiple of " + TrendSample.TICK_US / 1000 + " ms");
        }
        String building = Names.building(name);
        List<String> asked = Buildings.chosen(coordinator, building);

        TrendQuery.Builder query = TrendQuery.newBuilder()
                .setName(name)
                .setSinceUs(wanted.getSinceUs())
                .setUntilUs(wanted.getUntilUs())
                .setEveryMs(everyMs);
        new ScatterGather(coordinator, call, asked, ShardRequest.newBuilder().setTrend(query), PAGE_BYTES)
                .then(replies -> {
                    ShardReply reply = requireNonNull(replies.get(building));
                    if (!reply.hasTrend()) {
                        throw Rejection.of(reply);
                    }
                    TrendPage page = reply.getTrend();
                    call.reply(200, json -> {
                        JsonWriter.objects(json, "series", page.getSeriesList(), series -> {
                            json.writeStringField("device", series.getDevice());
                            json.writeStringField("point", series.getPoint());
                            json.writeStringField("role", series.getRole());
                            JsonWriter.objects(
                                    json, "rows", series.getRowsList(), row -> write(json, row, everyMs > 0));
                        });
                        Views.time(json, "next", page.getNextUs());
                        json.writeBooleanField("incomplete", page.getIncomplete());
                        json.writeStringField("time_zone", page.getTimeZone().isEmpty() ? "UTC" : page.getTimeZone());
                    });
                });
    }

    /** A point that is not observed is left out, so that a dashboard shows a gap. */
    void metrics(Call call) {
        List<String> buildings =
                Buildings.chosen(coordinator, call.query(List.of("building")).optionalText("building"));
        new ScatterGather(
                        coordinator,
                        call,
                        buildings,
                        ShardRequest.newBuilder().setPointValues(true),
                        Math.max(ScatterGather.USUAL_BYTES, Math.min(PAGE_BYTES, 16 * PAGE_BYTES / buildings.size())))
                .then(replies -> {
                    PrometheusPage page = new PrometheusPage();
                    page.family("rouse_points_up", "gauge", "Whether the building's leader has given its points");
                    replies.forEach((building, reply) -> page.sample(reply.hasTrend() ? 1 : 0, "building", building));
                    page.family(
                            "rouse_point",
                            "gauge",
                            "Each reading and output in force that is observed, with true as 1");
                    replies.forEach((building, reply) -> reply.getTrend()
                            .getSeriesList()
                            .forEach(series -> {
                                ValueData value = series.getRows(0).getValue();
                                if (!value.hasText()) {
                                    page.sample(
                                            value.hasTruth() ? Value.of(value.getTruth() ? 1 : 0) : Protos.value(value),
                                            "building",
                                            building,
                                            "device",
                                            series.getDevice(),
                                            "point",
                                            series.getPoint(),
                                            "role",
                                            series.getRole());
                                }
                            }));
                    call.reply(200, PrometheusPage.TYPE, page.body());
                });
    }

    private static void write(JsonGenerator json, TrendRow row, boolean isInterval) throws IOException {
        Views.time(json, "at", row.getAtUs());
        write(json, "value", row.getValue());
        if (isInterval) {
            write(json, "min", row.getLeast());
            write(json, "mean", row.getMean());
            write(json, "max", row.getGreatest());
            json.writeNumberField("observed_ms", row.getObservedMs());
            json.writeNumberField("samples", row.getSamples());
        } else if (row.getInstant() || row.getCarried()) {
            json.writeBooleanField(row.getInstant() ? "instant" : "carried", true);
        }
    }

    private static void write(JsonGenerator json, String field, ValueData value) throws IOException {
        json.writeFieldName(field);
        Views.value(json, value);
    }
}
