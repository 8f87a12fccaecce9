package org.rouse.launch.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.launch.proto.Allocated;
import org.rouse.record.NodeUsage.Counter;

class UsageCountersTest {
    // Above any id that a system gives out, so no real process adds its processor time.
    private static final long PID = 2_000_000_000;

    @TempDir
    @SuppressWarnings("NullAway.Init")
    private Path proc;

    @Test
    void countsOfEndedThreadsAndProcessesStayInTheTotals() throws IOException {
        UsageCounters counters = new UsageCounters(proc);
        Path ending = switches(PID, 1, 10, 1);
        switches(PID, 2, 20, 2);
        Path io = Files.writeString(proc.resolve(PID + "/io"), "rchar: 999\nsyscr: 3\nsyscw: 4\n");
        counters.read(PID);
        Files.delete(ending);
        Files.delete(io);
        switches(PID, 2, 25, 2);
        counters.read(PID);
        switches(PID + 1, 3, 100, 0);
        counters.read(PID + 1);

        assertThat(counters.totals())
                .isEqualTo(Map.of(Counter.WAKEUPS, 135L, Counter.PREEMPTIONS, 3L, Counter.READ_WRITE_CALLS, 7L));
    }

    @Test
    void aRestartedProcessOrAReusedIdAllocatesFromZero() {
        UsageCounters counters = new UsageCounters(proc);
        counters.add(allocated(PID, 500));
        counters.add(allocated(PID, 700));
        counters.add(allocated(PID + 1, 800));
        counters.add(allocated(PID, 30));

        assertThat(counters.totals()).isEqualTo(Map.of(Counter.ALLOCATED_BYTES, 1530L));
    }

    @Test
    void aSystemWithoutProcGivesProcessorTimeAndLeavesItsOtherCountsOut() {
        UsageCounters counters = new UsageCounters(proc.resolve("absent"));
        counters.read(ProcessHandle.current().pid());

        assertThat(counters.totals()).containsOnlyKeys(Counter.PROCESSOR_US);
        assertThat(counters.totals().get(Counter.PROCESSOR_US)).isPositive();
    }

    private static Allocated allocated(long pid, long bytes) {
        return Allocated.newBuilder().setPid(pid).putBytesByThread(1, bytes).build();
    }

    private Path switches(long pid, int thread, int voluntary, int forced) throws IOException {
        return Files.writeString(
                Files.createDirectories(proc.resolve(pid + "/task/" + thread)).resolve("status"),
                "Name:\tloop\nvoluntary_ctxt_switches:\t%d\nnonvoluntary_ctxt_switches:\t%d\n"
                        .formatted(voluntary, forced));
    }
}
