package org.rouse.sequences;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.rouse.device.BoardCondition;
import org.rouse.device.BoardServices;
import org.rouse.device.DeviceLog;
import org.rouse.device.DevicePoint;
import org.rouse.device.Provisioning;
import org.rouse.device.Reading;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.ChangeLog;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.OutsideEffect;
import org.rouse.hardware.DeviceSetup;
import org.rouse.platform.Loop;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** What lasts of a device through a power cut: its sensors' room, its outputs, and a memory that needs no flash. */
final class BenchChassis implements BoardServices, ChangeLog {
    /** A frame on the shortest path. */
    private static final int PAYLOAD_BYTES = 80;

    final Memory memory;
    final Map<Integer, Reading> sensed = new HashMap<>();
    BoardCondition condition = BoardCondition.OK;

    private final Provisioning provisioning;
    private final Loop loop;
    private final Consumer<Tuple> onMove;
    private final Map<Integer, Value> positions = new TreeMap<>();
    private long poweredUs;

    BenchChassis(DeviceSetup setup, Loop loop, Consumer<Tuple> onMove) {
        this.loop = loop;
        this.onMove = onMove;
        provisioning = setup.provisioning();
        memory = new Memory(provisioning.points());
        setup.firstSamples().forEach(reading -> sensed.put(reading.point(), reading));
        for (int index = 0; index < memory.points().size(); index++) {
            DevicePoint point = memory.points().get(index);
            if (point.role() == DevicePoint.Role.ACTUATOR && point.initial() != null) {
                positions.put(index, point.initial());
            }
        }
    }

    void powerOn() {
        poweredUs = loop.nowUs();
    }

    int indexOf(String point) {
        return memory.points().stream().map(DevicePoint::name).toList().indexOf(point);
    }

    @Override
    public void write(Change change) {
        List<OutsideEffect> effects = new ArrayList<>();
        memory.apply(change, effects);
        for (OutsideEffect effect : effects) {
            if (effect instanceof OutsideEffect.Act act) {
                drive(act.point(), act.tuple().value());
            }
        }
    }

    @Override
    public void note(Change change) {
        write(change);
    }

    @Override
    public Provisioning provisioning() {
        return provisioning;
    }

    @Override
    public long uptimeUs() {
        return loop.nowUs() - poweredUs;
    }

    @Override
    public int payloadLimitBytes() {
        return PAYLOAD_BYTES;
    }

    @Override
    public byte[] readFlash(int offset, int length) {
        throw new IllegalStateException("a device on the bench has no flash");
    }

    @Override
    public void writeFlash(int offset, byte[] bytes) {
        throw new IllegalStateException("a device on the bench has no flash");
    }

    @Override
    public Optional<Reading> sense(int point) {
        return Optional.ofNullable(sensed.get(point));
    }

    @Override
    public void drive(int point, Value value) {
        if (!value.equals(positions.put(point, value))) {
            onMove.accept(Tuple.point(memory.points().get(point).name(), value));
        }
    }

    @Override
    public Optional<Value> position(int point) {
        return Optional.ofNullable(positions.get(point));
    }

    @Override
    public BoardCondition fitness() {
        return condition;
    }

    @Override
    public long nextWindowUs() {
        return uptimeUs();
    }

    @Override
    public DeviceLog log() {
        return DeviceLog.NONE;
    }
}
