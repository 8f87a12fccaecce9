package org.rouse.launch.hosts;

import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.rouse.network.Identity;

/**
 * A row of the hosts file. A coordinator listens for nodes on the address, and for clients on the port after it.
 *
 * @param cells names or globs of gateways, each of which runs beside its cell's devices
 */
public record Machine(String name, InetSocketAddress address, Role role, int coordinator, List<String> cells) {
    /** What a machine runs. */
    public enum Role {
        RUNNER,
        COORDINATOR,
        CELLS
    }

    String coordinatorName() {
        return Identity.coordinator(coordinator).name();
    }

    InetSocketAddress api() {
        return new InetSocketAddress(address.getAddress(), address.getPort() + 1);
    }

    URI apiUrl() {
        String host = address.getHostString();
        String scheme = address.getAddress().isLoopbackAddress() ? "http" : "https";
        return URI.create(scheme + "://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + api().getPort());
    }
}
