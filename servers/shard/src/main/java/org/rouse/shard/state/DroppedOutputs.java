package org.rouse.shard.state;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.Units;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.Names;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * An output stays where it is when the site loses its row. The shard remembers where, so that putting the row back moves
 * nothing: otherwise the rollback of a slip would stop a running fan.
 */
final class DroppedOutputs {
    /** The cluster version from which a unit finds its commands under any name. */
    private static final int BY_UNIT_VERSION = 5;

    private DroppedOutputs() {}

    /** Call it while the bags are still those of the old plan. */
    static void note(ShardState state, Plan old, Plan next) {
        for (DeviceSpec before : old.devices().values()) {
            DeviceSpec after = next.devices().get(before.getName());
            if (before.getSettings() != 0
                    && (after == null || !after.getPointsList().equals(before.getPointsList()))) {
                DeviceState device = state.device(before.getName());
                Stream<Tuple> commands = state.shardBags.entries(before.getName()).stream()
                        .map(Entry::tuple)
                        .filter(tuple -> old.role(before.getName(), tuple) == PointSpec.Role.ACTUATOR);
                device.leftStanding = newest(device.leftStanding.stream(), commands);
                if (after == null && state.factVersion >= BY_UNIT_VERSION && !device.leftStanding.isEmpty()) {
                    state.devices.computeIfAbsent(nameOfUnit(before), any -> DeviceState.unheard()).leftStanding =
                            device.leftStanding;
                }
            }
        }
    }

    /** A unit that comes back has its own last commands, whatever it was called and whoever has had its name since. */
    static void takeBack(ShardState state, DeviceSpec device) {
        DeviceState left = state.devices.get(nameOfUnit(device));
        if (left != null && !left.leftStanding.isEmpty()) {
            state.device(device.getName()).leftStanding = left.leftStanding;
            left.leftStanding = List.of();
        }
    }

    /** What snapshots and backups call a unit that has left the site. No device can have this name. */
    private static String nameOfUnit(DeviceSpec device) {
        return Names.building(device.getName()) + "/(unit " + Long.toHexString(Units.hardwareId(device)) + ")";
    }

    static void writeTo(ShardState state, BuildingImage.Oversight.Builder oversight) {
        state.devices.forEach((name, device) -> {
            if (!device.leftStanding.isEmpty()) {
                oversight
                        .addStandingBuilder()
                        .setDevice(name)
                        .addAllCommands(
                                device.leftStanding.stream().map(Protos::data).toList());
            }
        });
    }

    /** What this shard has seen an output left at is newer than a backup's word, and stays. */
    static void restore(ShardState state, BuildingImage.Standing saved) {
        DeviceState device = state.devices.computeIfAbsent(saved.getDevice(), any -> DeviceState.unheard());
        device.leftStanding = newest(saved.getCommandsList().stream().map(Protos::tuple), device.leftStanding.stream());
    }

    private static List<Tuple> newest(Stream<Tuple> earlier, Stream<Tuple> later) {
        Map<List<?>, Tuple> newest = new LinkedHashMap<>();
        Stream.concat(earlier, later)
                .forEach(tuple -> newest.put(List.of(tuple.get(0), tuple.get(1).getClass()), tuple));
        return List.copyOf(newest.values());
    }

    /** Null unless the point is an actuator that has been dropped, and still takes that kind of value. */
    static @Nullable Tuple standing(DeviceState device, PointSpec point) {
        return device.leftStanding.stream()
                .filter(tuple -> point.getRole() == PointSpec.Role.ACTUATOR
                        && tuple.get(0).equals(Value.of(point.getName()))
                        && isOfType(tuple.get(1), point))
                .findAny()
                .orElse(null);
    }

    private static boolean isOfType(Value value, PointSpec point) {
        return switch (point.getType()) {
            case NUMBER -> value instanceof Value.Decimal;
            case STRING -> value instanceof Value.Text;
            default -> value instanceof Value.Bool;
        };
    }
}
