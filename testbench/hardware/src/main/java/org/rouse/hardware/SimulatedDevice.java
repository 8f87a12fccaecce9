package org.rouse.hardware;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Board;
import org.rouse.device.BoardCondition;
import org.rouse.device.DevicePoint;
import org.rouse.device.Provisioning;
import org.rouse.device.Reading;
import org.rouse.record.DeviceLine;
import org.rouse.record.Energy;
import org.rouse.record.RecordLine;
import org.rouse.scenario.Fault;
import org.rouse.tuples.Value;
import org.rouse.wire.Frame;
import org.rouse.wire.WakeAddress;

/** What lasts of a device across power cuts: its room, outputs, flash, crystal and meter. The rest is its board. */
final class SimulatedDevice implements Station {
    private final Agenda agenda;
    private Provisioning provisioning;
    private final Bench bench;
    private final FrameFormat format;
    private final Antenna antenna;
    private final NorFlash flash;
    private final DebugPort log;
    private final long driftPpb;
    private final long phaseUs;
    private @Nullable Reading[] room = {};
    private @Nullable Value[] outputs = {};
    private final List<Integer> formerDigests = new ArrayList<>(0);
    private Meter meter = new Meter();
    private @Nullable PoweredBoard board;
    private int powerCuts = 1;
    private int jams;
    private final List<BoardCondition> troubles = new ArrayList<>(0);

    /** It has no power until {@link #restorePower}. */
    SimulatedDevice(Agenda agenda, DeviceSetup setup, Bench bench, FrameFormat format, Antenna antenna) {
        this.agenda = agenda;
        this.provisioning = setup.provisioning();
        this.bench = bench;
        this.format = format;
        this.antenna = antenna;
        Flash bytes = bench.flash().apply(provisioning.hardwareId());
        this.flash = new NorFlash(bytes, Physics.FLASH_PAGES);
        this.log = new DebugPort(agenda, provisioning, bench, awakeUs -> meter.claimUnavoidable(awakeUs));
        if (bytes.isNew()) {
            log.beganBlank();
        }
        this.driftPpb = bench.random().nextLong(-Physics.MAX_DRIFT_PPB, Physics.MAX_DRIFT_PPB + 1);
        this.phaseUs = bench.random().nextLong(provisioning.wakePeriodUs());
        connect(setup);
    }

    /** Burns other settings in, with the power off. Its flash stays, and so do the room and the outputs that it still has. */
    void reinstall(DeviceSetup setup) {
        cutPower(false);
        List<String> names =
                provisioning.points().stream().map(DevicePoint::name).toList();
        @Nullable Reading[] oldRoom = room;
        @Nullable Value[] oldOutputs = outputs;
        if (provisioning.unitDigest() != setup.provisioning().unitDigest()) {
            log.wiped();
            formerDigests.add(provisioning.unitDigest());
            if (formerDigests.contains(setup.provisioning().unitDigest())) {
                // If nothing was written in between, it would remember what the record says that it has lost.
                flash.wipe();
            }
        }
        provisioning = setup.provisioning();
        log.reinstalled(provisioning);
        connect(setup);
        for (int point = 0; point < room.length; point++) {
            int old = names.indexOf(provisioning.points().get(point).name());
            Reading reading = old < 0 ? null : oldRoom[old];
            room[point] = reading == null ? room[point] : new Reading(point, reading.value(), reading.mark());
            outputs[point] = old < 0 ? outputs[point] : oldOutputs[old];
        }
        restorePower();
    }

    private void connect(DeviceSetup setup) {
        List<DevicePoint> points = provisioning.points();
        room = new Reading[points.size()];
        outputs = new Value[points.size()];
        setup.firstSamples().forEach(sample -> room[sample.point()] = sample);
        for (int point = 0; point < points.size(); point++) {
            if (points.get(point).role() == DevicePoint.Role.ACTUATOR) {
                outputs[point] = points.get(point).initial();
            }
        }
    }

    void stimulate(String pointName, Value value, int row) {
        List<DevicePoint> points = provisioning.points();
        for (int point = 0; point < points.size(); point++) {
            if (points.get(point).name().equals(pointName)) {
                Reading reading = new Reading(point, value, row);
                boolean lasts = points.get(point).role() == DevicePoint.Role.SENSOR;
                if (lasts) {
                    room[point] = reading;
                }
                if (board != null) {
                    log.sampled(reading);
                    board.sampled(reading, lasts);
                }
                return;
            }
        }
        throw new IllegalArgumentException(provisioning.name() + " has no point " + pointName);
    }

