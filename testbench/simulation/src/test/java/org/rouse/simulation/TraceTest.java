package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.device.BoardCondition;
import org.rouse.device.DevicePoint;
import org.rouse.device.trace.TraceCodes;
import org.rouse.device.trace.TracePlayer;
import org.rouse.simulation.soak.Soak;
import org.rouse.wire.ByteReader;

class TraceTest {
    @Test
    void recordingChangesNothing(@TempDir Path folder) throws IOException {
        Soak.run(3, folder.resolve("plain"));
        Traces.record(folder.resolve("traces"), () -> Soak.run(3, folder.resolve("recorded")));

        assertThat(traces(folder.resolve("traces"))).isNotEmpty();
        assertThat(folder.resolve("recorded/devices.jsonl"))
                .isNotEmptyFile()
                .hasSameBinaryContentAs(folder.resolve("plain/devices.jsonl"));
    }

    @Test
    void theFirmwareRepeatsItsTracesThroughPowerCuts(@TempDir Path folder) throws IOException {
        for (long seed : List.of(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L)) {
            Traces.record(folder.resolve("seed-" + seed), () -> Soak.run(seed, null));
        }
        List<List<byte[]>> traces = traces(folder);

        assertThat(traces.stream().mapToInt(TraceTest::play).sum()).isGreaterThan(1_000);
        assertThat(traces.stream()
                        .flatMap(List::stream)
                        .filter(record -> record.length > 40 && record[0] == TraceCodes.LOAD))
                .hasSizeGreaterThan(traces.size());
    }

    @Test
    void aChangedOrMissingRecordIsCaught(@TempDir Path folder) throws IOException {
        Traces.record(folder, () -> Soak.run(3, null));
        List<byte[]> trace = traces(folder).get(0);
        byte[] frame = trace.stream()
                .filter(record -> record.length > 19 && record[0] == TraceCodes.SEND)
                .findFirst()
                .orElseThrow();

        assertThatThrownBy(() -> play(trace.subList(0, trace.size() - 1))).hasMessageContaining("has no more");
        frame[frame.length - 1] ^= 1;
        assertThatThrownBy(() -> play(trace)).hasMessageContaining("differs");
    }

    @Test
    void choicesAreInTheDocumentedOrder() {
        assertThat(List.of(BoardCondition.values())).hasToString("[OK, LOW_BATTERY, OVERRIDE, FAULT]");
        assertThat(List.of(DevicePoint.Role.values())).hasToString("[SENSOR, ACTUATOR, EVENT, SLOT]");
        assertThat(List.of(DevicePoint.Type.values())).hasToString("[NUMBER, BOOLEAN, STRING]");
    }

    private static int play(List<byte[]> trace) {
        Deque<byte[]> left = new ArrayDeque<>(trace);
        TracePlayer player = new TracePlayer(left::poll);
        int turns = 0;
        while (player.playTurn()) {
            turns++;
        }
        return turns;
    }

    private static List<List<byte[]>> traces(Path folder) throws IOException {
        List<List<byte[]>> traces = new ArrayList<>();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                List<byte[]> records = new ArrayList<>();
                for (ByteReader in = new ByteReader(Files.readAllBytes(file)); in.hasMore(); ) {
                    records.add(in.bytes((int) in.fixed(Short.BYTES)));
                }
                traces.add(records);
            }
        }
        return traces;
    }
}
