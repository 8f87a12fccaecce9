package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.platform.VirtualClock;
import org.rouse.replication.MachineImage;
import org.rouse.replication.disk.simulated.SimulatedDisk;
import org.rouse.replication.proto.SnapshotHeader;
import org.rouse.replication.proto.Standing;
import org.rouse.replication.store.FatalErrorHandler;
import org.rouse.replication.store.GroupStore;
import org.rouse.replication.store.NodeLog;
import org.rouse.replication.store.Snapshot;
import org.rouse.shard.proto.Decided;

class KeyBookTest {
    private static final long MINUTE_US = 60_000_000;
    private static final int PAGE_BYTES = 2_000;

    @Test
    void answersSurviveASnapshotAndAreKeptForTenMinutes() {
        KeyBook book = new KeyBook(PAGE_BYTES);
        for (int minute = 0; minute <= 30; minute++) {
            for (int index = 0; index < 3_000; index++) {
                book.add(answer(minute + "-" + index), minute * MINUTE_US);
            }
            book.forgetOld(minute * MINUTE_US);
            book = minute % 7 == 0 ? restored(book.image()) : book;
        }

        for (int minute = 20; minute <= 30; minute++) {
            for (int index = 0; index < 3_000; index++) {
                assertThat(book.find(minute + "-" + index)).isEqualTo(answer(minute + "-" + index));
            }
        }
        assertThat(book.find("10-0")).isNull();
        assertThat(book.find("never")).isNull();
    }

    @Test
    void aReplicaFromASnapshotForgetsAKeyAtTheSameMomentAsOneFromTheLog() {
        KeyBook replayed = new KeyBook(PAGE_BYTES);
        replayed.add(answer("nightly"), 0);
        KeyBook restored = restored(replayed.image());

        for (int minute = 1; minute <= 20; minute++) {
            for (KeyBook book : List.of(replayed, restored)) {
                book.add(answer("other-" + minute), minute * MINUTE_US);
                book.forgetOld(minute * MINUTE_US);
                assertThat(book.find("nightly")).isEqualTo(minute <= 11 ? answer("nightly") : null);
            }
        }
    }

    /** Release 0.2.0 could log a key again while some replicas still had its first answer. */
    @Test
    void aKeyThatWasUsedAgainHasItsNewestAnswer() {
        KeyBook book = new KeyBook(PAGE_BYTES);
        for (int use = 0; use < 100; use++) {
            Decided newest = answer("nightly").toBuilder().setLinesHash(use).build();
            book.add(newest, use);
            assertThat(book.find("nightly")).isEqualTo(newest);
        }
    }

    /** The model is a map of every key's newest answer and its time. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void throughSnapshotsPowerCutsAndGoingBackTheBookAgreesWithAMap(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        VirtualClock clock = new VirtualClock(0);
        SimulatedDisk disk = new SimulatedDisk(clock, random);
        GroupStore store = store(disk, clock);
        store.open();
        KeyBook book = new KeyBook(PAGE_BYTES);
        Map<String, Map.Entry<Long, Decided>> model = new HashMap<>();
        Map<String, Map.Entry<Long, Decided>> savedModel = Map.of();
        MachineImage saved = book.image();
        long nowUs = 0;
        int fromDisk = 0;
        for (int step = 0; step < 20_000; step++) {
            String key = "key-" + random.nextInt(random.nextBoolean() ? 50 : 5_000);
            int draw = random.nextInt(1_000);
            if (draw < 400) {
                Decided answer = answer(key).toBuilder().setLinesHash(step).build();
                book.add(answer, nowUs);
                model.put(key, Map.entry(nowUs, answer));
            } else if (draw < 500) {
                nowUs += random.nextLong(random.nextInt(300) == 0 ? 20 * MINUTE_US : MINUTE_US / 10);
            } else if (draw < 510) {
                saved = book.image();
                savedModel = Map.copyOf(model);
                save(store, saved);
                clock.advance(MINUTE_US);
            } else if (draw < 514) {
                if (random.nextBoolean()) {
                    disk.crash();
                    store = store(disk, clock);
                    Snapshot read = store.open().snapshot();
                    saved = read == null ? saved : new MachineImage(read.chunks(), read.files());
                    book = new KeyBook(PAGE_BYTES);
                }
                book.restore(saved);
                model = new HashMap<>(savedModel);
            }
            book.forgetOld(nowUs);
            long oldestUs = nowUs - KeyBook.KEPT_US;
            Map.Entry<Long, Decided> expected = model.get(key);
            fromDisk += book.search(key, 0).readsDisk() ? 1 : 0;
            assertThat(book.find(key))
                    .as("step %d", step)
                    .isEqualTo(expected == null || expected.getKey() < oldestUs ? null : expected.getValue());
            if (step % 1_000 == 0) {
                model.values().removeIf(answer -> answer.getKey() < oldestUs);
                KeyBook copy = restored(book.image());
                copy.forgetOld(nowUs);
                assertThat(Set.copyOf(book.answers()))
                        .isEqualTo(Set.copyOf(copy.answers()))
                        .isEqualTo(
                                model.values().stream().map(Map.Entry::getValue).collect(Collectors.toSet()));
            }
        }
        assertThat(fromDisk).isGreaterThan(500);
    }

    @Test
    void answersLeaveTheHeapWithTheNextSnapshot() {
        VirtualClock clock = new VirtualClock(0);
        GroupStore store = store(new SimulatedDisk(clock, new SplittableRandom(1)), clock);
        store.open();
        KeyBook book = new KeyBook(PAGE_BYTES);
        for (int index = 0; index < 10_000; index++) {
            book.add(answer("key-" + index), 0);
        }
        assertThat(book.heapBytes()).isGreaterThan(book.bytes());

        save(store, book.image());
        clock.advance(MINUTE_US);

        assertThat(book.heapBytes()).isLessThan(15 * 10_000);
    }

    @Test
    void keysThatTheIndexCannotTellApartHaveTheirOwnAnswers() {
        assertThat(KeyIndex.shorten(Hashes.of("twin-33680"))).isEqualTo(KeyIndex.shorten(Hashes.of("twin-182242")));
        KeyBook book = new KeyBook(PAGE_BYTES);
        book.add(answer("twin-33680"), 0);
        KeyBook.Search vain = book.search("twin-182242", 0);
        book.add(answer("twin-182242"), 0);

        assertThat(vain.answer()).isNull();
        assertThat(book.search("twin-182242", vain.end()).answer()).isEqualTo(answer("twin-182242"));
        assertThat(book.find("twin-33680")).isEqualTo(answer("twin-33680"));
    }

    private static GroupStore store(SimulatedDisk disk, VirtualClock clock) {
        NodeLog log = new NodeLog(disk, new FatalErrorHandler(Assertions::fail), 1 << 20);
        return new GroupStore("a", log, clock::execute, clock::nowUs, List::of);
    }

    private static void save(GroupStore store, MachineImage image) {
        Snapshot snapshot = Snapshot.of(SnapshotHeader.newBuilder(), image.chunks(), image.files(), 512);
        store.save(snapshot, file -> store.replace(Standing.getDefaultInstance(), snapshot, file));
    }

    private static KeyBook restored(MachineImage image) {
        KeyBook book = new KeyBook(PAGE_BYTES);
        book.restore(image);
        return book;
    }

    private static Decided answer(String key) {
        return Decided.newBuilder()
                .setLinesHash(key.hashCode())
                .setDecision(Decision.newBuilder().setKey(key).setDetail("x".repeat(100)))
                .build();
    }
}
