package org.rouse.proxy;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.proxy.Equipment.Signal;
import org.rouse.tuples.Value;

/** The sensors by which equipment tells that it has restarted, or is under local control. Their values are on disk, since one power cut may restart the gateway too. */
final class Signals {
    private static final BigDecimal TWO = BigDecimal.valueOf(2);

    private final Equipment equipment;
    private final List<Integer> points;
    private final Map<Integer, Value> last = new HashMap<>();
    /** An uptime is stored only when it has fallen or doubled, or each reading would cost a sync. */
    private final Map<Integer, Value> stored = new HashMap<>();

    private final Map<Integer, Long> readIn = new HashMap<>();

    /** What a reading of a signal tells. */
    sealed interface News {}

    /** The equipment has restarted since the request of that number. */
    record Restarted(long sinceRequest) implements News {}

    record BackFromLocal() implements News {}

    Signals(Equipment equipment, WrittenOutputs file) {
        this.equipment = equipment;
        points = equipment.where(point -> point.signal() != Signal.NONE);
        for (int point : points) {
            WrittenOutputs.Signal signal = file.getSignalsMap().get(equipment.nameOf(point));
            if (signal != null && signal.getPlace() == equipment.point(point).place()) {
                stored.put(point, Protos.value(signal.getValue()));
            }
        }
        last.putAll(stored);
    }

    List<Integer> points() {
        return points;
    }

    boolean isLocal() {
        return points.stream().anyMatch(point -> switch (kindOf(point)) {
            case LOCAL -> Value.of(true).equals(last.get(point));
            case REMOTE -> Value.of(false).equals(last.get(point));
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
    News saw(int point, Value value, long request) {
        long lastRequest = readIn.getOrDefault(point, 0L);
        readIn.put(point, request);
        if (value.equals(Equipment.NOT_A_NUMBER)) {
            return null;
        }
        boolean wasLocal = isLocal();
        Value before = last.put(point, value);
        boolean restarted = before != null
                && switch (kindOf(point)) {
                    case UPTIME ->
                        number(value).compareTo(number(before)) < 0
                                && !equipment.point(point).readbackCheck().isAboutToWrap(before);
                    case RESTARTS -> !value.equals(before);
                    default -> false;
                };
        Value onDisk = stored.get(point);
        if (kindOf(point) != Signal.UPTIME
                || restarted
                || onDisk == null
                || number(value).compareTo(number(onDisk)) < 0
                || number(value).compareTo(number(onDisk).multiply(TWO)) > 0) {
            stored.put(point, value);
        }
        return restarted ? new Restarted(lastRequest) : wasLocal && !isLocal() ? new BackFromLocal() : null;
    }

    /** For values that another gateway may have outdated. */
    void forget() {
        last.clear();
        stored.clear();
    }

    Map<Integer, Value> stored() {
        return Map.copyOf(stored);
    }

    private Signal kindOf(int point) {
        return equipment.point(point).signal();
    }

    private static BigDecimal number(Value value) {
        return value instanceof Value.Decimal decimal ? decimal.number() : BigDecimal.ZERO;
    }
}
