package org.rouse.coordinator.plans;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.Objects;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BacnetObjectSpec;
import org.rouse.messages.proto.BacnetSpec;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.site.BacnetLink;
import org.rouse.site.Point;
import org.rouse.site.SiteDevice;
import org.rouse.tuples.Value;

/** Tells a gateway, through the plan, all that it needs to host a BACnet controller. */
final class BacnetSpecs {
    private BacnetSpecs() {}

    static void addIfWired(SiteDevice device, DeviceSpec.Builder spec) {
        if (!(device.wiring() instanceof BacnetLink link)) {
            return;
        }
        BacnetSpec.Builder bacnet = spec.getBacnetBuilder()
                .setDevice(link.device())
                .setHost(Objects.toString(link.host(), ""))
                .setNetwork(link.network())
                .setMac(ByteString.fromHex(link.macHex()))
                .addAllSlots(link.slots())
                .setTimeoutMs((int) link.timeout().toMillis())
                .setPolled(link.polled());
        device.points().stream()
                .sorted(Comparator.comparing(Point::name))
                .forEach(point -> bacnet.addObjects(
                        object(point, requireNonNull(link.objects().get(point.name())))));
    }

    private static BacnetObjectSpec.Builder object(Point point, BacnetLink.Mapped mapped) {
        BacnetObjectSpec.Builder object = BacnetObjectSpec.newBuilder()
                .setPoint(point.name())
                .setType(mapped.type().code)
                .setInstance(mapped.instance())
                .setCommandable(mapped.commandable());
        if (point.deadband() != null) {
            object.setDeadband(Protos.data(Value.of(point.deadband())));
        }
        if (mapped.tolerance() != null) {
            object.setTolerance(Protos.data(Value.of(mapped.tolerance())));
        }
        return object;
    }
}
