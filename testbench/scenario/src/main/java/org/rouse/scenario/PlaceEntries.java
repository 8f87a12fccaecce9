package org.rouse.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Names;
import org.rouse.site.BadCell;
import org.rouse.site.Place;
import org.rouse.site.Residence;
import org.rouse.site.Site;

/** Reads and writes the {@code places} list. Each item stands for the next few coordinators. */
final class PlaceEntries {
    private PlaceEntries() {}

    static List<Place> read(FileMapping settings, @Nullable Site site, int most) {
        List<Place> places = new ArrayList<>();
        for (FileMapping entry : settings.items("places")) {
            entry.allowOnly(List.of("site", "room", "coordinators"));
            Place place = new Place(
                    entry.optional("site", PlaceEntries::name, ""), entry.optional("room", PlaceEntries::name, ""));
            places.addAll(Collections.nCopies(
                    entry.optional("coordinators", text -> (int) FileMapping.whole(text, 1, most), 1), place));
            if (places.size() > most) {
                entry.complain("a scenario has at most " + most + " coordinators");
                break;
            }
        }
        if (site != null) {
            site.residences().values().stream()
                    .map(Residence::site)
                    .distinct()
                    .filter(name -> !name.isEmpty()
                            && places.stream().noneMatch(place -> place.site().equals(name)))
                    .forEach(name -> settings.complain(
                            "places", "has no coordinator at " + Names.quoted(name) + ", which buildings.csv names"));
        }
        return places;
    }

    static List<String> print(List<Place> places) {
        List<String> lines = new ArrayList<>(places.isEmpty() ? List.of() : List.of("places:"));
        int count = 0;
        for (int index = 0; index < places.size(); index++) {
            Place place = places.get(index);
            count++;
            if (index + 1 == places.size() || !places.get(index + 1).equals(place)) {
                lines.add("  - {" + field("site", place.site()) + field("room", place.room()) + "coordinators: " + count
                        + "}");
                count = 0;
            }
        }
        return lines;
    }

    private static String field(String key, String name) {
        return name.isEmpty() ? "" : key + ": \"" + name + "\", ";
    }

    private static String name(String text) {
        if (text.chars().anyMatch(c -> "/\"\\".indexOf(c) >= 0 || Character.isISOControl(c))) {
            throw new BadCell("has a slash, a quote or a line break, and so no fault could name it");
        }
        return text.strip();
    }
}
