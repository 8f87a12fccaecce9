package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.recovery.BackupReader;
import org.rouse.coordinator.recovery.BackupWriter;
import org.rouse.coordinator.recovery.Backups;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.EntryData;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.StorePage;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class MendingTest {
    @TempDir
    @SuppressWarnings("NullAway.Init")
    private Path folder;

    @Test
    void aRestoreMovesNothingAndShowsTheDifferencesUntilItIsResumed() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.sample("b1/co2", "ppm", 1200);
        shop.commit("put b1/lamp (\"on\", 1); put b1/notes (1)");
        byte[] backup = shop.backUp();
        shop.commit("put b1/lamp (\"on\", 2); put b2/valve (\"open\", 7); put b1/notes (2)");
        shop.pass(10);
        List<String> before = shop.moves();

        shop.restore(backup);
        shop.sample("b1/co2", "ppm", 1300);
        assertThat(shop.findings()).containsExactly("b1/lamp DIFFERS on 1", "b2/valve DIFFERS open 0");
        assertThat(shop.submit("put b1/notes (3)").getUnavailable()).contains("paused");
        shop.restartLeaderOf("b1");
        assertThat(shop.alarms("b1")).contains("paused");
        assertThat(shop.moves()).isEqualTo(before);

        shop.resume();
        assertThat(shop.moves().subList(before.size(), shop.moves().size()))
                .containsExactlyInAnyOrder("b1/lamp 1", "b2/valve 0");
        assertThat(shop.tuples("b1/notes")).containsExactly("(1)");
        assertThat(shop.tuples("b1/purges")).as("the match had fired").hasSize(1);
        assertThat(shop.tuples("b1/co2")).containsExactly("(\"ppm\", 1300)");
        shop.assertServes();
    }

    @Test
    void oneBackupIsRestoredTwiceIntoEmptyClustersWithoutRepeatingANumber() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.replace("b1/lamp");
        shop.commit("put b1/lamp (\"on\", 1); put b2/notes (1)");
        byte[] backup = shop.backUp();
        for (int loss = 0; loss < 2; loss++) {
            shop.wipe("b1/fan");
            shop.wipe("b1/fan");
            shop.commit("put b1/lamp (\"on\", 5); put b1/fan (\"speed\", 5)");
            shop.loseCoordinators(Action.WIPE);

            shop.restore(backup);
            assertThat(shop.findings()).containsExactlyInAnyOrder("b1/lamp DIFFERS on 1", "b1/fan DIFFERS speed 0");
            shop.resume();
            assertThat(shop.tuples("b2/notes")).containsExactly("(1)");
            shop.assertServes();
        }
        shop.assertNothingRepeated();
    }

    @Test
    void onlyAClusterThatReplacesALostOneSaysThatItsHistoryIsNotWhole() throws IOException {
        Recall all = Recall.newBuilder().setLimit(100).build();
        Workshop shop = new Workshop(folder);
        byte[] backup = shop.backUp();
        shop.restore(backup);
        assertThat(shop.await(shop.node().actions(all)).getForgottenUs()).isZero();

        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);
        assertThat(shop.await(shop.node().actions(all)).getForgottenUs()).isPositive();
    }

    @Test
    void aClusterThatReplacesALostOneHasNoEarlierSiteToRollBackTo() throws IOException {
        Workshop shop = new Workshop(folder);
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);

        assertThat(shop.await(shop.node().versions())).hasSize(2);
        assertThatThrownBy(() -> shop.await(shop.node().source(1))).hasMessageContaining("version 1 is the empty site");
    }

    @Test
    void aShardThatHaltedOnOldDisksGoesOnInANewEpoch() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.campus.copyDisks();
        shop.commit("put b1/lamp (\"on\", 3)");
        List.of("b1/co2", "b1/fan", "b1/door").forEach(shop::wipe);
        shop.loseCoordinators(Action.ROLLBACK);
        for (String device : List.of("b1/co2", "b1/fan", "b1/door")) {
            shop.campus.fault(Target.DEVICE, device, Action.KILL, true);
            shop.campus.fault(Target.DEVICE, device, Action.KILL, false);
        }
        shop.pass(30);
        assertThat(shop.alarms("b1")).contains("halted");

        shop.await(shop.repairs().pause(List.of("b1", "b2"), "ann", "old disks"));
        assertThat(shop.findings()).containsExactly("b1/lamp DIFFERS on 0");
        assertThatThrownBy(() -> shop.await(shop.repairs().resume("b1", 1, "admin")))
                .hasMessageContaining("paused again");
        shop.resume();

        assertThat(shop.alarms("b1")).isEmpty();
        shop.assertServes();
    }

    @Test
    void aComparisonNamesTheDevicesThatCannotAnswer() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a test"));
        shop.campus.fault(Target.DEVICE, "b1/lamp", Action.KILL, true);
        shop.wipe("b1/fan");

        assertThat(shop.findings())
                .hasSize(2)
                .contains("b1/lamp UNHEARD")
                .anyMatch(found -> found.startsWith("b1/fan"));
        shop.commit("put b2/notes (1)");
    }

    @Test
    void aBackupWhoseCutAnotherHasTakenOverIsThrownAway() throws IOException {
        Workshop shop = new Workshop(folder);
        Backups backups = new Backups(shop.node());
        var first = backups.take(0, page -> CompletableFuture.completedFuture(null));
        var second = backups.take(0, page -> CompletableFuture.completedFuture(null));

        assertThatThrownBy(() -> shop.await(first)).hasMessageContaining("disturbed the backup of b");
        assertThat(shop.await(second).getBuildingsCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource(names = {"NORMAL", "SAFETY"})
    void everyBackupSucceedsAndIsWholeWhileTuplesMoveBetweenBuildings(Urgency urgency) throws IOException {
        Workshop shop = new Workshop(folder);
        int[] moved = new int[1];
        for (int tuple = 0; tuple < 4; tuple++) {
            shop.commit("put b1/notes (" + tuple + ")");
            for (String lines : List.of(
                    "get b1/notes (%d); put b2/notes (%<d)",
                    "put b1/notes (%d); get b2/notes (%<d)",
                    "get b2/notes (%d); put b1/lamp (\"on\", 1); then; put b1/notes (%<d)")) {
                shop.keepSubmitting(lines.formatted(tuple), urgency, reply -> {
                    moved[0] += reply.getAnswer().getDecision().getOutcome() == Outcome.COMMITTED ? 1 : 0;
                });
            }
        }
        for (int taken = 0; taken < 60; taken++) {
            shop.passMs(7);
            byte[] backup = shop.backUp(slowTo(taken % 2 == 0 ? "b1" : "b2", shop));

            assertThat(Stream.of("b1/notes", "b2/notes").flatMap(bag -> entries(backup, bag).stream()))
                    .map(entry -> Protos.tuple(entry.getTuple()).toString())
                    .containsExactlyInAnyOrder("(0)", "(1)", "(2)", "(3)");
        }
        assertThat(moved[0]).isGreaterThan(100);
    }

    /** The buildings get each order far enough apart for many commits to come between. */
    private static Coordinator slowTo(String building, Workshop shop) {
        return (Coordinator) Proxy.newProxyInstance(
                Coordinator.class.getClassLoader(), new Class<?>[] {Coordinator.class}, (proxy, method, arguments) -> {
                    if (!method.getName().equals("request") || !arguments[0].equals(building)) {
                        return method.invoke(shop.node(), arguments);
                    }
                    @SuppressWarnings("unchecked")
                    Consumer<ShardReply> reply = (Consumer<ShardReply>) arguments[2];
                    shop.clock.after(50_000, () -> shop.node().request(building, (ShardRequest) arguments[1], reply));
                    return null;
                });
    }

    @Test
    void whatACommitStillOwesAfterThenIsInTheBackupOnce() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.submit("put b1/fan (\"speed\", 3); then; put b1/lamp (\"on\", 4); put b2/notes (1)");
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.JAM, true);
        shop.pass(2);
        byte[] backup = shop.backUp();
        assertThat(shop.tuples("b2/notes")).isEmpty();

        shop.restore(backup);
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.JAM, false);
        assertThat(shop.tuples("b2/notes")).isEmpty();
        shop.resume();

        assertThat(shop.tuples("b2/notes")).containsExactly("(1)");
        assertThat(shop.moves()).containsOnlyOnce("b1/lamp 4");
    }

    @Test
    void aStoreOfManyPagesIsRestoredThroughAFailoverAndSavedAgainInItsOrder() throws IOException {
        Workshop shop = new Workshop(folder);
        byte[] large = withManyNotes(shop.backUp());
        shop.restore(large, piece -> {
            if (piece.getPage().getNumber() == 3) {
                shop.pauseLeaderOf("b2");
            }
        });
        shop.resume();

        byte[] again = shop.backUp();
        assertThat(pages(again)).hasSizeGreaterThan(10);
        assertThat(entries(again, "b2/notes")).hasSize(150_000).isEqualTo(entries(large, "b2/notes"));
        shop.commit("put b1/notes (0); put b2/notes (0)");
    }

    @Test
    void aRestoreThatStopsHalfwayCannotBeResumedOrSavedUntilItHasBeenRunAgain() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.commit("put b2/notes (7)");
        byte[] small = shop.backUp();
        assertThatThrownBy(() -> shop.restore(withManyNotes(small), piece -> {
                    if (piece.getPage().getNumber() == 3) {
                        throw new IllegalStateException("the node died");
                    }
                }))
                .hasMessageContaining("the node died");

        int epoch = requireNonNull(shop.await(shop.repairs().pause(List.of("b2"), "ann", "again"))
                        .get("b2"))
                .getPause()
                .getEpoch();
        assertThatThrownBy(() -> shop.await(shop.repairs().resume("b2", epoch, "admin")))
                .hasMessageContaining("only a part");
        assertThatThrownBy(shop::backUp).hasMessageContaining("only a part");

        shop.restore(small);
        shop.resume();
        assertThat(shop.tuples("b2/notes")).containsExactly("(7)");
    }

    @Test
    void aDamagedOrForeignFileIsRefused() throws IOException {
        byte[] file = new Workshop(folder).backUp();
        byte[] flipped = file.clone();
        flipped[file.length - 6] ^= 1;
        for (byte[] bad : List.of(new byte[0], Arrays.copyOf(file, file.length - 1), flipped)) {
            assertThatThrownBy(reader(bad)::checkWhole).hasMessageContaining("damaged");
        }

        ByteArrayOutputStream later = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(later)) {
            out.write(new byte[] {0, 0, 0, 99});
        }
        assertThatThrownBy(reader(later.toByteArray())::checkWhole).hasMessageContaining("format 99");
        Backup rest = reader(file).checkWhole();
        assertThatThrownBy(() ->
                        write(pages(file), rest.toBuilder().removeBuildings(1).build()))
                .hasMessageContaining("buildings");
        assertThatThrownBy(() -> write(pages(file).subList(0, 1), rest)).hasMessageContaining("lacks pages");
    }

    @Test
    void aReplacedUnitIsShutOutAndTheNewOneIsRestoredWithoutItsMomentaryCommand() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.commit("put b1/door (\"release\", 1); put b1/door (\"mode\", 4)");
        shop.pass(5);
        shop.await(shop.repairs().replace("b1/door", 2, "ann"));
        int movesBefore = shop.moves().size();
        shop.wipe("b1/door");
        assertThat(shop.submit("put b1/door (\"mode\", 9)")
                        .getAnswer()
                        .getDecision()
                        .getOutcome())
                .as("the old unit neither joins nor votes")
                .isEqualTo(Outcome.ABORTED);

        shop.campus.fitUnit("b1/door", 2);
        shop.pass(30);
        assertThat(shop.moves().subList(movesBefore, shop.moves().size())).containsExactly("b1/door 4");
        assertThat(shop.tuples("b1/door")).containsExactlyInAnyOrder("(\"release\", 0)", "(\"mode\", 4)");

        shop.await(shop.campus.apply(shop.files()));
        assertThat(shop.await(shop.repairs().unit("b1/door"))).isEqualTo(2);
        shop.replace("b1/door");
        movesBefore = shop.moves().size();
        shop.commit("put b1/door (\"mode\", 6)");
        shop.pass(5);
        assertThat(shop.moves().subList(movesBefore, shop.moves().size()))
                .as("unit 2 still runs, and does not obey")
                .containsExactly("b1/door 6");
        assertThatThrownBy(() -> shop.await(shop.repairs().replace("b1/door", 2, "ann")))
                .hasMessageContaining("never comes back");
    }

    @Test
    void aWipedDeviceIsNotGivenAMomentaryCommandAgain() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.commit("put b1/door (\"release\", 1); put b1/door (\"mode\", 4)");
        shop.pass(5);
        int movesBefore = shop.moves().size();
        shop.wipe("b1/door");

        assertThat(shop.moves().subList(movesBefore, shop.moves().size())).containsExactly("b1/door 0");
        assertThat(shop.tuples("b1/door")).containsExactlyInAnyOrder("(\"release\", 0)", "(\"mode\", 4)");
    }

    private static BackupReader reader(byte[] file) {
        return new BackupReader(new ByteArrayInputStream(file));
    }

    private static List<StorePage> pages(byte[] file) {
        return Stream.generate(reader(file)::next)
                .takeWhile(BackupPiece::hasPage)
                .map(BackupPiece::getPage)
                .toList();
    }

    private static List<EntryData> entries(byte[] file, String name) {
        return pages(file).stream()
                .flatMap(page -> page.getBagsList().stream())
                .filter(bag -> bag.getName().equals(name))
                .flatMap(bag -> bag.getEntriesList().stream())
                .toList();
    }

    private static byte[] write(List<StorePage> pages, Backup rest) {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        try (BackupWriter writer = new BackupWriter(file)) {
            pages.forEach(writer::add);
            writer.finish(rest);
        }
        return file.toByteArray();
    }

    /** The same backup with fifteen more pages for b2, of 10,000 notes each, whose ids fall. */
    private static byte[] withManyNotes(byte[] file) {
        List<StorePage> pages = new ArrayList<>(pages(file));
        for (int number = 1; number <= 15; number++) {
            StorePage.Bag.Builder notes = StorePage.Bag.newBuilder().setName("b2/notes");
            for (long id = -10_000L * number; notes.getEntriesCount() < 10_000; id--) {
                notes.addEntries(Protos.data(new Entry(id, Tuple.of(Value.of(id)))));
            }
            pages.add(StorePage.newBuilder()
                    .setBuilding("b2")
                    .setNumber(number)
                    .addBags(notes)
                    .build());
        }
        Backup.Builder rest = reader(file).checkWhole().toBuilder();
        rest.getBuildingsBuilder(1).setPages(16);
        return write(pages, rest.build());
    }
}
