package org.rouse.hardware;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.record.RecordLine;
import org.rouse.record.Recorder;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayRadio;
import org.rouse.wire.HardwareId;
import org.rouse.wire.WakeAddress;

/** One cell's channels and devices, on a virtual or a real loop. Everything is called on that loop. */
public final class SimulatedCell {
    private static final long SECOND_US = 1_000_000;
    private static final int MOST_NEW_UNITS = 1_000;

    private final String name;
    private final Recorder recorder;
    private final Agenda agenda;
    private final SimulatedAir air;
    private final FrameFormat format;
    private final DeviceRack devices;
    private final List<Port> ports = new ArrayList<>();
    private final Map<Long, SimulatedAir.Place> vacancies = new HashMap<>();
    private final Map<Long, Link> linksByName = new HashMap<>();
    private final Map<Long, PathLog> logsByName = new HashMap<>();
    private final Set<Long> units = new HashSet<>();
    private BiConsumer<Frame, List<Long>> overhearer = (frame, hardwareIds) -> {};
    private int callsThisSecond;

    public SimulatedCell(
            Loop loop, String name, List<DeviceSetup> setups, Settings.Radio radio, long seed, Bench bench) {
        this(loop, name, setups, radio, seed, bench, device -> false);
    }

    /**
     * The devices whose names {@code runsElsewhere} accepts get only a path here; see {@link #admit}.
     *
     * @param seed the scenario's, which fixes the pairs of radios that are hidden from each other
     */
    public SimulatedCell(
            Loop loop,
            String name,
            List<DeviceSetup> setups,
            Settings.Radio radio,
            long seed,
            Bench bench,
            Predicate<String> runsElsewhere) {
        this.name = name;
        this.recorder = bench.recorder();
        this.agenda = new Agenda(loop);
        this.air = new SimulatedAir(agenda, radio, seed, bench.random(), this::deliver);
        this.format = FrameFormat.of(radio);
        this.devices = new DeviceRack(agenda, format, bench);
        for (DeviceSetup setup : setups) {
            SimulatedAir.Place place = place(setup);
            units.add(setup.provisioning().hardwareId());
            linksByName.put(HardwareId.of(setup.provisioning().name()), setup.link());
            if (runsElsewhere.test(setup.provisioning().name())) {
                vacancies.put(setup.provisioning().hardwareId(), place);
            } else {
                place.occupy(devices.install(setup, place));
            }
        }
    }

    public String name() {
        return name;
    }

    public FrameFormat format() {
        return format;
    }

    public DeviceRack devices() {
        return devices;
    }

    /** Puts up a new unit of a device, with its power on. The old one runs on, but stimuli and faults go to the new. */
    public void replace(DeviceSetup setup) {
        units.add(setup.provisioning().hardwareId());
        SimulatedAir.Place place = place(setup);
        place.occupy(devices.installPowered(setup, place));
    }

    /** A radio on this cell's channels. Every attached radio hears each frame that reaches the gateway. */
    public Port attach() {
        Port port = new Port();
        ports.add(port);
        return port;
    }

    /**
     * Gives a unit that runs elsewhere its antenna, which may be used at any time. A new unit gets a path like its device's.
     * Empty if the unit runs here, or is of no device of this cell.
     */
    public Optional<Antenna> admit(long deviceName, long hardwareId, Station station) {
        Link link = linksByName.get(deviceName);
        if (link != null && units.size() < linksByName.size() + MOST_NEW_UNITS && units.add(hardwareId)) {
            vacancies.put(hardwareId, air.addPlace(hardwareId, link, requireNonNull(logsByName.get(deviceName))));
        }
        SimulatedAir.Place place = vacancies.get(hardwareId);
        if (place == null) {
            return Optional.empty();
        }
        place.occupy(station);
        return Optional.of((frame, sender) -> agenda.input(() -> place.send(frame, sender)));
    }

