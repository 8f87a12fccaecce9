package org.rouse.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.rouse.gateway.scheduler.Tuning;
import org.rouse.hardware.Bench;
import org.rouse.hardware.DeviceSetup;
import org.rouse.hardware.FirmwareImage;
import org.rouse.hardware.MemoryFlash;
import org.rouse.hardware.SimulatedCell;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.platform.Loop;
import org.rouse.platform.VirtualClock;
import org.rouse.record.DeviceLine;
import org.rouse.record.Energy;
import org.rouse.record.MemoryRecorder;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.site.Point;
import org.rouse.site.SiteDevice;
import org.rouse.tuples.Value;
import org.rouse.wire.CellSecret;
import org.rouse.wire.DeviceLife;
import org.rouse.wire.DeviceLink;
import org.rouse.wire.Downlink;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayRadio;
import org.rouse.wire.HardwareId;
import org.rouse.wire.OlderFirmware;
import org.rouse.wire.WakeAddress;

/** A gateway between a {@link ToyShard} and real firmware on simulated hardware, with every device joined. */
final class TestCell {
    static final long SECOND = 1_000_000;
    static final CellSecret SECRET = new CellSecret(new byte[16]);

    final VirtualClock clock = new VirtualClock(0);
    final Wires wires = new Wires(clock);
    final ToyShard shard;
    final SimulatedCell hardware;
    final Gateway gateway;

    /** The hardware ids of the devices whose frames never reach a gateway. */
    final Set<Long> unheard = new HashSet<>();

    /** The hardware ids of the devices that no gateway's frame reaches. */
    final Set<Long> deaf = new HashSet<>();

    /** Each frame that has reached a gateway. Running one delivers it again. */
    final List<Runnable> echoes = new ArrayList<>();

    /** Each frame that was {@link #unheard}. Running one delivers it late. */
    final List<Runnable> withheld = new ArrayList<>();

    /** Each frame that a gateway has sent. Running one sends it again. */
    final List<Runnable> sent = new ArrayList<>();

    /** The devices whose firmware speaks the protocol's previous version. */
    final OlderFirmware older = new OlderFirmware(SECRET);

    final List<Frame> frames = new ArrayList<>();
    final List<Long> counters = new ArrayList<>();

    int framesSent;
    int callsMade;

    /** The line to the radio is down: nothing is sent, and nothing is reported. */
    boolean unplugged;

    /** Runs each thing that the radio tells a gateway. */
    Executor fromRadio = Runnable::run;

    private final List<GatewayRadio.Listener> listeners = new ArrayList<>();
    private final MemoryRecorder recorder = new MemoryRecorder();
    private final SplittableRandom random;
    private final Protocol protocol;
    private final Tuning tuning;

    record Installed(SiteDevice device, Link link, List<Integer> groups) {}

    TestCell(Protocol protocol, long seed, Settings.Radio radio, List<Installed> devices) {
        this(protocol, Tuning.DEFAULT, seed, radio, devices);
    }

    TestCell(Protocol protocol, Tuning tuning, long seed, Settings.Radio radio, List<Installed> devices) {
        this.protocol = protocol;
        this.tuning = tuning;
        this.random = new SplittableRandom(seed);
        List<DeviceSpec> specs = new ArrayList<>();
        devices.forEach(installed -> specs.add(spec(installed, specs.size() + 1)));
        shard = new ToyShard(clock, wires, specs);
        Map<Long, MemoryFlash> flash = new HashMap<>();
        Bench bench = new Bench(
                FirmwareImage.ROUSE,
                id -> flash.computeIfAbsent(id, blank -> new MemoryFlash()),
                random.split(),
                recorder,
                (device, number, held) -> {});
        List<DeviceSetup> setups = devices.stream()
                .map(installed -> DeviceSetup.of(installed.device(), installed.link(), SECRET))
                .toList();
        hardware = new SimulatedCell(clock, ShardFront.CELL, setups, radio, 0, bench);
        gateway = startGateway(ShardFront.CELL);
        hardware.devices().powerOn();
        runUntil(() -> shard.devices.values().stream().allMatch(device -> device.logged > 0), 120 * SECOND);
        clock.advance(2 * SECOND);
        hardware.devices().play(clock.wallUs(), List.of());
    }

    static Installed device(String name, Point.Role role, Link link, boolean onDemand) {
        return device(name, role, link, onDemand, Duration.ofSeconds(10));
    }

    static Installed device(String name, Point.Role role, Link link, boolean onDemand, Duration period) {
        Value initial = role == Point.Role.EVENT ? null : Value.of(0);
        Point point = new Point("p", role, Point.Type.NUMBER, null, null, initial, null, new TreeMap<>());
        return new Installed(
                new SiteDevice(name, ShardFront.CELL, period, onDemand, 6, List.of(point), new TreeMap<>()),
                link,
                List.of());
    }

    /** Actuators named a0, a1 and so on. */
    static TestCell ofActuators(Protocol protocol, int count, Link link) {
        List<Installed> devices = IntStream.range(0, count)
                .mapToObj(index -> device("a" + index, Point.Role.ACTUATOR, link, true))
                .toList();
        return new TestCell(protocol, 1, Settings.Radio.DEFAULT, devices);
    }

