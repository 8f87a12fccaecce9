package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.ABORTED;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.shard.TestCampus.decision;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Vote;

/** A leader falls with facts that its log never gets. Nothing that it has said of them may mislead anyone. */
class UnloggedNewsTest {
    private final TestCampus campus = new TestCampus();

    @Test
    void anAbortThatTheLogLosesIsNotCommittedWithTheBranchChainedToIt() {
        campus.gateway("a").mute.add("a/lamp");
        Submit.Builder doomed = Submit.newBuilder()
                .setKey("doomed")
                .setLines("put a/lamp (\"v\", 1); get b/tokens (\"t\"); put b/fan (\"v\", 11)")
                .setDeadlineMs(300);
        List<ShardReply> first = campus.ask("a", ShardRequest.newBuilder().setSubmit(doomed));
        campus.pass(200);
        List<ShardReply> second = campus.submit("put a/store (1); put b/fan (\"v\", 22)");
        campus.pass(15);
        campus.deaf.add("a");
        campus.pass(60);
        campus.log("b").stalled = true;
        campus.pass(30);
        assertThat(decision(first).getOutcome()).isEqualTo(ABORTED);
        campus.deaf.clear();
        campus.pass(150);
        campus.deaf.add("a");
        campus.log("b").electAnother();
        campus.pass(3_000);
        campus.deaf.clear();
        campus.pass(3_000);

        assertThat(decision(second).getOutcome()).isEqualTo(COMMITTED);
        assertThat(campus.tuples("b/tokens")).containsExactly("(\"t\")");
        assertThat(campus.gateway("b").items).noneMatch(item -> item.getCommit().getNumber() == 1);
    }

    @Test
    void aReadyThatCoveredTheLastLeadersPartIsNoVoteForTheNextWithItsNumber() {
        List<ShardReply> reply = giveANumberAgain();
        Offer.Builder ready =
                Offer.newBuilder().setNumber(1).setKind(Offer.Kind.COVERS).setAgeMs(10);
        campus.gateway("a").send("a/fan", GatewayItem.newBuilder().setOffer(ready));
        campus.pass(50);
        assertThat(reply).isEmpty();

        assertCommitsOnItsOwnVote(reply);
    }

    @Test
    void aGatewaysRefusalOfTheLastLeadersPartDoesNotAbortTheNextWithItsNumber() {
        List<ShardReply> reply = giveANumberAgain();
        campus.gateway("a").vote("a/fan", Vote.newBuilder().setNumber(1).setAnswer(Vote.Answer.REFUSED));
        campus.pass(50);

        assertCommitsOnItsOwnVote(reply);
    }

    @Test
    void aKeyIsToldNoStateOfAPartThatTheNextLeaderWouldTakeBack() {
        campus.gateway("a").asleep.add("a/fan");
        campus.submit("first", "put a/fan (\"v\", 1)", Urgency.NORMAL);
        campus.pass(100);
        campus.log("a").stalled = true;
        campus.gateway("a").send("a/fan", GatewayItem.newBuilder().setApplied(1));
        campus.pass(100);
        List<ShardReply> early = campus.ask("a", ShardRequest.newBuilder().setLookUp("first"));
        campus.pass(100);
        campus.log("a").electAnother();
        campus.pass(100);
        List<ShardReply> late = campus.ask("a", ShardRequest.newBuilder().setLookUp("first"));
        campus.pass(100);

        assertThat(late.get(0).getAnswer().getParts(0).getState()).isEqualTo(PartState.State.PENDING);
        assertThat(early).singleElement().matches(ShardReply::hasUnavailable, "is told to ask again");
    }

    @Test
    void anAlarmIsNotShownWhileTheNextLeaderCouldGiveItsNumberToAnother() {
        campus.log("a").stalled = true;
        campus.submit("put a/store (1); alarm \"lost\"");
        campus.pass(100);
        assertThat(campus.alarms("a")).isEmpty();

        campus.log("a").stalled = false;
        campus.pass(10);
        assertThat(campus.alarms("a")).hasSize(1);
    }

    /** Leaves the gateway in its session with the last leader. */
    private List<ShardReply> giveANumberAgain() {
        TestGateway gateway = campus.gateway("a");
        campus.log("a").stalled = true;
        campus.submit("put a/fan (\"v\", 1)");
        campus.pass(30);
        assertThat(gateway.tentative).hasSize(1);
        gateway.rostersToLose = Integer.MAX_VALUE;
        campus.log("a").electAnother();
        campus.pass(150);
        List<ShardReply> reply = campus.submit("put a/fan (\"v\", 2)");
        campus.pass(10);
        return reply;
    }

    private void assertCommitsOnItsOwnVote(List<ShardReply> reply) {
        campus.gateway("a").rostersToLose = 0;
        campus.pass(4_000);
        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
        assertThat(campus.gateway("a").told).contains("prepare a/fan");
    }
}
