package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.shard.TestCampus.decision;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Vote;

class ClientTransactionTest {
    private static final String COUNT = "get %1$s (\"%2$s\", ?%3$s); put %1$s (\"%2$s\", ?%3$s + 1)";

    private final TestCampus campus = new TestCampus();

    @Test
    void aKeyGetsTheSameAnswerAfterAFailoverAndRefusesOtherLines() {
        List<ShardReply> first = campus.submit("key", COUNT.formatted("a/count", "n", "x"), Urgency.NORMAL);
        campus.pass(10);
        campus.log("a").electAnother();
        campus.pass(10);

        assertThat(decision(first).getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(campus.submit("key", COUNT.formatted("a/count", "n", "x"), Urgency.NORMAL))
                .isEqualTo(first);
        assertThat(campus.submit("key", "put a/store (1)", Urgency.NORMAL)
                        .get(0)
                        .hasKeyReused())
                .isTrue();
        assertThat(campus.tuples("a/count")).containsExactly("(\"n\", 1)");
    }

    @Test
    void nobodyHearsOfAnOutcomeThatIsNotCommitted() {
        List<ShardReply> reply = campus.submit("put a/fan (\"v\", 5)");
        campus.pass(10);
        campus.log("a").stalled = true;
        campus.pass(200);
        assertThat(reply).isEmpty();
        assertThat(campus.gateway("a").told).doesNotContain("commit a/fan");

        campus.log("a").electAnother();
        campus.pass(300);
        assertThat(reply.get(0).hasUnavailable()).isTrue();
        assertThat(campus.decisions).extracting(Decision::getReason).containsExactly(Reason.FAILOVER);
        assertThat(campus.tuples("a/fan")).containsExactly("(\"v\", 0)");
    }

    @Test
    void aMissingTupleIsWaitedForUntilTheDeadlineWithNobodyWoken() {
        List<ShardReply> served = campus.submit("get a/store (1); put a/lamp (\"v\", 1)");
        List<ShardReply> starved = campus.submit("get a/store (2); put a/fan (\"v\", 1)");
        campus.pass(2_000);
        campus.submit("put a/store (1)");
        campus.pass(3_100);

        assertThat(decision(served).getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(decision(starved))
                .extracting(Decision::getReason, Decision::getBag)
                .containsExactly(Reason.NOK, "a/store");
        assertThat(campus.gateway("a").told).doesNotContain("expect a/fan");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "put a/stor (1)",
                "put a/co2 (\"v\", 1)",
                "get a/fan (\"v\", _)",
                "rd a/fan (\"w\", _)",
                "put a/store (1); put c/store (1)",
                "put a/store (1); put b/nothing (1)",
                "put a/store (",
                "put a/x* (\"v\", 1)"
            })
    void linesThatCanNeverWorkAreRefused(String lines) {
        List<ShardReply> reply = campus.submit(lines);
        campus.pass(50);

        assertThat(decision(reply))
                .extracting(Decision::getOutcome, Decision::getReason)
                .containsExactly(Outcome.REFUSED, Reason.INVALID);
        assertThat(campus.tuples("a/store")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"put a/fan (\"v\", 101)", "rd a/count (\"n\", ?n); put a/store (1 / ?n)"})
    void aValueOutOfRangeOrADivisionByZeroAbortsAtOnce(String lines) {
        List<ShardReply> reply = campus.submit(lines);
        campus.pass(10);

        assertThat(decision(reply))
                .extracting(Decision::getOutcome, Decision::getReason)
                .containsExactly(Outcome.ABORTED, Reason.NOK);
    }

    @Test
    void aCounterIsNotHeldAcrossTheRadioButATokenIs() {
        campus.gateway("a").mute.add("a/fan");
        List<ShardReply> slow =
                campus.submit(COUNT.formatted("a/count", "n", "x") + "; get a/tokens (\"t\"); put a/fan (\"v\", 1)");
        List<ShardReply> counter = campus.submit(COUNT.formatted("a/count", "n", "x"));
        List<ShardReply> token = campus.submit("get a/tokens (\"t\")");
        campus.pass(200);
        assertThat(decision(counter).getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(token).isEmpty();

        campus.pass(4_700);
        campus.gateway("a").send("a/fan", GatewayItem.newBuilder().setSilent(true));
        campus.pass(200);
        assertThat(decision(slow))
                .extracting(Decision::getReason, Decision::getBag)
                .containsExactly(Reason.UNREACHABLE, "a/fan");
        assertThat(decision(token).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void manyUsersOfOneSlotShareOneRoundTrip() {
        for (int user = 0; user < 50; user++) {
            campus.submit(COUNT.formatted("a/slot", "v", "x") + "; put a/lamp (\"v\", ?x + 1)");
        }
        campus.pass(40);

        assertThat(campus.decisions).hasSize(50).allMatch(decision -> decision.getOutcome() == Outcome.COMMITTED);
        assertThat(campus.tuples("a/slot")).containsExactly("(\"v\", 50)");
        assertThat(campus.tuples("a/lamp")).containsExactly("(\"v\", 50)");
    }

    @Test
    void aSilentDeviceTakesOnlyItsOwnTransactionOutOfAChain() {
        campus.gateway("a").mute.add("a/fan");
        campus.submit(COUNT.formatted("a/slot", "v", "x") + "; put a/fan (\"v\", ?x + 1)");
        List<ShardReply> behind = campus.submit(COUNT.formatted("a/slot", "v", "x") + "; put a/lamp (\"v\", ?x + 1)");
        campus.pass(300);
        campus.gateway("a").send("a/fan", GatewayItem.newBuilder().setSilent(true));
        campus.pass(100);

        assertThat(decision(behind).getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(campus.tuples("a/lamp")).containsExactly("(\"v\", 1)");
        assertThat(campus.gateway("a").told).contains("probe a/fan");
    }

    @Test
    void safetyDisplacesALesserHolderAtOnce() {
        campus.gateway("a").mute.add("a/lamp");
        campus.submit("comfort", "put a/fan (\"v\", 1); put a/lamp (\"v\", 1)", Urgency.COMFORT);
        campus.pass(50);
        List<ShardReply> safety = campus.submit("safety", "put a/fan (\"v\", 100)", Urgency.SAFETY);
        campus.pass(30);

        assertThat(decision(safety).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void opposedTransactionsAcrossShardsAllCommit() {
        for (int pair = 0; pair < 20; pair++) {
            campus.submit(COUNT.formatted("a/count", "n", "x") + "; " + COUNT.formatted("b/count", "n", "y"));
            campus.submit(COUNT.formatted("b/count", "n", "x") + "; " + COUNT.formatted("a/count", "n", "y"));
            campus.submit(COUNT.formatted("a/slot", "v", "x") + "; " + COUNT.formatted("b/slot", "v", "y"));
            campus.submit(COUNT.formatted("b/slot", "v", "x") + "; " + COUNT.formatted("a/slot", "v", "y"));
        }
        campus.pass(4_000);

        assertThat(campus.decisions).hasSize(80).allMatch(decision -> decision.getOutcome() == Outcome.COMMITTED);
        assertThat(List.of("a/count", "b/count", "a/slot", "b/slot"))
                .allMatch(bag -> campus.tuples(bag).get(0).endsWith(" 40)"));
    }

    @Test
    void theOldestTupleThatSuitsAnotherShardIsTaken() {
        campus.submit("put a/store (1); put a/store (2); put a/store (3); put b/store (3); put b/store (2)");
        campus.pass(50);
        campus.submit("get a/store (?x); get b/store (?x)");
        campus.pass(50);

        assertThat(campus.tuples("a/store")).containsExactly("(1)", "(3)");
        assertThat(campus.tuples("b/store")).containsExactly("(3)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aFailoverAtAnyMomentLeavesBothShardsOrNeitherChanged(String building) {
        Set<Integer> counts = new HashSet<>();
        for (int atUs = 0; atUs < 40_000; atUs += 250) {
            TestCampus two = new TestCampus();
            two.submit(COUNT.formatted("a/count", "n", "x") + "; " + COUNT.formatted("b/count", "n", "y")
                    + "; put b/fan (\"v\", 1)");
            two.clock.advance(atUs);
            two.log(building).electAnother();
            two.pass(2_500);
            int commits = (int) two.decisions.stream()
                    .filter(decision -> decision.getOutcome() == Outcome.COMMITTED)
                    .count();
            counts.add(commits);

            assertThat(List.of("a/count", "b/count", "b/fan"))
                    .as("at %d us", atUs)
                    .allMatch(bag -> two.tuples(bag).get(0).endsWith(" " + commits + ")"));
            List<ShardReply> later = two.submit(COUNT.formatted("b/count", "n", "y") + "; put b/fan (\"v\", 2)");
            two.pass(50);
            assertThat(decision(later).getOutcome()).isEqualTo(Outcome.COMMITTED);
        }
        assertThat(counts).contains(1).isSubsetOf(0, 1);
    }

    @Test
    void aShardThatIsCutOffDoesNotHoldUpTheCounterAtHome() {
        campus.submit(COUNT.formatted("a/count", "n", "x") + "; " + COUNT.formatted("b/count", "n", "y"));
        campus.pass(50);
        campus.cutOff.add("b");
        List<ShardReply> across =
                campus.submit(COUNT.formatted("a/count", "n", "x") + "; " + COUNT.formatted("b/count", "n", "y"));
        List<ShardReply> atHome = campus.submit(COUNT.formatted("a/count", "n", "x"));
        campus.pass(5);
        assertThat(decision(atHome).getOutcome()).isEqualTo(Outcome.COMMITTED);

        campus.pass(5_100);
        assertThat(decision(across).getReason()).isEqualTo(Reason.UNREACHABLE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aPartIsPendingThenOverdueThenApplied(String building) {
        String fan = building + "/fan";
        campus.gateway(building).asleep.add(fan);
        campus.submit("key", "put a/store (1); put " + fan + " (\"v\", 1)", Urgency.NORMAL);
        campus.pass(1_000);
        assertThat(partState()).isEqualTo(PartState.State.PENDING);
        campus.pass(16_000);
        assertThat(partState()).isEqualTo(PartState.State.OVERDUE);
        assertThat(campus.alarms(building)).containsExactly("overdue " + fan);

        campus.gateway(building).asleep.clear();
        campus.pass(100);
        assertThat(partState()).isEqualTo(PartState.State.APPLIED);
    }

    @Test
    void anOverduePartHidesNoLowBattery() {
        campus.gateway("a").asleep.add("a/fan");
        campus.submit("put a/fan (\"v\", 1)");
        campus.pass(17_000);
        Sample.Builder low = Sample.newBuilder().setNumber(1).setKind(Sample.Kind.LOW_BATTERY);
        campus.gateway("a").send("a/fan", GatewayItem.newBuilder().setSample(low));
        campus.pass(1_000);

        assertThat(campus.alarms("a")).containsExactlyInAnyOrder("overdue a/fan", "low-battery a/fan");
    }

    @Test
    void clientsFailuresOnOneFarDeviceHoldUpNoRequestForAnother() {
        campus.allowanceUa = 0.05;
        campus.install();
        campus.pass(500);
        campus.gateway("a").sample("a/co2", 11);
        campus.gateway("b").mute.add("b/fan");
        for (int request = 0; request < 6; request++) {
            campus.submit("rd a/co2 (\"v\", _); put b/fan (\"v\", 1)");
            campus.pass(6_000);
        }

        List<ShardReply> reply = campus.submit("rd a/co2 (\"v\", _); put b/lamp (\"v\", 1)");
        campus.pass(6_000);

        assertThat(decision(reply).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void aTupleInDoubtDoesNotTieUpTheOtherBagsOfThoseWhoWantIt() {
        campus.gateway("a").mute.add("a/fan");
        campus.submit("put a/fan (\"v\", 1); put b/fan (\"v\", 1)");
        campus.pass(100);
        campus.cutOff.add("a");
        campus.pass(2_000);
        campus.submit("put b/fan (\"v\", 2); put b/lamp (\"v\", 2)");
        List<ShardReply> bystander = campus.submit("put b/lamp (\"v\", 3)");
        campus.pass(50);

        assertThat(decision(bystander).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void aPartThatALaterOneCrowdedOutGetsTheRoomAndBothCommit() {
        campus.gateway("a").cramped.add("a/slot");
        campus.gateway("a").mute.add("a/slot");
        List<ShardReply> first = campus.submit("put a/slot (\"v\", 1)");
        campus.pass(50);
        campus.gateway("a").mute.clear();
        List<ShardReply> second = campus.submit("put a/slot (\"v\", 2)");
        campus.pass(2_500);

        assertThat(decision(first).getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(decision(second).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void overloadRefusesComfortFirst() {
        for (int key = 0; key < 4_000; key++) {
            campus.submit("waiting " + key, "get a/store (1)", Urgency.COMFORT);
        }
        List<ShardReply> comfort = campus.submit("comfort", "put a/count (1)", Urgency.COMFORT);
        List<ShardReply> normal = campus.submit("normal", "put a/count (1)", Urgency.NORMAL);
        campus.pass(10);

        assertThat(decision(comfort).getReason()).isEqualTo(Reason.OVERLOAD);
        assertThat(decision(normal).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void waitingRulesRefuseNoRequest() {
        campus.install(IntStream.range(0, 4_000)
                .mapToObj(rule ->
                        "rule r" + rule + "; priority comfort; deadline 25s; when; rd a/store (1); do; rd a/count ("
                                + rule + "); put a/tokens (1); end")
                .toArray(String[]::new));
        campus.submit("put a/store (1)");
        campus.pass(1_000);
        assertThat(campus.status("a").getUndecided()).isEqualTo(4_000);

        List<ShardReply> comfort = campus.submit("comfort", "get a/store (1)", Urgency.COMFORT);
        campus.pass(100);

        assertThat(decision(comfort).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    @Test
    void aLeaderThatIsHandingOverFinishesWhatIsOnTheRadioAndStartsNothingNew() {
        List<ShardReply> running = campus.submit("put a/fan (\"v\", 1)");
        assertThat(campus.log("a").shard().drain()).isFalse();
        List<ShardReply> late = campus.submit("put a/lamp (\"v\", 1)");
        campus.pass(100);
        assertThat(campus.log("a").shard().drain()).isTrue();
        campus.log("a").electAnother();
        campus.pass(100);

        assertThat(campus.decisions).containsExactly(decision(running));
        assertThat(late.get(0).hasUnavailable()).isTrue();
    }

    @Test
    void devicesThatKnowMoreThanTheLogStopABuildingThatHasNoOtherGateway() {
        showMoreThanTheLog();
        List<ShardReply> stored = campus.submit("put a/store (1)");
        campus.pass(15_000);

        assertThat(campus.alarms("a")).contains("halted a");
        assertThat(decision(stored).getOutcome()).isNotEqualTo(Outcome.COMMITTED);
    }

    @Test
    void devicesThatKnowMoreThanTheLogStopTheirCellAndNoMore() {
        campus.backupGateway = "spare/gw";
        campus.install();
        campus.pass(1_000);
        showMoreThanTheLog();
        campus.submit("put a/fan (\"v\", 1)");
        campus.submit("put b/store (1); put a/lamp (\"v\", 1)");
        List<ShardReply> stored = campus.submit("put a/store (1)");
        campus.pass(100);

        assertThat(campus.alarms("a")).containsExactly("halted a/gw");
        assertThat(decision(stored).getOutcome()).isEqualTo(Outcome.COMMITTED);
        assertThat(campus.gateway("a").told)
                .noneMatch(item -> item.startsWith("prepare") || item.startsWith("release"));
    }

    @Test
    void aDeviceOfAHaltedCellIsRefusedForThatReason() {
        campus.backupGateway = "spare/gw";
        campus.install();
        campus.pass(1_000);
        showMoreThanTheLog();
        List<ShardReply> put = campus.submit("put a/fan (\"v\", 1)");
        campus.pass(6_000);

        assertThat(decision(put).getDetail()).contains("its cell a/gw is halted");
    }

    private void showMoreThanTheLog() {
        for (String device : List.of("a/fan", "a/lamp", "a/slot")) {
            campus.gateway("a")
                    .send(
                            device,
                            GatewayItem.newBuilder().setVote(Vote.newBuilder().setNumber(9)));
        }
        campus.pass(10);
    }

    private PartState.State partState() {
        return campus.ask("a", ShardRequest.newBuilder().setLookUp("key"))
                .get(0)
                .getAnswer()
                .getParts(0)
                .getState();
    }

    @Test
    void aLateTupleThatWasTakenDuringTwoRoundsOfVotesIsHeldThroughTheThird() {
        TestGateway radio = campus.gateway("a");
        radio.mute.add("a/fan");
        campus.submit("put a/fan (\"v\", 1); get a/tokens (\"t\"); put a/tokens (\"t\")");
        for (int round = 1; round <= 2; round++) {
            campus.pass(50);
            List<ShardReply> taker = campus.submit("get a/tokens (\"t\")");
            campus.pass(50);
            assertThat(decision(taker).getOutcome()).isEqualTo(Outcome.COMMITTED);
            radio.mute.clear();
            campus.pass(50);
            radio.mute.add("a/fan");
            campus.submit("put a/tokens (\"t\")");
        }
        campus.pass(50);

        List<ShardReply> taker = campus.submit("k", "get a/tokens (\"t\")", Urgency.COMFORT);
        campus.pass(50);

        assertThat(taker).isEmpty();
    }
}
