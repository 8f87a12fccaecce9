package org.rouse.site;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An IPv4 address in its dotted form, and a port. BACnet/IP knows no host names. */
public record UdpAddress(String ip, int port) {
    public static final int BACNET_PORT = 47_808;

    private static final String OCTET = "(?:25[0-5]|2[0-4][0-9]|1[0-9][0-9]|[1-9]?[0-9])";
    private static final Pattern WRITTEN = Pattern.compile("((?:" + OCTET + "\\.){3}" + OCTET + ")(?::([0-9]{1,5}))?");

    /** Without a port it has BACnet's. */
    public static Optional<UdpAddress> parse(String text) {
        Matcher written = WRITTEN.matcher(text);
        if (!written.matches()) {
            return Optional.empty();
        }
        int port = written.group(2) == null ? BACNET_PORT : Integer.parseInt(written.group(2));
        return port < 1 || port > Character.MAX_VALUE
                ? Optional.empty()
                : Optional.of(new UdpAddress(written.group(1), port));
    }

    public boolean isLoopback() {
        return ip.startsWith("127.");
    }

    @Override
    public String toString() {
        return port == BACNET_PORT ? ip : ip + ":" + port;
    }
}
