package org.rouse.bacnet.link;

import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.BacnetPacket;
import org.rouse.bacnet.codec.BacnetPacket.Carriage;
import org.rouse.bacnet.codec.BacnetPacket.Carried;
import org.rouse.bacnet.codec.BadPacketException;
import org.rouse.bacnet.codec.NetworkAddress;
import org.rouse.bacnet.codec.PacketCodec;
import org.rouse.platform.Loop;
import org.rouse.site.UdpAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends and receives application messages, and keeps up a registration as a foreign device. It broadcasts only where it has been told to. */
public final class BacnetNode {
    private static final Logger LOG = LoggerFactory.getLogger(BacnetNode.class);
    private static final int REGISTRATION_S = 60;
    /** A BBMD that restarts forgets its foreign devices, and tells none of them. */
    private static final long REGISTER_EVERY_US = 20_000_000;

    private static final long REGISTER_AGAIN_US = 1_000_000;
    private static final long COMPLAIN_EVERY_US = 60_000_000;

    private final UdpNetwork network;
    private final Loop loop;
    private final Broadcasts broadcasts;
    private long registeredUntilUs = Long.MIN_VALUE;
    private long complainUs = Long.MIN_VALUE;

    /** Where broadcasts go: to the broadcast address of the node's own {@code subnet}, and to a {@code bbmd} with which it registers. */
    public record Broadcasts(
            @Nullable UdpAddress subnet, @Nullable UdpAddress bbmd) {
        public static final Broadcasts NONE = new Broadcasts(null, null);
    }

    public BacnetNode(UdpNetwork network, Loop loop, Broadcasts broadcasts) {
        this.network = network;
        this.loop = loop;
        this.broadcasts = broadcasts;
    }

    /** The receiver may throw {@link BadPacketException}. */
    public void listen(BiConsumer<BacnetAddress, Apdu> receiver) {
        network.listen((from, datagram) -> {
            try {
                receive(from, PacketCodec.decode(datagram), receiver);
            } catch (BadPacketException bad) {
                complain("a BACnet packet from " + from + " is ignored: " + bad.getMessage());
            }
        });
        UdpAddress bbmd = broadcasts.bbmd;
        if (bbmd != null) {
            loop.execute(() -> keepRegistered(bbmd));
        }
    }

    public void send(BacnetAddress to, Apdu apdu) {
        network.send(to.host(), PacketCodec.encode(Carried.to(to.behind(), Carriage.UNICAST, apdu)));
    }

    public boolean canBroadcast() {
        return !broadcasts.equals(Broadcasts.NONE);
    }

    public void broadcast(Apdu apdu) {
        if (broadcasts.subnet != null) {
            network.send(
                    broadcasts.subnet,
                    PacketCodec.encode(Carried.to(NetworkAddress.EVERYWHERE, Carriage.BROADCAST, apdu)));
        }
        if (broadcasts.bbmd != null) {
            network.send(
                    broadcasts.bbmd,
                    PacketCodec.encode(Carried.to(NetworkAddress.EVERYWHERE, Carriage.DISTRIBUTE, apdu)));
        }
    }

    private void receive(UdpAddress from, BacnetPacket packet, BiConsumer<BacnetAddress, Apdu> receiver) {
        if (packet instanceof Carried message) {
            if (message.destination().network() == 0 || message.destination().equals(NetworkAddress.EVERYWHERE)) {
                // Only broadcasts are forwarded, so no request or answer can claim another sender by that.
                UdpAddress origin = message.apdu() instanceof Apdu.Unconfirmed ? message.origin() : null;
                receiver.accept(new BacnetAddress(origin == null ? from : origin, message.source()), message.apdu());
            }
        } else if (packet instanceof BacnetPacket.Result result && from.equals(broadcasts.bbmd)) {
            registeredUntilUs = result.code() == 0 ? loop.nowUs() + REGISTER_EVERY_US : Long.MIN_VALUE;
            if (result.code() != 0) {
                complain("the BBMD at " + from
                        + " does not take this machine as a foreign device; allow that in its settings");
            }
        }
    }

    private void keepRegistered(UdpAddress bbmd) {
        if (loop.nowUs() >= registeredUntilUs) {
            network.send(bbmd, PacketCodec.encode(new BacnetPacket.Registration(REGISTRATION_S)));
        }
        loop.after(REGISTER_AGAIN_US, () -> keepRegistered(bbmd));
    }

    private void complain(String what) {
        if (loop.nowUs() >= complainUs) {
            complainUs = loop.nowUs() + COMPLAIN_EVERY_US;
            LOG.warn("{}", what);
        }
    }
}
