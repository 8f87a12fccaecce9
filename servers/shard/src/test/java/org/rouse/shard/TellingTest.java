package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Release;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.ToGateway;
import org.rouse.messages.proto.TxnId;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Conclusion;
import org.rouse.shard.proto.PeerBatch;
import org.rouse.shard.proto.PeerMessage;

/**
 * A leader whose log commits nothing may have been deposed, so it must tell nobody anything that rests on the log. The
 * test speaks for a third shard, {@code c}.
 */
class TellingTest {
    private static final TxnId OF_C =
            TxnId.newBuilder().setHome("c").setTerm(1).setCounter(1).build();

    private final TestCampus campus = new TestCampus();
    private final TestGateway gateway = campus.gateway("a");
    private final List<PeerBatch> toC = listen("c", "shard/c", PeerBatch.parser());
    private long batches;

    @Test
    void aPrepareWaitsForItsNumber() {
        assertWaitsForTheLog(() -> campus.submit("put a/fan (\"v\", 1)"), () -> gateway.told.contains("prepare a/fan"));
    }

    @Test
    void aReaderIsReleasedOnceTheDecisionIsCommitted() {
        gateway.mute.add("a/fan");
        campus.submit("put a/fan (\"v\", 1); rd a/lamp (\"v\", 0)");
        campus.pass(100);
        assertWaitsForTheLog(gateway.mute::clear, () -> gateway.told.contains("release a/lamp"));
    }

    @Test
    void aSampleIsAcknowledgedOnceItIsCommitted() {
        assertWaitsForTheLog(() -> gateway.sample("a/co2", 1), () -> gateway.told.contains("logged a/co2"));
    }

    @Test
    void anUnknownKeyIsNotGuessedAt() {
        assertAnswerWaitsForTheLog(ShardRequest.newBuilder().setLookUp("never sent"));
    }

    @Test
    void aReadIsNotAnsweredFromWhatMayBeStale() {
        assertAnswerWaitsForTheLog(
                ShardRequest.newBuilder().setRead(ReadBag.newBuilder().setBag("a/count")));
    }

    @Test
    void aNewLeaderServesNobodyBeforeItsFirstEntry() {
        campus.log("a").electAnother();
        assertWaitsForTheLog(() -> {}, () -> campus.log("a").shard().isLeading());
    }

    @Test
    void anotherShardHearsOfACommitOnceItIsCommitted() {
        gateway.mute.add("a/fan");
        campus.submit("put a/fan (\"v\", 1); put b/lamp (\"v\", 1)");
        campus.pass(100);
        assertWaitsForTheLog(gateway.mute::clear, () -> campus.gateway("b").told.contains("commit b/lamp"));
    }

    @Test
    void anAbortIsNotPresumedByALeaderThatMayBeDeposed() {
        Conclusion.Builder inquiry =
                Conclusion.newBuilder().setTxn(OF_C.toBuilder().setHome("a").setTerm(9));
        assertWaitsForTheLog(() -> say(PeerMessage.newBuilder().setInquiry(inquiry)), () -> !toC.isEmpty());
    }

    @Test
    void aHomeIsNotToldToForgetACommitByALeaderThatMayBeDeposed() {
        assertWaitsForTheLog(() -> commit(1), () -> !toC.isEmpty());
    }

    @Test
    void aShardSaysOkOnceItsPromiseIsCommitted() {
        assertWaitsForTheLog(this::prepare, () -> !toC.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPromiseWaitsForItsHomeAndOnlyItsOwnTokenCommitsIt(boolean leaderChanges) {
        prepare();
        long token = toC.get(0).getMessages(0).getProgress().getToken();
        if (leaderChanges) {
            campus.log("a").electAnother();
        }
        campus.pass(60_000);
        commit(token + 1);
        assertThat(campus.tuples("a/store")).isEmpty();
        commit(token);
        assertThat(campus.tuples("a/store")).containsExactly("(1)");
    }

    @Test
    void aRestartedGatewayGetsANewEpochOnceThatIsCommitted() {
        List<ToGateway> heard = listen("a/gw", "gateway", ToGateway.parser());
        assertWaitsForTheLog(() -> greet("a/gw"), () -> heard.stream()
                .map(ToGateway::getRoster)
                .anyMatch(roster -> roster.getBoot() == 2 && roster.getEpoch() == 2));
    }

    @Test
    void aNewClusterGivesAGatewayThatRemembersNothingAnEpochAboveTheLostClusters() {
        long foundedUs = 1_800_000_000_000_000L;
        TestCampus lost = new TestCampus(foundedUs);
        lost.gateway("a").restart();
        lost.pass(1_000);

        TestCampus next = new TestCampus(foundedUs + 60_000_000);

        assertThat(next.gateway("a").epoch).isGreaterThan(lost.gateway("a").epoch);
    }

    @Test
    void aGatewayOfAnotherCellIsToldNothing() {
        List<ToGateway> heard = listen("c/gw", "gateway", ToGateway.parser());
        greet("c/gw");
        campus.pass(100);

        assertThat(heard).isEmpty();
    }

    private void assertAnswerWaitsForTheLog(ShardRequest.Builder request) {
        List<ShardReply> replies = new ArrayList<>();
        assertWaitsForTheLog(
                () -> campus.log("a").shard().request(request.build(), replies::add), () -> !replies.isEmpty());
    }

    private void assertWaitsForTheLog(Runnable cause, BooleanSupplier wasTold) {
        campus.log("a").stalled = true;
        cause.run();
        campus.pass(100);
        assertThat(wasTold.getAsBoolean()).as("told before the commit").isFalse();

        campus.log("a").stalled = false;
        campus.pass(100);
        assertThat(wasTold.getAsBoolean()).as("told after the commit").isTrue();
    }

    private void prepare() {
        say(PeerMessage.newBuilder()
                .setAdvance(Advance.newBuilder()
                        .setTxn(OF_C)
                        .setRound(1)
                        .setRequest(1)
                        .setGoal(Advance.Goal.PREPARE)
                        .setLines("put a/store (1)")));
    }

    private void commit(long token) {
        say(PeerMessage.newBuilder()
                .setConclusion(
                        Conclusion.newBuilder().setTxn(OF_C).setToken(token).setCommit(true)));
    }

    private void say(PeerMessage.Builder message) {
        PeerBatch.Builder batch =
                PeerBatch.newBuilder().setBuilding("c").setNumber(++batches).addMessages(message);
        campus.transport("c").send("a", "shard/a", batch.build().toByteArray());
        campus.pass(10);
    }

    private void greet(String from) {
        FromGateway.Builder hello = FromGateway.newBuilder()
                .setNewestVersion(Release.NEWEST_VERSION)
                .setCell("a/gw")
                .setBoot(2);
        campus.transport(from).send("a", "cells/a", hello.build().toByteArray());
    }

    private <T> List<T> listen(String node, String mailbox, Parser<T> parser) {
        List<T> heard = new ArrayList<>();
        campus.transport(node).listen(mailbox, campus.clock, (from, bytes) -> {
            try {
                heard.add(parser.parseFrom(bytes));
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        });
        return heard;
    }
}
