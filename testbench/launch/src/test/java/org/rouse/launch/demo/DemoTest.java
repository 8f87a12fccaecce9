package org.rouse.launch.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DemoTest {
    @Test
    @Timeout(300)
    void theDemoShowsTheReadingTheVotesTheCommitAndTheActionsInThatOrder() throws Exception {
        List<String> lines = new CopyOnWriteArrayList<>();
        Thread watcher = Thread.currentThread();
        AtomicBoolean seenEnough = new AtomicBoolean();

        assertThatThrownBy(() -> Demo.run(Duration.ofMinutes(2), false, line -> {
                    lines.add(line);
                    if (line.contains("acts: (\"position\", 100)") && !seenEnough.getAndSet(true)) {
                        watcher.interrupt();
                    }
                }))
                .isInstanceOf(InterruptedException.class);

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

    @Test
    @Timeout(300)
    void whenItsTimeIsUpItEndsAndLeavesNoProcess() throws Exception {
        List<String> lines = new CopyOnWriteArrayList<>();

        Demo.run(Duration.ofSeconds(1), false, lines::add);

        assertThat(String.join("\n", lines)).contains("The campus is up");
        assertThat(ProcessHandle.current().descendants()).isEmpty();
    }
}
