package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.ABORTED;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.ShardRequest;

class FeedGapTest {
    @Test
    void whenForBeginsAgainOnceChangesHaveBeenPassedOver() {
        TestCampus campus = new TestCampus(
                "rule r; when for 60s; rd a/count (\"n\", 0); rd b/co2 (\"v\", > 10); do; put a/store (1); end");
        campus.gateway("b").sample("b/co2", 11);
        campus.pass(30_000);

        campus.cutOff.add("a");
        for (int change = 0; change < 2_500; change++) {
            campus.gateway("b").sample("b/co2", change % 2 * 11L);
            campus.pass(2);
        }
        campus.cutOff.clear();

        campus.pass(59_000);
        assertThat(campus.outcomes("r")).containsExactly(ABORTED);
        assertThat(campus.mayHaveMissed("r")).containsExactly("b/co2");
        campus.pass(3_000);
        assertThat(campus.outcomes("r")).containsExactly(ABORTED, COMMITTED);
    }

    @Test
    void aNewEpochOfTheOwnerLeavesNoDoubtInAFollowerThatHadEveryChange() {
        TestCampus campus = followingBothBagsOfB();

        pauseB(campus);
        campus.pass(3_000);

        assertThat(campus.outcomes("store")).isEmpty();
        assertThat(campus.outcomes("sensor")).isEmpty();
        assertThat(campus.alarms("a")).isEmpty();
    }

    @Test
    void aNewEpochThatPassesOverAChangeLeavesDoubtOnlyInTheRulesOnThatBag() {
        TestCampus campus = followingBothBagsOfB();

        campus.cutOff.add("a");
        for (long level : new long[] {11, 0}) {
            campus.gateway("b").sample("b/co2", level);
            campus.pass(100);
        }
        pauseB(campus);
        campus.cutOff.clear();
        campus.pass(3_000);

        assertThat(campus.mayHaveMissed("sensor")).containsExactly("b/co2");
        assertThat(campus.outcomes("store")).isEmpty();
    }

    @Test
    void aNewFollowerIsNotShownMatchesFromBeforeItsTime() {
        String rule =
                "rule %1$s; priority safety; when; rd %1$s/count (\"n\", 0); rd b/co2 (\"v\", > 10); do; put %1$s/store (1); end";
        TestCampus campus = new TestCampus(rule.formatted("c"));
        for (long level : new long[] {11, 0, 11, 0}) {
            campus.gateway("b").sample("b/co2", level);
            campus.pass(1_000);
        }
        campus.install(rule.formatted("c"), rule.formatted("a"));
        campus.pass(2_000);

        assertThat(campus.outcomes("a")).isEmpty();
        assertThat(campus.alarms("a")).isEmpty();
    }

    private static TestCampus followingBothBagsOfB() {
        String rule = "rule %s; priority safety; when; rd a/count (\"n\", 0); rd %s; do; put a/store (1); end";
        TestCampus campus = new TestCampus(
                Instant.parse("2027-01-04T12:00:00Z").toEpochMilli() * 1_000,
                rule.formatted("sensor", "b/co2 (\"v\", > 10)"),
                rule.formatted("store", "b/store (7)"));
        campus.gateway("b").sample("b/co2", 0);
        campus.pass(2_000);
        return campus;
    }

    private static void pauseB(TestCampus campus) {
        campus.ask("b", ShardRequest.newBuilder().setMend(Mend.newBuilder().setPause(Pause.getDefaultInstance())));
        campus.pass(100);
        assertThat(campus.alarms("b")).contains("paused b");
    }
}
