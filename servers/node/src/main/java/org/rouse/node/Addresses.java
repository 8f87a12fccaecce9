package org.rouse.node;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rouse.rules.Names;

/** Addresses as people write them: {@code host:port}, and the cluster file that gives one for each coordinator. */
public final class Addresses {
    private static final Pattern ADDRESS = Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([A-Za-z0-9._-]+)):([0-9]{1,5})");
    private static final int HIGHEST_PORT = 65_535;

    private Addresses() {}

    public static InetSocketAddress parse(String text) {
        Matcher parts = ADDRESS.matcher(text);
        if (!parts.matches() || Integer.parseInt(parts.group(3)) > HIGHEST_PORT) {
            throw new IllegalArgumentException(Names.quoted(text) + " is not an address such as 127.0.0.1:7500");
        }
        String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
        InetSocketAddress address = new InetSocketAddress(host, Integer.parseInt(parts.group(3)));
        if (address.isUnresolved()) {
            throw new IllegalArgumentException(Names.quoted(text) + " names a host that cannot be found");
        }
        return address;
    }
}
