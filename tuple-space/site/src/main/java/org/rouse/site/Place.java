package org.rouse.site;

import java.util.Collection;
import java.util.stream.Collectors;

/**
 * Where a coordinator stands.
 *
 * @param site empty in the data centres
 * @param room the machine room, all of which may be lost at once; empty if the coordinator shares none
 */
public record Place(String site, String room) {
    public static final String DATA_CENTRES = "";
    public static final Place UNSTATED = new Place(DATA_CENTRES, "");

    public static String describe(Collection<String> sites) {
        return sites.stream().map(Place::describe).collect(Collectors.joining(" and "));
    }

    /** A site as a sentence names it. */
    public static String describe(String site) {
        return site.equals(DATA_CENTRES) ? "the data centres" : "the site " + site;
    }
}
