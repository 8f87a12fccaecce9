package org.rouse.coordinator.catalog;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.rouse.coordinator.proto.CertificateChange;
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
        directory.getCertificatesMap().forEach((node, standing) -> least.put(node, least(standing)));
        return least;
    }

    /** By node, the second since 1970 after which its certificate must have been issued. */
    public static Map<String, Long> issuedAfterS(Directory directory) {
        Map<String, Long> seconds = new TreeMap<>();
        directory.getCertificatesMap().forEach((node, standing) -> seconds.put(node, standing.getIssuedAfterS()));
        seconds.values().removeIf(second -> second == 0);
        return seconds;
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

    /** A node that had not heard of a revocation may have let in a certificate that it ended. That is no renewal. */
    static Directory withRenewals(Directory directory, CertificateChange change) {
        Map<String, Integer> seen = new TreeMap<>(change.getRenewedMap());
        seen.keySet()
                .removeIf(node -> change.getIssuedAfterSOrDefault(node, 0)
                        != standing(directory, node).getIssuedAfterS());
        Directory.Builder next = directory.toBuilder();
        unrecorded(directory, seen)
                .forEach((node, generation) -> next.putCertificates(
                        node,
                        CertificateStanding.newBuilder()
                                .setGeneration(generation)
                                .build()));
        return next.build();
    }

    /** The cluster has not seen a renewal that was never used. It is ended by the authority's count, or else by its date. */
    static Directory withRevoked(Directory directory, String node, int renewalsIssued, long issuedAfterS) {
        List<String> nodes = nodes(directory);
        if (!nodes.contains(node)) {
            throw new Directories.Objection(
                    Names.quoted(node) + " is neither a coordinator of this cluster nor a gateway of its site"
                            + Names.suggestion(node, nodes));
        }
        CertificateStanding before = standing(directory, node);
        Directory next = directory.toBuilder()
                .putCertificates(
                        node,
                        CertificateStanding.newBuilder()
                                .setGeneration(Math.max(before.getGeneration(), renewalsIssued))
                                .setRevoked(true)
                                .setIssuedAfterS(
                                        issuedAfterS == 0 ? 0 : Math.max(before.getIssuedAfterS(), issuedAfterS))
                                .build())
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

    static int least(CertificateStanding standing) {
        return standing.getGeneration() + (standing.getRevoked() ? 1 : 0);
    }
}
