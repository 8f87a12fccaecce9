package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.BuildingPlan;

class LoopFailoverTest {
    private static final String ALONE = "rule r; when; get a/store (?n); do; put a/store (?n + 1); end";

    @ParameterizedTest
    @ValueSource(strings = {"a/tokens", "b/store"})
    void twoRulesThatSetEachOtherOffStayThrottledWhenLeadersChange(String between) {
        TestCampus campus = new TestCampus(
                "rule r; when; get a/store (?n); do; put " + between + " (?n, 0); end",
                "rule s; when; get " + between + " (?n, 0); do; put a/store (?n + 1); end");
        campus.submit("put a/store (0)");
        campus.pass(5_000);
        long before = turns(campus);
        for (int change = 0; change < 8; change++) {
            campus.log(change % 2 == 0 ? "a" : "b").electAnother();
            campus.pass(2_500);
        }
        assertThat(turns(campus) - before).isBetween(15L, 21L);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 30, 60, 5_000})
    void aLoopHasItsFreeTurnsOnceWheneverTheLeaderChanges(int afterMs) {
        TestCampus campus = new TestCampus(ALONE);
        campus.submit("put a/store (0)");
        campus.pass(afterMs);
        campus.log("a").electAnother();
        campus.pass(10_000 - afterMs);

        assertThat(turns(campus)).isBetween(38L, 44L);
        assertThat(campus.alarms("a")).containsExactly("throttled r");
    }

    @Test
    void aLoopThatHasEndedHoldsNothingBackUnderTheNextLeader() {
        TestCampus campus = new TestCampus(ALONE.replace("(?n)", "(?n < 34)"));
        campus.submit("put a/store (0)");
        campus.pass(10_000);
        campus.submit("put a/store (33)");
        campus.pass(1_000);
        campus.log("a").electAnother();
        campus.pass(500);
        long before = turns(campus);
        campus.submit("put a/store (14)");
        campus.pass(1_000);

        assertThat(turns(campus) - before).isEqualTo(20);
    }

    @ParameterizedTest
    @CsvSource({"false, 200", "false, 20000", "true, 200", "true, 20000"})
    void aFinishedCascadeIsNotCountedWithTheNextLeadersFirst(boolean twoRules, int beforeTheChangeMs) {
        TestCampus campus = twoRules
                ? new TestCampus(
                        "rule r; when; get a/store (?n < 12); do; put a/tokens (?n, 0); end",
                        "rule s; when; get a/tokens (?n, 0); do; put a/store (?n + 1); end")
                : new TestCampus(ALONE.replace("(?n)", "(?n < 25)"));
        campus.submit("put a/store (0)");
        campus.pass(beforeTheChangeMs);
        campus.log("a").electAnother();
        campus.pass(500);
        campus.submit("put a/store (0)");
        campus.pass(900);

        assertThat(turns(campus)).isEqualTo(twoRules ? 24 : 50);
        assertThat(campus.alarms("a")).isEmpty();
    }

    @Test
    void aCascadeBetweenTwoBuildingsThatEndedJustBeforeAFailoverIsNotCountedWithTheNext() {
        assertCountedApart("");
    }

    @Test
    void aFinishedCascadeWhoseRuleReadsAnotherBuildingIsNotCountedWithTheNextLeadersFirst() {
        assertCountedApart("; rd b/tokens (_)");
    }

    @Test
    void aCascadeThatAnotherBuildingsRuleStartsIsNotCountedWithTheLastLeadersLast() {
        assertThat(turnsOfTwoCascades(false)).isEqualTo(40);
        assertThat(turnsOfTwoCascades(true)).as("the turns of both").isEqualTo(40);
    }

    private static long turnsOfTwoCascades(boolean failsOver) {
        TestCampus campus = new TestCampus(
                "rule r; when; get b/store (?n < 20); do; put b/store (?n + 1); end",
                "rule s; when; rd a/tokens (_); rd b/tokens (7, 7); do; put a/store (1); put b/store (0); end");
        campus.submit("put b/store (0)");
        campus.pass(500);
        assertThat(turns(campus)).isEqualTo(20);
        if (failsOver) {
            campus.log("b").electAnother();
        }
        campus.pass(1_100);
        campus.submit("put b/tokens (7, 7)");
        campus.pass(4_000);
        return turns(campus);
    }

    /** A feed that is sent again has no count, so the rule has to keep its own until its copy shows the commit. */
    @Test
    void aRuleThatFillsItsOwnQueueInAnotherBuildingStaysThrottledThoughAFeedIsLost() {
        assertThrottledThoughAFeedIsLost(
                new TestCampus("rule r; when; rd a/tokens (_); get b/store (?n); do; put b/store (?n + 1); end"));
    }

    /** The catalog makes a rule's home the building in which it counts, so even its only queue can be a copy. */
    @Test
    void aRuleWhoseHomeIsAwayFromTheQueueThatItFillsStaysThrottledThoughAFeedIsLost() {
        TestCampus campus =
                new TestCampus("rule follows; when; rd a/store (_); rd b/store (_); do; put a/count (1); end");
        campus.installWith(BuildingPlan.newBuilder()
                .addRules("rule r; when; get b/store (?n); do; put a/count (?n); put b/store (?n + 1); end"));

        assertThrottledThoughAFeedIsLost(campus);
    }

    private static void assertThrottledThoughAFeedIsLost(TestCampus campus) {
        campus.submit("put b/store (0)");
        campus.pass(5_000);
        long before = turns(campus);

        campus.dropsFeeds = true;
        campus.pass(1_500);
        campus.dropsFeeds = false;
        campus.pass(5_000);

        assertThat(turns(campus) - before).isBetween(3L, 8L);
    }

    /** A change of leader at some of these moments loses the first word of a commit, which has the count. */
    @ParameterizedTest
    @ValueSource(strings = {"a", "a b"})
    void aLoopStaysThrottledThoughItsCountIsLostOnTheWay(String changed) {
        for (long afterUs = 0; afterUs <= 12_000; afterUs += 1_000) {
            TestCampus campus = new TestCampus(
                    "rule r; when; get a/store (?n); do; put b/store (?n, 0); end",
                    "rule s; when; get b/store (?n, 0); do; put a/store (?n + 1); end");
            campus.betweenShardsUs = 2_000;
            campus.submit("put a/store (0)");
            campus.pass(5_000);
            long before = turns(campus);
            for (int ms = 0; turns(campus) == before && ms < 2_000; ms++) {
                campus.pass(1);
            }
            campus.cutOff.add("a");
            campus.clock.advance(afterUs);
            Stream.of(changed.split(" ", -1))
                    .forEach(building -> campus.log(building).electAnother());
            campus.pass(20);
            campus.cutOff.clear();
            campus.pass(5_000);

            assertThat(turns(campus) - before).as("after %d us", afterUs).isBetween(3L, 8L);
        }
    }

    private static void assertCountedApart(String alsoWhen) {
        TestCampus campus = new TestCampus(
                "rule r; when; get a/store (?n < 12)" + alsoWhen + "; do; put b/store (?n, 0); end",
                "rule s; when; get b/store (?n, 0); do; put a/store (?n + 1); end");
        campus.submit("put a/store (0)");
        campus.pass(900);
        campus.log("a").electAnother();
        campus.log("b").electAnother();
        campus.pass(500);
        campus.submit("put a/store (0)");
        campus.pass(900);

        assertThat(turns(campus)).as("the turns of both").isEqualTo(24);
    }

    private static long turns(TestCampus campus) {
        return campus.outcomes("r").stream().filter(COMMITTED::equals).count();
    }
}
