package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.shard.TestCampus.decision;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.ValueData;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Conclusion;
import org.rouse.shard.proto.PeerBatch;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.Progress;
import org.rouse.tuples.Value;

/** A home "c" whose requests to the shard "a" come again, or late. */
class LateMessagesTest {
    private static final String PUT = "put a/store (1)";

    private final TestCampus campus = new TestCampus(1_000_000_000L);
    private final List<Progress> heard = new ArrayList<>();
    private int batches;

    LateMessagesTest() {
        campus.transport("c")
                .listen(
                        "shard/c",
                        campus.clock,
                        (from, bytes) -> CommittedState.parse(PeerBatch.parser(), bytes).getMessagesList().stream()
                                .filter(PeerMessage::hasProgress)
                                .forEach(message -> heard.add(message.getProgress())));
    }

    @Test
    void aBranchThatGaveWayAndIsQueuedAgainByARepeatLeavesItsBagUsable() {
        say(request(2, 1, Advance.Goal.BIND).setLines(PUT));
        long token = heard.get(0).getToken();
        say(request(1, 1, Advance.Goal.BIND).setLines(PUT));
        say(request(2, 1, Advance.Goal.BIND).setLines(PUT));
        say(request(2, 2, Advance.Goal.PREPARE).setToken(token));
        abort(1);
        abort(2);

        List<ShardReply> reply = campus.submit(PUT);
        campus.pass(100);

        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
    }

