package org.rouse.launch.node;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.rouse.hardware.datagram.CellHub;
import org.rouse.network.UdpPort;
import org.rouse.platform.Loop;
import org.rouse.tether.Bundler;
import org.rouse.tether.Datagram;
import org.rouse.tether.DatagramCodec;
import org.rouse.tether.DatagramSink;

/** A hub's socket. It answers in bundles where several radios share an address, since only such a sender can read them. */
final class HubPort implements UdpPort.Receiver {
    /** A process that starts again has a new address. Forgetting them all costs only a few unbundled datagrams. */
    private static final int MOST_ADDRESSES = 4_096;

    private final CellHub hub;
    private final UdpPort port;
    private final Loop loop;
    private final Map<InetSocketAddress, Sender> senders = new HashMap<>();

    HubPort(CellHub hub, UdpPort port, Loop loop) {
        this.hub = hub;
        this.port = port;
        this.loop = loop;
    }

    @Override
    public void receive(InetSocketAddress from, byte[] bytes) {
        if (senders.size() > MOST_ADDRESSES) {
            senders.clear();
        }
        Sender sender = senders.computeIfAbsent(from, Sender::new);
        Bundler.unpack(bytes, datagram -> {
            sender.note(datagram);
            hub.receive(datagram, sender);
        });
    }

    private final class Sender implements DatagramSink {
        private DatagramSink replies;
        private long lastRadio;

        Sender(InetSocketAddress address) {
            replies = datagram -> port.send(address, datagram);
        }

        void note(byte[] datagram) {
            if (replies instanceof Bundler) {
                return;
            }
            long radio = DatagramCodec.decode(datagram).map(Datagram::radio).orElse(lastRadio);
            if (lastRadio != 0 && radio != lastRadio) {
                replies = new Bundler(loop, replies);
            }
            lastRadio = radio;
        }

        @Override
        public void send(byte[] datagram) {
            replies.send(datagram);
        }
    }
}
