package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.rouse.gateway.Protocol;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordFolder;
import org.rouse.record.RunRecord;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.tuples.Value;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.report.Report;

/** Where the outputs of an example stood throughout one run of its scenario. Where a device has several, one is named as {@code box.flow}. */
final class OutputTrace {
    private final RunRecord record;
    private final String zone;
    private final Map<String, Value> initial = new HashMap<>();

    /** Plays it, and insists that every promise held and every expected firing was served. */
    static OutputTrace of(String example, String zone, long seed, Path out) {
        Report report =
                Simulation.run(folder(example), out, OptionalLong.of(seed), Protocol.WAKE_AWARE, progress -> {});
        assertThat(report.violations()).isEmpty();
        assertThat(report.json().path("served").asInt())
                .isEqualTo(report.json().path("expected").asInt());
        return new OutputTrace(ScenarioFolder.load(folder(example)).site(), zone, RecordFolder.read(out));
    }

    static Path folder(String example) {
        return Path.of("../../examples/hospital", example);
    }

    OutputTrace(Site site, String zone, RunRecord record) {
        this.zone = zone + "/";
        this.record = record;
        assertThat(site.warnings()).isEmpty();
        for (SiteDevice device : site.devices()) {
            for (Point point : device.points()) {
                if (point.role() == Point.Role.ACTUATOR) {
                    initial.put(device.name(), requireNonNull(point.initial()));
                    initial.put(device.name() + "." + point.name(), point.initial());
                }
            }
        }
    }

    /** The outputs at one moment, by their names within the zone. A boolean reads as 0 or 1. */
    interface Outputs {
        int of(String device);
    }

    Outputs at(int second) {
        return after(acts().stream()
                .takeWhile(act -> act.atUs() <= second * 1_000_000L)
                .toList());
    }

    void always(String what, Predicate<Outputs> safe) {
        List<DeviceLine> acts = acts();
        assertThat(safe.test(after(List.of()))).as(what).isTrue();
        for (int count = 1; count <= acts.size(); count++) {
            assertThat(safe.test(after(acts.subList(0, count))))
                    .as("%s, after %s", what, acts.get(count - 1))
                    .isTrue();
        }
    }

    /** The numbers that a point was moved to, in their order. */
    List<Double> commands(String point) {
        return acts().stream()
                .filter(act -> DeviceHistory.point(act.tuple()).equals(point))
                .map(act -> ((Value.Decimal) requireNonNull(act.tuple()).get(1))
                        .number()
                        .doubleValue())
                .toList();
    }

    /** The seconds in which the rule committed. */
    List<Long> firings(String rule) {
        return record.transactions().stream()
                .filter(attempt -> attempt.committed()
                        && attempt.rule() != null
                        && attempt.rule().startsWith(rule + ":"))
                .map(attempt -> attempt.decidedUs() / 1_000_000)
                .toList();
    }

    private List<DeviceLine> acts() {
        return record.devices().stream()
                .filter(line -> line.event() == DeviceLine.Event.ACT)
                .toList();
    }

    private Outputs after(List<DeviceLine> acts) {
        Map<String, Value> outputs = new HashMap<>(initial);
        acts.forEach(
                act -> outputs.put(act.device(), requireNonNull(act.tuple()).get(1)));
        acts.forEach(act -> outputs.put(
                act.device() + "." + DeviceHistory.point(act.tuple()),
                requireNonNull(act.tuple()).get(1)));
        return device -> {
            Value value = requireNonNull(outputs.get(zone + device), device);
            return value instanceof Value.Bool bool
                    ? Boolean.compare(bool.truth(), false)
                    : ((Value.Decimal) value).number().intValueExact();
        };
    }
}
