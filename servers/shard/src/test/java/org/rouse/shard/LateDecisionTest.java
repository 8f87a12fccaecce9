package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.shard.TestCampus.decision;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.VotingTime;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Urgency;

/** Time passes between a round's votes and its decision. */
class LateDecisionTest {
    private final TestCampus campus = new TestCampus();

    @ParameterizedTest
    @CsvSource({"get, 600, COMMITTED", "get, 720, ABORTED", "rd, 720, ABORTED"})
    void anEventsShardNeedNotBeHeardForItsExpiryToCount(String verb, long laterMs, Outcome outcome) {
        campus.gateway("b").sample("b/reader", 7);
        campus.pass(59_200);
        campus.gateway("a").mute.add("a/lamp");
        List<ShardReply> reply =
                campus.submit("put a/store (1); " + verb + " b/reader (\"v\", ?id); put a/lamp (\"v\", ?id)");
        campus.pass(100);
        campus.deaf.add("a");
        campus.pass(laterMs);
        campus.gateway("a").mute.clear();
        campus.pass(100);

        assertThat(decision(reply).getOutcome()).isEqualTo(outcome);
    }

    @Test
    void aDecisionThatWaitsForItsLogFindsAnotherBuildingsSensorStillLocked() {
        TestCampus slow = new TestCampus();
        slow.gateway("b").sample("b/co2", 5);
        slow.pass(20);
        List<ShardReply> reply = slow.submit("put a/store (1); rd b/co2 (\"v\", < 10)");
        while (!slow.gateway("b").told.contains("prepare b/co2")) {
            slow.clock.advance(100);
        }
        slow.log("a").stalled = true;
        slow.pass(8_000);
        assertThat(reply).isEmpty();
        boolean unlocked = slow.gateway("b").told.contains("release b/co2");
        slow.log("a").stalled = false;
        slow.pass(100);

        assertThat(unlocked && TestCampus.decision(reply).getOutcome() == Outcome.COMMITTED)
                .as("unlocked before the commit")
                .isFalse();
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aVoteThatGrowsOldBetweenTwoLateStepsAtHomeIsRenewed() {
        List<ShardReply> reply = lateStepsAroundASlowShard();
        campus.pass(2_000);
        campus.log("b").stalled = false;
        campus.pass(500);

        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
        assertThat(campus.gateway("a").told).filteredOn("prepare a/co2"::equals).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aVoteFromBeforeTheMachineWasSuspendedIsAskedForAgain(String building) {
        TestGateway gateway = campus.gateway(building);
        gateway.sample(building + "/co2", 1500);
        campus.pass(2_000);
        campus.gateway("a").mute.add("a/fan");
        List<ShardReply> reply = campus.submit("put a/fan (\"v\", 1); rd " + building + "/co2 (\"v\", > 1000)");
        campus.pass(100);
        campus.suspendedUs = 60_000_000;
        campus.gateway("a").mute.clear();
        campus.pass(200);

        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
        assertThat(gateway.told)
                .filteredOn(("prepare " + building + "/co2")::equals)
                .hasSize(2);
    }

    @Test
    void anOfferThatWaitedWhileTheMachineWasSuspendedIsNoVote() {
        campus.install("rule purge; when; rd a/co2 (\"v\", > 1000); do; put a/store (1); end");
        campus.pass(3_000);
        campus.suspendedUs = 60_000_000;
        campus.pass(300);
        campus.gateway("a").offer("a/co2", 1500, 10);
        campus.pass(200);

        assertThat(campus.outcomes("purge")).containsExactly(COMMITTED);
        assertThat(campus.gateway("a").told).contains("prepare a/co2");
    }

    @Test
    void aVoteFromBeforeBothClocksStoodStillCommitsNothingOnceTheGatewayHasShownThat() {
        assertThat(decision(suspendedBetweenTwoVotes(2_500)).getOutcome()).isNotEqualTo(COMMITTED);
    }

    /** suspended-leader-commits-old-vote */
    @Test
    void aCommitThatIsAnsweredBeforeAnythingShowsTheStandstillIsReportedAfterward() {
        TestGateway gateway = campus.gateway("a");
        gateway.sample("a/co2", 1500);
        campus.pass(2_000);
        gateway.mute.add("a/fan");
        String lines = "put a/fan (\"v\", 1)\nrd a/co2 (\"v\", > 1000)";
        List<ShardReply> reply = campus.submit("purge", lines, Urgency.SAFETY);
        campus.pass(100);

        campus.shardClock.suspendFor(3_000_000);
        gateway.answerAllAtOnce();
        gateway.holdUpFor(3_100);
        campus.pass(3_090);
        assertThat(decision(reply).getVoteAgeMs()).isBetween(1, 2_000);
        campus.pass(500);

        assertThat(campus.alarms("a")).containsOnlyOnce("stale-vote purge");
        List<ShardReply> again = campus.submit("purge", lines, Urgency.SAFETY);
        campus.pass(100);
        assertThat(decision(again).getVoteAgeMs()).isEqualTo(VotingTime.UNKNOWN_AGE_MS);
    }

    @ParameterizedTest
    @CsvSource({"300, false", "900, true"})
    void aCommitThatWaitsInTheLogUntilItsEventHasExpiredIsReported(long stallMs, boolean isReported) {
        campus.gateway("a").sample("a/reader", 7);
        campus.pass(59_300);
        campus.gateway("a").mute.add("a/lamp");
        List<ShardReply> reply =
                campus.submit("door", "get a/reader (\"v\", ?id)\nput a/lamp (\"v\", 1)", Urgency.SAFETY);
        campus.pass(100);
        campus.log("a").stalled = true;
        campus.gateway("a").mute.clear();
        campus.pass(stallMs);
        campus.log("a").stalled = false;
        campus.pass(100);

        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
        assertThat(campus.alarms("a").contains("stale-vote door")).isEqualTo(isReported);
    }

    /** A new leader has no quick round trip yet by which to tell a slow way down from a slow way up. */
    @Test
    void anEventThatWasHeldUpOnItsWayToANewLeaderIsNotTakenAfterItsExpiry() {
        TestGateway gateway = campus.gateway("a");
        gateway.delayMs = 300;
        campus.log("a").electAFollower();
        campus.pass(2_000);
        gateway.sample("a/reader", 7);
        campus.pass(1_000);
        gateway.delayMs = 0;
        campus.pass(59_120);

        List<ShardReply> reply = campus.submit("get a/reader (\"v\", _); put a/store (1)");
        campus.pass(6_000);

        assertThat(decision(reply).getOutcome()).isNotEqualTo(COMMITTED);
    }

    @Test
    void aCommitThatIsProposedBeforeAnythingShowsTheStandstillTellsThatItsVoteIsOld() {
        Decision commit = decision(suspendedBetweenTwoVotes(0));

        assertThat(commit.getOutcome()).isEqualTo(COMMITTED);
        assertThat(commit.getVoteAgeMs()).isGreaterThanOrEqualTo(3_000);
    }

    /** The leader's clocks stand still for 3 s, and the fan votes so long after they have stopped. */
    private List<ShardReply> suspendedBetweenTwoVotes(long fanVotesAfterMs) {
        TestGateway gateway = campus.gateway("a");
        gateway.sample("a/co2", 1500);
        campus.pass(2_000);
        gateway.mute.add("a/fan");
        List<ShardReply> reply = campus.submit("put a/fan (\"v\", 1); rd a/co2 (\"v\", > 1000)");
        campus.pass(100);
        assertThat(reply).isEmpty();

        campus.shardClock.suspendFor(3_000_000);
        gateway.mute.add("a/co2");
        campus.pass(fanVotesAfterMs);
        gateway.mute.remove("a/fan");
        campus.pass(30_000);
        return reply;
    }

    private List<ShardReply> lateStepsAroundASlowShard() {
        campus.gateway("a").sample("a/co2", 1500);
        campus.pass(2_000);
        campus.log("b").stalled = true;
        return campus.submit(
                "rd a/co2 (\"v\", > 1000); get a/count (\"n\", ?n); put b/store (?n); put a/count (\"n\", ?n + 1)");
    }
}
