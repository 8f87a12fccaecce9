package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.recovery.BackupReader;
import org.rouse.coordinator.recovery.ReplicaSpread;
import org.rouse.messages.Protos;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.KeyAnswer;
import org.rouse.messages.proto.StorePage;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.site.SiteMistakes;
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
    void aShortPieceOfManyObjectsIsRefused() throws IOException {
        assertRefused(List.of(page(
                StorePage.newBuilder().addAllAnswers(Collections.nCopies(100_000, KeyAnswer.getDefaultInstance())))));
    }

    @Test
    void smallPagesThatNoShardCouldHoldTogetherAreRefused() throws IOException {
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
    void pagesOfEverMoreBuildingsAreRefused() throws IOException {
        assertRefused(IntStream.range(0, 20_000)
                .mapToObj(number -> page(StorePage.newBuilder().setBuilding("b" + number)))
                .toList());
    }

    @Test
    void aSiteThatCouldNotBeLoadedIsRefused() throws IOException {
        assertRefused(List.of(rest("rules/long.rules", "# a note\n".repeat(50_000))));
    }

    @Test
    void aBackupThatFitsIsRead() throws IOException {
        TestOperator site = new TestOperator(1, 1, 3);
        site.commit(1, "b1", "saved");

        assertThat(read(site.backUp(1)).checkWhole().getBuildingsList()).hasSize(3);
    }

    @Test
    void aBackupWhoseSiteIsAsLargeAsTheHeapAllowsIsRead() throws IOException {
        StringBuilder devices = new StringBuilder("device,gateway,wake_period_s,on_demand\n");
        StringBuilder points = new StringBuilder("device,point,role,type,initial\n");
        Map<String, String> files = Map.of();
        for (int device = 0; ; device += 10) {
            for (int each = device; each < device + 10; each++) {
                devices.append("b1/d%d,b1/g%d,5,yes\n".formatted(each, each / 100));
                for (int point = 0; point < 16; point++) {
                    points.append("b1/d%d,p%d,actuator,number,0\n".formatted(each, point));
                }
            }
            Map<String, String> larger = Map.of(
                    SiteFiles.GATEWAYS,
                    IntStream.rangeClosed(0, device / 100)
                            .mapToObj(cell -> "b1/g" + cell + ",\n")
                            .collect(Collectors.joining("", "gateway,backup\n", "")),
                    SiteFiles.DEVICES,
                    devices.toString(),
                    SiteFiles.POINTS,
                    points.toString());
            if (!isAdmitted(larger)) {
                break;
            }
            files = larger;
        }
        TestOperator site = new TestOperator(1, 1, 1);
        site.apply(1, SiteFiles.of(files));
        site.waitS(5);

        assertThat(read(site.backUp(1)).checkWhole().getBuildings(0).getDevicesCount())
                .isGreaterThan(300);
    }

    @Test
    void buildingsThatEachFitButNotTogetherAreRefused() throws IOException {
        assertThat(read(withTenMegabytesEach(1)).checkWhole().getBuildingsList())
                .hasSize(1);

        assertRefused(withTenMegabytesEach(3));
    }

    @Test
    void buildingsThatFitTheirOwnCoordinatorsAreTaken() throws IOException {
        List<BackupPiece> backup = withTenMegabytesEach(3);
        Map<String, List<String>> apart = Map.of("b1", List.of("c1"), "b2", List.of("c2"), "b3", List.of("c3"));
        Map<String, List<String>> sharing =
                Map.of("b1", List.of("c1"), "b2", List.of("c1", "c2"), "b3", List.of("c1", "c3"));

        assertThat(read(backup).checkWhole(new ReplicaSpread(apart, 1)).getBuildingsList())
                .hasSize(3);
        assertThat(read(backup).checkWhole(new ReplicaSpread(Map.of(), 1 / 3.0)).getBuildingsList())
                .hasSize(3);
        assertThatThrownBy(() -> read(backup).checkWhole(new ReplicaSpread(sharing, 0)))
                .hasMessageContaining("too large");
    }

    /** The backup of a lone coordinator, with tuples added that take that much heap. */
    private static List<BackupPiece> withTenMegabytesEach(int buildings) {
        List<BackupPiece> pieces = new ArrayList<>(new TestOperator(1, 1, buildings).backUp(1));
        Backup.Builder rest = pieces.remove(pieces.size() - 1).getRest().toBuilder();
        Tuple note = Tuple.of(Value.of("x".repeat(200)));
        long id = 0;
        for (BuildingImage.Builder image : rest.getBuildingsBuilderList()) {
            for (long bytes = 0; bytes < 10 << 20; bytes += 500L * note.heapBytes()) {
                StorePage.Bag.Builder bag = StorePage.Bag.newBuilder().setName(image.getBuilding() + "/notes");
                for (int count = 0; count < 500; count++) {
                    bag.addEntries(Protos.data(new Entry(++id, note)));
                }
                pieces.add(page(StorePage.newBuilder()
                        .setBuilding(image.getBuilding())
                        .setNumber(image.getPages())
                        .addBags(bag)));
                image.setPages(image.getPages() + 1);
            }
        }
        pieces.add(BackupPiece.newBuilder().setRest(rest).build());
        return pieces;
    }

    private static boolean isAdmitted(Map<String, String> files) {
        try {
            return !SiteLoader.loadWithin(SiteFiles.of(files), HEAP_BYTES)
                    .devices()
                    .isEmpty();
        } catch (SiteMistakes refused) {
            assertThat(refused).hasMessageContaining("too large");
            return false;
        }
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
