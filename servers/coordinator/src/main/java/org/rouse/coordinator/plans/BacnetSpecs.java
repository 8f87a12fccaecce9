package org.rouse.coordinator.plans;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.Function;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BacnetObjectSpec;
import org.rouse.messages.proto.BacnetSpec;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.OpenPoints;
import org.rouse.rules.Names;
import org.rouse.site.BacnetLink;
import org.rouse.site.InDoubt;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.tuples.Value;

/** Tells a gateway, through the plan, all that it needs to host a BACnet controller. */
final class BacnetSpecs {
    private BacnetSpecs() {}

    /** A building with no open point says that too. */
    static void addOpenPoints(Site site, Function<String, BuildingPlan.Builder> plans) {
        site.devices()
                .forEach(device -> plans.apply(device.building()).setOpenToBacnet(OpenPoints.getDefaultInstance()));
        site.openToBacnet().stream()
                .sorted(Comparator.comparing(point -> String.join(" ", point)))
                .forEach(point -> plans.apply(Names.building(point.get(0)))
                        .getOpenToBacnetBuilder()
                        .addPoints(String.join(" ", point)));
    }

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
                .setCommandable(mapped.commandable())
                .setWritesInDoubt(mapped.inDoubt() == InDoubt.WRITE);
        if (point.deadband() != null) {
            object.setDeadband(Protos.data(Value.of(point.deadband())));
        }
        if (mapped.tolerance() != null) {
            object.setTolerance(Protos.data(Value.of(mapped.tolerance())));
        }
        return object;
    }
}
