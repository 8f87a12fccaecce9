package org.rouse.bacnet.codec;

import com.google.protobuf.ByteString;
import java.util.HexFormat;

/** A device's address on a BACnet network behind a router. An empty {@code mac} means all devices there. */
public record NetworkAddress(int network, ByteString mac) {
    /** That of a device with no router before it. */
    public static final NetworkAddress LOCAL = new NetworkAddress(0, ByteString.EMPTY);

    public static final NetworkAddress EVERYWHERE = new NetworkAddress(0xFFFF, ByteString.EMPTY);

    /** As devices.csv has it. */
    public String macText() {
        return mac.size() == 1
                ? Integer.toString(Byte.toUnsignedInt(mac.byteAt(0)))
                : "0x" + HexFormat.of().formatHex(mac.toByteArray());
    }
}
