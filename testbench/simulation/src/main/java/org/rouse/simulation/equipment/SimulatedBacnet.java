package org.rouse.simulation.equipment;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.BacnetPacket;
import org.rouse.bacnet.codec.BacnetPacket.Carriage;
import org.rouse.bacnet.codec.BacnetPacket.Carried;
import org.rouse.bacnet.codec.IAm;
import org.rouse.bacnet.codec.NetworkAddress;
import org.rouse.bacnet.codec.PacketCodec;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.bacnet.link.BacnetNode;
import org.rouse.bacnet.link.UdpNetwork;
import org.rouse.platform.Loop;
import org.rouse.site.UdpAddress;

/** A subnet of controllers, some behind routers, with a BBMD. Its clients are on another subnet, so only the BBMD carries their broadcasts. */
public final class SimulatedBacnet {
    private static final UdpAddress BBMD = new UdpAddress("10.0.0.254", UdpAddress.BACNET_PORT);
    private static final long TRAVELS_US = 400;

    private final Loop clock;
    private final Map<BacnetAddress, SimulatedController> controllers = new LinkedHashMap<>();
    private final Map<String, UdpAddress> addresses = new HashMap<>();
    private final Map<UdpAddress, BiConsumer<UdpAddress, byte[]>> clients = new HashMap<>();
    private final Map<UdpAddress, Long> registeredUntilUs = new HashMap<>();

    public SimulatedBacnet(Loop clock) {
        this.clock = clock;
    }

    /** It takes the place of any controller at that address. */
    public void attach(BacnetAddress address, SimulatedController controller) {
        controllers.values().remove(controller);
        controllers.put(address, controller);
        controller.connect((to, apdu) -> {
            boolean isBroadcast = apdu instanceof Apdu.Unconfirmed told && told.service() == IAm.SERVICE;
            if (!isBroadcast || isRegistered(to.host())) {
                deliver(
                        isBroadcast ? BBMD : address.host(),
                        to.host(),
                        new Carried(
                                Carriage.UNICAST,
                                isBroadcast ? address.host() : null,
                                NetworkAddress.LOCAL,
                                address.behind(),
                                apdu));
            }
        });
    }

    /** A machine keeps its address from one process to the next. */
    public BacnetNode join(String machine, Loop loop) {
        addresses.putIfAbsent(machine, new UdpAddress("10.0.1." + (addresses.size() + 1), UdpAddress.BACNET_PORT));
        UdpAddress own = requireNonNull(addresses.get(machine));
        UdpNetwork socket = new UdpNetwork() {
            @Override
            public void send(UdpAddress to, byte[] datagram) {
                long sentUs = clock.nowUs();
                clock.after(TRAVELS_US, () -> arrive(own, to, PacketCodec.decode(datagram), sentUs));
            }

            @Override
            public void listen(BiConsumer<UdpAddress, byte[]> receiver) {
                clients.put(own, (from, datagram) -> loop.execute(() -> receiver.accept(from, datagram)));
            }
        };
        return new BacnetNode(socket, loop, new BacnetNode.Broadcasts(null, BBMD));
    }

    private void arrive(UdpAddress from, UdpAddress to, BacnetPacket packet, long sentUs) {
        if (packet instanceof BacnetPacket.Registration registration && to.equals(BBMD)) {
            registeredUntilUs.put(from, clock.nowUs() + registration.seconds() * 1_000_000L);
            deliver(BBMD, from, new BacnetPacket.Result(0));
        } else if (packet instanceof Carried message) {
            boolean reachesAll = message.carriage() == Carriage.DISTRIBUTE && to.equals(BBMD) && isRegistered(from);
            (reachesAll
                            ? controllers.values().stream()
                            : Stream.ofNullable(controllers.get(new BacnetAddress(to, message.destination()))))
                    .forEach(controller -> controller.receive(BacnetAddress.of(from), message.apdu(), sentUs));
        }
    }

    private boolean isRegistered(UdpAddress client) {
        return clock.nowUs() < registeredUntilUs.getOrDefault(client, Long.MIN_VALUE);
    }

    private void deliver(UdpAddress from, UdpAddress to, BacnetPacket packet) {
        clock.after(TRAVELS_US, () -> requireNonNull(clients.get(to)).accept(from, PacketCodec.encode(packet)));
    }
}
