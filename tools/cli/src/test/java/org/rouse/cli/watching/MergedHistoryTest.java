package org.rouse.cli.watching;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.client.Answer;
import org.rouse.client.Page;

class MergedHistoryTest {
    private static final int DECISIONS = 20_000;
    private static final List<String> BUILDINGS = List.of("a", "b", "c", "d", "e", "idle");

    private final AtomicInteger sent = new AtomicInteger();

    @Test
    void theNewestOfAllBuildingsComeInOrderThoughOneHasMostOfThem() {
        for (int limit : List.of(1, 50, 3_000, 2 * DECISIONS)) {
            assertThat(new MergedHistory(BUILDINGS, limit, this::page).decisions())
                    .isEqualTo(IntStream.rangeClosed(Math.max(1, DECISIONS - limit + 1), DECISIONS)
                            .mapToObj(MergedHistoryTest::decision)
                            .toList());
        }
    }

    @Test
    void farFewerAreFetchedThanTheLimitFromEachBuilding() {
        assertThat(new MergedHistory(BUILDINGS, 1_000, this::page).decisions()).hasSize(1_000);
        assertThat(sent.get()).isLessThan(2_000);
    }

    private Page page(String building, int limit, long before) {
        List<Integer> found = IntStream.iterate(before == 0 ? DECISIONS : (int) before - 1, at -> at > 0, at -> at - 1)
                .filter(at -> home(at).equals(building))
                .limit(Math.min(limit, 1_000))
                .boxed()
                .toList();
        sent.addAndGet(found.size());
        return new Page(
                found.stream().map(MergedHistoryTest::decision).toList(),
                found.isEmpty() ? 0 : found.get(found.size() - 1),
                0);
    }

    private static String home(int second) {
        return BUILDINGS.get(Math.max(0, second % 10 - 5));
    }

    private static Answer decision(int second) {
        String at = Instant.ofEpochSecond(second).toString();
        return new Answer(
                "committed",
                null,
                "r",
                null,
                false,
                false,
                home(second),
                null,
                null,
                null,
                null,
                List.of(),
                false,
                false,
                List.of(),
                0,
                at,
                at,
                List.of(),
                List.of(),
                null,
                null,
                List.of());
    }
}
