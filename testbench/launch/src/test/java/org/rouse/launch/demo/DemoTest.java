package org.rouse.launch.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DemoTest {
    @Test
    @Timeout(300)
    void itShowsTheReadingTheVotesTheCommitAndTheActionsInThatOrder() throws Exception {
        List<String> lines = new CopyOnWriteArrayList<>();

        Demo.run(Duration.ofSeconds(7), lines::add);

        assertThat(String.join("\n", lines))
                .containsSubsequence(
                        "http://127.0.0.1:",
                        "token file",
                        "reads (\"ppm\", 1240)",
                        "votes ok",
                        "COMMITS purge:b01/c01/lab-1",
                        "acts: (\"speed\", 80)",
                        "COMMITS the next stage of",
                        "acts: (\"position\", 100)");
        assertThat(ProcessHandle.current().descendants()).isEmpty();
    }
}
