package org.rouse.messages;

import org.rouse.messages.proto.DeviceSpecOrBuilder;

/** An address in a cell. It only ever belongs to one unit under one key, and so do the counters that are used with it. */
public record CellAddress(String cell, int address) {
    public static CellAddress of(DeviceSpecOrBuilder device) {
        return new CellAddress(device.getCell(), device.getAddress());
    }
}
