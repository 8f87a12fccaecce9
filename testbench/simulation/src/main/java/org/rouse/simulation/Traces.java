package org.rouse.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Board;
import org.rouse.device.Firmware;
import org.rouse.device.Provisioning;
import org.rouse.device.trace.TraceRecorder;
import org.rouse.hardware.FirmwareImage;
import org.rouse.tuples.Tuple;
import org.rouse.wire.ByteWriter;

/** Records a trace of each device that a thread simulates. Recording does not change what happens. */
public final class Traces implements FirmwareImage {
    private static final ThreadLocal<@Nullable Traces> RECORDING = new ThreadLocal<>();

    private final Map<String, ByteWriter> byDevice = new HashMap<>();

    private Traces() {}

    /** Runs simulations in the calling thread, and then writes {@code DEVICE.trace} files in the folder, if there is one. */
    public static <T> T record(@Nullable Path folder, Supplier<T> simulations) {
        if (folder == null) {
            return simulations.get();
        }
        Traces traces = new Traces();
        RECORDING.set(traces);
        try {
            T result = simulations.get();
            traces.write(folder);
            return result;
        } catch (IOException unwritable) {
            throw new UncheckedIOException(unwritable);
        } finally {
            RECORDING.remove();
        }
    }

    /** What this thread's boards run. */
    static FirmwareImage firmware() {
        Traces traces = RECORDING.get();
        return traces == null ? FirmwareImage.ROUSE : traces;
    }

    @Override
    public Firmware load(Board board) {
        ByteWriter trace = byDevice.computeIfAbsent(board.provisioning().name(), device -> new ByteWriter());
        return new TraceRecorder(board, FirmwareImage.ROUSE::load, trace);
    }

    @Override
    public List<Tuple> bag(Provisioning device, byte[] flash) {
        return FirmwareImage.ROUSE.bag(device, flash);
    }

    private void write(Path folder) throws IOException {
        Files.createDirectories(folder);
        for (Map.Entry<String, ByteWriter> trace : byDevice.entrySet()) {
            Files.write(
                    folder.resolve(URLEncoder.encode(trace.getKey(), UTF_8) + ".trace"),
                    trace.getValue().toArray());
        }
    }
}
