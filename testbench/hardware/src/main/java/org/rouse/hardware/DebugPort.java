package org.rouse.hardware;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongConsumer;
import org.rouse.device.DeviceLog;
import org.rouse.device.Provisioning;
import org.rouse.device.Reading;
import org.rouse.record.DeviceLine;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.wire.Downlink;

/**
 * Turns what firmware says into the record's lines. It outlives power cuts, which is how a sample that was held in flash
 * finds its row again. It does not take firmware's word for an {@code act}: see {@link #checkOutputs}.
 */
final class DebugPort implements DeviceLog {
    /** More than fit in flash. */
    private static final int MAX_UNPUBLISHED = 8192;

    private static final long NO_STAMP = Long.MIN_VALUE;

    private final Agenda agenda;
    private Provisioning device;
    private final Bench bench;
    private final LongConsumer unavoidable;
    private final Map<Long, Integer> rows = new LinkedHashMap<>();
    private final Set<Long> locks = new HashSet<>();
    private final List<Tuple> driven = new ArrayList<>();
    private final List<Tuple> claimed = new ArrayList<>();

    private OptionalLong lastStamp = OptionalLong.empty();
    private EarlierLife earlier = EarlierLife.NONE;
    private boolean redoing;
    private boolean repeating;

    DebugPort(Agenda agenda, Provisioning device, Bench bench, LongConsumer unavoidable) {
        this.unavoidable = unavoidable;
        this.agenda = agenda;
        this.device = device;
        this.bench = bench;
    }

    @Override
    public void numbered(Reading reading, long id) {
        rows.put(id, reading.mark());
        if (rows.size() > MAX_UNPUBLISHED) {
            rows.remove(rows.keySet().iterator().next());
        }
    }

    @Override
    public void publish(int point, Value value, long id) {
        Integer row = rows.remove(id);
        write(DeviceLine.publish(
                agenda.wallUs(),
                device.name(),
                row == null ? earlier.takeRow(tuple(point, value)) : row,
                tuple(point, value),
                id));
    }

    @Override
    public void expire(int point, Value value, long id) {
        write(DeviceLine.expire(agenda.wallUs(), device.name(), tuple(point, value), id));
    }

    @Override
    public void lock(long number) {
        locked(DeviceLine.lock(agenda.wallUs(), device.name(), number));
    }

    @Override
    public void ready(long number) {
        locked(DeviceLine.offer(agenda.wallUs(), device.name(), number));
    }

    private void locked(DeviceLine line) {
        write(line);
        locks.add(line.number());
        bench.locks().lockChanged(device.name(), line.number(), true);
    }

    @Override
    public void unlock(long number) {
        write(DeviceLine.unlock(agenda.wallUs(), device.name(), number));
        locks.remove(number);
        bench.locks().lockChanged(device.name(), number, false);
    }

    @Override
    public void act(long number, int point, Value value, long id) {
        if (!repeating) {
            claimed.add(tuple(point, value));
        }
        write(DeviceLine.act(agenda.wallUs(), device.name(), number, tuple(point, value), id));
    }

    @Override
    public void base(long number, int point, Value value, long id) {
        write(DeviceLine.change(
                agenda.wallUs(), device.name(), DeviceLine.Event.BASE, number, tuple(point, value), id));
    }

    @Override
    public void hold(long number, int point, Value value, long id) {
        write(DeviceLine.change(
                agenda.wallUs(), device.name(), DeviceLine.Event.HOLD, number, tuple(point, value), id));
    }

    @Override
    public void drop(long number, int point, Value value, long id) {
        write(DeviceLine.change(
                agenda.wallUs(), device.name(), DeviceLine.Event.DROP, number, tuple(point, value), id));
    }

    @Override
    public void release(long number, int point, long id) {
        Tuple named = new Tuple(List.of(Value.of(device.points().get(point).name())));
        write(DeviceLine.change(agenda.wallUs(), device.name(), DeviceLine.Event.RELEASE, number, named, id));
    }

    @Override
    public void lapse(int point, Value value, long id) {
        write(DeviceLine.change(agenda.wallUs(), device.name(), DeviceLine.Event.LAPSE, 0, tuple(point, value), id));
    }

    @Override
    public void add(long number, int point, Value value, long id) {
        write(DeviceLine.add(agenda.wallUs(), device.name(), number, tuple(point, value), id));
    }

    @Override
    public void take(long number, int point, Value value, long id) {
        write(DeviceLine.take(agenda.wallUs(), device.name(), number, tuple(point, value), id));
    }

    @Override
    public void restore(long floor, List<Downlink.Held> tuples) {
        List<Entry> held = tuples.stream()
                .map(one -> new Entry(one.id(), tuple(one.point(), one.value())))
                .toList();
        write(DeviceLine.restore(agenda.wallUs(), device.name(), floor, held));
        if (!repeating) {
            forgetLocks();
        }
    }

    @Override
    public void batch(long stamp, boolean again) {
        // With no stamp seen, the process has restarted, and its forerunner's part of the record has the lines.
        repeating = again && lastStamp.orElse(stamp) == stamp;
        redoing = again;
        lastStamp = OptionalLong.of(stamp);
        if (redoing && !repeating) {
            bench.recorder().write(DeviceLine.redo(agenda.wallUs(), device.name()));
        }
    }

    @Override
    public void unavoidable(long awakeUs) {
        unavoidable.accept(awakeUs);
    }

    boolean isLocked() {
        return !locks.isEmpty();
    }

    void sampled(Reading reading) {
        bench.recorder()
                .write(DeviceLine.sample(
                        agenda.wallUs(), device.name(), reading.mark(), tuple(reading.point(), reading.value())));
    }

    void reinstalled(Provisioning now) {
        device = now;
    }

    void wiped() {
        bench.recorder().write(DeviceLine.wipe(agenda.wallUs(), device.name()));
        forgetLocks();
        rows.clear();
        beganBlank();
    }

    /** Whatever record it finds from now on was written under this log's eyes. */
    void beganBlank() {
        lastStamp = OptionalLong.of(NO_STAMP);
    }

    void recall(List<DeviceLine> lines) {
        earlier = new EarlierLife(lines);
        lastStamp = OptionalLong.of(NO_STAMP);
    }

    void driven(int point, Value value) {
        driven.add(tuple(point, value));
    }

    /** After each call into firmware: every act that it claimed has moved an output, and every move is recorded. */
    void checkOutputs() {
        if (claimed.isEmpty() && driven.isEmpty()) {
            return;
        }
        for (Tuple act : claimed) {
            // An act that is finished at boot may find its output in place.
            if (!driven.remove(act) && !redoing) {
                throw new IllegalStateException(device.name() + " logged the act " + act + " but drove no output");
            }
        }
        for (Tuple move : driven) {
            bench.recorder().write(DeviceLine.act(agenda.wallUs(), device.name(), 0, move, DeviceLine.NO_ID));
        }
        claimed.clear();
        driven.clear();
    }

    private void forgetLocks() {
        locks.forEach(number -> bench.locks().lockChanged(device.name(), number, false));
        locks.clear();
    }

    private void write(DeviceLine line) {
        if (!repeating && !(redoing && earlier.recorded(line))) {
            bench.recorder().write(line);
        }
    }

    private Tuple tuple(int point, Value value) {
        return Tuple.point(device.points().get(point).name(), value);
    }
}
