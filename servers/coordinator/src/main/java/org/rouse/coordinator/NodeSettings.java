package org.rouse.coordinator;

import java.util.List;
import java.util.Map;
import org.rouse.messages.Release;
import org.rouse.replication.LogSizes;
import org.rouse.site.Place;

/**
 * What a node is told when it starts.
 *
 * @param founders the coordinators of a new cluster. The first {@code replicas} of them found it, and must agree on who they are; a
 *     node that is not among them waits to be added
 * @param replicas the members of each group: 3 or 5, or 1 for a lone node
 * @param firstTokenHash {@link TokenGrant#hash} of the secret of {@link TokenGrant#FIRST}
 * @param listsTheFirst whether the cluster file still has a row for the first of the founders
 * @param places where the cluster file puts the coordinators, by name
 */
public record NodeSettings(
        List<String> founders,
        int replicas,
        String firstTokenHash,
        LogSizes logSizes,
        Release release,
        boolean listsTheFirst,
        Map<String, Place> places) {
    public NodeSettings(
            List<String> founders, int replicas, String firstTokenHash, LogSizes logSizes, Release release) {
        this(founders, replicas, firstTokenHash, logSizes, release, true, Map.of());
    }

    public NodeSettings(List<String> founders, int replicas, String firstTokenHash, LogSizes logSizes) {
        this(founders, replicas, firstTokenHash, logSizes, Release.CURRENT);
    }

    public NodeSettings(List<String> founders, int replicas, String firstTokenHash) {
        this(founders, replicas, firstTokenHash, LogSizes.DEFAULT);
    }

    public NodeSettings withPlaces(Map<String, Place> newPlaces) {
        return new NodeSettings(founders, replicas, firstTokenHash, logSizes, release, listsTheFirst, newPlaces);
    }

    public NodeSettings {
        founders = List.copyOf(founders);
        if (replicas != 1 && replicas != 3 && replicas != 5) {
            throw new IllegalArgumentException("replicas must be 3 or 5, or 1 for a lone node, not " + replicas);
        }
        if (founders.stream().distinct().count() != founders.size() || founders.size() < replicas) {
            throw new IllegalArgumentException(
                    replicas + " replicas need as many different coordinators, but there are only " + founders);
        }
    }
}
