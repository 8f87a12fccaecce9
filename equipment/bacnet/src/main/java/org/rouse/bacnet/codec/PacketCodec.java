package org.rouse.bacnet.codec;

import static org.rouse.bacnet.codec.ApduCodec.bytes;
import static org.rouse.bacnet.codec.ApduCodec.next;

import com.google.protobuf.ByteString;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.codec.BacnetPacket.Carriage;
import org.rouse.bacnet.codec.BacnetPacket.Carried;
import org.rouse.site.UdpAddress;

/** The link and network layers of BACnet/IP. */
public final class PacketCodec {
    private static final int BACNET_IP = 0x81;
    private static final int HEAD_BYTES = 4;
    private static final int RESULT = 0x00;
    private static final int FORWARDED = 0x04;
    private static final int REGISTER = 0x05;
    private static final int DISTRIBUTE = 0x09;
    private static final int UNICAST = 0x0A;
    private static final int BROADCAST = 0x0B;

    private static final int VERSION = 1;
    private static final int FOR_ROUTERS = 0x80;
    private static final int HAS_DESTINATION = 0x20;
    private static final int HAS_SOURCE = 0x08;
    private static final int EXPECTS_REPLY = 0x04;
    private static final int HOPS = 255;

    private PacketCodec() {}

    public static byte[] encode(BacnetPacket packet) {
        if (packet instanceof BacnetPacket.Registration registration) {
            return framed(REGISTER, word(registration.seconds()));
        } else if (packet instanceof BacnetPacket.Result result) {
            return framed(RESULT, word(result.code()));
        }
        Carried message = (Carried) packet;
        UdpAddress origin = message.origin();
        if (origin != null) {
            int[] octets = Arrays.stream(origin.ip().split("\\.", -1))
                    .mapToInt(Integer::parseInt)
                    .toArray();
            return framed(FORWARDED, bytes(octets).concat(word(origin.port())).concat(routed(message)));
        }
        return framed(
                switch (message.carriage()) {
                    case UNICAST -> UNICAST;
                    case BROADCAST -> BROADCAST;
                    case DISTRIBUTE -> DISTRIBUTE;
                },
                routed(message));
    }

    /** Throws {@link BadPacketException}, and nothing else, for bytes that are no packet. */
    public static BacnetPacket decode(byte[] datagram) {
        ByteBuffer in = ByteBuffer.wrap(datagram);
        try {
            int type = next(in);
            int function = next(in);
            if (type != BACNET_IP || in.getChar() != datagram.length) {
                throw new BadPacketException("it is not BACnet/IP, or not of the length that it states");
            }
            return switch (function) {
                case RESULT -> new BacnetPacket.Result(in.getChar());
                case REGISTER -> new BacnetPacket.Registration(in.getChar());
                case FORWARDED ->
                    message(
                            Carriage.BROADCAST,
                            new UdpAddress(next(in) + "." + next(in) + "." + next(in) + "." + next(in), in.getChar()),
                            in);
                case DISTRIBUTE -> message(Carriage.DISTRIBUTE, null, in);
                case UNICAST -> message(Carriage.UNICAST, null, in);
                case BROADCAST -> message(Carriage.BROADCAST, null, in);
                default -> new BacnetPacket.Other();
            };
        } catch (BufferUnderflowException cut) {
            throw new BadPacketException("it is cut short");
        }
    }

    private static ByteString routed(Carried message) {
        boolean hasDestination = message.destination().network() != 0;
        boolean hasSource = message.source().network() != 0;
        boolean expectsReply = message.apdu() instanceof Apdu.Confirmed || message.apdu() instanceof Apdu.Segment;
        return bytes(
                        VERSION,
                        (hasDestination ? HAS_DESTINATION : 0)
                                | (hasSource ? HAS_SOURCE : 0)
                                | (expectsReply ? EXPECTS_REPLY : 0))
                .concat(encoded(message.destination()))
                .concat(encoded(message.source()))
                .concat(hasDestination ? bytes(HOPS) : bytes())
                .concat(ApduCodec.encode(message.apdu()));
    }

    private static BacnetPacket message(Carriage carriage, @Nullable UdpAddress origin, ByteBuffer in) {
        if (next(in) != VERSION) {
            throw new BadPacketException("its network layer is not of version 1");
        }
        int control = next(in);
        NetworkAddress destination = (control & HAS_DESTINATION) == 0 ? NetworkAddress.LOCAL : address(in);
        NetworkAddress source = (control & HAS_SOURCE) == 0 ? NetworkAddress.LOCAL : address(in);
        if ((control & HAS_DESTINATION) != 0) {
            in.get();
        }
        return (control & FOR_ROUTERS) != 0
                ? new BacnetPacket.Other()
                : new Carried(carriage, origin, destination, source, ApduCodec.decode(in));
    }

    private static NetworkAddress address(ByteBuffer in) {
        NetworkAddress address = new NetworkAddress(in.getChar(), TagCodec.take(in, next(in)));
        return address.network() == 0 ? NetworkAddress.LOCAL : address;
    }

    private static ByteString encoded(NetworkAddress address) {
        return address.network() == 0
                ? bytes()
                : word(address.network()).concat(bytes(address.mac().size())).concat(address.mac());
    }

    private static byte[] framed(int function, ByteString rest) {
        return bytes(BACNET_IP, function)
                .concat(word(HEAD_BYTES + rest.size()))
                .concat(rest)
                .toByteArray();
    }

    private static ByteString word(int value) {
        return bytes(value >> Byte.SIZE, value);
    }
}
