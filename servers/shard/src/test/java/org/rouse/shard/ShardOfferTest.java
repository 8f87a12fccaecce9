package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardItem;
import org.rouse.tuples.Value;

class ShardOfferTest {
    private final TestCampus campus = new TestCampus(
            "rule high\nwhen\nrd a/co2 (\"v\", > 10)\ndo\nput a/fan (\"v\", 80)\nend",
            "rule look\nwhen\nrd a/reader (\"v\", _)\ndo\nput a/lamp (\"v\", 1)\nend");
    private final TestGateway gateway = campus.gateway("a");

    @Test
    void aFreshOfferIsTheSensorsVote() {
        gateway.offer("a/co2", 11, 100);
        campus.pass(100);

        assertThat(campus.outcomes("high")).containsExactly(Outcome.COMMITTED);
        assertThat(gateway.told).doesNotContain("prepare a/co2").contains("release a/co2");
    }

    @Test
    void anOfferWaitsBrieflyForARuleThatRunsInAnotherBuilding() {
        campus.install("rule far\nwhen\nrd b/count (\"n\", _)\nrd a/co2 (\"v\", > 10)\ndo\nput a/fan (\"v\", 80)\nend");
        campus.pass(1_000);
        gateway.offer("a/co2", 11, 10);
        campus.pass(200);
        assertThat(campus.outcomes("far")).containsExactly(Outcome.COMMITTED);
        assertThat(gateway.told).doesNotContain("prepare a/co2");

        gateway.told.clear();
        gateway.offer("a/co2", 5, 10);
        campus.pass(100);
        assertThat(gateway.told).contains("release a/co2");
    }

    @Test
    void anOrphanIsReleasedOnlyIfItsNumberIsGivenOutAndOverAndIsNeverAVote() {
        gateway.mute.add("a/fan");
        gateway.sample("a/co2", 11);
        gateway.sample("a/reader", 1);
        campus.pass(200);
        gateway.told.clear();

        gateway.send(
                "a/fan",
                GatewayItem.newBuilder().setOrphan(1),
                GatewayItem.newBuilder().setOrphan(2));
        gateway.send("a/reader", GatewayItem.newBuilder().setOrphan(1));
        campus.pass(100);

        assertThat(gateway.told).containsExactly("release a/reader");
        assertThat(campus.outcomes("high")).isEmpty();
    }

    @Test
    void anOfferThatCameLateIsAskedForAgain() {
        gateway.mute.add("a/co2");
        gateway.offer("a/co2", 11, 3_000);
        campus.pass(500);

        assertThat(campus.outcomes("high")).isEmpty();
        assertThat(gateway.told).contains("prepare a/co2");
    }

    @Test
    void anOfferThatWasHeldUpOnItsWayFromTheGatewayIsAskedForAgain() {
        gateway.mute.add("a/co2");
        gateway.holdUpFor(3_700);
        gateway.offer("a/co2", 11, 10);
        campus.pass(4_200);

        assertThat(campus.outcomes("high")).isEmpty();
        assertThat(gateway.told).contains("prepare a/co2");
    }

    @Test
    void aShorterWayFromTheGatewayCountsTowardTheTwoSeconds() {
        gateway.mute.addAll(List.of("a/co2", "a/fan"));
        gateway.holdUpFor(900);
        gateway.offer("a/co2", 11, 10);
        campus.pass(2_100);
        gateway.mute.remove("a/fan");
        campus.pass(100);

        assertThat(campus.outcomes("high")).isEmpty();
    }

    @Test
    void anOfferFromADistantGatewayIsStillTheSensorsVote() {
        gateway.holdUpFor(200);
        gateway.offer("a/co2", 11, 100);
        campus.pass(300);

        assertThat(campus.outcomes("high")).containsExactly(Outcome.COMMITTED);
        assertThat(gateway.told).doesNotContain("prepare a/co2");
    }

    @Test
    void anOfferThatCannotBeDatedIsAskedForAgain() {
        gateway.echoes = false;
        gateway.offer("a/co2", 11, 10);
        campus.pass(200);

        assertThat(campus.outcomes("high")).containsExactly(Outcome.COMMITTED);
        assertThat(gateway.told).contains("prepare a/co2");
    }

    @Test
    void anEventThatExpiredOnItsWayFromTheGatewayFiresNothing() {
        gateway.holdUpFor(61_000);
        gateway.sample("a/reader", 7);
        campus.pass(62_000);

        assertThat(campus.outcomes("look")).doesNotContain(Outcome.COMMITTED);
        assertThat(campus.tuples("a/reader")).isEmpty();
    }

