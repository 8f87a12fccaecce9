package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PausedTimerTest {
    private static final String SHUT =
            "rule shut; when for 90s; rd b1/notes (1); rd b2/valve (\"open\", 0) under holds; do; put b1/purges (2); end\n";

    @Test
    void whenForDoesNotCountAPauseInWhichItsMatchEndedAndBeganAgain(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.commit("put b1/notes (1)");
        shop.apply(shop.edited("rule purge", SHUT + "rule purge"));
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a test"));
        shop.commit("put b2/valve (\"open\", 1)");
        shop.pass(90);
        shop.commit("put b2/valve (\"open\", 0)");
        shop.await(shop.repairs().compare(List.of("b1"), false))
                .forEach((building, found) -> shop.await(
                        shop.repairs().resume(building, found.getPause().getEpoch(), "ann")));

        shop.pass(85);
        assertThat(shop.tuples("b1/purges")).isEmpty();
        shop.pass(10);
        assertThat(shop.tuples("b1/purges")).containsExactly("(2)");
    }
}