    /** Begins a transaction on the actuators from the first number and below the second. */
    ToyShard.Transaction command(int from, int below, long value) {
        Map<String, List<DeviceOp>> parts = new TreeMap<>();
        IntStream.range(from, below).forEach(index -> parts.put("a" + index, List.of(op(Verb.PUT, value))));
        return shard.begin(parts, Urgency.NORMAL);
    }

    void fault(String device, Fault.Action action, boolean begins) {
        hardware.devices().fault(device, action, begins);
    }

    static DeviceOp op(Verb verb, long value) {
        return DeviceOp.newBuilder()
                .setVerb(verb)
                .setValue(Protos.data(Value.of(value)))
                .build();
    }

    Gateway startGateway(String name) {
        return startGateway(name, clock);
    }

    Gateway startGateway(String name, Loop loop) {
        Gateway started = new Gateway(loop, wires.node(name), random.split(), ShardFront.MEMBERS, protocol, tuning);
        started.attach(ShardFront.CELL, watched(hardware.attach()), SECRET);
        started.start();
        return started;
    }

    /** Hands the gateways a frame that no simulated device sent. */
    void hear(Frame frame) {
        listeners.forEach(listener -> listener.received(frame, 1));
    }

    /** What a frame from a gateway says to the device, if that has this address. */
    List<Downlink> itemsOf(Frame frame, String device, int address) {
        DeviceLink link = linkOf(device);
        if (address == 0) {
            link.setMark(DeviceLife.UNMARKED);
        }
        return link.open(frame, address).map(DeviceLink.Received::items).orElse(List.of());
    }

    /** What a thief would get from the device as it is now. */
    DeviceLink linkOf(String device) {
        long id = HardwareId.of(device, 1);
        DeviceLink link = new DeviceLink(id, SECRET.keysOf(id));
        link.setMark(link.markOf(shard.device(device).nonce));
        return link;
    }

    void runUntil(BooleanSupplier done, long mostUs) {
        long untilUs = clock.nowUs() + mostUs;
        while (!done.getAsBoolean()) {
            if (clock.nowUs() >= untilUs) {
                throw new AssertionError("still not done after " + mostUs / 1000 + " ms");
            }
            clock.advance(5_000);
        }
    }

    List<DeviceLine> lines(DeviceLine.Event event) {
        return all(DeviceLine.class).stream()
                .filter(line -> line.event() == event)
                .toList();
    }

    /** Stops the hardware. */
    Map<String, Energy> finish() {
        hardware.devices().finish();
        Map<String, Energy> energy = new TreeMap<>();
        all(Energy.class).forEach(line -> energy.put(line.device(), line));
        return energy;
    }

    private GatewayRadio watched(GatewayRadio radio) {
        return new GatewayRadio() {
            @Override
            public int payloadLimitBytes() {
                return radio.payloadLimitBytes();
            }

            @Override
            public void listen(Listener listener) {
                listeners.add(listener);
                radio.listen(new Listener() {
                    @Override
                    public void received(Frame fromFirmware, int hops) {
                        Frame frame = older.uplink(fromFirmware);
                        if (!unheard.contains(frame.source())) {
                            echoes.add(() -> listener.received(frame, hops));
                            fromRadio.execute(() -> listener.received(frame, hops));
                        } else {
                            withheld.add(() -> listener.received(frame, hops));
                        }
                    }

                    @Override
                    public void frameSent(long ticket, boolean left, long tookUs) {
                        fromRadio.execute(() -> listener.frameSent(ticket, left, tookUs));
                    }

                    @Override
                    public void callSent(long ticket, boolean left, long tookUs) {
                        fromRadio.execute(() -> listener.callSent(ticket, left, tookUs));
                    }
                });
            }

            @Override
            public void send(long ticket, Frame frame, List<Long> hardwareIds) {
                framesSent++;
                frames.add(frame);
                counters.add(frame.counter());
                sent.add(() -> radio.send(ticket, older.downlink(frame, hardwareIds), hardwareIds));
                if (unplugged) {
                    return;
                }
                radio.send(
                        ticket,
                        older.downlink(frame, hardwareIds),
                        hardwareIds.stream().filter(id -> !deaf.contains(id)).toList());
            }

            @Override
            public void wake(long ticket, List<WakeAddress> addresses) {
                callsMade++;
                if (!unplugged) {
                    radio.wake(ticket, addresses);
                }
            }
        };
    }

    <T> List<T> all(Class<T> type) {
        return recorder.lines().stream()
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    private static DeviceSpec spec(Installed installed, int address) {
        SiteDevice device = installed.device();
        DeviceSpec.Builder spec = DeviceSpec.newBuilder()
                .setName(device.name())
                .setAddress(address)
                .setWakePeriodMs((int) device.wakePeriod().toMillis())
                .setOnDemand(device.onDemand())
                .addAllGroups(installed.groups());
        for (Point point : device.points()) {
            PointSpec.Builder added = spec.addPointsBuilder()
                    .setRole(PointSpec.Role.valueOf(point.role().name()));
            Value initial = point.initial();
            if (initial != null && point.role() != Point.Role.SENSOR) {
                added.setInitial(Protos.data(initial));
            }
        }
        return spec.build();
    }
}
