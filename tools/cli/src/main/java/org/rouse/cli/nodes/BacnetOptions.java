package org.rouse.cli.nodes;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.link.BacnetNode;
import org.rouse.node.BacnetAccess;
import org.rouse.site.UdpAddress;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Where a command is on its BACnet/IP network. Nothing is broadcast unless one of these options asks for it. */
public final class BacnetOptions {
    private static final String EVERY_ADDRESS = "0.0.0.0";

    @Option(
            names = "--bacnet-listen",
            paramLabel = "IP[:PORT]",
            converter = Address.class,
            description =
                    "This machine's own BACnet/IP address. With --bacnet-broadcast, leave it out: it is then 0.0.0.0 and that port, since most devices answer a broadcast with one.")
    private @Nullable UdpAddress listen;

    @Option(
            names = "--bacnet-broadcast",
            paramLabel = "IP[:PORT]",
            converter = Address.class,
            description = "The broadcast address of this machine's subnet, such as 10.0.4.255.")
    private @Nullable UdpAddress broadcast;

    @Option(
            names = "--bacnet-bbmd",
            paramLabel = "IP[:PORT]",
            converter = Address.class,
            description = "A BBMD to register with as a foreign device, for broadcasts on other subnets.")
    private @Nullable UdpAddress bbmd;

    /** Reads an option that is a BACnet/IP address. */
    public static final class Address implements ITypeConverter<UdpAddress> {
        @Override
        public UdpAddress convert(String text) {
            return UdpAddress.parse(text)
                    .orElseThrow(
                            () -> new TypeConversionException(
                                    "'" + text
                                            + "' is not an IPv4 address, with or without a port, such as 10.0.4.21 or 10.0.4.21:47809"));
        }
    }

    /** On Linux a socket that is bound to one address gets no broadcasts. It is no mistake, since some peers answer directly. */
    public Optional<String> warning() {
        return listen == null
                        || broadcast == null
                        || broadcast.isLoopback()
                        || listen.ip().equals(EVERY_ADDRESS)
                ? Optional.empty()
                : Optional.of(
                        "Warning: with --bacnet-listen " + listen
                                + ", no broadcast is heard, and most devices use one for"
                                + " Who-Is and I-Am. Leave that option out, so that --bacnet-broadcast listens on every address.");
    }

    public BacnetAccess access() {
        UdpAddress own = listen == null && broadcast != null && !broadcast.isLoopback()
                ? new UdpAddress(EVERY_ADDRESS, broadcast.port())
                : listen;
        return new BacnetAccess(own, new BacnetNode.Broadcasts(broadcast, bbmd));
    }
}
