package org.rouse.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class RecordTest {
    private static final Tuple TUPLE =
            Tuple.of(Value.of("a \"b\"\n"), Value.of(new BigDecimal("0.100000000000000001")));
    private static final RecordLine.Run RUN = new RecordLine.Run("run", "textbook", 7, 1_000_000, 9_000_000);

    @Test
    void aFactThatEveryReplicaWritesIsKeptOnceWithItsEarliestTime() {
        RunRecord record = RecordMerge.merge(List.of(
                List.of(commit(1_002_000), commit(5_000_000), new RecordLine.Numbered("b.1.1", "d", 4)),
                List.of(new RecordLine.Clock(-500, 30), commit(1_001_500), new RecordLine.Numbered("b.1.1", "d", 4)),
                List.of(DeviceLine.lock(1_000_700, "d", 4), RUN)));

        assertThat(record.transactions()).extracting(Attempt::decidedUs).containsExactly(1000L);
        assertThat(record.devices())
                .containsExactly(DeviceLine.lock(700, "d", 4).joined(0, "b.1.1"));
        assertThat(record.uncertaintyUs()).isEqualTo(60);
        assertThat(record.extras()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"ok, out-of-service", "out-of-service, ok"})
    void aHealthThatEndsAndReturnsInOneInstantHasTheLastWord(String lasting, String brief) {
        List<RecordLine> replica = Stream.of(lasting, brief, brief, lasting)
                .<RecordLine>map(state -> new RecordLine.Health(2_000_000, "d", state, false))
                .toList();

        RunRecord record = RecordMerge.merge(List.of(replica, replica, List.of(RUN)));

        assertThat(record.extras(RecordLine.Health.class))
                .extracting(RecordLine.Health::state)
                .containsExactly(brief, lasting);
    }

    @Test
    void oneNumberForTwoTransactionsIsADisagreement() {
        RunRecord record = RecordMerge.merge(List.of(
                List.of(new RecordLine.Numbered("b.1.1", "d", 4), new RecordLine.Numbered("b.2.1", "d", 4), RUN)));

        assertThat(record.extras(RecordLine.Disagreement.class)).hasSize(1);
    }

    @Test
    void aClockThatStepsBackDoesNotReorderADevicesLines() {
        RunRecord record =
                RecordMerge.merge(List.of(List.of(DeviceLine.lock(50, "d", 1), DeviceLine.unlock(40, "d", 1), RUN)));

        assertThat(record.devices())
                .extracting(DeviceLine::event)
                .containsExactly(DeviceLine.Event.LOCK, DeviceLine.Event.UNLOCK);
    }

    @Test
    void everyKindOfLineSurvivesPartsAndMergedFiles(@TempDir Path folder) {
        List<RecordLine> lines = List.of(
                new RecordLine.Clock(0, 5),
                DeviceLine.sample(999_999, "d", 3, TUPLE),
                DeviceLine.publish(1_000_001, "d", 3, TUPLE, -(1L << 41)),
                DeviceLine.act(1_000_002, "d", 4, TUPLE, 1024),
                DeviceLine.restore(1_000_003, "d", 9, List.of(new Entry(0, TUPLE))),
                new RecordLine.Numbered("b.1.1", "d", 4),
                commit(2_000_000),
                doubtful("b.1.2", Outcome.COMMITTED, new Attempt.Doubt(true, false, List.of("d", "e"))),
                doubtful("b.1.3", Outcome.ABORTED, new Attempt.Doubt(false, true, List.of("d"))),
                new ClientAnswer("k", 1, 2, Outcome.REFUSED, "overload", null),
                new RecordLine.Bag("b/x", List.of(TUPLE, Tuple.of(Value.of(true)))),
                new Energy(2_000_000, "d", 1, 6, 518_400, 1, 2, 3, 0.5, 96, 0, 0),
                new Energy(9_000_000, "d", 2.5, 15, 518_400, 1, 2, 3, 0.5, 96, 0, 0),
                new FaultLine(3_000_000, true, "kill", FaultLine.Target.GATEWAY, "g"),
                new RecordLine.ShownApplied(4_000_000, "b.1.1", "d"),
                new RecordLine.ShownSample(4_000_000, "d", -3),
                new RecordLine.TimerLag(250, 12),
                RUN);
        write(folder, lines);

        RunRecord merged = RecordFolder.mergeParts(folder);
        RecordFolder.write(merged, folder);

        assertThat(merged).isEqualTo(RecordMerge.merge(List.of(lines)));
        assertThat(RecordFolder.read(folder)).isEqualTo(merged);
    }

    @Test
    void aTornLastLineIsDroppedButABadLineElsewhereIsNamed(@TempDir Path folder) throws IOException {
        write(folder, List.of(commit(2_000_000)));
        Path first = folder.resolve("parts/node.1.jsonl");
        Files.writeString(first, "{\"line\":\"attem", StandardOpenOption.APPEND);
        write(folder, List.of(RUN));

        assertThat(RecordFolder.mergeParts(folder).transactions()).hasSize(1);

        Files.writeString(first, "\n", StandardOpenOption.APPEND);
        assertThatThrownBy(() -> RecordFolder.mergeParts(folder))
                .isInstanceOf(BadRecordException.class)
                .hasMessageContaining("node.1.jsonl:2: not JSON");
    }

    @Test
    void anUnfinishedRunAndANewerFormatAreRefused(@TempDir Path folder) throws IOException {
        write(folder, List.of(commit(2_000_000)));
        Files.writeString(folder.resolve("run.json"), "{\"format\":2}\n");

        assertThatThrownBy(() -> RecordFolder.mergeParts(folder)).hasMessageContaining("did not finish");
        assertThatThrownBy(() -> RecordFolder.read(folder)).hasMessageContaining("format 2");
    }

    private static void write(Path folder, List<RecordLine> lines) {
        try (Recorder recorder = FileRecorder.open(folder, "node")) {
            lines.forEach(recorder::write);
        }
    }

    private static Attempt doubtful(String txn, Outcome outcome, Attempt.Doubt doubt) {
        return new Attempt(txn, "purge", null, 3_000_000, 3_000_000, outcome, null, null, List.of(), null, doubt, 1500);
    }

    private static Attempt commit(long decidedUs) {
        List<RecordedOp> ops = List.of(new RecordedOp(RecordedOp.Verb.RD, "d", TUPLE, -3, "(_, > 0)", 4));
        return new Attempt("b.1.1", "purge", null, 1_000_000, decidedUs, Outcome.COMMITTED, null, null, ops);
    }
}
