package org.rouse.coordinator.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.volumes.LoneStore;
import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.AuditQuery;
import org.rouse.messages.proto.AuditRecord;

class AuditStoreTest {
    private static final long DAY_US = 86_400_000_000L;

    private final LoneStore<AuditRecord> lone = new LoneStore<>(new AuditFormat());

    /** The model is a sorted set. Times repeat and run back, and records come twice, as after a replay or a restore. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void pagesInEitherOrderGiveEachRecordOfTheirTimeOnce(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        TreeSet<AuditRecord> model = new TreeSet<>(AuditFormat.ORDER);
        for (int entry = 0; entry < 400; entry++) {
            int around = entry * 3;
            List<AuditRecord> records = Stream.generate(
                            () -> record(1 + around + random.nextInt(50), "x".repeat(300) + random.nextInt(4)))
                    .limit(random.nextInt(12))
                    .toList();
            model.addAll(records);
            lone.apply(records);
            if (random.nextInt(4) == 0) {
                lone.snapshot();
            }
        }
        assertThat(lone.disk.list()).as("after about 100 snapshots").hasSizeLessThan(20);
        for (int search = 0; search < 10; search++) {
            long sinceUs = random.nextInt(600);
            long untilUs = sinceUs + 1 + random.nextInt(900);
            boolean newestFirst = random.nextBoolean();
            assertThat(all(AuditQuery.newBuilder()
                            .setSinceUs(sinceUs)
                            .setUntilUs(untilUs)
                            .setNewestFirst(newestFirst)
                            .setLimit(20 + random.nextInt(200))))
                    .isEqualTo((newestFirst ? model.descendingSet() : model)
                            .stream()
                                    .filter(record -> record.getAtUs() >= sinceUs && record.getAtUs() < untilUs)
                                    .toList());
        }
    }

    @Test
    void recordsAreKeptForTheirTimeAndGoSoonAfter() {
        lone.store.keepFor(Duration.ofDays(100));
        for (int day = 0; day < 400; day++) {
            lone.clock.advance(DAY_US);
            lone.apply(List.of(record(lone.clock.wallUs(), "ann")));
            lone.snapshot();
            assertThat(all(AuditQuery.newBuilder())).hasSizeBetween(Math.min(day + 1, 100), 125);
        }
    }

    /** With no time between them, the entries come as in a replay. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1_000_000})
    void largeRecordsBetweenTwoSnapshotsStopNoNodeWithASoundDisk(long apartUs) {
        for (int entry = 1; entry <= 200; entry++) {
            lone.apply(List.of(record(entry, "x".repeat(50_000))));
            lone.clock.advance(apartUs);
        }
        lone.clock.advance(1_000_000);
        int inTheHeap = lone.read(all -> all.unwritten().size());
        lone.snapshot();

        assertThat(lone.stops).isEmpty();
        assertThat(inTheHeap).isLessThan(50);
        assertThat(all(AuditQuery.newBuilder())).hasSize(200);
    }

    @Test
    void aReplayKeepsNoMoreRecordsThanTheHeapHolds() {
        List<WeakReference<AuditRecord>> given = new ArrayList<>();
        for (int entry = 1; entry <= 400; entry++) {
            AuditRecord record = record(entry, "x".repeat(50_000));
            given.add(new WeakReference<>(record));
            lone.apply(List.of(record));
        }
        // The JVM skips a collection while another test's thread is in native code that pins an array.
        WeakReference<Object> garbage = new WeakReference<>(new Object());
        while (garbage.get() != null) {
            System.gc();
        }

        long bytes = given.stream()
                .flatMap(kept -> Stream.ofNullable(kept.get()))
                .mapToLong(new AuditFormat()::heapBytes)
                .sum();
        assertThat(bytes).as("the records in the heap").isLessThan(64 << 20);

        List<Long> oldestUs = new ArrayList<>();
        lone.store.read(
                all -> AuditSearch.page(all, AuditQuery.getDefaultInstance()),
                page -> oldestUs.add(Objects.requireNonNull(page).getRecords(0).getAtUs()));
        lone.clock.advance(1_000_000);
        assertThat(oldestUs).as("a read that began before the disk had them").containsExactly(1L);
        assertThat(all(AuditQuery.newBuilder())).hasSize(400);
    }

    @Test
    void aNodeThatCannotWriteItsAuditStops() {
        lone.apply(List.of(record(1, "ann")));
        lone.disk.failNextSync();
        lone.snapshot();
        assertThat(lone.stops).singleElement().asString().contains("the audit cannot be written");
    }

    @Test
    void aMergedPageEndsWhereTheShortestOfItsPagesDoes() {
        AuditPage one =
                AuditPage.newBuilder().addRecords(record(1, "a")).setNextUs(3).build();
        AuditPage other = AuditPage.newBuilder()
                .addRecords(record(1, "a"))
                .addRecords(record(2, "b"))
                .addRecords(record(3, "b"))
                .build();
        assertThat(AuditSearch.merged(List.of(one, other), 10, false))
                .isEqualTo(one.toBuilder().addRecords(record(2, "b")).build());
    }

    private List<AuditRecord> all(AuditQuery.Builder query) {
        List<AuditRecord> found = new ArrayList<>();
        for (long nextUs = -1; nextUs != 0; ) {
            AuditPage own = lone.read(audit -> AuditSearch.page(audit, query.build()));
            AuditPage page = AuditSearch.merged(List.of(own), 100, query.getNewestFirst());
            found.addAll(page.getRecordsList());
            nextUs = page.getNextUs();
            if (query.getNewestFirst()) {
                query.setUntilUs(nextUs);
            } else {
                query.setSinceUs(nextUs);
            }
        }
        return found;
    }

    private static AuditRecord record(long atUs, String by) {
        return AuditRecord.newBuilder()
                .setAtUs(atUs)
                .setAction(Action.newBuilder().setBy(by))
                .build();
    }
}
