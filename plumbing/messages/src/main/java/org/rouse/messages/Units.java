package org.rouse.messages;

import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.DeviceSpecOrBuilder;
import org.rouse.messages.proto.Unit;
import org.rouse.wire.HardwareId;

/** A unit is the piece of hardware that is a device for the time being. */
public final class Units {
    private Units() {}

    /** Why a backup's unit cannot be this device, or null if it can. A unit has its address in its flash. */
    public static @Nullable String objection(DeviceSpec device, Unit saved) {
        return device.getReplacements() == saved.getReplacements() && device.getAddress() != saved.getAddress()
                ? "this cluster and the backup give " + device.getName()
                        + " different radio addresses; restore into a cluster that has never had a site"
                : null;
    }

    public static long hardwareId(DeviceSpecOrBuilder device) {
        return device.getHardwareId() != 0
                ? device.getHardwareId()
                : HardwareId.of(device.getName(), device.getReplacements() + 1);
    }
}
