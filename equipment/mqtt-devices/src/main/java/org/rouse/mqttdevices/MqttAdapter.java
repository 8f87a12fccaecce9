package org.rouse.mqttdevices;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.MqttFieldSpec;
import org.rouse.messages.proto.MqttSpec;
import org.rouse.platform.Loop;
import org.rouse.proxy.Adapter;
import org.rouse.proxy.Equipment;
import org.rouse.proxy.Port;

/** All of one gateway's devices over MQTT. */
public final class MqttAdapter implements Adapter {
    private final BrokerLink link;
    private final Loop loop;
    private final StateTopics topics;
    private final ZigbeeBridges zigbee;

    public MqttAdapter(BrokerLink link, Loop loop) {
        this.link = link;
        this.loop = loop;
        topics = new StateTopics(link, loop);
        zigbee = new ZigbeeBridges(topics);
    }

    @Override
    public boolean serves(DeviceSpec device) {
        return device.hasMqtt();
    }

    @Override
    public Equipment describe(DeviceSpec device) {
        MqttSpec mqtt = device.getMqtt();
        List<Equipment.Point> points = fields(device).stream()
                .map(field -> new Equipment.Point(
                        field.rating(), place(mqtt, field), Equipment.Reading.REPORTED, Equipment.Signal.NONE, field))
                .toList();
        return Equipment.of(
                device, points, mqtt, (int) digest(WiredSpecs.mapping(mqtt).toByteArray()));
    }

    @Override
    public Port connect(DeviceSpec device) {
        return new MqttPort(device, fields(device), link, topics, zigbee, loop);
    }

    /** In the order of the points. */
    private static List<MappedField> fields(DeviceSpec device) {
        Map<String, MqttFieldSpec> byPoint = device.getMqtt().getFieldsList().stream()
                .collect(Collectors.toMap(MqttFieldSpec::getPoint, field -> field));
        return device.getPointsList().stream()
                .map(point -> new MappedField(point, requireNonNull(byPoint.get(point.getName()), point.getName())))
                .toList();
    }

    private static long place(MqttSpec mqtt, MappedField field) {
        return 1
                + digest(String.join(
                                "\n",
                                mqtt.getStateTopic(),
                                field.spec().getPath(),
                                field.rating().type().name())
                        .getBytes(UTF_8));
    }

    private static long digest(byte[] bytes) {
        CRC32 crc = new CRC32();
        crc.update(bytes);
        return crc.getValue();
    }
}
