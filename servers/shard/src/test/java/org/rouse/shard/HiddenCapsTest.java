package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.shard.TestCampus.decision;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;

/** Under a cap the answer is right, and past it something names the cap. */
class HiddenCapsTest {
    @Test
    @KnownBug(name = "large-pool-starves-a-when-for", failsWith = "the rule's attempts")
    void loansFromALargePoolRestartNoTimer() {
        TestCampus campus = new TestCampus(
                "rule fetch; when for 4s; get a/count (\"bed\"); get a/store (?porter); do; put a/tokens (?porter); end");
        commit(campus, lines(20, n -> "put a/store (" + n + ")"));
        commit(campus, "put a/count (\"bed\")");
        for (int porter = 0; porter < 10 && campus.outcomes("fetch").isEmpty(); porter++) {
            commit(campus, "get a/store (" + porter + ")");
            commit(campus, "put a/store (" + porter + ")");
        }

        assertThat(campus.outcomes("fetch")).as("the rule's attempts").isNotEmpty();
    }

    @Test
    @KnownBug(name = "cut-short-search-says-no-match", failsWith = "could not be met")
    void aSearchAcrossBuildingsThatIsCutShortSaysSo() {
        TestCampus campus = new TestCampus();
        commit(campus, lines(1_100, n -> "put a/store (" + n + ")"));
        commit(campus, "put b/store (1099)");
        List<ShardReply> reply = campus.submit("rd a/store (?id); rd b/store (?id)");
        campus.pass(6_000);

        assertThat(decision(reply).getDetail()).doesNotContain("could not be met");
    }

    @Test
    @KnownBug(name = "watch-only-stops-after-256", failsWith = "but was: 256")
    void aWatchingRuleRecordsEveryTupleThatItWouldTake() {
        TestCampus campus =
                new TestCampus("rule trial; watch only; when; get a/store (?n); do; put a/tokens (?n); end");
        commit(campus, lines(300, n -> "put a/store (" + n + ")"));
        campus.pass(60_000);

        assertThat(campus.outcomes("trial").size()).as("the firings on record").isEqualTo(300);
    }

    @Test
    @KnownBug(name = "reset-advice-never-works-past-32", failsWith = "the output is latched")
    void theAdvisedLineResetsFortyLatches() {
        TestCampus campus = new TestCampus(IntStream.range(0, 40)
                .mapToObj(n -> "rule leak-" + n + "; priority safety; when; get a/store (" + n
                        + "); do; put a/fan (\"v\", 0); end")
                .toArray(String[]::new));
        commit(campus, lines(40, n -> "put a/store (" + n + ")"));
        campus.pass(5_000);
        String advice = decide(campus, "put a/fan (\"v\", 5)").getDetail();

        commit(campus, advice.substring(advice.indexOf("resets ")) + "; put a/fan (\"v\", 5)");
    }

    /** What is allocated stands for the work, since it does not depend on how busy the machine is. */
    @Test
    @KnownBug(name = "many-names-are-raised-slowly", failsWith = "the bytes allocated")
    void theWorkOfRaisingNamesDoesNotGrowByTheirSquare() {
        long few = bytesToRaise(50);

        assertThat(bytesToRaise(200))
                .as("the bytes allocated for four times the names")
                .isLessThan(6 * few);
    }

    private static long bytesToRaise(int names) {
        TestCampus campus = new TestCampus(
                "rule call; priority safety; when; rd a/store (?bed); do; alarm \"call from\", ?bed; end");
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();
        commit(campus, lines(names, n -> "put a/store (\"bed-" + n + "\")"));
        campus.pass(5_000);
        long bytes = threads.getCurrentThreadAllocatedBytes() - before;
        assertThat(campus.outcomes("call")).hasSize(names);
        return bytes;
    }

    private static void commit(TestCampus campus, String lines) {
        Decision decision = decide(campus, lines);
        assertThat(decision.getOutcome()).as(decision.getDetail()).isEqualTo(Outcome.COMMITTED);
    }

    private static Decision decide(TestCampus campus, String lines) {
        List<ShardReply> reply = campus.submit(lines);
        campus.pass(500);
        return decision(reply);
    }

    private static String lines(int count, IntFunction<String> line) {
        return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("; "));
    }
}
