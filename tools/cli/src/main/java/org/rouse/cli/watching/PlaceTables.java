package org.rouse.cli.watching;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Columns;
import org.rouse.client.Status;

/** The part of the status that tells of sites and machine rooms. It is empty for a cluster that names none. */
final class PlaceTables {
    private static final int NAMES_SHOWN = 8;

    private PlaceTables() {}

    static String of(Status status) {
        return sites(status) + rooms(status);
    }

    private static String sites(Status status) {
        if (status.coordinators().stream().allMatch(node -> node.site() == null)) {
            return "";
        }
        Map<String, List<Status.Building>> buildings =
                status.buildings().stream().collect(Collectors.groupingBy(building -> name(building.site())));
        Columns rows = new Columns("site", "coordinators up", "failures to spare", "buildings");
        status.coordinators().stream()
                .collect(Collectors.groupingBy(node -> name(node.site()), TreeMap::new, Collectors.toList()))
                .forEach((site, nodes) -> {
                    long up = nodes.stream().filter(Status.Coordinator::up).count();
                    rows.add(
                            site,
                            up + "/" + nodes.size() + (up == 0 ? ", OUT OF REACH" : ""),
                            spare(status, site),
                            some(buildings.getOrDefault(site, List.of()).stream()
                                    .sorted(Comparator.comparing(building -> !building.moving()))
                                    .map(building -> building.name() + (building.moving() ? " (moving)" : ""))
                                    .toList()));
                });
        return rows + "\n\n";
    }

    private static String spare(Status status, String site) {
        return Objects.requireNonNullElse(status.sites(), List.<Status.Site>of()).stream()
                .filter(one -> name(one.name()).equals(site))
                .map(one -> Objects.toString(one.failuresToSpare(), "UNKNOWN"))
                .findAny()
                .orElse("");
    }

    private static String rooms(Status status) {
        Columns rows = new Columns("room", "coordinators", "its loss would stop");
        for (Status.Room room : status.rooms()) {
            rows.add(
                    room.room() + (room.site() == null ? "" : " at " + room.site()),
                    some(room.coordinators()),
                    stops(room));
        }
        return status.rooms().isEmpty() ? "" : rows + "\n\n";
    }

    private static String stops(Status.Room room) {
        List<String> buildings = room.lossStops();
        if (buildings == null) {
            return "UNKNOWN, out of reach";
        }
        List<String> stops =
                new ArrayList<>(Boolean.TRUE.equals(room.lossStopsCatalog()) ? List.of("the catalog") : List.of());
        stops.addAll(buildings);
        return stops.isEmpty() ? "nothing" : some(stops);
    }

    private static String name(@Nullable String site) {
        return site == null ? "(data centres)" : site;
    }

    private static String some(List<String> names) {
        return names.stream().limit(NAMES_SHOWN).collect(Collectors.joining(", "))
                + (names.size() > NAMES_SHOWN ? " and " + (names.size() - NAMES_SHOWN) + " more" : "");
    }
}