    /** reader-in-doubt-blinds-a-sensor */
    @Test
    void aSensorThatAPreparedBranchOnlyReadStaysLockedWithAnAlarmWhileItsHomeIsAway() {
        prepareAReaderAndGoQuiet();
        campus.pass(30_000);

        assertThat(campus.gateway("a").told).doesNotContain("release a/co2");
        assertThat(campus.alarms("a")).contains("in-doubt a/co2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"safety rule", "limit", "nothing"})
    void aLockedSensorsNewReadingIsACriticalAlarmIfSomethingVitalReadsIt(String reader) {
        BuildingPlan.Builder plan = BuildingPlan.newBuilder();
        if (reader.equals("limit")) {
            ValueData hundred = Protos.data(Value.of(100));
            plan.addLimitsBuilder()
                    .setName("air:a/co2")
                    .setDevice("a/co2")
                    .setPoint("v")
                    .setAbove(hundred)
                    .setDeadband(hundred);
        } else if (reader.equals("safety rule")) {
            plan.addSafetyRulesBuilder().setName("purge").addDevices("a/co2");
        }
        campus.installWith(plan);
        prepareAReaderAndGoQuiet();
        campus.pass(4_000);
        assertThat(campus.alarms("a")).isEmpty();
        campus.gateway("a").sample("a/co2", 50);
        campus.pass(10);

        assertThat(campus.status("a").getAlarmsList())
                .hasSize(reader.equals("nothing") ? 0 : 1)
                .allMatch(alarm -> alarm.getSeverity().equals("critical")
                        && alarm.getText().startsWith("v now reads 50"));
    }

    @Test
    void theAlarmOfABranchInDoubtStandsThroughAChangeOfLeader() {
        prepareAReaderAndGoQuiet();
        campus.pass(11_000);
        assertThat(campus.alarms("a")).contains("in-doubt a/co2");

        campus.log("a").electAnother();
        campus.pass(3_000);
        assertThat(campus.alarms("a")).as("the alarms under the next leader").contains("in-doubt a/co2");
    }

    @Test
    void aConditionThatEndsUnseenByANewLeaderIsUnconfirmedUntilThatHasHadTimeToNoticeIt() {
        prepareAReaderAndGoQuiet();
        campus.pass(12_000);
        campus.log("a").electAnother();
        campus.pass(100);
        send(PeerMessage.newBuilder()
                .setConclusion(Conclusion.newBuilder()
                        .setTxn(id(1))
                        .setToken(heard.get(0).getToken())));

        campus.pass(25_000);
        assertThat(campus.status("a").getAlarmsList()).hasSize(2).allMatch(Alarm::getUnconfirmed);
        campus.pass(6_000);
        assertThat(campus.alarms("a")).isEmpty();
    }

    @Test
    void anAlarmNamesEachBagOfABranchInDoubtUntilItsHomeTellsTheOutcome() {
        prepareAReaderAndGoQuiet();
        campus.pass(9_000);
        assertThat(campus.alarms("a")).isEmpty();
        campus.pass(2_000);
        assertThat(campus.alarms("a")).containsExactlyInAnyOrder("in-doubt a/co2", "in-doubt a/fan");

        campus.log("a").electAnother();
        campus.pass(11_000);
        assertThat(campus.alarms("a")).containsExactlyInAnyOrder("in-doubt a/co2", "in-doubt a/fan");

        send(PeerMessage.newBuilder()
                .setConclusion(Conclusion.newBuilder()
                        .setTxn(id(1))
                        .setToken(heard.get(0).getToken())
                        .setCommit(true)));
        assertThat(campus.gateway("a").told).contains("commit a/fan");
        assertThat(campus.alarms("a")).isEmpty();
    }

    private void prepareAReaderAndGoQuiet() {
        campus.gateway("a").sample("a/co2", 5);
        campus.pass(20);
        String lines = "rd a/co2 (\"v\", < 10); put a/fan (\"v\", 1)";
        say(request(1, 1, Advance.Goal.BIND).setLines(lines).setLeftUs(5_000_000));
        say(request(1, 2, Advance.Goal.PREPARE)
                .setToken(heard.get(0).getToken())
                .setOldestVoteUs(2_000_000));
        campus.pass(100);
        assertThat(campus.gateway("a").told).contains("prepare a/co2");
    }

    @Test
    void aBranchThatARepeatMadeAgainIsNotPreparedInPlaceOfTheFirst() {
        say(request(1, 1, Advance.Goal.BIND).setLines(PUT));
        long token = heard.get(0).getToken();
        abort(1);
        say(request(1, 1, Advance.Goal.BIND).setLines(PUT));
        heard.clear();

        say(request(1, 2, Advance.Goal.PREPARE).setToken(token));

        assertThat(heard).map(Progress::getStatus).containsExactly(Progress.Status.LOST);
    }

    @Test
    void aTakerThatPassedByTheTupleOfAFiringWhoseAbortCameLateLetsGoWithIt() {
        campus.submit("put a/store (1); put a/store (2)");
        campus.pass(10);
        say(request(1, 1, Advance.Goal.VOTE).setLines("get a/store (?job)"));
        say(request(2, 1, Advance.Goal.BIND).setLines("get a/store (?job)"));
        heard.clear();

        abort(1);

        assertThat(heard).map(Progress::getStatus).containsExactly(Progress.Status.LOST);
    }

    @Test
    void aTakerFollowsAnEarlierTakerOfItsHomeThoughTheirPatternsDiffer() {
        campus.submit("put a/store (1); put a/store (2)");
        campus.pass(10);
        say(request(1, 1, Advance.Goal.VOTE).setLines("get a/store (1)"));
        say(request(2, 1, Advance.Goal.BIND).setLines("get a/store (2)"));
        heard.clear();
        abort(1);
        assertThat(heard).map(Progress::getStatus).containsExactly(Progress.Status.LOST);
    }

    @Test
    void aYoungerBranchWithoutDevicesGivesWayAtOnceThoughTheLogIsSlow() {
        campus.log("a").commitUs = 200_000;
        campus.submit(PUT);
        campus.pass(500);
        say(request(2, 1, Advance.Goal.BIND).setLines("get a/store (1)"));
        heard.clear();
        say(request(1, 1, Advance.Goal.BIND).setLines("get a/store (1)"));
        assertThat(heard).map(Progress::getStatus).contains(Progress.Status.LOST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitAlsoCommitsWhatItWasPreparedOnTopOfIfThatWordWasLost(boolean newLeader) {
        for (int txn = 1; txn <= 3; txn++) {
            say(request(txn, 1, Advance.Goal.PREPARE).setLines("get a/count (\"n\", ?n); put a/count (\"n\", ?n + 1)"));
        }
        long token = heard.get(2).getToken();
        if (newLeader) {
            campus.log("a").electAnother();
            campus.pass(10);
        }

        send(PeerMessage.newBuilder()
                .setConclusion(
                        Conclusion.newBuilder().setTxn(id(3)).setToken(token).setCommit(true)));
        for (int txn = 1; txn <= 2; txn++) {
            send(PeerMessage.newBuilder()
                    .setConclusion(Conclusion.newBuilder()
                            .setTxn(id(txn))
                            .setToken(heard.get(txn - 1).getToken())
                            .setCommit(true)));
        }

        assertThat(campus.tuples("a/count")).containsExactly("(\"n\", 3)");
    }

    private static TxnId id(int txn) {
        return TxnId.newBuilder().setHome("c").setTerm(1).setCounter(txn).build();
    }

    private static Advance.Builder request(int txn, int request, Advance.Goal goal) {
        return Advance.newBuilder()
                .setTxn(id(txn))
                .setRankUs(txn)
                .setRound(1)
                .setRequest(request)
                .setGoal(goal);
    }

    private void abort(int txn) {
        send(PeerMessage.newBuilder()
                .setConclusion(Conclusion.newBuilder().setTxn(id(txn)).setRound(1)));
    }

    private void say(Advance.Builder request) {
        send(PeerMessage.newBuilder().setAdvance(request));
    }

    private void send(PeerMessage.Builder message) {
        PeerBatch batch = PeerBatch.newBuilder()
                .setBuilding("c")
                .setNumber(++batches)
                .addMessages(message)
                .build();
        campus.transport("c").send("a", "shard/a", batch.toByteArray());
        campus.pass(20);
    }
}
