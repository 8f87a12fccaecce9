package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.rules.matching.Bags;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.state.DeviceState;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** A paused shard's bags as they would be if it logged what its devices say. An event shows for an instant, as the new epoch drops it. */
final class UnloggedBags implements Bags {
    /** More than a device can keep. */
    private static final int MOST_SAMPLES = 512;

    private final Tenure tenure;
    private final Consumer<String> onChange;
    private final Map<String, Said> devices = new HashMap<>();

    /** {@code entry} is null for a sensor without a reading. */
    private record Shown(long number, @Nullable Entry entry) {}

    private static final class Said {
        /** The numbers above {@link #heardUpTo} that have come. */
        final TreeSet<Long> numbers = new TreeSet<>();

        int incarnation;
        long heardUpTo;
        long shown;
        final Map<Value, Shown> sensors = new HashMap<>();

        @Nullable
        Entry event;
    }

    UnloggedBags(Tenure tenure, Consumer<String> onChange) {
        this.tenure = tenure;
        this.onChange = onChange;
    }

    /** Gives the number up to which it has had all the device's samples. */
    long heard(DeviceSpec device, int incarnation, Sample sample) {
        Said said = devices.get(device.getName());
        long number = sample.getNumber();
        if (said == null || said.incarnation != incarnation) {
            // The device may be ahead of the log, after a restore or an earlier leader's part of the pause.
            DeviceState state = tenure.state().device(device.getName());
            said = new Said();
            said.incarnation = incarnation;
            said.heardUpTo = Math.max(number - 1, incarnation == state.incarnation() ? state.loggedSample() : 0);
            devices.put(device.getName(), said);
        }
        if (number > said.heardUpTo && number - said.heardUpTo <= MOST_SAMPLES && said.numbers.add(number)) {
            while (said.numbers.remove(said.heardUpTo + 1)) {
                said.heardUpTo++;
            }
            show(device, said, sample);
        }
        return said.heardUpTo;
    }

    private void show(DeviceSpec device, Said said, Sample sample) {
        boolean isReading = sample.getKind() == Sample.Kind.READING;
        if (!(isReading || sample.getKind() == Sample.Kind.NO_READING)
                || sample.getPoint() < 0
                || sample.getPoint() >= device.getPointsCount()) {
            return;
        }
        DeviceState state = tenure.state().device(device.getName());
        PointSpec point = device.getPoints(sample.getPoint());
        Entry entry = isReading
                ? new Entry(
                        DeviceTupleIds.sampled(state.incarnation(), state.loggedSample() + ++said.shown),
                        Tuple.point(point.getName(), Protos.value(sample.getValue())))
                : null;
        if (point.getRole() == PointSpec.Role.EVENT) {
            said.event = entry;
            onChange.accept(device.getName());
            said.event = null;
            onChange.accept(device.getName());
        } else if (point.getRole() == PointSpec.Role.SENSOR) {
            Shown before = said.sensors.put(Value.of(point.getName()), new Shown(sample.getNumber(), entry));
            onChange.accept(device.getName());
            if (before != null && before.number > sample.getNumber()) {
                said.sensors.put(Value.of(point.getName()), before);
                onChange.accept(device.getName());
            }
        }
    }

    @Override
    public Iterator<Entry> find(String bag, Pattern pattern) {
        Iterator<Entry> logged = tenure.state().shelves().find(bag, pattern);
        Said said = devices.get(bag);
        if (said == null) {
            return logged;
        }
        List<Entry> entries = new ArrayList<>();
        if (said.event != null) {
            entries.add(said.event);
        }
        for (Shown shown : said.sensors.values()) {
            if (shown.entry != null) {
                entries.add(shown.entry);
            }
        }
        entries.removeIf(entry -> !pattern.fits(entry.tuple()));
        logged.forEachRemaining(entry -> {
            if (!said.sensors.containsKey(entry.tuple().get(0))) {
                entries.add(entry);
            }
        });
        return entries.iterator();
    }
}
