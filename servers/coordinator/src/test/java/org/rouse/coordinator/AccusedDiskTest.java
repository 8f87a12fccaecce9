package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.ShardReply;
import org.rouse.replication.disk.simulated.SimulatedDisk;
import org.rouse.site.SiteFiles;

/** What a witness says of a site's only disk is kept, and counts against both of its buildings. Only b1's gateway is ever up. */
class AccusedDiskTest {
    private static final String BOTH_AT_NORTH = "b1,north,1\nb2,north,1\n";

    private final TestOperator operator = new TestOperator(List.of("/", "/", "/", "north/"), site(BOTH_AT_NORTH));
    private final TestCluster cluster = operator.cluster;
    private final WitnessGateway gateway = new WitnessGateway(operator, "b1/gw", 4);

    @Test
    void aMoveDoesNotLetItServe() {
        startOn(diskBeforeACommitIn("b1"));
        assertRefuses("b1");

        order("b1,,\nb2,north,1\n");

        assertRefuses("b1");
    }

    @Test
    void aMoveThatWasOrderedWhileItWasDownDoesNotLetItServe() {
        SimulatedDisk earlier = diskBeforeACommitIn("b1");
        order("b1,,\nb2,north,1\n");
        startOn(earlier);

        assertRefuses("b1");
    }

    @Test
    void aMoveGoesOnOnceAnOperatorHasVouched() {
        startOn(diskBeforeACommitIn("b1"));
        order("b1,,\nb2,north,1\n");
        assertRefuses("b1");

        vouchFor("b1");
        operator.waitS(60);
        operator.resume(1, "b1");

        assertThat(cluster.node(1).membersOf("b1")).doesNotContain(TestCluster.name(4));
        operator.commit(1, "b1", "moved");
    }

