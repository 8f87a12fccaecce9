package org.rouse.shard.cells;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Release;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.CellSpec;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.shard.state.ConfigurationCheck;
import org.rouse.shard.state.ShardState;
import org.rouse.wire.GatewayLink;

/** What the gateways and the devices of one cell run, as far as this leader has been told. */
final class CellVersions {
    private static final int MOST_RELEASE_CHARS = 40;
    private static final int FIRST_VERSION_WITH_PROTOCOL_5 = 6;

    private final Map<String, String> releases = new HashMap<>();
    private final Map<String, Long> outdatedSinceUs = new TreeMap<>();
    private final Map<Integer, Integer> radioVersions = new HashMap<>();
    private final Map<Integer, Long> foreignSinceUs = new LinkedHashMap<>();
    /** Counted again after a change, and not for each status. */
    private final Map<Integer, Integer> devicesByVersion = new HashMap<>(2);

    /** About wired equipment that its gateway is too old for. */
    private @Nullable Alarm withheld;

    /**
     * Leaves out the wired equipment whose mapping the gateway's release would misread, as by passing over an offset.
     */
    List<DeviceSpec> readableBy(String gateway, int newestVersion, List<DeviceSpec> members, long wallUs) {
        Map<Boolean, List<DeviceSpec>> byReadable = members.stream()
                .collect(Collectors.partitioningBy(device -> !WiredSpecs.isWired(device)
                        || Release.CURRENT.isReadableAt(newestVersion, WiredSpecs.link(device))));
        if (members.stream().anyMatch(device -> device.getCell().equals(gateway))) {
            long sinceUs = withheld == null ? wallUs : withheld.getSinceUs();
            List<DeviceSpec> unreadable = requireNonNull(byReadable.get(false));
            withheld = unreadable.stream()
                    .findFirst()
                    .map(device -> Alarm.newBuilder()
                            .setKind("outdated")
                            .setSubject(device.getName())
                            .setSinceUs(sinceUs)
                            .setText("the release of " + gateway + " would misread its rows, so it takes no part"
                                    + (unreadable.size() > 1 ? ", nor do " + (unreadable.size() - 1) + " more" : "")
                                    + "; upgrade that gateway")
                            .build())
                    .orElse(null);
        }
        return requireNonNull(byReadable.get(true));
    }

    /** Whether the gateway may be served. It says what it runs when it asks for a roster, and in each session's first batch. */
    boolean admits(String gateway, FromGateway message, long wallUs) {
        if (message.getSession() == 0 || message.getBatch() == 1) {
            String release = message.getRelease();
            if (!release.isEmpty() && release.length() <= MOST_RELEASE_CHARS) {
                releases.put(gateway, release);
            }
            if (Release.worksBeside(message.getNewestVersion())) {
                outdatedSinceUs.remove(gateway);
            } else {
                outdatedSinceUs.putIfAbsent(gateway, wallUs);
            }
        }
        return !outdatedSinceUs.containsKey(gateway);
    }

    /** Whether the sender's release cannot hear one of these devices, by the firmware that the log has for it. */
    static boolean isTooOld(FromGateway message, Collection<DeviceSpec> devices, ShardState state) {
        return message.getNewestVersion() < FIRST_VERSION_WITH_PROTOCOL_5
                && devices.stream()
                        .anyMatch(device -> !WiredSpecs.isWired(device)
                                && ConfigurationCheck.radioVersion(state, device) > GatewayLink.PREVIOUS_VERSION);
    }

    void deviceSpeaks(int address, int version, long wallUs) {
        radioVersions.put(address, version);
        devicesByVersion.clear();
        if (version == 0 || GatewayLink.serves(version)) {
            foreignSinceUs.remove(address);
        } else {
            foreignSinceUs.putIfAbsent(address, wallUs);
        }
    }

    /** Zero until the device has been heard. */
    int radioVersion(int address) {
        return radioVersions.getOrDefault(address, 0);
    }

    void keepOnly(CellSpec cell, Set<Integer> addresses) {
        List<String> gateways = List.of(cell.getGateway(), cell.getBackup());
        releases.keySet().retainAll(gateways);
        outdatedSinceUs.keySet().retainAll(gateways);
        radioVersions.keySet().retainAll(addresses);
        devicesByVersion.clear();
        foreignSinceUs.keySet().retainAll(addresses);
    }

    void describe(ShardStatus.Builder status, Map<Integer, DeviceSpec> devices) {
        foreignSinceUs.entrySet().stream().findFirst().ifPresent(first -> {
            DeviceSpec device = requireNonNull(devices.get(first.getKey()));
            status.addAlarmsBuilder()
                    .setKind("protocol")
                    .setSubject(device.getCell())
                    .setSinceUs(first.getValue())
                    .setText(device.getName() + " speaks version " + radioVersion(first.getKey())
                            + " of the radio protocol, not "
                            + GatewayLink.PREVIOUS_VERSION + " or " + GatewayLink.VERSION
                            + ", and takes no part until it has new firmware"
                            + (foreignSinceUs.size() > 1 ? "; so do " + (foreignSinceUs.size() - 1) + " more" : ""));
        });
        outdatedSinceUs.forEach((gateway, sinceUs) -> status.addAlarmsBuilder()
                .setKind("outdated")
                .setSubject(gateway)
                .setSinceUs(sinceUs)
                .setText(Release.outdated(gateway, releases.getOrDefault(gateway, ""))
                        + "; it serves no cell until it is upgraded"));
        if (withheld != null) {
            status.addAlarms(withheld);
        }
        status.putAllGatewayReleases(releases);
        if (devicesByVersion.isEmpty()) {
            radioVersions.values().stream()
                    .filter(version -> version != 0)
                    .forEach(version -> devicesByVersion.merge(version, 1, Integer::sum));
        }
        devicesByVersion.forEach((version, count) ->
                status.putRadioVersions(version, status.getRadioVersionsOrDefault(version, 0) + count));
    }
}
