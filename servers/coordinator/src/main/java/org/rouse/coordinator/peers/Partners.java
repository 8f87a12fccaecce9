package org.rouse.coordinator.peers;

import java.util.Set;
import java.util.TreeSet;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.catalog.Places;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;

/** The coordinators that one hears from all the time: those of its site, and those with which it holds a group. */
final class Partners {
    /** So few lose nothing by all being partners, and then need no {@link HeartbeatHub}. */
    private static final int FEW = 9;

    private Partners() {}

    /** They include the node itself, if the directory does. */
    static Set<String> of(Directory directory, String node) {
        Set<String> partners = new TreeSet<>();
        if (directory.getCoordinatorsCount() > FEW) {
            String site = Places.of(directory, node).site();
            directory.getCoordinatorsList().stream()
                    .filter(seat -> seat.getNode().equals(node)
                            || (!site.isEmpty() && seat.getSite().equals(site)))
                    .forEach(seat -> partners.add(seat.getNode()));
            for (Placement group : Directories.placements(directory)) {
                if (group.getHoldersList().contains(node)) {
                    partners.addAll(group.getHoldersList());
                }
            }
        } else {
            directory.getCoordinatorsList().forEach(seat -> partners.add(seat.getNode()));
        }
        return partners;
    }
}
