package org.rouse.node;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.site.Mistake;
import org.rouse.site.Place;
import org.rouse.site.PlaceNames;
import org.rouse.site.SiteMistakes;
import org.rouse.site.Table;

/**
 * The table that says where each coordinator listens, and where it stands.
 *
 * @param addresses one is unresolved if its host cannot be found just now, as when its machine is gone or a line is down
 * @param warnings those hosts, and the headings that are passed over but look like a column
 */
public record ClusterFile(Map<String, InetSocketAddress> addresses, Map<String, Place> places, List<String> warnings) {
    /** Throws {@link SiteMistakes}. */
    public static ClusterFile read(Path file) {
        ClusterFile cluster = new ClusterFile(new LinkedHashMap<>(), new LinkedHashMap<>(), new ArrayList<>());
        PlaceNames names = new PlaceNames();
        List<Mistake> mistakes = new ArrayList<>();
        new Table(file.toString(), List.of("coordinator", "address"), List.of("site", "room"))
                .read(
                        file,
                        row -> {
                            row.doubts().forEach(doubt -> cluster.warnings.add(file + ": " + doubt));
                            String name = row.required("coordinator");
                            if (!Directories.isCoordinatorName(name) || cluster.places.containsKey(name)) {
                                throw row.bad("coordinator", "must be a name like coordinator-1 that no other row has");
                            }
                            cluster.places.put(name, names.place(row));
                            String address = row.required("address");
                            try {
                                cluster.addresses.put(name, Addresses.written(address));
                            } catch (IllegalArgumentException wrong) {
                                mistakes.add(
                                        new Mistake(file.toString(), row.line(), String.valueOf(wrong.getMessage())));
                            }
                        },
                        mistakes::add);
        if (mistakes.isEmpty() && cluster.addresses.isEmpty()) {
            mistakes.add(new Mistake(file.toString(), 0, "it lists no coordinator; add a row for each"));
        }
        if (!mistakes.isEmpty()) {
            throw new SiteMistakes(mistakes);
        }
        Addresses.lookUpAll(cluster.addresses);
        cluster.addresses.forEach((name, address) -> {
            if (address.isUnresolved()) {
                cluster.warnings.add(file + ": the host " + address.getHostString() + " of " + name
                        + " cannot be found, and will be looked up again");
            }
        });
        return cluster;
    }
}
