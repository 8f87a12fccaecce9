package org.rouse.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients count in two buildings, half of them in the other order, so each pair waits for each other until one gives way. */
class CrossedCountersTest {
    private static final int PAIRS = 10;

    @TempDir
    private Path folder;

    @Test
    void transactionsOnCrossedCountersAllCommitThoughEveryDiskIsSlow() throws IOException {
        Ward ward = new Ward(
                folder,
                "bag b1/count holds (0)\nbag b2/count holds (0)\n",
                "",
                "duration: 40s\nfaults: [{at: 0s, do: slow-disk, target: coordinators}]\n",
                IntStream.range(0, PAIRS)
                        .mapToObj(pair -> request(pair, "b1", "b2") + request(pair, "b2", "b1"))
                        .collect(joining()),
                campus -> {});

        assertThat(ward.violations()).isEmpty();
        assertThat(ward.bag("b1/count")).containsExactly("(" + 2 * PAIRS + ")");
    }

    private static String request(int pair, String first, String second) {
        String lines = "get %1$s/count (?a); put %1$s/count (?a + 1); get %2$s/count (?b); put %2$s/count (?b + 1)"
                .formatted(first, second);
        return "{\"at_ms\": %d, \"key\": \"%s-%d\", \"ops\": \"%s\"}\n"
                .formatted(3_000 + 1_500 * pair, first, pair, lines);
    }
}
