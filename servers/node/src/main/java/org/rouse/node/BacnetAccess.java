package org.rouse.node;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.io.UdpSockets;
import org.rouse.bacnet.link.BacnetNode;
import org.rouse.platform.Loop;
import org.rouse.site.UdpAddress;

/** How a process is on its BACnet/IP network. Without an address of its {@code own}, it takes a free port when it first needs one. */
public record BacnetAccess(@Nullable UdpAddress own, BacnetNode.Broadcasts broadcasts) {
    public static final BacnetAccess UNICAST = new BacnetAccess(null, BacnetNode.Broadcasts.NONE);

    /** Its sockets close with the threads. */
    public BacnetNode open(Threads threads, Loop loop) throws IOException {
        UdpSockets sockets = new UdpSockets(own, loop);
        threads.closeWithTheRest(sockets::close);
        return new BacnetNode(sockets, loop, broadcasts);
    }
}
