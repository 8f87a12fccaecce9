package org.rouse.coordinator.plans;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.Optional;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.MqttFieldSpec;
import org.rouse.messages.proto.MqttSpec;
import org.rouse.site.MqttLink;
import org.rouse.site.Point;
import org.rouse.site.SiteDevice;
import org.rouse.tuples.Value;

/** Tells a gateway, through the plan, the topics and fields of a device over MQTT. */
final class MqttSpecs {
    private MqttSpecs() {}

    static void addIfWired(SiteDevice device, DeviceSpec.Builder spec) {
        if (!(device.wiring() instanceof MqttLink link)) {
            return;
        }
        MqttSpec.Builder mqtt = spec.getMqttBuilder()
                .setStateTopic(link.stateTopic())
                .setCommandTopic(link.commandTopic())
                .setStamp(link.stamp())
                .setVerbatim(link.verbatim())
                .setMaxAgeMs(link.maxAge().toMillis());
        link.extras()
                .forEach((path, value) -> mqtt.addExtrasBuilder().setPath(path).setValue(Protos.data(value)));
        device.points().stream()
                .sorted(Comparator.comparing(Point::name))
                .forEach(point ->
                        mqtt.addFields(field(point, requireNonNull(link.fields().get(point.name())))));
    }

    private static MqttFieldSpec.Builder field(Point point, MqttLink.Field mapped) {
        MqttFieldSpec.Builder field = MqttFieldSpec.newBuilder()
                .setPoint(point.name())
                .setPath(mapped.path())
                .setCommandPath(mapped.commandPath());
        Optional.ofNullable(mapped.words()).ifPresent(words -> field.setForTrue(Protos.data(words.forTrue()))
                .setForFalse(Protos.data(words.forFalse())));
        Optional.ofNullable(point.deadband()).ifPresent(band -> field.setDeadband(Protos.data(Value.of(band))));
        Optional.ofNullable(mapped.tolerance()).ifPresent(slack -> field.setTolerance(Protos.data(Value.of(slack))));
        return field;
    }
}
