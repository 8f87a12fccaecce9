package org.rouse.coordinator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.Recall;
import org.rouse.site.Place;
import org.rouse.site.SiteFiles;

class PlacesTest {
    private static final List<String> THREE_ROOMS = List.of("/east", "/east", "/west", "/west", "/cellar", "/cellar");
    static final List<String> TWO_SITES =
            List.of("/a", "/b", "/c", "north/", "north/", "north/", "south/", "south/", "south/");

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void everyBuildingAndTheCatalogOutlastTheLossOfARoom(int first) {
        TestOperator operator = new TestOperator(THREE_ROOMS, Sites.of(14, ""));
        operator.waitS(5);
        assertThat(operator.cluster.status(1).margin().rooms())
                .hasSize(3)
                .allMatch(room -> room.stops().isEmpty() && !room.stopsCatalog());

        operator.kill(first, first + 1);
        operator.waitS(3);

        int via = (first + 1) % 6 + 1;
        operator.cluster.node(via).buildings().forEach(building -> operator.commit(via, building, "after"));
        assertThat(operator.apply(via, Sites.of(14, "bag b1/more\n")).changed()).isTrue();
    }

    @Test
    void theStatusNamesExactlyTheBuildingsThatStopWithARoom() {
        TestOperator operator = new TestOperator(THREE_ROOMS.subList(0, 4), Sites.of(6, ""));
        operator.waitS(5);
        List<String> foretold =
                operator.cluster.status(3).margin().rooms().get(0).stops();

        operator.kill(1, 2);
        operator.waitS(5);

        assertThat(operator.cluster.node(3).buildings().stream()
                        .filter(building -> !TestOperator.isCommitted(operator.put(3, building, "x"))))
                .isNotEmpty()
                .containsExactlyElementsOf(foretold);
    }

    @Test
    void whatARoomWouldStopIsUnknownWhileItsSiteIsOutOfReach() {
        TestOperator operator = new TestOperator(
                List.of("/a", "/b", "/c", "north/x", "north/x", "north/y"), Sites.kept(Sites.of(2, ""), "b2,north,"));
        operator.cluster.linesDown.add("north");
        operator.waitS(10);

        assertThat(operator.cluster.status(1).margin().rooms())
                .extracting(ClusterStatus.Room::outOfReach)
                .containsExactly(false, false, false, true, true);
        assertThat(operator.cluster.status(4).margin().rooms())
                .extracting(ClusterStatus.Room::outOfReach)
                .containsExactly(true, true, true, false, false);
    }

    @Test
    void failuresToSpareAreCountedForEachSite() {
        TestOperator operator = new TestOperator(TWO_SITES, Sites.kept(Sites.of(3, ""), "b2,north,\nb3,south,"));
        operator.waitS(10);
        operator.cluster.disk(4).setSyncUs(500_000);
        operator.waitS(20);
        assertThat(operator.cluster.status(1).margin().sites())
                .extracting(ClusterStatus.Site::failuresToSpare)
                .containsExactly(1, 0, 1);

        operator.cluster.linesDown.add("south");
        operator.waitS(10);

        assertThat(operator.cluster.status(1).margin().sites())
                .containsExactly(
                        new ClusterStatus.Site("", 1),
                        new ClusterStatus.Site("north", 0),
                        new ClusterStatus.Site("south", null));
    }

    @Test
    void roomsThatARunningClusterIsGivenSpreadItsReplicas() {
        TestOperator operator = new TestOperator(6, 3, 14);
        for (int node = 1; node <= 6; node++) {
            operator.cluster
                    .node(node)
                    .setPlaces(Map.of(
                            TestCluster.name(node),
                            new Place("", (node % 2 == 0 ? "Room " : "room ") + (node + 1) / 2)));
        }
        operator.waitS(30);

        assertThat(operator.cluster.status(1).margin().rooms())
                .hasSize(3)
                .allMatch(room -> room.stops().isEmpty() && !room.stopsCatalog());
    }

