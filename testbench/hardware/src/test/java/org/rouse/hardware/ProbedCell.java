package org.rouse.hardware;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.rouse.device.Board;
import org.rouse.device.DevicePoint;
import org.rouse.device.Firmware;
import org.rouse.device.Provisioning;
import org.rouse.device.Reading;
import org.rouse.platform.VirtualClock;
import org.rouse.record.MemoryRecorder;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.scenario.Stimulus;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.wire.CellSecret;
import org.rouse.wire.Frame;
import org.rouse.wire.HardwareId;

/** A cell of {@link Probe}s, named d0, d1 and so on, with one gateway radio. */
final class ProbedCell implements FirmwareImage {
    static final long SECOND_US = 1_000_000;
    /** So long that a short test meets no window. */
    static final long RARELY_US = 1_000_000 * SECOND_US;

    static final int SENSOR = 0;
    static final int ACTUATOR = 1;

    final VirtualClock clock = new VirtualClock(0);
    final MemoryRecorder recorder = new MemoryRecorder();
    final Ear ear = new Ear(clock);
    final Bench bench;
    final SimulatedCell cell;
    final SimulatedCell.Port radio;
    private final Map<String, Probe> probes = new HashMap<>();

    ProbedCell(Link... links) {
        this(Settings.Radio.DEFAULT, links);
    }

    ProbedCell(Settings.Radio settings, Link... links) {
        this(
                1,
                settings,
                IntStream.range(0, links.length)
                        .mapToObj(index -> setup(index, links[index], RARELY_US, true))
                        .toList());
    }

    ProbedCell(long seed, Settings.Radio settings, List<DeviceSetup> setups, String... elsewhere) {
        bench = new Bench(this, id -> new MemoryFlash(), new SplittableRandom(seed), recorder, LockObserver.NONE);
        cell = new SimulatedCell(clock, "gw", setups, settings, seed, bench, List.of(elsewhere)::contains);
        radio = cell.attach();
        radio.listen(ear);
        cell.devices().powerOn();
        clock.advance(SECOND_US + setups.size() * 20_000L);
        cell.devices().play(clock.wallUs(), List.of());
        clock.advance(0);
    }

    static DeviceSetup setup(int index, Link link, long periodUs, boolean onDemand) {
        List<DevicePoint> points = List.of(
                new DevicePoint("ppm", DevicePoint.Role.SENSOR, DevicePoint.Type.NUMBER, null, null, null, 0),
                new DevicePoint(
                        "speed", DevicePoint.Role.ACTUATOR, DevicePoint.Type.NUMBER, null, null, Value.of(0), 0),
                new DevicePoint("badge", DevicePoint.Role.EVENT, DevicePoint.Type.NUMBER, null, null, null, 0));
        Provisioning provisioning = new Provisioning(
                "d" + index, id(index), points, periodUs, onDemand, 6, new CellSecret(new byte[16]).keysOf(id(index)));
        return new DeviceSetup(provisioning, link, List.of(new Reading(SENSOR, Value.of(600), 0)));
    }

    static long id(int index) {
        return HardwareId.of("d" + index);
    }

    static Frame frame(int payloadBytes) {
        return new Frame(1, 2, 3, new byte[payloadBytes]);
    }

    static Stimulus stimulus(int row, long atUs, String device, String point, long value) {
        return new Stimulus(row, atUs, device, point, Value.of(value), List.of());
    }

    Probe probe(int index) {
        return Objects.requireNonNull(probes.get("d" + index));
    }

    /** Wakes a sleeping device with a sample, and has its firmware do this. The clock stops at that moment. */
    long tell(int index, Consumer<Board> action) {
        probe(index).onSample = action;
        cell.devices().stimulate(stimulus(0, 0, "d" + index, "ppm", 1));
        int seen = probe(index).readings.size();
        clock.advance(0);
        if (probe(index).readings.size() == seen) {
            clock.advance(2_000);
        }
        return clock.nowUs();
    }

    void send(int payloadBytes, int... devices) {
        List<Long> ids = new ArrayList<>();
        IntStream.of(devices).forEach(index -> ids.add(id(index)));
        radio.send(0, frame(payloadBytes), ids);
    }

    <T> List<T> lines(Class<T> type) {
        return recorder.lines().stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    @Override
    public Firmware load(Board board) {
        Probe probe = new Probe(board, clock);
        probes.put(board.provisioning().name(), probe);
        return probe;
    }

    @Override
    public List<Tuple> bag(Provisioning device, byte[] flash) {
        return List.of(Tuple.point("first byte", Value.of(flash[0])));
    }
}
