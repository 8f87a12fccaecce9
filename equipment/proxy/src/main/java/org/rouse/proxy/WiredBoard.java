package org.rouse.proxy;

import java.util.Optional;
import java.util.function.IntFunction;
import org.rouse.device.BoardCondition;
import org.rouse.device.BoardServices;
import org.rouse.device.DeviceLog;
import org.rouse.device.Provisioning;
import org.rouse.device.Reading;
import org.rouse.platform.Loop;
import org.rouse.tuples.Value;

/** What the commit logic takes for its hardware: a file for flash, and registers for sensors and outputs. */
final class WiredBoard implements BoardServices {
    private final Equipment equipment;
    private final Loop loop;
    private final Driver driver;
    private final EquipmentStore store;
    private final Runnable onWritten;
    private final long bootUs;
    private long setBackUs;
    private IntFunction<Optional<Value>> shown;

    WiredBoard(Equipment equipment, Loop loop, Driver driver, EquipmentStore store, Runnable onWritten) {
        this.equipment = equipment;
        this.loop = loop;
        this.driver = driver;
        this.store = store;
        this.onWritten = onWritten;
        this.bootUs = loop.nowUs();
        shown = driver::reading;
    }

    @Override
    public Provisioning provisioning() {
        return equipment.provisioning();
    }

    @Override
    public long uptimeUs() {
        return Math.max(0, loop.nowUs() - bootUs - setBackUs);
    }

    /** The samples that this work numbers are dated so long ago. */
    void earlierBy(long ageUs, Runnable work) {
        setBackUs = ageUs;
        try {
            work.run();
        } finally {
            setBackUs = 0;
        }
    }

    /** For sensors that show something older than the driver's newest readings. */
    void show(IntFunction<Optional<Value>> readings) {
        shown = readings;
    }

    @Override
    public int payloadLimitBytes() {
        return Short.MAX_VALUE;
    }

    @Override
    public long nextWindowUs() {
        return 0;
    }

    @Override
    public byte[] readFlash(int offset, int length) {
        return store.readFlash(offset, length);
    }

    @Override
    public void writeFlash(int offset, byte[] bytes) {
        store.writeFlash(offset, bytes, onWritten);
    }

    @Override
    public Optional<Reading> sense(int point) {
        return shown.apply(point).map(value -> new Reading(point, value, 0));
    }

    /** The outputs follow the priority array itself, by way of {@link Commits}. */
    @Override
    public void drive(int point, Value value) {}

    @Override
    public Optional<Value> position(int point) {
        return Optional.empty();
    }

    @Override
    public BoardCondition fitness() {
        return driver.fitness();
    }

    @Override
    public boolean isFit() {
        return driver.answers() && fitness().takesPart();
    }

    @Override
    public DeviceLog log() {
        return DeviceLog.NONE;
    }
}
