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
}
