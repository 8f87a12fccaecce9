package org.rouse.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.rouse.coordinator.TestCluster.SECOND_US;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Watch;

/** An exception is planted in the way of one input. That ends with a result and an alarm, after one try, and the rest goes on. */
class InternalErrorTest {
    private static final String RULE = "rule copy; when; get b1/notes (1); do; put b2/notes (2); end\n";

    private TestCluster cluster = new TestCluster(3, 3);

    @ParameterizedTest
    @CsvSource({
        "1, false, Submissions.start",
        "3, false, Submissions.start",
        "3, true, HomeTransaction.beginRound",
        "3, false, Admission.admit",
        "3, false, Round.decide"
    })
    void aTransactionAbortsAndItsLinesAreRefusedUntilTheAlarmIsAcknowledged(int nodes, boolean ownLoop, String where) {
        cluster = new TestCluster(nodes, nodes, ownLoop);
        cluster.await(cluster.node(1).apply(Sites.of(1, ""), "ann", "a test"));
        cluster.plantedError = stack -> stack.contains(where);

        Decision first = decide("k1", "put b1/notes (1)");
        assertThat(first.getOutcome()).isEqualTo(Outcome.ABORTED);
        assertThat(first.getDetail()).contains("internal error", "PlantedError");
        assertThat(decide("k1", "put b1/notes (1)")).isEqualTo(first);
        assertThat(decide("k2", "put b1/notes (1)").getOutcome()).isEqualTo(Outcome.REFUSED);
        assertOneErrorOf("k1");

        cluster.plantedError = null;
        assertThat(notes("b1")).isZero();
        assertCommits("k3", "put b1/notes (3)");
        acknowledge();
        assertCommits("k4", "put b1/notes (1)");
    }

