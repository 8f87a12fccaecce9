package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.shard.TestCampus.decision;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardReply;
import org.rouse.rules.Owners;

/** What goes on, and what waits, while a log takes long to commit. */
class SlowLogTest {
    private static final String BOTH_FANS = "put a/fan (\"v\", 1); put b/fan (\"v\", 1)";

    private final TestCampus campus = new TestCampus();

    @Test
    void aRenameWaitsForAPreparedBranchWhoseHomeIsSlowToDecide() {
        campus.gateway("b").mute.add("b/fan");
        List<ShardReply> reply = campus.submit("put a/store (1); put b/fan (\"v\", 1)");
        campus.pass(100);
        campus.log("a").stalled = true;
        campus.gateway("b").mute.clear();
        campus.pass(100);

        campus.rename("b/fan", "b/blower");
        campus.pass(100);
        campus.log("a").stalled = false;
        campus.pass(1_000);

        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
        assertThat(campus.gateway("b").told).contains("commit b/fan");
        assertThat(campus.tuples("b/blower")).containsExactly("(\"v\", 1)");
    }

    @Test
    void aLongHoldsTimeStartsAtItsCommitHoweverLongAfterItsProposal() {
        campus.gateway("a").mute.add("a/fan");
        campus.submit("hold a/fan (\"v\", 1) for 90s");
        campus.pass(100);
        campus.log("a").stalled = true;
        campus.gateway("a").mute.clear();
        campus.pass(20_000);
        campus.log("a").stalled = false;

        campus.pass(90_000);
        assertThat(campus.outcomes(Owners.TIME_IS_UP)).isEmpty();
        campus.pass(1_500);
        assertThat(campus.outcomes(Owners.TIME_IS_UP)).containsExactly(COMMITTED);
    }

    @Test
    void anotherShardsDeviceActsOnceTheHomeHasTheDecision() {
        campus.gateway("a").mute.add("a/fan");
        campus.submit(BOTH_FANS);
        campus.pass(100);
        campus.log("b").stalled = true;

        campus.gateway("a").mute.clear();
        campus.pass(50);

        assertThat(campus.gateway("b").told).contains("commit b/fan");
    }

    @Test
    void aShardThatWaitsForItsLogIsNotTakenForSilent() {
        campus.gateway("b").mute.add("b/fan");
        List<ShardReply> reply = campus.submit(BOTH_FANS);
        campus.pass(100);
        campus.log("b").stalled = true;
        campus.gateway("b").mute.clear();
        campus.pass(900);
        assertThat(reply).isEmpty();

        campus.log("b").stalled = false;
        campus.pass(20);

        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
        assertThat(campus.gateway("a").told).containsOnlyOnce("prepare a/fan");
    }

    @Test
    void aCrowdOnAnotherShardsCounterIsDecidedWithoutWaitingForTheHomesLog() {
        String count = "put a/store (1); get b/count (\"n\", ?n); put b/count (\"n\", ?n + 1)";
        campus.submit(count);
        campus.pass(100);
        campus.log("a").stalled = true;
        List<List<ShardReply>> replies =
                Stream.generate(() -> campus.submit(count)).limit(20).toList();
        campus.pass(150);

        campus.log("a").stalled = false;
        campus.pass(3);

        assertThat(replies).allMatch(reply -> decision(reply).getOutcome() == COMMITTED);
        assertThat(campus.tuples("b/count")).containsExactly("(\"n\", 21)");
    }

    @Test
    void aBranchThatWasPreparedOnTopOfAnotherCommitsOnlyIfThatDoes() {
        campus.gateway("a").mute.add("a/fan");
        campus.submit("put a/fan (\"v\", 1); put b/slot (\"v\", 5)");
        campus.pass(50);
        List<ShardReply> taker = campus.submit("put a/lamp (\"v\", 1); get b/slot (\"v\", 5)");
        campus.pass(100);
        assertThat(taker).isEmpty();

        campus.gateway("a").send("a/fan", GatewayItem.newBuilder().setSilent(true));
        campus.pass(6_000);

        assertThat(decision(taker).getReason()).isEqualTo(Reason.NOK);
    }

    @Test
    void aBranchThatWasPreparedOnTopOfAnotherKeepsItsVotesHoweverLongAgoThatCommitted() {
        TestGateway gateway = campus.gateway("a");
        gateway.mute.addAll(List.of("a/fan", "a/lamp"));
        campus.submit("put a/fan (\"v\", 1); put b/fan (\"v\", 1)");
        campus.pass(50);
        List<ShardReply> second = campus.submit("put a/lamp (\"v\", 1); put b/fan (\"v\", 2)");
        campus.pass(50);
        gateway.mute.remove("a/fan");
        campus.pass(1_500);

        gateway.mute.clear();
        campus.pass(30);

        assertThat(decision(second).getOutcome()).isEqualTo(COMMITTED);
        assertThat(gateway.told).containsOnlyOnce("prepare a/lamp");
    }

    @Test
    void aDeadlineThatFallsWhileARequestTravelsBlamesWhatStoppedTheRoundBefore() {
        List<ShardReply> reply = campus.submit("put a/store (1); get b/store (7)");
        campus.pass(4_900);
        campus.cutOff.add("b");
        campus.pass(200);

        assertThat(decision(reply).getReason()).isEqualTo(Reason.NOK);
        assertThat(decision(reply).getBag()).isEqualTo("b/store");
    }

    @Test
    void aVoteAtTheCallIsCountedBeforeTheLogHasItsNumberSoOneCommitCarriesItAll() {
        TestGateway gateway = campus.gateway("a");
        gateway.mute.add("a/fan");
        campus.log("a").stalled = true;
        List<ShardReply> reply = campus.submit("put a/fan (\"v\", 1)");
        campus.pass(30);
        assertThat(gateway.tentative).hasSize(1);

        Offer.Builder ready =
                Offer.newBuilder().setNumber(1).setKind(Offer.Kind.COVERS).setAgeMs(10);
        gateway.send("a/fan", GatewayItem.newBuilder().setOffer(ready));
        campus.pass(370);
        assertThat(gateway.told).doesNotContain("prepare a/fan", "commit a/fan");
        campus.log("a").stalled = false;
        campus.pass(2);

        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
    }
}
