package org.rouse.bacnet.link;

import java.util.function.BiConsumer;
import org.rouse.site.UdpAddress;

/** A UDP socket. What cannot be sent is dropped, and what arrives is handed over on the owner's loop. */
public interface UdpNetwork {
    void send(UdpAddress to, byte[] datagram);

    /** Call it once, before the first send. */
    void listen(BiConsumer<UdpAddress, byte[]> receiver);
}
