package org.rouse.cli.watching;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.SiteTimes;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.PointState;
import org.rouse.client.RouseClient;
import org.rouse.client.Rows;
import org.rouse.tuples.Tuple;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "points", description = "List the points of a zone, each with its value, unit, health and holder.")
@SuppressWarnings("NullAway.Init")
public final class PointsCommand implements Callable<Integer> {
    @Parameters(
            index = "0",
            paramLabel = "ZONE",
            description = "A building, floor, room or device. 'rouse zones' lists them.")
    private String zone;

    @Parameters(
            index = "1..*",
            paramLabel = "WORD",
            description = "Only points that have these in their name, role or health.")
    private List<String> words = List.of();

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        RouseClient client = cluster.client();
        SiteTimes times = new SiteTimes(client.status().zone(), Instant.now());
        String search = String.join(" ", words);
        Rows<PointState> points = ListPages.whole(
                client.points(zone, search, null, ListPages.ROWS),
                last -> client.points(zone, search, last, ListPages.ROWS));
        Columns table = new Columns("point", "role", "value", "as of (" + times.zone() + ")", "health", "held by");
        for (PointState point : points.rows()) {
            table.add(
                    point.device() + "." + point.point(),
                    point.role(),
                    value(point),
                    point.asOfUs() == null ? "" : times.local(Instant.EPOCH.plus(point.asOfUs(), ChronoUnit.MICROS)),
                    point.health() + (point.pending() > 0 ? ", pending" : ""),
                    point.holds().stream()
                            .findFirst()
                            .map(hold -> Objects.toString(hold.owner(), "no owner") + " (" + hold.priority() + ")")
                            .orElse(""));
        }
        output.result(points, table::toString);
        return ListPages.exitCode(points, output);
    }

    private static String value(PointState point) {
        String known = text(point.value(), point.unit());
        if (point.standing() != null && !point.standing().equals(point.value())) {
            return text(point.standing(), point.unit()) + (known.isEmpty() ? "" : ", but commanded " + known);
        }
        if (point.lastRead() != null) {
            return text(point.lastRead(), point.unit()) + " (last known)"
                    + (known.isEmpty() || point.lastRead().equals(point.value()) ? "" : ", but commanded " + known);
        }
        if (known.isEmpty()) {
            return known;
        }
        if (point.standing() == null && point.role().equals("actuator") && point.pending() > 0) {
            return known + " (commanded, not confirmed)";
        }
        if (point.standing() == null && point.endedHold() != null) {
            return known + " (expected after a hold at " + text(point.endedHold(), point.unit()) + ", not confirmed)";
        }
        return point.observed() ? known : known + " (last known)";
    }

    private static String text(@Nullable Object value, @Nullable String unit) {
        return value == null ? "" : Tuple.ofPlain(List.of(value)).get(0) + (unit == null ? "" : " " + unit);
    }
}
