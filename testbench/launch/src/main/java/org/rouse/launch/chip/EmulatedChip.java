package org.rouse.launch.chip;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rouse.device.DevicePoint;
import org.rouse.device.Provisioning;
import org.rouse.device.Reading;
import org.rouse.device.trace.BoardCodec;
import org.rouse.device.trace.PeripheralCodes;
import org.rouse.hardware.Antenna;
import org.rouse.hardware.DeviceSetup;
import org.rouse.hardware.Station;
import org.rouse.node.Threads;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.wire.ByteReader;
import org.rouse.wire.ByteWriter;
import org.rouse.wire.Frame;
import org.rouse.wire.ValueCodec;
import org.rouse.wire.WakeAddress;

/**
 * One emulated chip's surroundings: its power, radio, sensors and outputs. A power cut kills the emulator, and power comes
 * back by itself. Its methods may be called from any thread.
 */
public final class EmulatedChip implements Station {
    private static final long OFF_MS = 300;
    private static final int CUT_IN_FLASH = 9;
    private static final int KILLED = 128 + 9;

    private final Emulator emulator;
    private final Provisioning device;
    private final Path file;
    private final ChipMemory memory;
    private final Path randomSource;
    private final int payloadLimitBytes;
    private final Watcher watcher;
    private final Map<Integer, Reading> samples = new HashMap<>();
    private final Map<Integer, Value> positions = new HashMap<>();
    private @Nullable Process powered;
    private boolean cutsAtLock;
    private boolean struckAtLock;

    /** What happens to chips. It is called on each chip's own thread. */
    public interface Watcher {
        void happened(String device, String event, String detail);

        /** The chip has stopped itself, and stays off. */
        void failed(String device, String why);
    }

    /** What all the chips of a process share. */
    public record Rack(Emulator emulator, Path data, Path randomSource, int payloadLimitBytes, Watcher watcher) {}

    public EmulatedChip(Rack rack, DeviceSetup setup) throws IOException {
        emulator = rack.emulator();
        randomSource = rack.randomSource();
        payloadLimitBytes = rack.payloadLimitBytes();
        watcher = rack.watcher();
        device = setup.provisioning();
        file = Files.createDirectories(rack.data()).resolve(URLEncoder.encode(device.name(), UTF_8) + ".chip");
        memory = new ChipMemory(file, device);
        setup.firstSamples().forEach(sample -> samples.put(sample.point(), sample));
        for (int point = 0; point < device.points().size(); point++) {
            DevicePoint described = device.points().get(point);
            if (described.role() == DevicePoint.Role.ACTUATOR && described.initial() != null) {
                positions.put(point, described.initial());
            }
        }
    }

    public void powerOn(Function<Station, Antenna> air) {
        Antenna antenna = air.apply(this);
        Threads.daemon(device.name(), () -> supply(antenna)).start();
    }

    /** An event that happens without power is lost. */
    public synchronized void sample(String point, Value value) {
        int index = device.points().stream().map(DevicePoint::name).toList().indexOf(point);
        Reading reading = new Reading(index, value, 0);
        if (device.points().get(index).role() == DevicePoint.Role.SENSOR) {
            samples.put(index, reading);
        }
        tell(BoardCodec.write(message(PeripheralCodes.SAMPLE), reading));
    }

    public synchronized void cutNow() {
        if (powered != null) {
            // The process's own method would close its streams, and lose what the chip had already done.
            powered.toHandle().destroyForcibly();
        }
    }

    public synchronized void cutAtLock() {
        cutsAtLock = true;
    }

    public void cutInWord(int nth) {
        memory.cutInWord(nth);
    }

    public void cutInSlice(int nth) {
        memory.cutInSlice(nth);
    }

    @Override
    public void frameArrives(Frame frame) {
        tell(BoardCodec.write(message(PeripheralCodes.ARRIVED), frame));
    }

