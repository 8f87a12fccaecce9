package org.rouse.bacnet.codec;

import org.jspecify.annotations.Nullable;
import org.rouse.site.UdpAddress;

/** One datagram of BACnet/IP. A BBMD is the device that carries broadcasts between subnets. */
public sealed interface BacnetPacket {
    /** How a message travels. */
    enum Carriage {
        UNICAST,
        BROADCAST,
        /** To a BBMD, which is to broadcast it. */
        DISTRIBUTE
    }

    /** An application's message. If a BBMD has forwarded it, its {@code origin} is the sender. */
    record Carried(
            Carriage carriage,
            @Nullable UdpAddress origin,
            NetworkAddress destination,
            NetworkAddress source,
            Apdu apdu)
            implements BacnetPacket {
        public static Carried to(NetworkAddress destination, Carriage carriage, Apdu apdu) {
            return new Carried(carriage, null, destination, NetworkAddress.LOCAL, apdu);
        }
    }

    /** Asks a BBMD to count the sender as a foreign device. */
    record Registration(int seconds) implements BacnetPacket {}

    /** A BBMD's answer, which is zero for success. */
    record Result(int code) implements BacnetPacket {}

    /** The talk of routers and BBMDs among themselves. */
    record Other() implements BacnetPacket {}
}
