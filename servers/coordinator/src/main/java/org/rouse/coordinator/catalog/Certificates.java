package org.rouse.coordinator.catalog;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.rouse.coordinator.proto.CertificateStanding;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Seat;
import org.rouse.rules.Names;

/** Which certificate of each node the directory still takes. Every change is safe to repeat, and none lets an old one back in. */
public final class Certificates {
    private Certificates() {}

    /** By node, the lowest generation that is good. */
    public static Map<String, Integer> leastGenerations(Directory directory) {
        Map<String, Integer> least = new TreeMap<>();
        directory
                .getCertificatesMap()
                .forEach((node, standing) ->
                        least.put(node, standing.getGeneration() + (standing.getRevoked() ? 1 : 0)));
        return least;
    }

    /** Those of the generations that are news to the directory. */
    public static Map<String, Integer> unrecorded(Directory directory, Map<String, Integer> seen) {
        Map<String, Integer> news = new TreeMap<>(seen);
        news.entrySet()
                .removeIf(node ->
                        node.getValue() <= standing(directory, node.getKey()).getGeneration());
        return news;
    }

    /** The coordinators of the cluster, and the gateways that the site gives a cell with devices. */
    public static List<String> nodes(Directory directory) {
        return Stream.concat(
                        directory.getCoordinatorsList().stream().map(Seat::getNode),
                        directory.getCellsList().stream()
                                .flatMap(cell -> Stream.of(
                                        cell.getSpec().getGateway(),
                                        cell.getSpec().getBackup()))
                                .filter(name -> !name.isEmpty())
                                .sorted())
                .distinct()
                .toList();
    }

    public static CertificateStanding standing(Directory directory, String node) {
        return directory.getCertificatesOrDefault(node, CertificateStanding.getDefaultInstance());
    }

    static Directory withRenewals(Directory directory, Map<String, Integer> seen) {
        Directory.Builder next = directory.toBuilder();
        unrecorded(directory, seen)
                .forEach((node, generation) -> next.putCertificates(
                        node,
                        CertificateStanding.newBuilder()
                                .setGeneration(generation)
                                .build()));
        return next.build();
    }

    static Directory withRevoked(Directory directory, String node) {
        List<String> nodes = nodes(directory);
        if (!nodes.contains(node)) {
            throw new Directories.Objection(
                    Names.quoted(node) + " is neither a coordinator of this cluster nor a gateway of its site"
                            + Names.suggestion(node, nodes));
        }
        Directory next = directory.toBuilder()
                .putCertificates(
                        node,
                        standing(directory, node).toBuilder().setRevoked(true).build())
                .build();
        for (Placement group : Directories.placements(next)) {
            long revoked = group.getWantedList().stream()
                    .filter(member -> standing(next, member).getRevoked())
                    .count();
            if (2 * revoked >= group.getWantedCount()) {
                throw new Directories.Objection("without " + node + ", " + group.getGroup()
                        + " would lose its majority; first renew or remove the coordinators that are revoked already");
            }
        }
        return next;
    }
}
