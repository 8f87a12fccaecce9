package org.rouse.cli.watching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.client.Status;

class PlaceTablesTest {
    @Test
    void aRoomAtASiteThatIsOutOfReachIsNotCalledHarmlessToLose() {
        List<Status.Coordinator> nodes = List.of(
                new Status.Coordinator("near", null, "hall", true, false, false, 0, 0, true, null, null),
                new Status.Coordinator("far", "north", "cellar", false, false, false, 0, 0, true, null, null));
        List<Status.Room> rooms = List.of(
                new Status.Room(null, "hall", List.of("near"), List.of(), false),
                new Status.Room("north", "cellar", List.of("far"), null, null));
        List<Status.Site> sites = List.of(new Status.Site(null, 2), new Status.Site("north", null));

        assertThat(PlaceTables.of(new Status("near", 1, 4, "near", 3, 0, nodes, sites, rooms, List.of(), null)))
                .containsPattern("data centres. +1/1 +2")
                .containsPattern("OUT OF REACH +UNKNOWN")
                .containsPattern("near +nothing")
                .containsPattern("far +UNKNOWN");
    }

    @Test
    void theReplicasOfASmallSiteCountBesideTheClusters() {
        assertThat(replicasWith(List.of("far"), false)).isEqualTo("1 to 3 replicas");
        assertThat(replicasWith(List.of("a", "b", "c"), false)).isEqualTo("3 replicas");
        assertThat(replicasWith(List.of("a", "b", "c", "far"), true)).isEqualTo("3 replicas");
    }

    private static String replicasWith(List<String> members, boolean moving) {
        Status.Building building = new Status.Building(
                "b", "north", moving, false, members, null, null, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, null, null, null,
                null, List.of(), List.of(), List.of(), null);
        return StatusCommand.replicas(
                new Status("a", 1, 6, "a", 3, 0, List.of(), null, List.of(), List.of(building), null));
    }
}
