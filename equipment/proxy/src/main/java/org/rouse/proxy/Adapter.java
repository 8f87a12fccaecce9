package org.rouse.proxy;

import org.rouse.messages.proto.DeviceSpec;

/** A protocol by which a gateway reaches equipment that cannot lock or vote. */
public interface Adapter {
    boolean serves(DeviceSpec device);

    Equipment describe(DeviceSpec device);

    Port connect(DeviceSpec device);
}
