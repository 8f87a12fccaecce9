package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.ABORTED;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.time.Instant;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Vote;

class FiringTest {
    private static final String HIGH = "rule r\nwhen\nrd a/co2 (\"v\", > 10)\ndo\nput a/fan (\"v\", 80)\nend";

    @Test
    void aMatchFiresOnceThroughNewReadingsFailoversAndReloads() {
        TestCampus campus = new TestCampus(HIGH);
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(100);
        campus.gateway("a").sample("a/co2", 12);
        campus.pass(100);
        campus.log("a").electAnother();
        campus.pass(500);
        campus.install(HIGH);
        campus.pass(500);
        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);

        campus.gateway("a").sample("a/co2", 5, 11);
        campus.pass(100);
        assertThat(campus.outcomes("r")).containsExactly(COMMITTED, COMMITTED);
    }

    @Test
    void anEditedRuleAbortsItsOldFiringAndFiresAgain() {
        TestCampus campus = new TestCampus(HIGH);
        campus.gateway("a").mute.add("a/fan");
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(100);
        campus.install(HIGH.replace("80", "90"));
        campus.gateway("a").mute.clear();
        campus.pass(100);

        assertThat(campus.outcomes("r")).containsExactly(ABORTED, COMMITTED);
        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 90)");
    }

    @Test
    void aMatchThatEndsBeforeItsDecisionDoesNotCommit() {
        TestCampus campus = new TestCampus(HIGH);
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(10);
        campus.gateway("a").sample("a/co2", 5, 11);
        campus.pass(300);

        assertThat(campus.outcomes("r")).containsExactly(ABORTED, COMMITTED);
    }

    @Test
    void aFiringThatHoldsNothingEndsWithItsMatchAndTheNextMatchWaitsItsOwnTime() {
        TestCampus campus = new TestCampus("rule r\nwhen for 1s\nrd a/co2 (\"v\", > 10)\ndo\nget a/store (1)\nend");
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(1_200);
        campus.gateway("a").sample("a/co2", 5, 11);
        campus.pass(10);
        campus.submit("put a/store (1)");
        campus.pass(500);
        assertThat(campus.outcomes("r")).containsExactly(ABORTED);

        campus.pass(700);
        assertThat(campus.outcomes("r")).containsExactly(ABORTED, COMMITTED);
    }

    @Test
    void aTimerKeepsTheQuietTimeBeforeARestart() {
        TestCampus campus = new TestCampus("rule r; when for 60s; rd a/store (1); do; put a/store (2); end");
        campus.submit("put a/store (1)");
        campus.pass(50_000);
        campus.log("a").electAnother();
        campus.pass(12_000);
        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
    }

    @Test
    void aVoteWaitsForTheSamplesTakenBeforeIt() {
        TestCampus campus = new TestCampus(HIGH);
        campus.gateway("a").mute.add("a/co2");
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(50);
        campus.gateway("a")
                .send(
                        "a/co2",
                        GatewayItem.newBuilder()
                                .setVote(Vote.newBuilder().setNumber(1).setSample(3)));
        campus.pass(50);
        assertThat(campus.outcomes("r")).isEmpty();

        campus.gateway("a").sample("a/co2", 5, 11);
        campus.gateway("a").mute.clear();
        campus.pass(300);
        assertThat(campus.outcomes("r")).containsExactly(ABORTED, COMMITTED);
    }

    @Test
    void aSensorWhoseVoteHasGrownOldIsAskedAgain() {
        TestCampus campus = new TestCampus(HIGH);
        campus.gateway("a").mute.add("a/fan");
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(2_500);
        campus.gateway("a").mute.clear();
        campus.gateway("a").mute.add("a/co2");
        campus.pass(500);
        assertThat(campus.outcomes("r")).isEmpty();

        campus.gateway("a").mute.clear();
        campus.pass(100);
        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
    }

    @Test
    void aValueThatTheActionsUseFiresAgainWhenItChanges() {
        TestCampus campus = new TestCampus("rule r\nwhen\nrd a/co2 (\"v\", ?x)\ndo\nput a/fan (\"v\", ?x)\nend");
        for (int value : new int[] {1, 1, 2}) {
            campus.gateway("a").sample("a/co2", value);
            campus.pass(100);
        }

        assertThat(campus.outcomes("r")).containsExactly(COMMITTED, COMMITTED);
        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 2)");
    }

    @Test
    void aTimerOutlivesItsLeader() {
        TestCampus campus = new TestCampus(HIGH.replace("when", "when for 10m"));
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(360_000);
        campus.log("a").electAnother();
        campus.pass(239_900);
        assertThat(campus.outcomes("r")).isEmpty();

        campus.pass(60_000);
        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
    }

    @Test
    void eventsAreTakenInOrderWithoutQueueingForTheRadio() {
        TestCampus campus = new TestCampus(
                "rule r\nwhen\nget a/reader (\"v\", ?id)\ndo\nput a/store (?id)\nput b/lamp (\"v\", ?id)\nend");
        campus.gateway("a").sample("a/reader", 1, 2, 3, 4, 5);
        campus.pass(60);

        assertThat(campus.outcomes("r")).hasSize(5).containsOnly(COMMITTED);
        assertThat(campus.tuples("a/store")).containsExactly("(1)", "(2)", "(3)", "(4)", "(5)");
        assertThat(campus.tuples("b/lamp")).containsExactly("(\"v\", 5)");
    }

    @Test
    void aLaterTupleOfAQueueIsNotTakenFirstEvenIfItsVotesAreIn() {
        TestCampus campus = new TestCampus("rule r\nwhen\nget a/store (_)\ndo\nrd a/lamp (\"v\", 0)\nend");
        campus.gateway("a").mute.add("a/lamp");
        campus.submit("put a/store (1); put a/store (2)");
        campus.pass(50);
        campus.gateway("a").vote("a/lamp", Vote.newBuilder().setNumber(2));
        campus.pass(50);
        assertThat(campus.outcomes("r")).isEmpty();

        campus.gateway("a").vote("a/lamp", Vote.newBuilder().setNumber(1));
        campus.pass(50);
        assertThat(campus.outcomes("r")).containsExactly(COMMITTED, COMMITTED);
    }

    /** The starts cover the time between two renewals of the feed. */
    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 150, 200})
    void aBreakInAnotherShardsReadingsIsSeenBeforeTheDecisionEvenIfItsNewsWasLost(int startMs) {
        TestCampus campus = new TestCampus(HIGH.replace("rd a/co2", "rd a/tokens (_)\nrd b/co2"));
        campus.pass(startMs);
        campus.gateway("b").mute.add("b/co2");
        campus.gateway("b").sample("b/co2", 11);
        campus.pass(50);
        campus.cutOff.add("a");
        campus.gateway("b").sample("b/co2", 5, 11);
        campus.pass(10);
        campus.cutOff.clear();
        campus.gateway("b").mute.clear();
        campus.pass(5_000);

        assertThat(campus.outcomes("r")).containsExactly(ABORTED, COMMITTED);
    }

    @Test
    void anEventThatExpiredWhileRefusedNeverFires() {
        TestCampus campus = new TestCampus(
                "rule r\nwhen\nget a/reader (\"v\", ?id)\ndo\nrd a/store (?id)\nput a/lamp (\"v\", ?id)\nend");
        campus.gateway("a").sample("a/reader", 7);
        campus.pass(61_000);
        campus.submit("put a/store (7)");
        campus.pass(10_000);

        assertThat(campus.outcomes("r")).isNotEmpty().containsOnly(ABORTED);
        assertThat(campus.gateway("a").told).doesNotContain("expect a/lamp");
    }

    @Test
    void aRuleSeesEveryMatchOfAnotherShardsSensorOnce() {
        TestCampus campus =
                new TestCampus("rule r\nwhen\nrd a/tokens (\"t\")\nrd b/co2 (\"v\", > 10)\ndo\nput a/store (1)\nend");
        campus.gateway("b").sample("b/co2", 11);
        campus.pass(200);
        campus.log("b").electAnother();
        campus.pass(1_000);
        campus.cutOff.add("a");
        campus.gateway("b").sample("b/co2", 5, 11);
        campus.pass(200);
        campus.cutOff.clear();
        campus.log("a").electAnother();
        campus.pass(2_000);

        assertThat(campus.outcomes("r")).containsExactly(COMMITTED, COMMITTED);
    }

    @Test
    void theMoreUrgentRuleGetsATokenThatTwoWant() {
        String rule =
                "rule %1$s\npriority %1$s\nwhen\nrd a/co2 (\"v\", 1)\nget a/tokens (\"t\")\ndo\nput a/fan (\"v\", 1)\nend";
        TestCampus campus = new TestCampus(rule.formatted("comfort"), rule.formatted("safety"));
        campus.gateway("a").sample("a/co2", 1);
        campus.pass(6_000);

        assertThat(campus.outcomes("safety")).containsExactly(COMMITTED);
        assertThat(campus.outcomes("comfort")).containsExactly(ABORTED);
    }

    @Test
    void aRuleThatSetsItselfOffIsThrottledAndOthersGoOn() {
        TestCampus campus =
                new TestCampus(HIGH, "rule loop\nwhen\nget a/count (\"n\", ?n)\ndo\nput a/count (\"n\", ?n + 1)\nend");
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(10_000);

        assertThat(campus.outcomes("loop")).hasSizeBetween(35, 50);
        assertThat(campus.alarms("a")).containsExactly("throttled loop");
        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
    }

    @Test
    void aLoopThatClosesThroughANoneIsThrottledToo() {
        // The count ends it, so that the test ends if nothing slows it.
        TestCampus campus = new TestCampus(
                "rule fill; when; none a/store (_); do; get a/count (\"n\", ?n < 500); put a/count (\"n\", ?n + 1); put a/store (1); end",
                "rule empty; when; get a/store (_); do; rd a/tokens (\"t\"); end");
        campus.pass(10_000);

        assertThat(campus.outcomes("fill")).hasSizeBetween(17, 40);
    }

    @Test
    void aLoopBetweenTwoBuildingsIsThrottledToo() {
        TestCampus campus = new TestCampus(
                "rule x; when; get a/tokens (_); do; put b/store (1); end",
                "rule y; when; get b/store (_); do; put a/tokens (1); end");
        campus.pass(10_000);

        assertThat(campus.outcomes("x")).hasSizeBetween(17, 40);
    }

    @Test
    void aLoopThatClosesThroughAFeedIsThrottledToo() {
        TestCampus campus = new TestCampus(
                "rule x; when; rd a/tokens (_); get b/tokens (_); do; put b/store (1); end",
                "rule y; when; get b/store (_); do; put b/tokens (1); end");
        campus.pass(10_000);

        assertThat(campus.outcomes("x")).hasSizeBetween(17, 40);
    }

    @Test
    void aLoopWhoseRuleTakesFromTwoOthersIsThrottledToo() {
        TestCampus campus = new TestCampus(
                "rule x; when; get a/tokens (_); get a/count (\"n\", ?n < 500); do; put a/count (\"n\", ?n + 1); put a/store (1); end",
                "rule y; when; get a/store (_); do; put a/tokens (1); end");
        campus.pass(10_000);

        assertThat(campus.outcomes("x")).hasSizeBetween(32, 43);
    }

    @Test
    void aRuleThatWorksThroughAQueueIsNotThrottled() {
        TestCampus campus =
                new TestCampus("rule r\nwhen\nget a/tokens (\"t\")\nget a/store (_)\ndo\nput a/tokens (\"t\")\nend");
        campus.submit("put a/store (1);".repeat(200));
        campus.pass(100);

        assertThat(campus.outcomes("r")).hasSize(200);
    }

    @Test
    void rulesThatWaitForAMissingTupleDoNotWakeEachOtherForEver() {
        String rule = "rule %s\nwhen\nget a/count (\"n\", 0)\ndo\nget a/store (1)\nend";
        TestCampus campus = new TestCampus(rule.formatted("one"), rule.formatted("two"));
        campus.pass(6_000);

        assertThat(campus.outcomes("one")).containsExactly(ABORTED);
        assertThat(campus.outcomes("two")).containsExactly(ABORTED);
    }

    @Test
    void firingsThatAbortWithTheOneBeforeThemDoNotLengthenThePause() {
        TestCampus campus = new TestCampus(
                "rule r\npriority safety\nwhen\nget a/reader (\"v\", ?id)\ndo\nput a/lamp (\"v\", ?id)\nend");
        campus.gateway("a").mute.add("a/lamp");
        campus.gateway("a").sample("a/reader", LongStream.rangeClosed(1, 12).toArray());
        campus.pass(5_100);
        campus.gateway("a").mute.clear();
        campus.pass(500);

        assertThat(campus.tuples("a/lamp")).containsExactly("(\"v\", 12)");
    }

    @Test
    void aDisabledRuleFiresForAMatchThatBeganMeanwhileOnceItsTimeIsUpEvenAfterAFailover() {
        TestCampus campus = new TestCampus(HIGH);
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(100);
        campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setDisable(Disable.newBuilder().setRule("r").setForMs(60_000)));
        campus.gateway("a").sample("a/co2", 5, 11);
        campus.pass(30_000);
        campus.log("a").electAnother();
        campus.pass(29_900);
        assertThat(campus.outcomes("r")).hasSize(1);

        campus.pass(30_500);
        assertThat(campus.outcomes("r")).containsExactly(COMMITTED, COMMITTED);
    }

    @Test
    void aSiteEditDoesNotHideABriefBreakInAnotherShardsReading() {
        String rule = "rule r\nwhen\nrd a/tokens (\"t\")\nrd b/co2 (\"v\", > 10)\ndo\nput a/store (1)\nend";
        TestCampus campus = new TestCampus(rule);
        campus.gateway("b").sample("b/co2", 11);
        campus.pass(200);
        campus.cutOff.add("a");
        campus.gateway("b").sample("b/co2", 5, 11);
        campus.pass(200);
        campus.install(rule, rule.replace("rule r", "rule other").replace("b/co2", "b/fan"));
        campus.pass(100);
        campus.cutOff.clear();
        campus.pass(2_000);

        assertThat(campus.outcomes("r")).containsExactly(COMMITTED, COMMITTED);
    }

    @Test
    void theClockSetsRulesOff() {
        TestCampus campus = new TestCampus(
                "rule r\nwhen\nrd clock (\"minute\", 2)\nrd clock (\"weekday\", 4)\ndo\nput a/fan (\"v\", 1)\nend");
        campus.pass(119_000);
        assertThat(campus.outcomes("r")).isEmpty();

        campus.pass(70_000);
        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
    }

    @Test
    void theClockShowsTheDate() {
        TestCampus campus = new TestCampus(Instant.parse("2027-12-24T23:59:00Z").toEpochMilli() * 1000, """
                rule r; when
                rd clock ("month", 12); rd clock ("day", 25); rd clock ("year", 2027)
                rd clock ("monthday", in 1015..415); rd clock ("date", ?today)
                do; put a/store (?today); end""");
        campus.pass(58_000);
        assertThat(campus.outcomes("r")).isEmpty();

        campus.pass(2_000);
        assertThat(campus.tuples("a/store")).containsExactly("(\"2027-12-25\")");
    }

    @Test
    void aRestRunsFromTheCommitHoweverLateThatCame() {
        for (boolean failover : List.of(false, true)) {
            TestCampus campus =
                    new TestCampus("rule r\nat most every 1s\nwhen\nget a/store (_)\ndo\nput a/tokens (1)\nend");
            campus.log("a").stalled = true;
            campus.submit("put a/store (1)\nput a/store (2)");
            campus.pass(1_500);
            campus.log("a").stalled = false;
            campus.pass(10);
            if (failover) {
                campus.log("a").electAnother();
            }

            campus.pass(980);
            assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
            campus.pass(100);
            assertThat(campus.outcomes("r")).containsExactly(COMMITTED, COMMITTED);
        }
    }
}