    @Test
    void aBuildingCommitsAllThroughItsMovesAndKeepsItsHistory() {
        TestOperator operator = new TestOperator(TWO_SITES, Sites.of(3, ""));
        List<String> keys = new ArrayList<>();
        for (String row : List.of("b3,North,", "b3,south,", "b3,north,1", "b3,,")) {
            operator.apply(1, Sites.kept(Sites.of(3, ""), row));
            for (int i = 0; i < 60; i++) {
                keys.add("k" + keys.size());
                operator.commit(1 + i % 9, "b3", keys.get(keys.size() - 1));
                operator.waitS(0.25);
            }
            ClusterStatus.Building moved =
                    operator.cluster.status(1).buildings().get(2);
            assertThat(moved.site()).isEqualToIgnoringCase(row.split(",", -1)[1]);
            assertThat(moved.members())
                    .hasSize(row.endsWith("1") ? 1 : 3)
                    .contains(requireNonNull(moved.status()).getLeader())
                    .allMatch(node -> requireNonNull(operator.cluster.places.get(node))
                            .site()
                            .equals(moved.site()));
        }
        assertThat(operator.history(1, "b3", Recall.newBuilder().setLimit(1000)))
                .isEqualTo(keys);
    }

    @Test
    void aFormerBuildingThatStillIssuesACellsEpochsStaysAtTheCellsSite() {
        Function<String, SiteFiles> named = name -> Sites.kept(
                Sites.of("old/gw,", name + "/lamp,old/gw,10,yes", name + "/lamp,level,actuator,number,0,100,0", ""),
                name + ",north,");
        TestOperator operator = new TestOperator(TWO_SITES, named.apply("old"));
        operator.apply(1, named.apply("new"));
        operator.waitS(15);

        assertThat(operator.cluster.node(1).membersOf("old"))
                .containsExactlyInAnyOrder("coordinator-4", "coordinator-5", "coordinator-6");
    }

    @Test
    void aSiteThatNoCoordinatorHasIsRefusedWithTheNearestName() {
        TestOperator operator = new TestOperator(TWO_SITES, Sites.of(3, ""));

        assertThatThrownBy(() -> operator.apply(1, Sites.kept(Sites.of(3, ""), "b3,nroth,")))
                .hasMessageContaining(
                        "buildings.csv: b3 needs 3 coordinators at the site nroth, and would have 0; did you mean north?");
    }

    @ParameterizedTest
    @CsvSource({"1,add another coordinator before removing", "4,b3 needs 3 coordinators at the site north"})
    void aCoordinatorThatItsPlaceCannotSpareIsNotRemoved(int node, String why) {
        TestOperator operator = new TestOperator(TWO_SITES, Sites.kept(Sites.of(3, ""), "b3,north,"));

        assertThatThrownBy(() -> operator.remove(2, node)).hasMessageContaining(why);
    }

    @Test
    void aCatalogThatWasFoundedAtASiteMovesToTheDataCentres() {
        TestOperator operator = new TestOperator(List.of("north/", "north/", "north/", "/", "/", "/"), Sites.of(1, ""));
        operator.waitS(10);
        operator.kill(1, 2, 3);
        operator.waitS(3);

        assertThat(operator.apply(4, Sites.of(2, "")).buildings()).isEqualTo(2);
    }

    @Test
    void aRestoreOnEmptyDisksPutsEachBuildingBackAtItsSite() {
        TestOperator operator = new TestOperator(TWO_SITES, Sites.kept(Sites.of(3, ""), "b3,north,"));
        operator.commit(1, "b3", "kept");
        List<BackupPiece> backup = operator.backUp(1);

        operator.cluster.startAgainFrom(TestCluster.ADMIN_SECRET);
        operator.restore(1, backup);
        operator.waitS(15);

        assertThat(operator.cluster.node(1).membersOf("b3"))
                .containsExactlyInAnyOrder("coordinator-4", "coordinator-5", "coordinator-6");
        assertThat(operator.notes(1, "b3")).isEqualTo(1);
    }
}
