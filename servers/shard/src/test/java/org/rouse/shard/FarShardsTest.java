package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.shard.TestCampus.decision;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Urgency;

/** Two shards that are 100 ms apart, there and back. */
class FarShardsTest {
    private static final String COUNT = "get b/count (\"n\", ?n); put b/count (\"n\", ?n + 1)";
    private static final String COUNT_FROM_AFAR = "put a/store (1); " + COUNT;

    @Test
    void aCounterKeepsUpThoughItsUsersComeFromTwoHomesByTurns() {
        TestCampus campus = farApart();
        List<List<ShardReply>> replies = new ArrayList<>();
        for (int turn = 0; turn < 200; turn++) {
            replies.add(campus.submit(turn % 2 == 0 ? COUNT : COUNT_FROM_AFAR));
            campus.pass(10);
            if (turn >= 50) {
                assertThat(decision(replies.get(turn - 50)).getOutcome()).isEqualTo(COMMITTED);
            }
        }
        campus.pass(500);
        assertThat(campus.tuples("b/count")).containsExactly("(\"n\", 200)");
    }

    @Test
    void aConvoyLetsNoneOfLowerPriorityPastAWaitingTransaction() {
        TestCampus campus = farApart();
        campus.submit(COUNT_FROM_AFAR);
        campus.pass(400);
        campus.submit(COUNT_FROM_AFAR);
        campus.pass(10);
        List<ShardReply> urgent = campus.submit("urgent", "put a/store (1); get b/count (\"n\", ?n)", Urgency.MANUAL);
        campus.pass(60);
        List<ShardReply> ordinary = campus.submit(COUNT);
        campus.pass(6_000);

        assertThat(decision(urgent).getOutcome()).isEqualTo(COMMITTED);
        assertThat(decision(ordinary).getOutcome()).isNotEqualTo(COMMITTED);
    }

    @Test
    void anotherShardBindsAMatchAndItsActionsInOneTrip() {
        TestCampus campus = farApart("rule admit\nwhen\nrd a/co2 (\"v\", > 10)\nget b/reader (\"v\", ?id)\ndo\n"
                + COUNT.replace("; ", "\n") + "\nput b/fan (\"v\", ?id)\nend");
        campus.gateway("a").sample("a/co2", 11);
        campus.gateway("b").sample("b/reader", 6);
        campus.pass(1_000);
        campus.gateway("b").sample("b/reader", 7);
        campus.pass(50 + 300 + 50);

        assertThat(campus.outcomes("admit")).containsExactly(COMMITTED, COMMITTED);
    }

    @Test
    void anotherShardGoesOnFromItsVotesToItsCounterInOneTrip() {
        TestCampus campus = farApart();
        String lines = "put b/fan (\"v\", 1); " + COUNT;
        campus.submit("put a/store (1); " + lines);
        campus.pass(1_000);
        List<ShardReply> reply = campus.submit("put a/store (2); " + lines);
        campus.pass(200 + 50);

        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
    }

    @Test
    void aCounterThatIsMissingAfterTheVotesIsBlamed() {
        TestCampus campus = farApart();
        List<ShardReply> reply =
                campus.submit("put a/store (1); put b/fan (\"v\", 1); get b/count (\"n\", 5); put b/count (\"n\", 6)");
        campus.pass(6_000);

        assertThat(decision(reply).getBag()).isEqualTo("b/count");
        assertThat(campus.gateway("b").told).containsOnlyOnce("prepare b/fan").doesNotContain("commit b/fan");
    }

    @Test
    void aLockTakenAtACallEndsThoughARoundHadReservedItsNumber() {
        TestCampus campus = farApart();
        String refused = "put a/fan (\"v\", 1); put b/fan (\"v\", 1000000)";
        campus.submit(refused);
        campus.pass(1_000);
        campus.submit(refused);
        campus.pass(10);
        campus.gateway("a")
                .send(
                        "a/fan",
                        GatewayItem.newBuilder()
                                .setOffer(Offer.newBuilder()
                                        .setKind(Offer.Kind.READY)
                                        .setNumber(1)
                                        .setAgeMs(1)));
        campus.pass(1_000);

        assertThat(campus.gateway("a").told).contains("release a/fan");
    }

    @Test
    @KnownBug(name = "restless-room-never-commits", failsWith = "the attempts to follow the room")
    void aReadingThatChangesEverySecondIsCopiedToAFarBuilding() {
        TestCampus far = new TestCampus("rule follow; when; rd a/co2 (\"v\", ?t); do; put b/fan (\"v\", ?t); end");
        far.betweenShardsUs = 350_000;
        far.measuresDelays = true;
        far.log("a").commitUs = 700_000;
        far.log("b").commitUs = 700_000;
        far.pass(5_000);
        far.gateway("a").sample("a/co2", 1);
        far.pass(15_000);
        assertThat(far.outcomes("follow")).as("with a steady reading").contains(Outcome.COMMITTED);
        far.decisions.clear();
        for (int reading = 2; reading <= 40; reading++) {
            far.gateway("a").sample("a/co2", reading);
            far.pass(1_000);
        }

        assertThat(far.outcomes("follow")).as("the attempts to follow the room").contains(Outcome.COMMITTED);
    }

    private static TestCampus farApart(String... rules) {
        TestCampus campus = new TestCampus(rules);
        campus.betweenShardsUs = 50_000;
        campus.pass(1_000);
        return campus;
    }
}