    /** While a jam lasts, everything on both channels is lost. Jams may overlap. */
    public void jam(boolean begins) {
        agenda.input(() -> air.jam(begins));
    }

    /** While it lasts, the device hears as usual and all that it sends is lost. */
    public void mute(long hardwareId, boolean begins) {
        agenda.input(() -> air.mute(hardwareId, begins));
    }

    /** Shows each frame that a gateway sends, with its addressees, so that a test can deliver a late copy. */
    public void overhear(BiConsumer<Frame, List<Long>> listener) {
        overhearer = listener;
    }

    public ChannelUse use() {
        return air.use();
    }

    /** When a frame of this device last reached the gateway, up to a recent time on the wall clock. Empty if that is not known. */
    public OptionalLong lastHeardUs(String device, long byUs) {
        PathLog log = logsByName.get(HardwareId.of(device));
        return log == null ? OptionalLong.empty() : log.lastHeardUs(byUs);
    }

    private SimulatedAir.Place place(DeviceSetup setup) {
        String device = setup.provisioning().name();
        PathLog log =
                logsByName.computeIfAbsent(HardwareId.of(device), any -> new PathLog(device, agenda::wallUs, recorder));
        return air.addPlace(setup.provisioning().hardwareId(), setup.link(), log);
    }

    private void countCall() {
        if (callsThisSecond++ == 0) {
            long beganUs = agenda.wallUs();
            agenda.after(SECOND_US, () -> {
                recorder.write(new RecordLine.WakeCalls(beganUs, name, callsThisSecond));
                callsThisSecond = 0;
            });
        }
    }

    private void deliver(Frame frame, int hops) {
        for (Port port : List.copyOf(ports)) {
            if (port.listener != null && !port.muted) {
                port.listener.received(frame, hops);
            }
        }
    }

    /** One gateway's radio. */
    public final class Port implements GatewayRadio {
        private final DataChannel.Transmitter transmitter = air.addGateway();
        private @Nullable Listener listener;
        private boolean detached;
        private boolean muted;

        private Port() {}

        @Override
        public int payloadLimitBytes() {
            return format.payloadLimitBytes();
        }

        @Override
        public void setMuted(boolean wanted) {
            muted = wanted;
        }

        @Override
        public void listen(Listener newListener) {
            listener = newListener;
        }

        @Override
        public void send(long ticket, Frame frame, List<Long> hardwareIds) {
            format.requireFits(frame);
            List<Long> addressees = List.copyOf(hardwareIds);
            overhearer.accept(frame, addressees);
            agenda.input(() -> air.sendDown(transmitter, frame, addressees, new Report(ticket, false)));
        }

        @Override
        public void wake(long ticket, List<WakeAddress> addresses) {
            if (addresses.isEmpty() || addresses.size() > WakeAddress.MAX_IN_A_CALL) {
                throw new IllegalArgumentException("a wake call has one to eight addresses, not " + addresses.size());
            }
            List<WakeAddress> called = List.copyOf(addresses);
            agenda.input(() -> {
                countCall();
                air.call(called, new Report(ticket, true));
            });
        }

        /** The gateway has died, and with it whatever had not left its antenna. */
        public void detach() {
            detached = true;
            listener = null;
            ports.remove(this);
        }

        private final class Report implements Antenna.Sender {
            private final long ticket;
            private final boolean isCall;
            private final long handedUs = agenda.nowUs();

            Report(long ticket, boolean isCall) {
                this.ticket = ticket;
                this.isCall = isCall;
            }

            @Override
            public boolean isHeard() {
                return !detached;
            }

            @Override
            public void sent(boolean left) {
                long tookUs = agenda.nowUs() - handedUs;
                if (listener != null && isCall) {
                    listener.callSent(ticket, left, tookUs);
                } else if (listener != null) {
                    listener.frameSent(ticket, left, tookUs);
                }
            }
        }
    }
}