    @Test
    void aTransactionThatWasWaitingBesideItCommitsWithTheNextLeader() {
        apply("");
        CompletableFuture<ShardReply> waiting = cluster.submit(2, "b1", "waits", "get b1/notes (3)");
        cluster.clock.advance(SECOND_US / 2);
        cluster.plantedError = stack -> stack.contains("Submissions.start") && cluster.containedErrors == 0;
        decide("k1", "put b1/notes (1)");
        assertCommits("k2", "put b1/notes (3)");

        assertThat(cluster.await(waiting).getAnswer().getDecision().getOutcome())
                .isEqualTo(Outcome.COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Trigger.fire", "Round.decide"})
    void aRuleIsSetAsideAcrossARestartAndRunsOnceItsTextIsChanged(String where) {
        apply("");
        assertCommits("k1", "put b1/notes (1)");
        cluster.plantedError = stack -> stack.contains(where);
        apply(RULE);
        cluster.clock.advance(2 * SECOND_US);
        IntStream.rangeClosed(1, 3).forEach(cluster::kill);
        IntStream.rangeClosed(1, 3).forEach(cluster::start);
        assertOneErrorOf("copy");
        assertThat(ask(ShardRequest.newBuilder().setExplain("copy"))
                        .getExplanation()
                        .getFactsList())
                .anyMatch(fact -> fact.contains("set aside"));
        assertThat(ask(ShardRequest.newBuilder()
                                .setInspect(Inspect.newBuilder()
                                        .setView(Inspect.View.RULES)
                                        .setLimit(1)))
                        .getInspection()
                        .getRules(0)
                        .getState())
                .isEqualTo("disabled");

        cluster.plantedError = null;
        assertCommits("k2", "put b1/notes (3)");
        assertThat(notes("b2")).isZero();
        apply(RULE.replace("(2)", "(4)"));
        cluster.clock.advance(2 * SECOND_US);
        assertThat(notes("b2")).isOne();
    }

    @Test
    void aRuleThatFailsInAnotherBuildingIsSetAsideAtItsHomeAndRunsOnceAcknowledged() {
        apply(RULE);
        cluster.plantedError = InternalErrorTest::isInAForeignBranch;
        assertCommits("k1", "put b1/notes (1)");
        assertOneErrorOf("copy");
        assertThat(errors("b2")).hasSize(1);

        cluster.plantedError = null;
        acknowledge();
        cluster.clock.advance(2 * SECOND_US);
        assertThat(notes("b1")).isZero();
        assertThat(notes("b2")).isOne();
    }

    @Test
    void aTransactionThatFailsInAnotherBuildingAbortsWhole() {
        apply("");
        cluster.plantedError = InternalErrorTest::isInAForeignBranch;

        assertThat(decide("k1", "put b1/notes (1); put b2/notes (1)").getDetail())
                .contains("internal error in b2");
        assertOneErrorOf("k1");
        assertThat(notes("b1") + notes("b2")).isZero();
    }

    @Test
    void aRequestThatOnlyReadsCostsNoLeader() {
        apply("");
        long term = term();
        cluster.plantedError = stack -> stack.contains("LeaderHealth.status");
        assertThat(ask(ShardRequest.newBuilder().setStatus(true)).getUnavailable())
                .contains("internal error");

        cluster.plantedError = null;
        assertOneErrorOf("b1");
        assertThat(term()).isEqualTo(term);
    }

    @Test
    void anErrorInAWatchCostsNoLeader() {
        apply("");
        Decisions now = ask(ShardRequest.newBuilder().setWatch(Watch.getDefaultInstance()))
                .getDecisions();
        cluster.plantedError = stack -> stack.contains("RecentDecisions.watch");

        assertThat(ask(ShardRequest.newBuilder()
                                .setWatch(Watch.newBuilder()
                                        .setCursor(now.getCursor())
                                        .setEpoch(now.getEpoch())))
                        .getUnavailable())
                .contains("internal error");
        assertOneErrorOf("b1");
    }

    @Test
    void aRestoreThatNoReplicaCouldApplyDoesNotReachTheLog() {
        apply("");
        cluster.expectedError = IllegalArgumentException.class;
        int epoch = ask(ShardRequest.newBuilder()
                        .setMend(Mend.newBuilder().setPause(Pause.newBuilder().setBy("ann"))))
                .getMended()
                .getPause()
                .getEpoch();
        Mend.Builder load = Mend.newBuilder().setEpoch(epoch);
        BuildingImage.Device.Builder lamp = load.getLoadBuilder().addDevicesBuilder();
        lamp.getUnitBuilder().setDevice("b1/lamp").setReplacements(1);
        lamp.addEntriesBuilder().getTupleBuilder().addFieldsBuilder().setDecimal("no number");

        assertThat(ask(ShardRequest.newBuilder().setMend(load)).getMistake()).contains("internal error");
        assertOneErrorOf("b1");
    }

    @Test
    void anOrderIsAnsweredAndNotTakenToTheNextLeader() {
        apply(RULE);
        long term = term();
        cluster.plantedError = stack -> stack.contains("Firings.disable");

        Disable.Builder order = Disable.newBuilder().setRule("copy").setForMs(1_000);
        assertThat(ask(ShardRequest.newBuilder().setDisable(order)).getMistake())
                .contains("internal error");
        assertOneErrorOf("b1");
        assertThat(term()).isGreaterThan(term);
    }

    @Test
    void aSiteThatAShardCannotInstallIsReportedAndTheNextOneIsInstalled() {
        apply("");
        cluster.plantedError = stack -> stack.containsAll(List.of("ShardLeader.install", "ClockBag.followPlan"));

        assertThatThrownBy(() -> apply(RULE)).cause().hasMessageContaining("b1 goes on with the one before");
        assertOneErrorOf("site");
        assertCommits("k1", "put b1/notes (1)");

        cluster.plantedError = null;
        apply(RULE.replace("(2)", "(4)"));
        cluster.clock.advance(2 * SECOND_US);
        assertThat(notes("b2")).isOne();
    }

    @Test
    void anApplyThatFailsInTheCatalogChangesNothing() {
        apply("");
        cluster.plantedError = stack -> stack.contains("SiteEditor.log");

        assertThatThrownBy(() -> apply(RULE)).cause().hasMessageContaining("internal error");
        assertOneErrorOf(Directories.CATALOG);
        assertThat(cluster.status(1).siteVersion()).isOne();

        cluster.plantedError = null;
        apply(RULE);
    }

    @Test
    void anErrorThatMeetsEveryLeaderStopsNoNodeAndIsTriedOnceASecond() {
        apply("");
        failEachLeaderAsItTakesOver();
        cluster.clock.advance(10 * SECOND_US);
        assertThat(cluster.containedErrors).as("in two buildings").isBetween(10, 24);

        cluster.plantedError = null;
        assertCommits("k1", "put b1/notes (1)");
        assertThat(errors("b1"))
                .as("one alarm for each of the two planted errors")
                .satisfiesExactly(
                        alarm -> assertThat(alarm.getText()).startsWith("the ending of holds met"),
                        alarm -> assertThat(alarm.getText()).startsWith("the leader met"));
    }

    @Test
    @KnownBug(name = "unblamed-error-leaves-no-leader", failsWith = "answered while the error lasts")
    void anErrorThatMeetsEveryLeaderDoesNotKeepItsBuildingFromServing() {
        apply("");
        failEachLeaderAsItTakesOver();
        assertAnswered();
    }

    @Test
    void anErrorInTheClockThatAlsoMeetsEachTakeoverLeavesALeaderThatSaysWhy() {
        apply("");
        cluster.plantedError = stack -> stack.contains("ClockBag.tick");
        cluster.clock.advance(45 * SECOND_US);
        assertThat(cluster.await(cluster.submit(1, "b1", "k1", "put b1/notes (3)"))
                        .getUnavailable())
                .contains("the clock keeps meeting an internal error");

        cluster.plantedError = null;
        cluster.clock.advance(70 * SECOND_US);
        assertCommits("k1", "put b1/notes (3)");
    }

    @Test
    void anErrorThatRepeatsInADutyThatCanWaitDoesNotKeepItsBuildingFromServing() {
        apply("");
        cluster.plantedError = stack -> stack.contains("HoldEndings.tick");
        assertAnswered();
        cluster.clock.advance(200 * SECOND_US);
        assertCommits("k2", "put b1/notes (2)");
        assertThat(cluster.containedErrors).as("in two buildings").isBetween(12, 20);
        assertThat(errors("b1")).anyMatch(alarm -> alarm.getText().contains("It is left out"));

        cluster.plantedError = null;
        cluster.clock.advance(80 * SECOND_US);
        assertThat(errors("b1")).singleElement().matches(alarm -> alarm.getText()
                .startsWith("the ending of holds met"));
    }

    @Test
    void anErrorThatRepeatsInAVitalDutyHaltsItsBuildingWhichSaysWhyAndComesBackByItself() {
        apply(RULE);
        cluster.plantedError = stack -> stack.contains("BranchExpiry.tick");
        cluster.clock.advance(45 * SECOND_US);
        CompletableFuture<ShardReply> reply = cluster.submit(1, "b1", "k1", "put b1/notes (3)");
        assertThat(ask(ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList())
                .anyMatch(alarm -> alarm.getKind().equals("halted")
                        && alarm.getText().startsWith("the care of locks and events keeps"));
        assertThat(cluster.await(reply).getUnavailable())
                .contains("the care of locks and events keeps meeting an internal error");

        cluster.plantedError = null;
        cluster.clock.advance(70 * SECOND_US);
        assertCommits("k1", "put b1/notes (3)");
    }

    /** One error in a tick ends the leader that there is. */
    private void failEachLeaderAsItTakesOver() {
        cluster.plantedError = stack -> stack.contains("HealthBag.followPlan") || stack.contains("HoldEndings.tick");
    }

    private void assertAnswered() {
        cluster.clock.advance(SECOND_US);
        CompletableFuture<ShardReply> reply = cluster.submit(1, "b1", "k1", "put b1/notes (1)");
        cluster.clock.advance(20 * SECOND_US);

        assertThat(reply.getNow(ShardReply.getDefaultInstance()).hasAnswer())
                .as("answered while the error lasts")
                .isTrue();
    }

    @Test
    void aReplicaThatCannotApplyACommittedFactStillStops() {
        apply("");
        cluster.plantedError = stack -> stack.contains("CommittedState.apply");

        assertThatThrownBy(() -> decide("k1", "put b1/notes (1)")).hasMessageContaining("This node has stopped");
    }

    @Test
    void anErrorThatNoTestPlantedFailsTheTest() {
        apply("");
        cluster.plantedError =
                stack -> stack.contains("Submissions.start") && stack.get(-1).isEmpty();

        assertThatThrownBy(() -> decide("k1", "put b1/notes (1)")).hasMessageContaining("met an internal error");
    }

    private static boolean isInAForeignBranch(List<String> stack) {
        return stack.containsAll(List.of("ShardLeader.fromShard", "Admission.admit"))
                && !stack.contains("BranchHandle.ask");
    }

    private void assertOneErrorOf(String subject) {
        cluster.clock.advance(8 * SECOND_US);
        assertThat(errors("b1")).extracting(Alarm::getSubject).containsExactly(subject);
        assertThat(cluster.containedErrors).isOne();
    }

    private List<Alarm> errors(String building) {
        return cluster
                .await(cluster.send(1, building, ShardRequest.newBuilder().setStatus(true)))
                .getStatus()
                .getAlarmsList()
                .stream()
                .filter(alarm -> alarm.getKind().equals("error"))
                .toList();
    }

    private void acknowledge() {
        ask(ShardRequest.newBuilder()
                .setAcknowledge(
                        Acknowledge.newBuilder().setAlarm(errors("b1").get(0).getId())));
    }

    private long term() {
        return requireNonNull(cluster.status(1).buildings().get(0).status()).getTerm();
    }

    private void apply(String rules) {
        cluster.await(cluster.node(1).apply(Sites.of(2, rules), "ann", "a test"));
    }

    private ShardReply ask(ShardRequest.Builder request) {
        return cluster.await(cluster.send(1, "b1", request));
    }

    private Decision decide(String key, String lines) {
        ShardReply reply = cluster.await(cluster.submit(1, "b1", key, lines));
        assertThat(reply.hasAnswer()).as("%s", reply).isTrue();
        return reply.getAnswer().getDecision();
    }

    private void assertCommits(String key, String lines) {
        assertThat(decide(key, lines).getOutcome()).isEqualTo(Outcome.COMMITTED);
    }

    private long notes(String building) {
        ReadBag.Builder read = ReadBag.newBuilder().setBag(building + "/notes").setLimit(10);
        return cluster.await(cluster.send(1, building, ShardRequest.newBuilder().setRead(read)))
                .getContents()
                .getBags(0)
                .getSize();
    }
}
