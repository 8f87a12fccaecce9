package org.rouse.shard.warmup;

import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.CellSpec;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Two buildings of a few rooms, with the commonest kinds of rule. The first counts the other's entrances. */
final class WarmUpSite {
    static final List<String> BUILDINGS = List.of("warm-up-a", "warm-up-b");
    static final int ROOMS = 8;

    private static final List<String> DEVICES = List.of("sensor", "reader", "window", "fan", "latch");
    private static final String ROOM_RULES = """
            rule up:ROOM
            when
            rd ROOM/sensor ("v", > 0)
            rd ROOM/window ("v", 0)
            get ROOM/state ("down")
            do
            put ROOM/fan ("v", 1)
            put ROOM/state ("up")
            end

            rule down:ROOM
            when
            rd ROOM/sensor ("v", 0)
            get ROOM/state ("up")
            do
            put ROOM/fan ("v", 0)
            put ROOM/state ("down")
            end
            """;
    private static final String DOOR_RULE = """
            rule admit:ROOM
            when
            get ROOM/reader ("v", ?id)
            do
            %sput ROOM/latch ("v", ?id)
            end
            """;
    private static final String COUNT = "get %1$s/count (\"n\", ?%2$s)\nput %1$s/count (\"n\", ?%2$s + 1)\n";

    private WarmUpSite() {}

    static int address(int room, String device) {
        return 1 + room * DEVICES.size() + DEVICES.indexOf(device);
    }

    static BuildingPlan plan(String building) {
        BuildingPlan.Builder plan = BuildingPlan.newBuilder()
                .setBuilding(building)
                .setVersion(1)
                .addCells(CellSpec.newBuilder().setGateway(building + "/gw").setKeeper(building))
                .addBags(bag(building + "/count", Tuple.point("n", Value.of(0))));
        String first = BUILDINGS.get(0);
        String second = BUILDINGS.get(1);
        for (int number = 0; number < ROOMS; number++) {
            String room = building + "/room-" + number;
            plan.addBags(bag(room + "/state", Tuple.of(Value.of("down"))));
            DEVICES.forEach(device -> addDevice(plan, room, device));
            plan.addAllRules(List.of(ROOM_RULES.replace("ROOM", room).split("\n\n", -1)));
            if (building.equals(second) && number == 0) {
                plan.addFollowedBags(room + "/reader");
            } else {
                plan.addRules(
                        DOOR_RULE.formatted(COUNT.formatted(building, "n")).replace("ROOM", room));
            }
        }
        if (building.equals(first)) {
            plan.addRules(DOOR_RULE
                    .formatted(COUNT.formatted(second, "n") + COUNT.formatted(first, "c"))
                    .replace("ROOM", second + "/room-0"));
        }
        return plan.build();
    }

    private static StoreBagSpec.Builder bag(String name, Tuple holds) {
        return StoreBagSpec.newBuilder().setName(name).addHolds(Protos.data(holds));
    }

    private static void addDevice(BuildingPlan.Builder plan, String room, String device) {
        PointSpec.Builder point = PointSpec.newBuilder().setName("v");
        switch (device) {
            case "reader" -> point.setRole(PointSpec.Role.EVENT).setExpiresMs(60_000);
            case "sensor", "window" -> point.setRole(PointSpec.Role.SENSOR);
            default -> point.setRole(PointSpec.Role.ACTUATOR).setInitial(Protos.data(Value.of(0)));
        }
        plan.addDevices(DeviceSpec.newBuilder()
                .setName(room + "/" + device)
                .setCell(plan.getCells(0).getGateway())
                .setAddress(plan.getDevicesCount() + 1)
                .setWakePeriodMs(5_000)
                .setOnDemand(true)
                .addPoints(point));
    }
}
