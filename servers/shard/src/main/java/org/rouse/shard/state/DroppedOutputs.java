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
import org.rouse.messages.proto.SafetyCommand;
import org.rouse.rules.Names;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * An output stays where it is when the site loses its row. The shard remembers where, so that putting the row back moves
 * nothing: otherwise the rollback of a slip would stop a running fan. A unit that leaves also keeps its latches, and an operator's order that it is out of service.
 */
final class DroppedOutputs {
    /** The cluster version from which a unit finds its commands under any name. */
    private static final int BY_UNIT_VERSION = 5;

    /** The cluster version from which an edit loses no latch, order or left-out command that it could keep. */
    static final int KEEPS_ALL_VERSION = 7;

    private static final String UNIT = "/(unit ";

    private DroppedOutputs() {}

    /** Call it while the bags are still those of the old plan. */
    static void note(ShardState state, Plan old, Plan next) {
        for (DeviceSpec before : old.devices().values()) {
            note(state, before, next.devices().get(before.getName()));
        }
    }

    /** {@code after} is null if the unit leaves. */
    static void note(ShardState state, DeviceSpec before, @Nullable DeviceSpec after) {
        boolean keepsAll = after == null && state.factVersion >= KEEPS_ALL_VERSION;
        if (keepsAll) {
            state.serviceMarks.move(before.getName(), nameOfUnit(before));
        }
        if (before.getSettings() == 0 || (after != null && after.getPointsList().equals(before.getPointsList()))) {
            return;
        }
        DeviceState device = state.device(before.getName());
        Stream<Tuple> commands = state.shardBags.entries(before.getName()).stream()
                .map(Entry::tuple)
                .filter(tuple -> Plan.role(before, tuple) == PointSpec.Role.ACTUATOR);
        device.leftStanding = newest(device.leftStanding.stream(), commands);
        if (after == null && state.factVersion >= BY_UNIT_VERSION && !device.leftStanding.isEmpty()) {
            DeviceState unit = state.devices.computeIfAbsent(nameOfUnit(before), any -> DeviceState.unheard());
            unit.leftStanding = device.leftStanding;
            if (keepsAll) {
                unit.outputs = LoggedOutput.restore(List.of(), latches(device));
                device.changeOutputs(output -> output.withSafety(List.of()));
            }
        }
    }

    private static List<SafetyCommand> latches(DeviceState device) {
        return device.outputs.stream()
                .flatMap(output -> output.safety().stream())
                .filter(command -> !command.getIsHold())
                .toList();
    }

    /** A unit that comes back has its own last commands, whatever it was called and whoever has had its name since. */
    static void takeBack(ShardState state, DeviceSpec device) {
        DeviceState left = state.devices.get(nameOfUnit(device));
        if (left != null && !left.leftStanding.isEmpty()) {
            state.device(device.getName()).leftStanding = left.leftStanding;
            left.leftStanding = List.of();
            for (LoggedOutput output : left.outputs) {
                state.device(device.getName()).change(output.point(), any -> output);
            }
            left.outputs = List.of();
        }
        state.serviceMarks.move(nameOfUnit(device), device.getName());
    }

    /** What snapshots and backups call a unit that has left the site. No device can have this name. */
    private static String nameOfUnit(DeviceSpec device) {
        return Names.building(device.getName()) + UNIT + Long.toHexString(Units.hardwareId(device)) + ")";
    }

    static boolean isAUnit(String name) {
        return name.contains(UNIT);
    }

    static void writeTo(ShardState state, BuildingImage.Oversight.Builder oversight) {
        state.devices.forEach((name, device) -> {
            if (!device.leftStanding.isEmpty()) {
                oversight
                        .addStandingBuilder()
                        .setDevice(name)
                        .addAllLatches(isAUnit(name) ? latches(device) : List.of())
                        .addAllCommands(
                                device.leftStanding.stream().map(Protos::data).toList());
            }
        });
    }

    /** What this shard has seen an output left at is newer than a backup's word, and stays. */
    static void restore(ShardState state, BuildingImage.Standing saved) {
        DeviceState device = state.devices.computeIfAbsent(saved.getDevice(), any -> DeviceState.unheard());
        if (isAUnit(saved.getDevice()) && device.leftStanding.isEmpty()) {
            device.outputs = LoggedOutput.restore(List.of(), saved.getLatchesList());
        }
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
