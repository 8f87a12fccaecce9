package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The lead passes on at once, while one of two brief holds is on its way. Only an outage of all coordinators should drop it. */
class LeaderFromSnapshotTest {
    private final TestCampus campus = new TestCampus();

    @Test
    void aLeaderThatFollowedTheLogDropsNoHold() {
        assertNothingIsDroppedAfter(campus.log("a")::electAFollower);
    }

    @Test
    void aLeaderThatHasJustInstalledASnapshotDropsNoHold() {
        assertNothingIsDroppedAfter(campus.log("a")::electOneThatWasSentASnapshot);
    }

    private void assertNothingIsDroppedAfter(Runnable election) {
        campus.gateway("a").asleep.add("a/fan");
        campus.submit("may end apart; hold a/fan (\"v\", 1) for 40s; hold a/lamp (\"v\", 1) for 40s");
        campus.pass(100);
        assertThat(campus.gateway("a").told).contains("commit a/fan");

        election.run();
        campus.pass(1_500);
        campus.gateway("a").asleep.clear();
        campus.pass(15_000);

        assertThat(campus.alarms("a")).as("the alarms after the election").doesNotContain("dropped a/fan");
    }
}
