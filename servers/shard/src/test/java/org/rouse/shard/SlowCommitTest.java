package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.shard.TestCampus.decision;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;

/** A sensor's vote goes on aging while its commit is in the log. */
class SlowCommitTest {
    private static final String AIRING = "rd a/co2 (\"v\", > 10); put a/fan (\"v\", 1)";

    private final TestCampus campus = new TestCampus();
    private final TestGateway gateway = campus.gateway("a");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoteThatWouldBeTooOldOnceASlowDiskHasItsCommitIsNotUsed(boolean newLeader) {
        gateway.sample("a/co2", 11);
        campus.pass(100);
        campus.log("a").commitUs = 700_000;
        if (newLeader) {
            campus.log("a").electAnother();
        }
        campus.pass(3_000);

        // The age of a first vote also has the 700 ms for which its prepare waited for the log.
        for (int fanVotesMs = 620; fanVotesMs < 1_200; fanVotesMs += 20) {
            gateway.told.clear();
            gateway.mute.add("a/fan");
            List<ShardReply> reply = campus.submit(AIRING);
            while (!gateway.told.contains("prepare a/co2") && reply.isEmpty()) {
                campus.pass(1);
            }
            campus.pass(20);
            gateway.mute.add("a/co2");
            campus.pass(fanVotesMs);
            gateway.mute.remove("a/fan");
            campus.pass(900);
            assertThat(reply).as("an answer on the sensor's first vote").isEmpty();

            gateway.mute.clear();
            campus.pass(3_000);
            assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
        }
    }

    @Test
    void aClientIsToldTheAgeOfAVoteThatGrewStaleWhileItsCommitWaitedInTheLog() {
        TestCampus stalling = new TestCampus();
        stalling.gateway("a").sample("a/co2", 11);
        stalling.gateway("a").mute.add("a/fan");
        stalling.pass(100);
        String lines = "rd a/co2 (\"v\", > 10)\nput a/fan (\"v\", 1)";
        List<ShardReply> reply = stalling.submit("purge", lines, Urgency.SAFETY);
        stalling.pass(200);
        stalling.log("a").stalled = true;
        stalling.gateway("a").mute.clear();
        stalling.pass(3_000);
        stalling.log("a").stalled = false;
        stalling.pass(100);

        assertThat(TestCampus.decision(reply).getVoteAgeMs()).isBetween(3_000, 3_300);
        stalling.log("a").electAnother();
        stalling.pass(100);
        List<ShardReply> again = stalling.submit("purge", lines, Urgency.SAFETY);
        stalling.pass(100);
        assertThat(TestCampus.decision(again)).isEqualTo(TestCampus.decision(reply));
        assertThat(stalling.alarms("a")).containsOnlyOnce("stale-vote purge");
    }

    /** Soak seed 77310604: the order dismisses the leader, which would have reported the vote. */
    @Test
    void aVoteThatGrewStaleJustBeforeAPauseIsReported() {
        TestCampus dated = new TestCampus(Instant.parse("2027-01-04T12:00:00Z").toEpochMilli() * 1_000);
        dated.gateway("a").sample("a/co2", 11);
        dated.gateway("a").mute.add("a/fan");
        dated.pass(100);
        dated.submit("purge", AIRING.replace("; ", "\n"), Urgency.SAFETY);
        dated.pass(200);
        dated.log("a").stalled = true;
        dated.gateway("a").mute.clear();
        dated.pass(3_000);
        dated.ask("a", ShardRequest.newBuilder().setMend(Mend.newBuilder().setPause(Pause.getDefaultInstance())));
        dated.pass(10);
        dated.log("a").stalled = false;
        dated.pass(500);

        assertThat(dated.alarms("a")).contains("paused a").containsOnlyOnce("stale-vote purge");
    }

    @Test
    void aLogThatHasBecomeSlowAtRestIsFoundOutBeforeAVoteCounts() {
        gateway.sample("a/co2", 11);
        campus.pass(5_000);
        campus.log("a").commitUs = 1_700_000;
        List<ShardReply> reading = campus.submit(AIRING);
        campus.pass(8_000);

        assertThat(decision(reading).getDetail()).contains("the log of a is too slow");
    }

    @Test
    void whileNoVoteCouldLastThroughTheLogNoSensorIsWokenAndTheClientIsToldWhy() {
        campus.log("a").commitUs = 1_700_000;
        gateway.sample("a/co2", 11);
        campus.pass(4_000);
        List<ShardReply> reading = campus.submit(AIRING);
        List<ShardReply> command = campus.submit("put a/lamp (\"v\", 1)");
        campus.pass(8_000);

        assertThat(decision(reading).getDetail()).contains("the log of a is too slow");
        assertThat(gateway.told).doesNotContain("prepare a/co2");
        assertThat(decision(command).getOutcome()).isEqualTo(COMMITTED);
    }

    @Test
    void aStallThatHasEndedHoldsNothingUp() {
        gateway.sample("a/co2", 11);
        campus.log("a").stalled = true;
        campus.pass(2_500);
        campus.log("a").stalled = false;
        campus.pass(100);
        List<ShardReply> reply = campus.submit(AIRING);
        campus.pass(200);

        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
    }
}
