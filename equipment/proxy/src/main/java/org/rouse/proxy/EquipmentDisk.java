package org.rouse.proxy;

import org.rouse.messages.proto.DeviceSpec;

/** Where a gateway keeps the state of its equipment. */
public interface EquipmentDisk {
    /**
     * Throws {@link java.io.UncheckedIOException} if there is nowhere to keep it.
     *
     * @param layout stands for all that gives the stored bytes their meaning; with another, the flash begins empty, and of the outputs only
     *     those stay that say where their registers are
     */
    EquipmentStore open(DeviceSpec device, long layout);

    /** Whether {@link #open} would now succeed at once. It does not wait, but sets about making that so. */
    boolean isReady(DeviceSpec device, long layout);
}
