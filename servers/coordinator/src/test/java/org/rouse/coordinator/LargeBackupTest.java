package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.mending.BackupReader;
import org.rouse.messages.Protos;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.KeyAnswer;
import org.rouse.messages.proto.StorePage;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** A backup that would exhaust a coordinator's heap is refused before it has taken the room. */
class LargeBackupTest {
    private static final long HEAP_BYTES = 16 << 20;

    @Test
    void aLongPieceIsRefused() throws IOException {
        assertRefused(List.of(rest("rules/long.rules", "#".repeat(2 << 20))));
    }

    @Test
    void soIsAShortOneOfManyObjects() throws IOException {
        assertRefused(List.of(page(
                StorePage.newBuilder().addAllAnswers(Collections.nCopies(100_000, KeyAnswer.getDefaultInstance())))));
    }

    @Test
    void soAreSmallPagesThatNoShardCouldHoldTogether() throws IOException {
        StorePage.Bag bag = StorePage.Bag.newBuilder()
                .setName("b1/notes")
                .addAllEntries(Collections.nCopies(1_000, Protos.data(new Entry(1, Tuple.of(Value.of(1))))))
                .build();

        assertRefused(IntStream.range(0, 120)
                .mapToObj(number -> page(StorePage.newBuilder()
                        .setBuilding("b1")
                        .setNumber(number)
                        .addBags(bag)))
                .toList());
    }

    @Test
    void soArePagesOfEverMoreBuildings() throws IOException {
        assertRefused(IntStream.range(0, 20_000)
                .mapToObj(number -> page(StorePage.newBuilder().setBuilding("b" + number)))
                .toList());
    }

    @Test
    void soIsASiteThatCouldNotBeLoaded() throws IOException {
        assertRefused(List.of(rest("rules/long.rules", "# a note\n".repeat(50_000))));
    }

    @Test
    void aBackupThatFitsIsRead() throws IOException {
        TestOperator site = new TestOperator(1, 1, 3);
        site.commit(1, "b1", "saved");

        assertThat(read(site.backUp(1)).checkWhole().getBuildingsList()).hasSize(3);
    }

    private static BackupPiece page(StorePage.Builder page) {
        return BackupPiece.newBuilder().setPage(page).build();
    }

    private static BackupPiece rest(String file, String text) {
        return BackupPiece.newBuilder()
                .setRest(Backup.newBuilder().putFiles(file, text))
                .build();
    }

    private static void assertRefused(List<BackupPiece> pieces) throws IOException {
        assertThatThrownBy(read(pieces)::checkWhole)
                .isInstanceOf(MistakeException.class)
                .hasMessageContaining("too large for a coordinator's heap of 16 MiB");
    }

    private static BackupReader read(List<BackupPiece> pieces) throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(new GZIPOutputStream(file))) {
            out.writeInt(Release.NEWEST_VERSION);
            for (BackupPiece piece : pieces) {
                piece.writeDelimitedTo(out);
            }
        }
        return new BackupReader(new ByteArrayInputStream(file.toByteArray()), HEAP_BYTES);
    }
}