    @Override
    public void callArrives(List<WakeAddress> addresses) {
        boolean named =
                addresses.contains(WakeAddress.CELL) || addresses.contains(new WakeAddress.Device(device.hardwareId()));
        ByteWriter out = message(PeripheralCodes.CALL).u8(named ? 1 : 0);
        for (WakeAddress address : addresses) {
            if (address instanceof WakeAddress.Group group) {
                out.fixed(group.group(), Integer.BYTES);
            }
        }
        tell(out);
    }

    private void supply(Antenna antenna) {
        try {
            while (true) {
                Process process = start();
                watcher.happened(device.name(), "on", "pid " + process.pid());
                serve(process, antenna);
                String console = new String(process.getErrorStream().readAllBytes(), UTF_8).strip();
                int status = process.waitFor();
                String cause;
                synchronized (this) {
                    powered = null;
                    cause = struckAtLock ? "with a lock" : "at a random moment";
                    struckAtLock = false;
                }
                if (status != KILLED && status != CUT_IN_FLASH) {
                    watcher.failed(device.name(), console.isEmpty() ? "the emulator ended with " + status : console);
                    return;
                }
                watcher.happened(device.name(), "off", status == CUT_IN_FLASH ? console : cause);
                Thread.sleep(OFF_MS);
            }
        } catch (IOException | InterruptedException failure) {
            watcher.failed(device.name(), String.valueOf(failure.getMessage()));
        }
    }

    private synchronized Process start() throws IOException {
        Process process = emulator.device(file, randomSource);
        powered = process;
        samples.values().forEach(sample -> tell(BoardCodec.write(message(PeripheralCodes.SAMPLE), sample)));
        positions.forEach((point, value) -> tell(BoardCodec.write(message(PeripheralCodes.POSITION), point, value)));
        tell(message(PeripheralCodes.READY).u8(payloadLimitBytes));
        return process;
    }

    /** Returns when the power has gone. A message that it cut short did nothing. */
    private void serve(Process process, Antenna antenna) {
        DataInputStream line = new DataInputStream(process.getInputStream());
        try {
            while (true) {
                byte[] message = new byte[line.readUnsignedShort()];
                line.readFully(message);
                ByteReader in = new ByteReader(message);
                switch (in.u8()) {
                    case PeripheralCodes.SEND -> send(process, antenna, BoardCodec.frame(in));
                    case PeripheralCodes.DRIVE -> drive(in.natural(), ValueCodec.read(in));
                    case PeripheralCodes.LOCKED -> locked();
                    default -> throw in.malformed("a chip's message is unknown");
                }
            }
        } catch (IOException off) {
            process.toHandle().destroyForcibly();
        }
    }

    private void send(Process process, Antenna antenna, Frame frame) {
        antenna.send(frame, new Antenna.Sender() {
            @Override
            public boolean isHeard() {
                return process.isAlive();
            }

            @Override
            public void sent(boolean left) {
                write(
                        process,
                        BoardCodec.write(message(PeripheralCodes.SENT), frame).u8(left ? 1 : 0));
            }
        });
    }

    private synchronized void drive(int point, Value value) {
        positions.put(point, value);
        Tuple tuple = Tuple.of(Value.of(device.points().get(point).name()), value);
        watcher.happened(device.name(), "act", tuple.toString());
    }

    private synchronized void locked() {
        watcher.happened(device.name(), "lock", "");
        if (cutsAtLock) {
            cutsAtLock = false;
            struckAtLock = true;
            cutNow();
        }
    }

    private synchronized void tell(ByteWriter message) {
        if (powered != null) {
            write(powered, message);
        }
    }

    private synchronized void write(Process process, ByteWriter message) {
        try {
            process.getOutputStream()
                    .write(new ByteWriter()
                            .fixed(message.size(), Short.BYTES)
                            .bytes(message.toArray())
                            .toArray());
            process.getOutputStream().flush();
        } catch (IOException off) {
            // A chip without power hears nothing.
        }
    }

    private static ByteWriter message(int code) {
        return new ByteWriter().u8(code);
    }
}
