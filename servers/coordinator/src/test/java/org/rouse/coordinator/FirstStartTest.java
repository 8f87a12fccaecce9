package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.AuditQuery;

/** The care that is taken over a founding leaves no honest cluster without a leader. */
class FirstStartTest {
    @ParameterizedTest
    @CsvSource({"1,1", "3,3", "5,3", "5,5"})
    void aPowerCutAtAnyMomentOfTheFirstStartIsSurvived(int coordinators, int replicas) {
        int[] all = IntStream.rangeClosed(1, coordinators).toArray();
        for (int ms = 380; ms < 1_000; ms += ms < 420 ? 2 : 50) {
            TestOperator site = new TestOperator(coordinators, replicas, 1);
            site.wipe(all);
            site.start(all);
            site.waitS(ms / 1000.0);
            site.kill(all);

            site.start(all);
            site.waitS(5);

            site.apply(1, Sites.of(1, ""));
            site.commit(1, "b1", "first");
        }
    }

    @ParameterizedTest
    @CsvSource({"1,1", "3,3", "5,3", "5,5"})
    void aPowerCutAtAnyMomentOfANewBuildingsFoundingIsSurvived(int coordinators, int replicas) {
        int[] all = IntStream.rangeClosed(1, coordinators).toArray();
        for (int ms = 0; ms < 700; ms += ms < 20 ? 1 : 100) {
            TestOperator site = new TestOperator(coordinators, replicas, 1);
            var unused = site.cluster.node(1).apply(Sites.of(2, ""), "ann", "cut short");
            site.waitS(ms / 1000.0);
            site.kill(all);

            site.start(all);
            site.waitS(5);

            site.apply(1, Sites.of(2, ""));
            site.commit(1, "b2", "first");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void fourOfFiveFoundAClusterAndTheLateOneJoins(int late) {
        int via = late % 5 + 1;
        TestOperator site = new TestOperator(5, 5, 1);
        site.wipe(1, 2, 3, 4, 5);

        site.start(IntStream.rangeClosed(1, 5).filter(node -> node != late).toArray());
        site.waitS(5);
        site.apply(via, Sites.of(2, ""));
        site.commit(via, "b2", "first");
        site.start(late);

        site.cluster.runUntil(() -> site.cluster.status(via).margin().failuresToSpare() == 2, 60);
    }

    @Test
    void fiveFoundAClusterWhenTheFirstOfThemComes() {
        TestOperator site = new TestOperator(5, 5, 1);
        site.wipe(1, 2, 3, 4, 5);
        site.start(2, 3, 4, 5);
        site.waitS(60);

        site.start(1);
        site.waitS(5);

        site.apply(2, Sites.of(2, ""));
        site.commit(2, "b2", "first");
        site.cluster.runUntil(() -> site.cluster.status(2).margin().failuresToSpare() == 2, 60);
    }

    @Test
    void foundersWhoseFilesDifferWaitUntilTheyAgree() {
        TestOperator site = new TestOperator(3, 3, 1);
        site.wipe(1, 2, 3);
        site.start(1, 2);
        site.cluster.listOnly(1, 2, 4);
        site.start(4);
        site.waitS(30);
        assertThat(site.cluster.status(4).catalogLeader()).isNull();

        site.kill(1);
        site.start(1);
        site.waitS(30);
        assertThat(site.cluster.status(4).catalogLeader()).isNull();

        site.kill(2);
        site.start(2);
        site.cluster.node(2).allowFounding("ann");
        site.waitS(5);
        site.apply(4, Sites.of(2, ""));
        site.commit(4, "b2", "first");
    }

    @ParameterizedTest
    @CsvSource({"3, 1 2 5", "3, 2 4 5", "3, 4 5 6", "3, 1 2 4 5", "3, 1 2 4 5 6 7", "5, 1 2 5 6 7", "5, 3 4 5 6 7"})
    void emptyNodesWhoseFileLacksTheFirstNumbersFoundNothingUntilAnOperatorSaysSo(int replicas, String file) {
        int[] listed = Stream.of(file.split(" ")).mapToInt(Integer::parseInt).toArray();
        int last = listed[listed.length - 1];
        TestOperator site = new TestOperator(replicas, replicas, 1);
        site.wipe(IntStream.rangeClosed(1, replicas).toArray());
        site.cluster.listOnly(listed);
        site.start(listed);
        site.waitS(60);
        assertThat(site.cluster.status(listed[0]).catalogLeader()).isNull();

        site.cluster.node(last).allowFounding("ann");
        site.waitS(5);

        site.apply(listed[0], Sites.of(2, ""));
        site.commit(listed[0], "b2", "first");
        AuditQuery all = AuditQuery.newBuilder().setLimit(10).build();
        assertThat(site.cluster.await(site.cluster.node(last).audit(all)).getRecordsList())
                .extracting(record ->
                        record.getAction().getVerb() + " " + record.getAction().getBy())
                .containsOnlyOnce("found ann");
    }

    @Test
    void anEmptiedMemberAndNewcomersFoundNoSecondClusterWhileTheRestAreDown() {
        TestOperator site = new TestOperator(3, 3, 1);
        site.commit(1, "b1", "kept");
        site.add(1, 4);
        site.remove(2, 1);
        site.waitS(10);
        site.kill(3, 4);
        site.wipe(1, 2);
        site.cluster.listOnly(1, 2, 5);
        site.start(1, 2, 5);
        site.waitS(60);
        assertThat(site.cluster.status(2).catalogLeader()).isNull();

        site.cluster.listOnly(2, 3, 4);
        site.start(3, 4);
        site.waitS(30);

        assertThat(site.notes(2, "b1")).isOne();
    }

    @Test
    void fourOfFiveFoundNothingWhileOneOfThemCountsOnOthers() {
        TestOperator site = new TestOperator(5, 5, 1);
        site.wipe(1, 2, 3, 4, 5);
        site.start(1, 2, 3);
        site.cluster.listOnly(1, 2, 3, 4, 6);
        site.start(4);
        site.waitS(30);

        assertThat(site.cluster.status(1).catalogLeader()).isNull();
    }

    @Test
    void fourOfFiveFoundNothingWhileTheFifthHasFewerReplicas() {
        TestOperator site = new TestOperator(5, 5, 1);
        site.wipe(1, 2, 3, 4, 5);
        site.start(2, 3, 4);
        site.cluster.list(5, 3);
        site.start(1);
        site.cluster.list(5, 5);
        site.start(5);
        site.waitS(30);

        assertThat(site.cluster.status(2).catalogLeader()).isNull();
    }

    @Test
    void anEmptyNodeThatTakesItselfForAFounderJoinsTheClusterThatThereIs() {
        TestOperator site = new TestOperator(4, 3, 1);
        site.commit(1, "b1", "kept");
        site.cluster.await(site.cluster.node(1).removeCoordinator(TestCluster.name(3), "admin"));
        site.waitS(30);
        site.kill(3);
        site.wipe(4);
        site.cluster.listOnly(1, 2, 4);

        site.start(4);

        site.cluster.runUntil(() -> site.cluster.status(4).margin().failuresToSpare() == 1, 60);
        site.kill(1);
        site.waitS(5);
        site.apply(4, Sites.of(2, ""));
        assertThat(site.notes(4, "b1")).isOne();
    }

    @Test
    void fourFoundAClusterWithoutTheFirstOnceItIsOutOfTheClusterFile() {
        TestOperator site = new TestOperator(5, 5, 1);
        site.wipe(1, 2, 3, 4, 5);
        site.cluster.listsTheFirst = false;

        site.start(2, 3, 4, 5);
        site.waitS(5);

        site.apply(2, Sites.of(2, ""));
        site.commit(2, "b2", "first");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void newcomersFoundNothingWhileTheLoneNodeThatTheyAreToJoinIsDown(int replicas) {
        TestOperator site = new TestOperator(1, 1, 1);
        site.commit(1, "b1", "kept");
        site.kill(1);
        site.cluster.list(5, replicas);
        site.start(2, 3, 4, 5);
        site.waitS(60);

        site.start(1);
        site.waitS(10);
        for (int node = 2; node <= 5; node++) {
            site.cluster.await(site.cluster.node(1).addCoordinator(TestCluster.name(node), "admin"));
        }
        site.waitS(10);

        assertThat(IntStream.rangeClosed(1, 5).mapToLong(via -> site.notes(via, "b1")))
                .containsOnly(1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void threeFoundAClusterWhenTheLastOfThemComes(int late) {
        TestOperator site = new TestOperator(3, 3, 1);
        site.wipe(1, 2, 3);
        site.start(IntStream.rangeClosed(1, 3).filter(node -> node != late).toArray());
        site.waitS(60);

        site.start(late);
        site.waitS(5);

        site.apply(1, Sites.of(1, ""));
        site.commit(1, "b1", "first");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 500, 1_400})
    void aBuildingServesThoughOneOfItsFirstMembersDiedTooLateToBeNoticed(int agoMs) {
        for (int dead = 1; dead <= 3; dead++) {
            int via = dead % 3 + 1;
            TestOperator site = new TestOperator(3, 3, 1);
            site.kill(dead);
            site.waitS(agoMs / 1000.0);

            site.apply(via, Sites.of(2, ""));

            site.commit(via, "b2", "first");
            site.add(via, 4);
            site.remove(via, dead);
        }
    }

    @Test
    void aNodeWhoseDiskHangsKeepsNoSiteOutOfForce() {
        TestOperator site = new TestOperator(3, 3, 1);
        site.cluster.disk(3).setSyncUs(3_600_000_000L);

        var unused = site.cluster.node(1).apply(Sites.of(2, ""), "ann", "a new building");
        var unusedToo = site.cluster.node(1).apply(Sites.of(2, "bag b1/more\n"), "ann", "a new bag");
        site.waitS(30);

        assertThat(site.hasBag(1, "b1/more")).isTrue();
    }

    @Test
    void aBuildingServesThoughOneOfItsFirstMembersDiesAsItIsPlaced() {
        TestOperator site = new TestOperator(3, 3, 1);
        site.cluster.loses = "raft/b2"::equals;
        var unused = site.cluster.node(1).apply(Sites.of(2, ""), "ann", "a new building");
        site.cluster.runUntil(() -> site.cluster.node(1).buildings().contains("b2"), 10);

        site.kill(3);
        site.cluster.loses = mailbox -> false;
        site.waitS(60);

        assertThat(site.put(1, "b2", "first").getUnavailable())
                .as("the new building has no leader")
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"3,1", "3,2", "3,3", "5,1", "5,4"})
    void aFirstSiteServesThoughAMinorityHasJustDiedAndTheyJoinLater(int coordinators, int firstDead) {
        int[] all = IntStream.rangeClosed(1, coordinators).toArray();
        int[] dead = IntStream.range(firstDead, firstDead + coordinators / 2).toArray();
        int via = dead[dead.length - 1] % coordinators + 1;
        TestOperator site = new TestOperator(coordinators, coordinators, 1);
        site.wipe(all);
        site.start(all);
        site.waitS(5);
        site.kill(dead);

        site.apply(via, Sites.of(2, ""));
        site.commit(via, "b2", "first");
        site.start(dead);

        site.cluster.runUntil(() -> site.cluster.status(via).margin().failuresToSpare() == dead.length, 60);
        assertThat(site.notes(firstDead, "b2")).isOne();
    }

    @Test
    void aDeathAtAnyMomentOfABuildingsFoundingNeitherStopsItNorLosesAnything() {
        long ledAfterUs = foundingUs();
        for (int dead = 1; dead <= 3; dead++) {
            for (long afterUs = Math.max(0, ledAfterUs - 4_000); afterUs < ledAfterUs + 2_000; afterUs += 200) {
                int via = dead % 3 + 1;
                TestOperator site = killWhileFounding(dead, afterUs);
                assertThat(site.put(via, "b2", "first"))
                        .as("the answer once node %d has died after %d us", dead, afterUs)
                        .matches(TestOperator::isCommitted);

                site.start(dead);
                site.cluster.runUntil(() -> site.cluster.status(via).margin().failuresToSpare() == 1, 60);

                assertThat(site.notes(dead, "b2")).isOne();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aDiskThatHangsAtAnyMomentOfABuildingsFoundingNeitherStopsItNorLosesAnything(int hung) {
        long ledAfterUs = foundingUs();
        int via = hung % 3 + 1;
        for (long afterUs = Math.max(0, ledAfterUs - 3_000); afterUs < ledAfterUs; afterUs += 200) {
            TestOperator site = placeABuilding();
            site.cluster.clock.advance(afterUs);
            site.cluster.disk(hung).setSyncUs(3_600_000_000L);
            site.waitS(20);

            assertThat(site.put(via, "b2", "first"))
                    .as("the answer once the disk has hung after %d us", afterUs)
                    .matches(TestOperator::isCommitted);

            site.kill(hung);
            site.cluster.disk(hung).setSyncUs(1_000);
            site.start(hung);
            site.cluster.runUntil(() -> site.cluster.status(via).margin().failuresToSpare() == 1, 60);
            assertThat(site.notes(hung, "b2")).isOne();
        }
    }

    @Test
    void aBuildingServesThoughOneOfItsFirstMembersDiesInTheMiddleOfItsFirstCommit() {
        TestOperator site = killWhileFounding(3, foundingUs());

        assertThat(site.put(1, "b2", "first").getUnavailable())
                .as("the new building has no leader")
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1,0", "2,0", "1,400", "2,400", "1,800", "2,800"})
    void aNewBuildingDoesNotServeIfOneFounderDiesAndAnotherRestartsAndMayHaveForgotten(int restarted, long beforeUs) {
        TestOperator site = placeABuilding();
        site.cluster.clock.advance(foundingUs() - beforeUs);
        site.kill(3);
        site.cluster.loses = "raft/b2"::equals;
        site.waitS(5);
        site.kill(restarted);
        site.start(restarted);
        site.cluster.loses = mailbox -> false;
        site.waitS(10);

        assertThat(site.put(1, "b2", "first").getUnavailable()).contains("b2 has no leader");
    }

    @Test
    void aNewBuildingThatHasLostAFounderServesOnlyOnceTheCatalogHasRuledOutASecondFounding() {
        TestOperator site = placeABuilding();
        site.cluster.clock.advance(foundingUs());
        site.cluster.loses = "raft/(catalog)"::equals;
        site.kill(3);
        site.waitS(10);
        assertThat(site.put(1, "b2", "first").getUnavailable()).contains("b2 has no leader");

        site.cluster.loses = mailbox -> false;
        site.waitS(10);
        site.commit(1, "b2", "second");
    }

    @ParameterizedTest
    @CsvSource({"1,2", "2,1"})
    void whatTheTwoCommittedOutlastsTheEmptyingOfOneOfThem(int emptied, int away) {
        TestOperator site = killWhileFounding(3, foundingUs());
        site.commit(1, "b2", "first");
        site.kill(away);
        site.wipe(emptied);
        site.start(emptied, 3);
        site.waitS(20);
        site.start(away);

        site.cluster.runUntil(() -> site.cluster.status(3).margin().failuresToSpare() == 1, 60);
        assertThat(site.notes(3, "b2")).isOne();
    }

    /** From a building's placing until it has a leader. */
    private static long foundingUs() {
        TestOperator site = placeABuilding();
        long placedUs = site.cluster.clock.nowUs();
        while (site.cluster.node(1).leaderOf("b2") == null) {
            site.cluster.clock.advance(100);
        }
        return site.cluster.clock.nowUs() - placedUs;
    }

    private static TestOperator placeABuilding() {
        TestOperator site = new TestOperator(3, 3, 1);
        var unused = site.cluster.node(1).apply(Sites.of(2, ""), "ann", "a new building");
        while (!site.cluster.node(1).buildings().contains("b2")) {
            site.cluster.clock.advance(100);
        }
        return site;
    }

    private static TestOperator killWhileFounding(int dead, long afterUs) {
        TestOperator site = placeABuilding();
        site.cluster.clock.advance(afterUs);
        site.kill(dead);
        site.waitS(5);
        return site;
    }

    @Test
    void aForcedSurvivorKeepsItsCommitsThroughAPowerCutAndLeadsOnceItIsForcedAgain() {
        TestOperator site = new TestOperator(3, 3, 1);
        site.kill(2, 3);
        site.waitS(5);
        site.force(1);
        site.waitS(5);
        site.resume(1, "b1");
        site.commit(1, "b1", "before");

        site.kill(1);
        site.start(1);
        site.waitS(5);
        assertThat(site.put(1, "b1", "unvouched").getUnavailable()).contains("coordinator-2, coordinator-3");
        site.force(1);
        site.waitS(5);
        site.resume(1, "b1");

        site.commit(1, "b1", "alone");
        assertThat(site.notes(1, "b1")).isEqualTo(2);
    }

    @Test
    void aLoneNodeWhoseDirectoryListsNodesThatNeverRanLeadsOnceTheyLeaveTheClusterFile() {
        TestOperator site = new TestOperator(3, 1, 1);
        site.kill(1, 2, 3);
        site.cluster.list(1, 1);

        site.start(1);
        site.waitS(5);

        site.commit(1, "b1", "alone");
    }
}
