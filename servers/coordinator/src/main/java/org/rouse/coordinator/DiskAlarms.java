package org.rouse.coordinator;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Seat;
import org.rouse.messages.proto.Alarm;
import org.rouse.replication.disk.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The watch on free space and on slow disks. Each node measures its own disk and tells of it in its heartbeats. The alarm belongs to the first building
 * that the node holds, whose leader hears from it whatever else is cut off.
 */
final class DiskAlarms {
    private static final Logger LOG = LoggerFactory.getLogger(DiskAlarms.class);
    private static final long LOOK_EVERY_US = 5_000_000;

    private final HostedGroups hostedGroups;
    private final Disk disk;
    private final Executor background;
    private final Map<String, Shortage> shortages = new TreeMap<>();
    private final Map<String, Alarm> slowDisks = new TreeMap<>();
    private final Map<String, Heartbeat> lastHeard = new TreeMap<>();
    private volatile Disk.Space own = new Disk.Space(0, 0);
    private volatile Map<String, List<Alarm>> byBuilding = Map.of();
    private volatile Set<String> shortOfSpace = Set.of();

    private boolean isGivingUp;
    private long fullSinceUs;

    private record Shortage(DiskUsage.Level level, Alarm alarm) {}

    DiskAlarms(HostedGroups hostedGroups, Disk disk, Executor background) {
        this.hostedGroups = hostedGroups;
        this.disk = disk;
        this.background = background;
    }

    /** Goes on for good. */
    void watch() {
        background.execute(() -> {
            try {
                own = disk.space();
            } catch (IOException e) {
                LOG.warn("The free space on the disk of {} cannot be measured: {}", hostedGroups.self(), e.toString());
            }
            hostedGroups.loop().execute(() -> {
                review();
                makeRoom();
                hostedGroups.loop().after(LOOK_EVERY_US, this::watch);
            });
        });
    }

    Disk.Space own() {
        return own;
    }

    /** Any thread may ask. */
    List<Alarm> of(String building) {
        return byBuilding.getOrDefault(building, List.of());
    }

    /** Any thread may ask. */
    boolean haveRoom(List<String> nodes) {
        return Collections.disjoint(shortOfSpace, nodes);
    }

    /** The disks of the coordinators that are heard. Any thread may ask. */
    List<DiskUsage> heard() {
        List<DiskUsage> disks = new ArrayList<>();
        for (Seat seat : hostedGroups.directory().getCoordinatorsList()) {
            Heartbeat beat = hostedGroups.heartbeat(seat.getNode());
            if (beat != null && beat.getDiskTotalMib() > 0) {
                disks.add(new DiskUsage(seat.getNode(), beat.getDiskFreeMib(), beat.getDiskTotalMib()));
            }
        }
        return disks;
    }

    /** A node that falls silent keeps its alarm, since the full disk may be what stopped it. */
    private void review() {
        Directory directory = hostedGroups.directory();
        for (Seat seat : directory.getCoordinatorsList()) {
            Heartbeat beat = hostedGroups.heartbeat(seat.getNode());
            if (beat != null) {
                lastHeard.put(seat.getNode(), beat);
                slowDisks.compute(
                        seat.getNode(),
                        (node, before) -> beat.getSlowSyncMs() == 0 && !beat.getDiskHangs()
                                ? null
                                : before != null ? before : slowDisk(node));
            }
        }
        heard().forEach(usage -> shortages.compute(usage.node(), (node, before) -> judge(usage, before)));
        Set<String> seated =
                directory.getCoordinatorsList().stream().map(Seat::getNode).collect(Collectors.toSet());
        shortages.keySet().retainAll(seated);
        slowDisks.keySet().retainAll(seated);
        shortOfSpace = Set.copyOf(shortages.keySet());
        byBuilding = Stream.concat(shortages.values().stream().map(Shortage::alarm), slowDisks.values().stream())
                .collect(Collectors.groupingBy(alarm -> buildingOf(alarm.getSubject(), directory)));
    }

    private Alarm slowDisk(String node) {
        return NodeAlarms.alarm(
                "disk-slow",
                node,
                "its disk keeps taking 100 ms or more to sync, so it is no spare: rules would be late if its buildings needed it."
                        + " Mend or replace the disk before restarting another coordinator",
                hostedGroups.loop().wallUs());
    }

    private void makeRoom() {
        boolean was = isGivingUp;
        isGivingUp =
                new DiskUsage(hostedGroups.self(), own.freeBytes() >> 20, own.totalBytes() >> 20).mustGiveUpRecords();
        if (isGivingUp && !was) {
            fullSinceUs = hostedGroups.loop().nowUs();
            LOG.warn(
                    "The disk of {} is nearly full, so it deletes its oldest routine decisions, and then its oldest trends where other replicas have room to keep them.",
                    hostedGroups.self());
        }
        // The others may have filled in the same moment, and have to measure their disks first.
        if (isGivingUp && hostedGroups.loop().nowUs() - fullSinceUs >= 2 * LOOK_EVERY_US) {
            hostedGroups.groups().forEach(group -> group.giveUpSpace(isKeptByOthers(group.name())));
        }
    }

    /**
     * Equal disks fill together, and then none has a trend to spare. A member that is down counts as it was last heard, since the
     * building then needs this node for its majority.
     */
    private boolean isKeptByOthers(String group) {
        List<String> members = hostedGroups.members(group);
        List<String> keepers = members.stream()
                .filter(node -> !node.equals(hostedGroups.self()) && keeps(node, group))
                .toList();
        return 2 * keepers.size() >= members.size()
                && keepers.stream().anyMatch(node -> hostedGroups.heartbeat(node) != null);
    }

    private boolean keeps(String node, String group) {
        Heartbeat beat = lastHeard.get(node);
        return beat != null
                && beat.getDiskTotalMib() > 0
                && !shortOfSpace.contains(node)
                && !beat.getCopyingList().contains(group);
    }

    private @Nullable Shortage judge(DiskUsage usage, @Nullable Shortage before) {
        DiskUsage.Level level = usage.level(before == null ? null : before.level());
        if (level == null) {
            return null;
        }
        if (before != null && before.level() == level) {
            return before;
        }
        if (usage.node().equals(hostedGroups.self())) {
            LOG.warn("{}: {}", level.alarm, usage.warning(level));
        }
        return new Shortage(
                level,
                NodeAlarms.alarm(
                        level.alarm,
                        usage.node(),
                        usage.warning(level),
                        hostedGroups.loop().wallUs()));
    }

    private String buildingOf(String node, Directory directory) {
        List<String> buildings = directory.getBuildingsList();
        return Stream.concat(
                        buildings.stream()
                                .filter(building ->
                                        hostedGroups.members(building).contains(node)),
                        buildings.stream())
                .findFirst()
                .orElse("");
    }
}
