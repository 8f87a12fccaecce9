package org.rouse.proxy;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.platform.Loop;
import org.rouse.proxy.Equipment.Signal;
import org.rouse.tuples.Value;

/** The sensors by which equipment tells that it has restarted, or is under local control. Their values are on disk, since one power cut may restart the gateway too. */
final class Signals {
    private final Equipment equipment;
    private final Loop clocks;
    private final List<Integer> points;
    private final Map<Integer, Dated> last = new HashMap<>();
    private final Map<Integer, Dated> stored = new HashMap<>();
    private final Map<Integer, Long> readIn = new HashMap<>();

    /** A reading. That of an uptime has its count and its times too. */
    record Dated(Value value, @Nullable UptimeReading uptime) {}

    /** What a reading of a signal tells. */
    sealed interface News {}

    /** The equipment has restarted since the request of that number. */
    record Restarted(long sinceRequest) implements News {}

    record BackFromLocal() implements News {}

    Signals(Equipment equipment, WrittenOutputs file, Loop clocks) {
        this.clocks = clocks;
        this.equipment = equipment;
        points = equipment.where(point -> point.signal() != Signal.NONE);
        for (int point : points) {
            WrittenOutputs.Signal signal = file.getSignalsMap().get(equipment.nameOf(point));
            if (signal != null && signal.getPlace() == equipment.point(point).place()) {
                Value value = Protos.value(signal.getValue());
                UptimeReading uptime = kindOf(point) != Signal.UPTIME
                        ? null
                        : new UptimeReading(
                                count(point, value), 0, signal.getReadWallUs(), signal.getMostCountsASecond(), null);
                stored.put(point, new Dated(value, uptime));
            }
        }
        last.putAll(stored);
    }

    List<Integer> points() {
        return points;
    }

    boolean isLocal() {
        return points.stream().anyMatch(point -> switch (kindOf(point)) {
            case LOCAL -> Value.of(true).equals(lastValue(point));
            case REMOTE -> Value.of(false).equals(lastValue(point));
            default -> false;
        });
    }

    boolean showsRestarts() {
        return points.stream().anyMatch(point -> kindOf(point) == Signal.UPTIME || kindOf(point) == Signal.RESTARTS);
    }

    /** A change that a later request found may yet turn out to be a restart's. */
    long readIn() {
        return points.stream()
                .mapToLong(point -> readIn.getOrDefault(point, 0L))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    @Nullable
    News saw(int point, Value value, long request, long askedUs) {
        long lastRequest = readIn.getOrDefault(point, 0L);
        readIn.put(point, request);
        if (value.equals(Equipment.NOT_A_NUMBER)) {
            return null;
        }
        boolean wasLocal = isLocal();
        Dated before = last.get(point);
        UptimeReading earlier = before == null ? null : before.uptime;
        UptimeReading uptime = kindOf(point) != Signal.UPTIME
                ? null
                : UptimeReading.after(earlier, count(point, value), askedUs, clocks.nowUs(), clocks.wallUs());
        boolean hasFallen = earlier != null
                && uptime != null
                && uptime.count().counted() < earlier.count().counted();
        boolean restarted = (earlier != null && uptime != null)
                ? hasFallen && !earlier.mayRunOverTo(uptime.count(), clocks.nowUs(), clocks.wallUs())
                : before != null && kindOf(point) == Signal.RESTARTS && !value.equals(before.value);
        Dated now = new Dated(value, uptime);
        last.put(point, now);
        Dated onDisk = stored.get(point);
        if (uptime == null || hasFallen || onDisk == null || onDisk.uptime == null || uptime.outdates(onDisk.uptime)) {
            stored.put(point, now);
        }
        return restarted ? new Restarted(lastRequest) : wasLocal && !isLocal() ? new BackFromLocal() : null;
    }

    /** For values that another gateway may have outdated. */
    void forget() {
        last.clear();
        stored.clear();
    }

    Map<Integer, Dated> stored() {
        return Map.copyOf(stored);
    }

    private ReadbackCheck.Count count(int point, Value value) {
        return equipment
                .point(point)
                .readbackCheck()
                .count(value)
                .orElseGet(() -> new ReadbackCheck.Count(number(value).doubleValue(), Double.POSITIVE_INFINITY));
    }

    private @Nullable Value lastValue(int point) {
        Dated reading = last.get(point);
        return reading == null ? null : reading.value;
    }

    private Signal kindOf(int point) {
        return equipment.point(point).signal();
    }

    private static BigDecimal number(Value value) {
        return value instanceof Value.Decimal decimal ? decimal.number() : BigDecimal.ZERO;
    }
}
