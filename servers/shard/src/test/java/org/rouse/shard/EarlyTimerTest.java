package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Decision;

/** A {@code when for} counts from the latest time at which its match can have begun, however the news of it was held up. */
class EarlyTimerTest {
    @Test
    void aGatewayThatWasSlowToReadItsRosterShortensNoTimer() {
        TestCampus campus = timing("rd a/co2 (\"v\", > 10)");
        campus.gateway("a").rosterDelayMs = 600;
        campus.gateway("a").restart();
        campus.pass(1_000);

        assertFiresAfterItsSecond(campus, () -> campus.gateway("a").sample("a/co2", 11));
    }

    @Test
    void aReadingThatWasHeldUpOnItsWayCountsFromWhenItWasTaken() {
        TestCampus campus = timing("rd a/co2 (\"v\", > 10)");
        campus.gateway("a").holdUpFor(400);

        assertFiresAfterItsSecond(campus, () -> campus.gateway("a").sample("a/co2", 11));
    }

    @Test
    void aSlowWayToAnotherBuildingShortensNoTimerOnItsBags() {
        TestCampus campus = timing("rd a/tokens (\"t\")\nrd b/co2 (\"v\", > 10)");
        campus.slowerFromUs.put("a", 200_000L);
        campus.log("a").electAnother();
        campus.pass(3_000);

        assertFiresAfterItsSecond(campus, () -> campus.gateway("b").sample("b/co2", 11));
    }

    private static TestCampus timing(String lines) {
        return new TestCampus("rule r\nwhen for 1s\n" + lines + "\ndo\nput a/store (1)\nend");
    }

    private static void assertFiresAfterItsSecond(TestCampus campus, Runnable beginning) {
        long beganUs = campus.clock.wallUs();
        beginning.run();
        campus.pass(5_000);

        assertThat(campus.decisions)
                .filteredOn(Decision::hasRule)
                .singleElement()
                .satisfies(firing -> assertThat(firing.getBegunUs() - beganUs).isBetween(1_000_000L, 1_010_000L));
    }
}
