package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotComparisonTest {
    @ParameterizedTest
    @CsvSource({
        "0, 1, put, 1",
        "1, 1, put, 1",
        "1, 1, put, 0",
        "2, 1, get, 0",
        "2, 2, get, 1",
        "63, 63, put, 99",
        "64, 2, get, 1",
        "0, 1, none, 0",
        "1, 1, rd, 0",
        "3, 2, rd, 0",
        "64, 64, rd, 0"
    })
    void aSlotDiffersExactlyIfItHasChangedSinceTheBackup(
            int tokens, int values, String verb, int value, @TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        for (int first = 0; first < tokens; first += 4) {
            shop.commit(IntStream.range(first, Math.min(tokens, first + 4))
                    .mapToObj(token -> "put b2/shelf (\"box\", " + token % values + ")")
                    .collect(Collectors.joining("; ")));
        }
        shop.pass(20);
        byte[] backup = shop.backUp();
        shop.commit(verb + " b2/shelf (\"box\", " + value + ")");
        shop.pass(10);

        shop.restore(backup);

        assertThat(shop.findings())
                .hasSize(verb.equals("put") || verb.equals("get") ? 1 : 0)
                .allMatch(found -> found.startsWith("b2/shelf DIFFERS"));
    }
}