    /** Faults of one kind may overlap; the device recovers when the last is over. */
    void fault(Fault.Action action, boolean begins) {
        switch (action) {
            case KILL, WIPE -> {
                if (begins) {
                    cutPower(action == Fault.Action.WIPE);
                } else {
                    restorePower();
                }
            }
            case JAM -> jams = Math.max(0, jams + (begins ? 1 : -1));
            case OVERRIDE, FAULT, LOW_BATTERY -> {
                BoardCondition before = fitness();
                BoardCondition trouble = BoardCondition.valueOf(action.name());
                if (begins) {
                    troubles.add(trouble);
                } else {
                    troubles.remove(trouble);
                }
                if (board != null && before != fitness()) {
                    board.fitnessChanged();
                }
            }
            default -> throw new IllegalArgumentException("a device cannot be hit by " + action);
        }
    }

    /** Outputs keep their position without power, and only the record knows where they stood. */
    void recall(List<DeviceLine> lines, long endedWallUs) {
        List<Value> names = provisioning.points().stream()
                .map(point -> Value.of(point.name()))
                .toList();
        for (DeviceLine line : lines) {
            if (line.event() == DeviceLine.Event.ACT && line.tuple() != null) {
                outputs[names.indexOf(line.tuple().get(0))] = line.tuple().get(1);
            }
        }
        log.recall(lines);
        bench.recorder().write(DeviceLine.off(endedWallUs, provisioning.name()));
    }

    void restorePower() {
        if (powerCuts == 0 || --powerCuts > 0) {
            return;
        }
        bench.recorder().write(DeviceLine.boot(agenda.wallUs(), provisioning.name()));
        for (Reading reading : room) {
            if (reading != null) {
                log.sampled(reading);
            }
        }
        DeviceClock clock = new DeviceClock(agenda.nowUs(), driftPpb, provisioning.wakePeriodUs(), phaseUs);
        board = new PoweredBoard(agenda, this, clock, flash, antenna, bench.random());
        board.boot(bench.firmware());
    }

    private void cutPower(boolean wipes) {
        powerCuts++;
        if (board != null) {
            board.cutPower();
            board = null;
            bench.recorder().write(DeviceLine.off(agenda.wallUs(), provisioning.name()));
        }
        if (wipes) {
            flash.wipe();
            log.wiped();
        }
    }

    @Override
    public void frameArrives(Frame frame) {
        if (board != null && !isJammed()) {
            board.frameArrives(frame);
        }
    }

    @Override
    public void callArrives(List<WakeAddress> addresses) {
        if (board != null && !isJammed() && provisioning.onDemand()) {
            board.callArrives(addresses);
        }
    }

    /** Returns what it showed. */
    Energy zeroMeter() {
        updateMeter();
        Energy spent = meter.read(agenda.wallUs(), provisioning);
        meter = meter.next();
        return spent;
    }

    void recordEnergy() {
        updateMeter();
        bench.recorder().write(meter.read(agenda.wallUs(), provisioning));
    }

    void recordBag() {
        bench.recorder()
                .write(new RecordLine.Bag(
                        provisioning.name(), bench.firmware().bag(provisioning, flash.read(0, Board.FLASH_BYTES))));
    }

    private void updateMeter() {
        if (board != null) {
            board.account();
        }
    }

    /** Whether it has power and holds a lock. */
    boolean isWaiting() {
        return board != null && log.isLocked();
    }

    boolean isFlashBusy() {
        return board != null && board.isFlashBusy();
    }

    boolean isJammed() {
        return jams > 0;
    }

    BoardCondition fitness() {
        return troubles.isEmpty() ? BoardCondition.OK : Collections.max(troubles);
    }

    Provisioning provisioning() {
        return provisioning;
    }

    FrameFormat format() {
        return format;
    }

    DebugPort log() {
        return log;
    }

    Meter meter() {
        return meter;
    }

    Optional<Reading> sense(int point) {
        return Optional.ofNullable(room[point]);
    }

    Optional<Value> position(int point) {
        return Optional.ofNullable(outputs[point]);
    }

    void drive(int point, Value value) {
        log.driven(point, value);
        outputs[point] = value;
    }
}
