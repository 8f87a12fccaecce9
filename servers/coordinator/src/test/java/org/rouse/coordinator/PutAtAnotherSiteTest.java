package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.site.SiteFiles;

/** Coordinators 1 to 3 are the data centres and keep b1, and 4 to 6 are north and keep b3 and b4. */
class PutAtAnotherSiteTest {
    private final TestOperator operator = new TestOperator(PlacesTest.TWO_SITES, site("bag b1/spare\n"));
    private final TestCluster cluster = operator.cluster;
    private int keys;

    private static SiteFiles site(String rules) {
        return Sites.kept(Sites.of(4, rules), "b3,north,\nb4,north,");
    }

    @Test
    void putsThatAreMadeWithTheLineDownArriveOnceAndInOrderThroughPowerCutsAtBothEnds() {
        operator.restartWithSmallSizes(1, 2, 3, 4, 5, 6);
        cluster.linesDown.add("north");
        send(0, 1_200);
        assertThat(part("k0")).isEqualTo(PartState.State.PENDING);
        cutPower(4, 5, 6);
        operator.waitS(15);
        assertThat(alarms(4, "b3")).contains("waiting b1");

        cluster.loses = "shard/b3"::equals;
        cluster.linesDown.clear();
        operator.waitS(5);
        IntStream.range(0, 300).forEach(key -> submit(1, "b1", "put b1/spare (1)"));
        cutPower(1, 2, 3);
        cluster.loses = mailbox -> false;
        operator.waitS(5);

        assertThat(arrived()).isEqualTo(numbers(0, 1_200));
        assertThat(part("k1199")).isEqualTo(PartState.State.APPLIED);
        assertThat(alarms(4, "b3")).doesNotContain("waiting b1");
    }