    @Test
    void commitsDuringAMoveThatIsStuckHaveWitnesses() {
        cluster.loses = "raft/b1"::equals;
        order("b1,,\nb2,north,1\n");
        operator.waitS(5);
        startOn(diskBeforeACommitIn("b1"));

        assertRefuses("b1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostCommitsOfOneBuildingStopTheOther(boolean isLineDown) {
        gateway.isUp = isLineDown;
        if (isLineDown) {
            cluster.linesDown.add("north");
        }
        startOn(diskBeforeACommitIn("b1"));

        assertRefuses("b2");
    }

    @Test
    void aMoveOfOneBuildingThatTheDiskMissedStopsTheOther() {
        SimulatedDisk earlier = cluster.disk(4).copy();
        gateway.isUp = false;
        order("b1,,\nb2,north,1\n");
        operator.waitS(60);
        operator.kill(4);
        gateway.isUp = true;
        gateway.askADataCentre();
        operator.waitS(1);
        cluster.linesDown.add("north");
        startOn(earlier);

        assertThat(assertRefuses("b2")).contains("b1 has been moved away");
    }

    @Test
    void aGatewayThatCanVouchForAnotherBuildingIsItsWitnessToo() {
        cluster.linesDown.add("north");
        startOn(diskBeforeACommitIn("b2"));

        assertRefuses("b2");
    }

    @Test
    void anAccusationOutlastsARestartWithoutItsWitness() {
        cluster.linesDown.add("north");
        SimulatedDisk earlier = diskBeforeACommitIn("b1");
        cluster.linesDown.clear();
        startOn(earlier);
        assertRefuses("b1");

        gateway.isUp = false;
        operator.kill(4);
        operator.start(4);

        assertRefuses("b1");
        assertRefuses("b2");
    }

    @Test
    void aWitnessStillCountsAfterTheDiskHasLedLaterTerms() {
        serveFromAnOldDiskThatOnlyTheGatewayKnows();
        operator.restart(4);
        operator.restart(4);
        operator.commit(4, "b1", "unknowing");

        gateway.isUp = true;

        assertRefuses("b1");
    }

    @Test
    void aWitnessKeepsItsWordForTheNextCopyOfThatDisk() {
        SimulatedDisk earlier = serveFromAnOldDiskThatOnlyTheGatewayKnows();
        operator.restart(4);
        gateway.isUp = true;
        assertRefuses("b1");

        operator.kill(4);
        startOn(earlier);

        assertThat(assertRefuses("b1")).contains("has seen commits");
    }

    @Test
    void aVouchAgainstNoWitnessServesAtOnceAndSilencesNoLaterOne() {
        cluster.linesDown.add("north");
        SimulatedDisk earlier = diskBeforeACommitIn("b1");
        gateway.isUp = false;
        startOn(earlier);
        operator.waitS(5);
        Coordinator anns = cluster.node(4).once("ann's order");
        cluster.await(anns.vouchFor("b1", "ann"));
        operator.commit(4, "b1", "unknowing");

        gateway.isUp = true;

        assertRefuses("b1");
        assertThatThrownBy(() -> cluster.await(anns.vouchFor("b1", "ann"))).hasMessageContaining("vouch anew");
    }

    @Test
    void aVouchAgainstAWitnessPausesThatBuildingInANewEpochAndFreesNoOther() {
        startOn(diskBeforeACommitIn("b1"));
        assertRefuses("b1");

        vouchFor("b1");

        assertThat(operator.put(4, "b1", "early").getUnavailable()).contains("paused", "ann", "old disk");
        operator.resume(4, "b1");
        operator.kill(4);
        operator.start(4);
        assertRefuses("b2");
        operator.commit(4, "b1", "vouched");
    }

    @Test
    void aPutToAnotherSiteFromADiskThatNobodyKnewToBeOldArrives() {
        cluster.linesDown.add("north");
        operator.restart(4);
        SimulatedDisk earlier = cluster.disk(4).copy();
        cluster.linesDown.clear();
        gateway.isUp = false;
        operator.restart(4);
        putToTheDataCentres("lost 1", "lost 2", "lost 3");
        operator.waitS(3);
        operator.kill(4);
        cluster.linesDown.add("north");
        gateway.isUp = true;
        startOn(earlier);
        operator.waitS(5);
        putToTheDataCentres("unknowing");

        cluster.linesDown.clear();
        assertRefuses("b1");
        vouchFor("b1");
        operator.resume(4, "b1");
        putToTheDataCentres("vouched");
        operator.waitS(5);

        assertThat(operator.notes(1, "b3")).isEqualTo(5);
    }

    @Test
    void aLaterWitnessOfWhatWasGivenUpStopsNothing() {
        SimulatedDisk earlier = cluster.disk(4).copy();
        operator.commit(4, "b1", "lost");
        operator.waitS(1);
        cluster.linesDown.add("north");
        operator.restart(4);
        diskBeforeACommitIn("b1");
        gateway.isUp = false;
        cluster.linesDown.clear();
        startOn(earlier);
        for (String building : List.of("b1", "b2")) {
            assertRefuses(building);
            vouchFor(building);
            operator.resume(4, building);
        }
        operator.restart(4);

        gateway.isUp = true;
        operator.waitS(5);

        operator.commit(4, "b1", "served");
        operator.commit(4, "b2", "served");
    }

    @Test
    void aWitnessThatSleptThroughHundredsOfStartsStopsNoSoundDisk() {
        operator.commit(4, "b1", "seen");
        operator.waitS(1);
        gateway.isUp = false;
        for (int life = 0; life < 260; life++) {
            operator.kill(4);
            operator.start(4);
            cluster.runUntil(cluster.node(4)::hasRejoined, 30);
        }

        gateway.isUp = true;
        operator.waitS(5);

        operator.commit(4, "b1", "served");
    }

    /** The line missed the commit, and the gateway is off. Gives another copy of that disk. */
    private SimulatedDisk serveFromAnOldDiskThatOnlyTheGatewayKnows() {
        cluster.linesDown.add("north");
        SimulatedDisk earlier = diskBeforeACommitIn("b1");
        gateway.isUp = false;
        cluster.linesDown.clear();
        startOn(earlier.copy());
        cluster.runUntil(cluster.node(4)::hasRejoined, 30);
        return earlier;
    }

    private SimulatedDisk diskBeforeACommitIn(String building) {
        SimulatedDisk earlier = cluster.disk(4).copy();
        operator.commit(4, building, "later");
        operator.waitS(1);
        operator.kill(4);
        return earlier;
    }

    private void startOn(SimulatedDisk disk) {
        cluster.swapDisk(4, disk);
        operator.start(4);
    }

    private void putToTheDataCentres(String... keys) {
        for (String key : keys) {
            assertThat(cluster.await(cluster.submit(4, "b1", key, "put b3/notes (1)")))
                    .matches(TestOperator::isCommitted);
        }
    }

    private void vouchFor(String building) {
        cluster.await(cluster.node(4).vouchFor(building, "ann"));
    }

    private void order(String buildings) {
        long before = cluster.node(1).siteVersion();
        var unused = cluster.node(1).apply(site(buildings), "ann", "a move");
        cluster.runUntil(() -> cluster.node(1).siteVersion() > before, 60);
    }

    private String assertRefuses(String building) {
        operator.waitS(20);
        ShardReply reply = operator.put(4, building, "refused");
        assertThat(reply.getUnavailable()).as("%s", reply).contains("old copy", "rouse vouch " + building);
        return reply.getUnavailable();
    }

    private static SiteFiles site(String buildings) {
        return Sites.kept(Sites.of(3, ""), buildings);
    }
}
