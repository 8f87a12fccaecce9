package org.rouse.tether;

import java.util.HashMap;
import java.util.Map;
import org.rouse.platform.Loop;
import org.rouse.wire.HardwareId;

/**
 * The radios behind one address, for the gateways of one loop. It sends {@link Bundler bundles} only while the other end
 * does, so a driver need not know of them. Everything is called on that loop.
 */
public final class RemoteRadios {
    private final Loop loop;
    private final DatagramSink socket;
    private final Bundler bundler;
    private final Map<Place, RemoteRadio> radios = new HashMap<>();
    private boolean bundles;

    private record Place(long cell, long radio) {}

    public RemoteRadios(Loop loop, DatagramSink socket) {
        this.loop = loop;
        this.socket = socket;
        bundler = new Bundler(loop, socket);
    }

    public RemoteRadio add(String cell, String gateway) {
        RemoteRadio radio =
                new RemoteRadio(loop, cell, gateway, datagram -> (bundles ? bundler : socket).send(datagram));
        radios.put(new Place(HardwareId.of(cell), HardwareId.of(gateway)), radio);
        return radio;
    }

    /** Drops what is malformed, or for another radio. */
    public void receive(byte[] bytes) {
        bundles = Bundler.isBundle(bytes);
        Bundler.unpack(bytes, one -> DatagramCodec.decode(one).ifPresent(this::deliver));
    }

    private void deliver(Datagram datagram) {
        RemoteRadio radio = radios.get(new Place(datagram.cell(), datagram.radio()));
        if (radio != null) {
            radio.receive(datagram.body());
        }
    }
}
