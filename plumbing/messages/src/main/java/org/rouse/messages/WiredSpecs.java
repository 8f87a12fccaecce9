package org.rouse.messages;

import com.google.protobuf.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.proto.BacnetSpec;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.DeviceSpecOrBuilder;
import org.rouse.messages.proto.ModbusSpec;
import org.rouse.messages.proto.MqttFieldSpec;
import org.rouse.messages.proto.MqttSpec;

/** What is true of wired equipment, whichever protocol reaches it. */
public final class WiredSpecs {
    /** Idle equipment is read once a second, and one request may time out. */
    public static final long LONGEST_UNREAD_US = 3_000_000;

    private WiredSpecs() {}

    /** Whether the device's gateway keeps its locks and reaches it by wire, which may end at an MQTT broker. */
    public static boolean isWired(DeviceSpec device) {
        return device.hasModbus() || device.hasBacnet() || device.hasMqtt();
    }

    /** What a gateway must be able to read to reach a wired device. */
    public static Message link(DeviceSpec device) {
        return device.hasMqtt() ? device.getMqtt() : device.hasBacnet() ? device.getBacnet() : device.getModbus();
    }

    /** Whether the output goes back to its controller's own value when Rouse commands nothing. */
    public static boolean relinquishes(DeviceSpec device, String point) {
        return device.getBacnet().getObjectsList().stream()
                .anyMatch(object -> object.getCommandable() && object.getPoint().equals(point));
    }

    /** One object of a BACnet controller, or one register of a Modbus unit. */
    public record Place(String equipment, int type, int number) {}

    /** What wired equipment is known by under any name: the objects in which it has slots, or its registers. */
    public static Set<Place> places(DeviceSpecOrBuilder device) {
        Map<String, Place> byPoint = placesByPoint(device);
        device.getBacnet().getObjectsList().stream()
                .filter(object -> !object.getCommandable())
                .forEach(object -> byPoint.remove(object.getPoint()));
        return Set.copyOf(byPoint.values());
    }

    /** Of every point that is a register or an object. */
    public static Map<String, Place> placesByPoint(DeviceSpecOrBuilder device) {
        BacnetSpec bacnet = device.getBacnet();
        ModbusSpec modbus = device.getModbus();
        String unit = modbus.getHost() + ":" + modbus.getPort() + " " + modbus.getUnit();
        Map<String, Place> byPoint = new HashMap<>();
        bacnet.getObjectsList()
                .forEach(object -> byPoint.put(
                        object.getPoint(),
                        new Place(Integer.toString(bacnet.getDevice()), object.getType(), object.getInstance())));
        modbus.getRegistersList()
                .forEach(register -> byPoint.put(
                        register.getPoint(), new Place(unit, register.getTableValue(), register.getAddress())));
        return byPoint;
    }

    /** Which objects of which controller the points are. An edit of anything else needs no new join. */
    public static BacnetSpec mapping(BacnetSpec spec) {
        BacnetSpec.Builder mapping = BacnetSpec.newBuilder().setDevice(spec.getDevice());
        spec.getObjectsList()
                .forEach(object -> mapping.addObjects(
                        object.toBuilder().clearDeadband().clearTolerance().clearWritesInDoubt()));
        return mapping.build();
    }

    /** Which fields of which topic the points are. An edit of anything else needs no new join, and so may mend a pending command. */
    public static MqttSpec mapping(MqttSpec spec) {
        MqttSpec.Builder mapping = MqttSpec.newBuilder().setStateTopic(spec.getStateTopic());
        spec.getFieldsList()
                .forEach(field -> mapping.addFields(
                        MqttFieldSpec.newBuilder().setPoint(field.getPoint()).setPath(field.getPath())));
        return mapping.build();
    }
}
