package org.rouse.messages;

import org.rouse.messages.proto.DeviceSpecOrBuilder;
import org.rouse.wire.HardwareId;

/** A unit is the piece of hardware that is a device for the time being. */
public final class Units {
    private Units() {}

    public static long hardwareId(DeviceSpecOrBuilder device) {
        return device.getHardwareId() != 0
                ? device.getHardwareId()
                : HardwareId.of(device.getName(), device.getReplacements() + 1);
    }
}
