package org.rouse.coordinator.catalog;

import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.coordinator.proto.CellEntry;
import org.rouse.coordinator.proto.CertificateChange;
import org.rouse.coordinator.proto.CertificateStanding;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Seat;
import org.rouse.messages.proto.GatewayDirectory;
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

    /** The coordinators of the cluster, the gateways that the site gives a cell with devices, and then those that have left. */
    public static List<String> nodes(Directory directory) {
        return Stream.of(
                        directory.getCoordinatorsList().stream().map(Seat::getNode),
                        gateways(directory.getCellsList()).stream(),
                        directory.getCertificatesMap().keySet().stream().sorted())
                .flatMap(names -> names)
                .distinct()
                .toList();
    }

    /** A certificate outlasts its gateway's place in the site, so one that leaves is noted as having its first, if it has no other. */
    static Map<String, CertificateStanding> ofLeavers(Directory directory, List<GatewayDirectory.Cell> nextCells) {
        SortedSet<String> leavers = gateways(directory.getCellsList());
        leavers.removeAll(gateways(nextCells));
        Map<String, CertificateStanding> standings = new TreeMap<>();
        leavers.forEach(gateway -> standings.put(gateway, standing(directory, gateway)));
        return standings;
    }

    private static SortedSet<String> gateways(List<GatewayDirectory.Cell> cells) {
        return cells.stream()
                .flatMap(cell ->
                        Stream.of(cell.getSpec().getGateway(), cell.getSpec().getBackup()))
                .filter(name -> !name.isEmpty())
                .collect(Collectors.toCollection(TreeSet::new));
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
    static Directory withRevoked(
            Directory directory, List<CellEntry> book, String node, int renewalsIssued, long issuedAfterS) {
        List<String> nodes = nodes(directory);
        if (!nodes.contains(node)
                && !directory.getRemovedList().contains(node)
                && book.stream().noneMatch(cell -> cell.getCell().equals(node))) {
            throw new Directories.Objection(Names.quoted(node)
                    + " is no coordinator or gateway that this cluster knows of" + Names.suggestion(node, nodes));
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
