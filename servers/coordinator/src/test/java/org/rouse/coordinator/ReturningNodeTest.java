package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.platform.Delays;
import org.rouse.site.Place;

/** A node that may have missed a change of the directory denies nothing from its copy, and passes no part of the site for the whole. */
class ReturningNodeTest {
    private static final long NEVER_US = 3_600_000_000L;

    private final TestOperator site = new TestOperator(3, 3, 1);

    @Test
    void aNodeThatIsCutOffDeniesNoBuildingOrToken() {
        addABuildingBehindTheBackOfTheThird();

        assertThat(site.cluster.node(3).mayLackBuildings()).isTrue();
        assertThat(site.put(3, "b2", "first").getUnavailable()).contains("may lack the latest site");
        assertThatThrownBy(() -> site.cluster.node(3).token("a new one")).isInstanceOf(UnavailableException.class);

        reconnect();
        site.waitS(2);
        assertThat(site.put(3, "b3", "first").getNotFound()).contains("no building");
        assertThat(site.cluster.node(3).token("a wrong one")).isEmpty();
    }

    @Test
    void aNodeDeniesNoTokenOnceTheCatalogHasStoppedWaitingForIt() {
        site.cluster.delayUs = (from, mailbox) -> from.equals(TestCluster.name(3)) ? NEVER_US : 0;
        // Its last heartbeat may have left a whole beat before it heard the others' last.
        site.waitS(0.3);
        site.cluster.losesTo = (node, mailbox) -> node.equals(TestCluster.name(3));

        site.cluster.await(site.cluster
                .node(1)
                .createToken(new TokenGrant("bob", TokenGrant.Role.VIEWER, false), "a new one", "ann"));

        assertThatThrownBy(() -> site.cluster.node(3).token("a new one")).isInstanceOf(UnavailableException.class);
    }

    /** On links that have been unsteady, a leader takes seconds longer to step down than its successor takes to be elected. */
    @Test
    void aLeaderOfTheCatalogThatIsCutOffDeniesNoTokenOfItsSuccessor() {
        site.cluster.measured = new Delays(1_000, 500_000);
        site.waitS(10);
        site.cluster.delayUs = (from, mailbox) -> from.equals(TestCluster.name(1)) ? NEVER_US : 0;
        site.cluster.losesTo = (node, mailbox) -> node.equals(TestCluster.name(1));

        site.cluster.await(site.cluster
                .node(2)
                .createToken(new TokenGrant("bob", TokenGrant.Role.VIEWER, false), "a new one", "ann"));

        for (int tenth = 0; tenth < 100; tenth++) {
            assertThatThrownBy(() -> site.cluster.node(1).token("a new one"))
                    .as("%d tenths of a second later", tenth)
                    .isInstanceOf(UnavailableException.class);
            site.waitS(0.1);
        }
    }

    @Test
    void aMinorityThatLeadsABuildingDeniesNoBuildingOrToken() {
        TestOperator five = new TestOperator(5, 3, 6);
        String kept = five.cluster.node(5).buildings().stream()
                .filter(building -> five.cluster
                        .node(5)
                        .membersOf(building)
                        .containsAll(List.of(TestCluster.name(4), TestCluster.name(5))))
                .findFirst()
                .orElseThrow();
        five.kill(1, 2, 3);
        five.waitS(10);
        five.commit(5, kept, "served");

        assertThat(five.put(5, "b7", "first").getUnavailable()).contains("may lack the latest site");
        assertThatThrownBy(() -> five.cluster.node(5).token("a new one")).isInstanceOf(UnavailableException.class);
    }

    @Test
    void aMinorityThatLeadsEveryBuildingThatItKnowsDoubtsItsList() {
        TestOperator five = new TestOperator(5, 3, 6);
        String kept = five.buildingOn(4, 5);
        five.apply(1, Sites.of(kept + "/gw,\n", "", "", "bag " + kept + "/notes\n"));
        five.waitS(5);
        List.of(4, 5).forEach(node -> five.cluster.places.put(TestCluster.name(node), new Place("away", "room")));
        five.cluster.linesDown.add("away");
        five.waitS(10);
        five.commit(5, kept, "served");

        var unused = five.cluster
                .node(1)
                .apply(
                        Sites.of(kept + "/gw,\nb7/gw,\n", "", "", "bag " + kept + "/notes\nbag b7/notes\n"),
                        "ann",
                        "a test");
        five.cluster.runUntil(() -> five.cluster.node(1).buildings().contains("b7"), 60);
        five.waitS(10);

        assertThat(five.cluster.node(5).buildings()).containsExactly(kept);
        assertThat(five.cluster.node(5).mayLackBuildings())
                .as("doubts its list of buildings")
                .isTrue();
    }

    @Test
    void aReturningNodeIsInDoubtAtEveryMomentUntilItHasTheNewBuilding() {
        addABuildingBehindTheBackOfTheThird();
        reconnect();

        while (!site.cluster.node(3).buildings().contains("b2")) {
            assertThat(site.cluster.node(3).mayLackBuildings()).isTrue();
            site.cluster.clock.advance(100);
        }
        site.waitS(1);
        assertThat(site.cluster.node(3).mayLackBuildings()).isFalse();
    }

    @Test
    void aNodeThatHasStoodStillIsInDoubtThoughItBelievesThatItLeads() {
        site.cluster.skippedUs += 2_000_000;
        assertThat(site.cluster.node(1).mayLackBuildings()).isTrue();

        site.waitS(5);
        assertThat(site.cluster.node(1).mayLackBuildings()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600})
    void aStatusThatANodeBeganWhileCutOffHasTheNewBuilding(int waitedMs) {
        addABuildingBehindTheBackOfTheThird();
        CompletableFuture<ClusterStatus> status = site.cluster.node(3).status();
        site.waitS(waitedMs / 1000.0);
        reconnect();

        assertThat(site.cluster.await(status).buildings()).hasSize(2);
    }

    @Test
    void aReturningNodeTakesNoBackupThatLacksTheNewBuilding() {
        addABuildingBehindTheBackOfTheThird();
        site.cluster.withholdsDirectoryFrom = TestCluster.name(3);
        reconnect();
        site.waitS(2);
        assertThatThrownBy(() -> site.backUp(3)).hasMessageContaining("yet to catch up");

        site.cluster.withholdsDirectoryFrom = "";
        site.waitS(2);
        List<BackupPiece> backup = site.backUp(3);
        assertThat(backup.get(backup.size() - 1).getRest().getBuildingsCount()).isEqualTo(2);
    }

    private void addABuildingBehindTheBackOfTheThird() {
        site.cluster.losesTo = (node, mailbox) -> node.equals(TestCluster.name(3));
        site.cluster.delayUs = (from, mailbox) -> from.equals(TestCluster.name(3)) ? NEVER_US : 0;
        site.waitS(4);
        site.apply(1, Sites.of(2, ""));
    }

    private void reconnect() {
        site.cluster.losesTo = (node, mailbox) -> false;
        site.cluster.delayUs = (from, mailbox) -> 0;
    }
}