    @Test
    void anOrderThatIsOnItsWayWhenItsSetpointIsNarrowedCountsAsOneThatHadArrived() {
        String rule = "rule tell-%1$d\nwhen\nget b3/notes (%1$d)\ndo\nput b1/wanted (\"value\", %1$d)\nend\n";
        operator.apply(1, site("setpoint b1/wanted holds 5 in 0..9 \"\"\n" + rule.formatted(2) + rule.formatted(9)));
        submit(4, "b3", "put b3/notes (2)");
        operator.waitS(3);
        cluster.loses = "shard/b1"::equals;
        submit(4, "b3", "put b3/notes (9)");
        operator.waitS(3);
        operator.apply(1, site("setpoint b1/wanted holds 5 in 0..7 \"\"\n"));

        cluster.loses = mailbox -> false;
        operator.waitS(5);

        assertThat(cluster.await(cluster.submit(1, "b1", "look", "rd b1/wanted (7)")))
                .matches(TestOperator::isCommitted);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackupHasEachPutOnceWhetherOrNotItHadArrived(boolean onEmptyDisks) {
        send(0, 2);
        operator.waitS(1);
        cluster.loses = "shard/b3"::equals;
        send(2, 6);
        operator.waitS(2);
        assertThat(arrived()).isEqualTo(numbers(0, 3));
        List<BackupPiece> backup = operator.backUp(1);
        cluster.loses = mailbox -> false;
        send(100, 103);
        operator.waitS(3);

        if (onEmptyDisks) {
            cluster.startAgainFrom(TestCluster.ADMIN_SECRET);
        }
        operator.restore(1, backup);
        operator.waitS(15);
        List.of("b3", "b1").forEach(building -> operator.resume(1, building));
        send(6, 8);
        operator.waitS(3);

        assertThat(arrived()).isEqualTo(numbers(0, 8));
    }

    @Test
    void putsStillArriveAfterTheirBuildingHasLeftTheSite() {
        cluster.loses = "shard/b1"::equals;
        send(0, 3);
        cluster.await(cluster.node(1).apply(Sites.of(2, ""), "ann", "a test", 0, List.of(), EditWaivers.ALL));
        operator.waitS(20);
        cluster.loses = mailbox -> false;
        operator.waitS(3);

        assertThat(cluster.node(1).membersOf("b3")).doesNotContain("coordinator-4");
        assertThat(arrived()).isEqualTo(numbers(0, 3));
    }

    @Test
    void aPutWhoseBagWasRemovedMeanwhileIsKeptAndHoldsUpNoOther() {
        cluster.linesDown.add("north");
        submit(4, "b3", "put b3/notes (0); put b1/spare (7)");
        submit(4, "b3", "put b3/notes (0); put b1/spare (8); put b1/notes (0)");
        send(1, 2);
        operator.apply(1, site(""));
        cluster.linesDown.clear();
        operator.waitS(5);

        assertThat(arrived()).isEqualTo(numbers(0, 2));
        cutPower(1, 2, 3);
        operator.waitS(5);
        assertThat(numbersIn("b1", "b1/spare")).containsExactly(7L, 8L);
        assertThat(alarms(1, "b1")).contains("kept b1");
        assertThat(part("k0")).isEqualTo(PartState.State.APPLIED);

        operator.apply(1, site("bag b1/other\n"));
        assertThat(numbersIn("b1", "b1/spare")).containsExactly(7L, 8L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPutIntoABagThatWasAddedWithTheLineDownWaitsUntilItsSiteHasTheEdit(boolean isTheDirectoryLateToo) {
        cluster.linesDown.add("north");
        operator.waitS(10);
        assertThatThrownBy(() -> operator.apply(1, site("bag b1/spare\nbag b3/new holds (1)\n")))
                .hasMessageContaining("everywhere but at the site north");
        assertThat(submit(1, "b1", "put b1/notes (0); put b3/new (7)")).matches(TestOperator::isCommitted);
        cluster.loses = mailbox -> mailbox.startsWith("calls/") || (isTheDirectoryLateToo && mailbox.equals("peers"));
        cluster.linesDown.clear();
        operator.waitS(5);
        cluster.loses = mailbox -> false;
        operator.waitS(15);

        assertThat(numbersIn("b3", "b3/new")).containsExactly(1L, 7L);
    }

    @Test
    void noPutPassesThoseThatWaitWhenItsBuildingMovesToTheirSite() {
        cluster.loses = "shard/b1"::equals;
        send(0, 50);
        operator.apply(1, Sites.kept(Sites.of(4, "bag b1/spare\n"), "b4,north,"));
        operator.waitS(20);
        cluster.loses = mailbox -> false;
        send(50, 53);
        operator.waitS(5);

        assertThat(arrived()).isEqualTo(numbers(0, 53));
    }

    @Test
    void aPutJoinsThoseThatStillWaitAfterItsBuildingHasMovedToTheirSite() {
        cluster.loses = "shard/b1"::equals;
        send(0, 3);
        operator.apply(1, Sites.kept(Sites.of(4, "bag b1/spare\n"), "b4,north,"));
        operator.waitS(20);
        send(3, 5);
        cluster.loses = mailbox -> false;
        operator.waitS(10);
        assertThat(arrived()).isEqualTo(numbers(0, 5));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "put b3/notes (1); none b1/notes (1)|NORMAL|REFUSED",
                "put b3/notes (1); put b1/lamp (\"level\", 1)|NORMAL|REFUSED",
                "put b3/notes (1); put b1/ntoes (1)|NORMAL|REFUSED",
                "across sites; put b3/notes (1); none b1/notes (1)|NORMAL|COMMITTED",
                "across sites; put b3/notes (1); put b1/notes (1)|SAFETY|REFUSED",
                "put b3/notes (1); put b1/notes (1)|SAFETY|COMMITTED",
                "put b3/notes (1); none b4/notes (1)|SAFETY|COMMITTED",
                "put b3/notes (1); put b1/notes (1 / 0)|NORMAL|ABORTED"
            })
    void aRequestLocksAtTwoSitesOnlyIfItSaysSoAndIsNotForSafety(String lines, Urgency urgency, Outcome outcome) {
        Submit.Builder submit = Submit.newBuilder().setKey("k").setLines(lines).setUrgency(urgency);

        assertThat(cluster.await(cluster.send(4, "b3", ShardRequest.newBuilder().setSubmit(submit)))
                        .getAnswer()
                        .getDecision()
                        .getOutcome())
                .isEqualTo(outcome);
    }

    @ParameterizedTest
    @CsvSource({
        "'', '', REFUSED",
        "'', stuffy, REFUSED",
        "across sites;, '', ABORTED",
        "across sites;, stuffy, COMMITTED"
    })
    void aClientChangesASettingAtAnotherSiteOnlyWhereItsBuildingChecksThat(
            String opening, String why, Outcome outcome) {
        TestCluster sites =
                new TestOperator(PlacesTest.TWO_SITES, site("setpoint b1/wanted holds 5 in 0..9 \"\"\n")).cluster;
        Submit.Builder submit = Submit.newBuilder()
                .setKey("k")
                .setLines(opening + "put b3/notes (1); put b1/wanted (\"value\", 7)")
                .setWhy(why);

        assertThat(sites.await(sites.send(4, "b3", ShardRequest.newBuilder().setSubmit(submit)))
                        .getAnswer()
                        .getDecision()
                        .getOutcome())
                .isEqualTo(outcome);
    }

    @ParameterizedTest
    @ValueSource(strings = {"put b1/notes (40)", "drop b1/notes (39); put b1/notes (39); put b1/notes (40)"})
    void aTransactionAcrossSitesComesAfterThePutsThatWereQueuedBeforeIt(String lines) {
        cluster.linesDown.add("north");
        send(0, 40);
        cluster.linesDown.clear();

        assertThat(IntStream.range(0, 10)
                        .anyMatch(attempt ->
                                TestOperator.isCommitted(submit(4, "b3", "across sites; put b3/notes (0); " + lines))))
                .isTrue();
        operator.waitS(5);

        assertThat(arrived()).isEqualTo(numbers(0, 41));
    }

    @Test
    void aTransactionThatTakesFromABagAfterAMoveDoesNotQueueItsPutIntoIt() {
        submit(1, "b1", "put b1/spare (1)");
        cluster.loses = "shard/b1"::equals;
        send(0, 600);
        operator.apply(1, Sites.kept(Sites.of(4, "bag b1/spare\n"), "b4,north,"));
        operator.waitS(20);
        cluster.loses = mailbox -> false;

        assertThat(submit(1, "b3", "put b3/notes (0); get b1/spare (?n); put b1/spare (?n + 1)"))
                .matches(TestOperator::isCommitted);

        assertThat(numbersIn("b1", "b1/spare")).containsExactly(2L);
        operator.waitS(5);
        assertThat(arrived()).isEqualTo(numbers(0, 600));
    }

    @Test
    void aStageAcrossSitesPutsOnceAtEach() {
        submit(4, "b3", "across sites; put b3/notes (0); then; put b3/notes (1); put b1/notes (0)");
        operator.waitS(10);

        assertThat(arrived()).containsExactly(0L);
    }

    @Test
    void aLockAcrossSitesLastsUnderAnAlarmUntilTheLineIsBack() {
        cluster.delayUs = (from, mailbox) -> mailbox.equals("shard/b3") ? 100_000 : 0;
        submit(4, "b3", "across sites; put b3/notes (0); put b1/notes (0)");
        operator.waitS(1);
        CompletableFuture<ShardReply> answer =
                cluster.submit(4, "b3", "cut", "across sites; put b3/notes (1); put b1/notes (1)");
        operator.waitS(0.05);
        cluster.linesDown.add("north");
        operator.waitS(40);
        assertThat(alarms(1, "b1")).contains("in-doubt b1/notes");

        cluster.linesDown.clear();
        operator.waitS(5);

        assertThat(alarms(1, "b1")).doesNotContain("in-doubt b1/notes");
        assertThat(arrived()).isEqualTo(numbers(0, TestOperator.isCommitted(answer.join()) ? 2 : 1));
    }

    @Test
    void aFullQueueRefusesMorePutsForOtherSitesAndNothingElse() {
        cluster.heapBytes = 64 << 20;
        cutPower(4, 5, 6);
        cluster.linesDown.add("north");
        String large = "put b3/notes (1)\n" + ("put b1/notes (\"" + "x".repeat(1_000) + "\")\n").repeat(200);
        ShardReply reply;
        do {
            reply = submit(4, "b3", large);
        } while (TestOperator.isCommitted(reply) && keys < 100);

        assertThat(reply.getAnswer().getDecision().getDetail()).contains("waiting to reach other sites");
        operator.commit(4, "b3", "own");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "then;"})
    void noStageRunsBeforeAnEarlierPutHasArrived(String then) {
        cluster.loses = "shard/b1"::equals;
        submit(
                4,
                "b3",
                "put b3/notes (1); " + then + " put b1/notes (2); then; put b3/notes (3); then; put b4/notes (4)");
        operator.waitS(10);
        assertThat(numbersIn("b3", "b3/notes")).containsExactly(1L);

        cluster.loses = mailbox -> false;
        operator.waitS(8);

        assertThat(numbersIn("b4", "b4/notes")).containsExactly(4L);
    }

    @Test
    void aPutThatALostLogMayHaveSentIsGivenUpWithAnAlarm() {
        cluster.loses = "shard/b2"::equals;
        submit(4, "b3", "put b3/notes (1); put b2/notes (1); then; put b1/notes (2); then; put b3/notes (3)");
        Mend.Builder forced = Mend.newBuilder().setPause(Pause.newBuilder().setWhy("recovery was forced"));
        cluster.await(cluster.send(4, "b3", ShardRequest.newBuilder().setMend(forced)));
        cluster.loses = mailbox -> false;
        operator.resume(1, "b3");
        operator.waitS(10);

        assertThat(arrived()).isEmpty();
        assertThat(numbersIn("b3", "b3/notes")).containsExactly(1L);
        assertThat(alarms(4, "b3")).contains("dropped b1/notes");
    }

    private void send(int from, int to) {
        for (int number = from; number < to; number++) {
            assertThat(submit(4, "b3", "put b3/notes (1); put b1/notes (" + number + ")"))
                    .matches(TestOperator::isCommitted);
        }
    }

    private ShardReply submit(int via, String building, String lines) {
        return cluster.await(cluster.submit(via, building, "k" + keys++, lines));
    }

    private PartState.State part(String key) {
        return cluster.await(cluster.send(4, "b3", ShardRequest.newBuilder().setLookUp(key)))
                .getAnswer()
                .getParts(0)
                .getState();
    }

    private List<Long> arrived() {
        return numbersIn("b1", "b1/notes");
    }

    private List<Long> numbersIn(String building, String bag) {
        ShardRequest.Builder read = ShardRequest.newBuilder()
                .setRead(ReadBag.newBuilder().setBag(bag).setLimit(10_000));
        return cluster.await(cluster.send(1, building, read)).getContents().getBags(0).getEntriesList().stream()
                .map(entry -> entry.getTuple().getFields(0).getInteger())
                .toList();
    }

    private static List<Long> numbers(int from, int to) {
        return LongStream.range(from, to).boxed().toList();
    }

    private List<String> alarms(int via, String building) {
        return cluster
                .await(cluster.send(via, building, ShardRequest.newBuilder().setStatus(true)))
                .getStatus()
                .getAlarmsList()
                .stream()
                .map(alarm -> alarm.getKind() + " " + alarm.getSubject())
                .toList();
    }

    private void cutPower(int... nodes) {
        operator.kill(nodes);
        operator.start(nodes);
        operator.waitS(10);
    }
}