    @Test
    void anOffersAgeCountsTowardTheTwoSeconds() {
        gateway.mute.addAll(List.of("a/co2", "a/fan"));
        gateway.offer("a/co2", 11, 900);
        campus.pass(1_200);
        gateway.mute.remove("a/fan");
        campus.pass(100);

        assertThat(campus.outcomes("high")).isEmpty();
        assertThat(gateway.told).contains("prepare a/co2");
    }

    @Test
    void anOfferIsAskedForAgainIfItMayHaveWaitedLongForALeaderThatIsBehind() {
        gateway.mute.add("a/co2");
        campus.log("a").stalled = true;
        gateway.sample("a/reader", 5);
        campus.pass(1_400);
        campus.log("a").stalled = false;
        campus.pass(10);
        gateway.offer("a/co2", 11, 500);
        campus.pass(100);

        assertThat(campus.outcomes("high")).isEmpty();
        assertThat(gateway.told).contains("prepare a/co2");
    }

    @Test
    void anOfferThatLapsesNoLongerCounts() {
        gateway.mute.addAll(List.of("a/co2", "a/fan"));
        gateway.offer("a/co2", 11, 100);
        campus.pass(50);
        gateway.send(
                "a/co2",
                GatewayItem.newBuilder()
                        .setOffer(Offer.newBuilder().setNumber(1).setSample(1)));
        gateway.mute.remove("a/fan");
        campus.pass(200);

        assertThat(campus.outcomes("high")).isEmpty();
    }

    @Test
    void anOfferThatNoRuleWantsIsReleased() {
        gateway.offer("a/co2", 5, 100);
        campus.pass(10);

        assertThat(gateway.told).contains("release a/co2");
    }

    @Test
    void anOfferToGiveUpAnEventDoesNotServeARuleThatOnlyReadsIt() {
        gateway.offer("a/reader", 7, 100);
        campus.pass(10);

        assertThat(gateway.told).contains("prepare a/reader");
    }

    @Test
    void aReadyThatCoversIsTheActuatorsVoteAndTheCommitBringsItsValue() {
        fireWithASilentFan();
        ready(Offer.Kind.COVERS, true);

        assertThat(campus.outcomes("high")).containsExactly(Outcome.COMMITTED);
        assertThat(gateway.items)
                .filteredOn(ShardItem::hasCommit)
                .extracting(item -> Protos.value(item.getCommit().getValue()))
                .containsExactly(Value.of(80));
    }

    @Test
    void aReadyIsNoVoteUnlessTheGatewayFindsThatItCovers() {
        fireWithASilentFan();
        ready(Offer.Kind.READY, true);

        assertThat(campus.outcomes("high")).isEmpty();
    }

    @Test
    void aReadyThatHasLapsedBeatsItsEarlierSelfWhicheverComesFirst() {
        fireWithASilentFan();
        ready(Offer.Kind.READY, false);
        ready(Offer.Kind.COVERS, true);

        assertThat(campus.outcomes("high")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"100, 0", "5000, 1"})
    void anOfferThatCoversVouchesForItsSensorAsOfItsAge(long ageMs, int doubts) {
        campus.install("rule either; when; rd a/co2 (\"v\", > 10); or a/store (\"on\"); do; put a/count (1); end");
        gateway.sample("a/co2", 11);
        campus.pass(10_000);
        gateway.mute.add("a/co2");
        campus.submit("put a/store (\"on\")");
        campus.pass(3_000);
        Offer.Builder offer = Offer.newBuilder().setNumber(2).setKind(Offer.Kind.COVERS);
        gateway.send("a/co2", GatewayItem.newBuilder().setOffer(offer.setAgeMs(ageMs)));
        campus.pass(30_000);

        assertThat(campus.mayHaveMissed("either")).hasSize(doubts);
    }

    private void fireWithASilentFan() {
        gateway.mute.add("a/fan");
        gateway.offer("a/co2", 11, 100);
        campus.pass(50);
    }

    private void ready(Offer.Kind kind, boolean vouches) {
        Offer.Builder offer = Offer.newBuilder().setNumber(1).setKind(kind);
        gateway.send("a/fan", GatewayItem.newBuilder().setOffer(vouches ? offer.setAgeMs(70) : offer));
        campus.pass(50);
    }
}
