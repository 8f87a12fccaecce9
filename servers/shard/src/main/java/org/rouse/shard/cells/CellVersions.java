package org.rouse.shard.cells;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.proto.CellSpec;
import org.rouse.messages.proto.ShardStatus;

/** What the gateways and the devices of one cell run, as far as this leader has been told. */
final class CellVersions {
    private static final int MOST_RELEASE_CHARS = 40;

    private final Map<String, String> releases = new HashMap<>();
    private final Map<Integer, Integer> radioVersions = new HashMap<>();

    void gatewayRuns(String gateway, String release) {
        if (!release.isEmpty() && release.length() <= MOST_RELEASE_CHARS) {
            releases.put(gateway, release);
        }
    }

    void deviceSpeaks(int address, int version) {
        radioVersions.put(address, version);
    }

    /** Zero until the device has been heard. */
    int radioVersion(int address) {
        return radioVersions.getOrDefault(address, 0);
    }

    void keepOnly(CellSpec cell, Set<Integer> addresses) {
        releases.keySet().retainAll(List.of(cell.getGateway(), cell.getBackup()));
        radioVersions.keySet().retainAll(addresses);
    }

    void describe(ShardStatus.Builder status) {
        status.putAllGatewayReleases(releases);
        radioVersions.values().stream()
                .filter(version -> version != 0)
                .forEach(version -> status.putRadioVersions(version, status.getRadioVersionsOrDefault(version, 0) + 1));
    }
}
