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
    private static final BigDecimal TWO = BigDecimal.valueOf(2);

    private final Equipment equipment;
    private final Loop clocks;
    private final List<Integer> points;
    private final Map<Integer, Dated> last = new HashMap<>();
    /** An uptime is stored only when it has fallen or doubled, or each reading would cost a sync. */
    private final Map<Integer, Dated> stored = new HashMap<>();

    private final Map<Integer, Long> readIn = new HashMap<>();
    /** When this process took the last readings, on the steady clock. */
    private final Map<Integer, Long> readUs = new HashMap<>();

    /** A reading with its time since 1970, which is zero unless it is an uptime's. */
    record Dated(Value value, long wallUs) {}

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
                stored.put(point, new Dated(Protos.value(signal.getValue()), signal.getReadWallUs()));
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
    News saw(int point, Value value, long request) {
        long lastRequest = readIn.getOrDefault(point, 0L);
        readIn.put(point, request);
        if (value.equals(Equipment.NOT_A_NUMBER)) {
            return null;
        }
        boolean wasLocal = isLocal();
        Dated now = new Dated(value, kindOf(point) == Signal.UPTIME ? clocks.wallUs() : 0);
        Dated before = last.put(point, now);
        boolean restarted = before != null
                && switch (kindOf(point)) {
                    case UPTIME ->
                        number(value).compareTo(number(before.value)) < 0 && !mayHaveRunOver(point, before, now);
                    case RESTARTS -> !value.equals(before.value);
                    default -> false;
                };
        readUs.put(point, clocks.nowUs());
        Dated onDisk = stored.get(point);
        if (kindOf(point) != Signal.UPTIME
                || restarted
                || onDisk == null
                || onDisk.wallUs == 0
                || number(value).compareTo(number(onDisk.value)) < 0
                || number(value).compareTo(number(onDisk.value).multiply(TWO)) > 0) {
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

    private boolean mayHaveRunOver(int point, Dated before, Dated now) {
        ReadbackCheck counter = equipment.point(point).readbackCheck();
        Long beforeUs = readUs.get(point);
        // The date may have been stepped, and the steady clock stands still while a machine is suspended.
        return counter.isAboutToWrap(before.value)
                || (beforeUs != null && counter.wrapsTo(before.value, now.value, (clocks.nowUs() - beforeUs) / 1e6))
                || (before.wallUs != 0 && counter.wrapsTo(before.value, now.value, (now.wallUs - before.wallUs) / 1e6));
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
