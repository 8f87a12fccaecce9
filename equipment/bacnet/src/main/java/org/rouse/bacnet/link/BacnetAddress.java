package org.rouse.bacnet.link;

import org.rouse.bacnet.codec.NetworkAddress;
import org.rouse.site.UdpAddress;

/** Where a device is: at {@code host}, or {@code behind} the router that is there. */
public record BacnetAddress(UdpAddress host, NetworkAddress behind) {
    public static BacnetAddress of(UdpAddress host) {
        return new BacnetAddress(host, NetworkAddress.LOCAL);
    }

    public boolean isRouted() {
        return behind.network() != 0;
    }

    @Override
    public String toString() {
        return isRouted() ? behind.macText() + " on network " + behind.network() + " behind " + host : host.toString();
    }
}
