package org.rouse.gateway;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;

/** A network between named nodes, any of which can be cut off. */
final class Wires {
    private static final long LATENCY_US = 300;

    final Set<String> cut = new HashSet<>();
    private final Loop loop;
    private final Map<String, Transport.Receiver> receivers = new HashMap<>();

    Wires(Loop loop) {
        this.loop = loop;
    }

    Transport node(String name) {
        return new Transport() {
            @Override
            public String self() {
                return name;
            }

            @Override
            public void send(String node, String mailbox, byte[] message) {
                loop.after(LATENCY_US, () -> {
                    Receiver receiver = receivers.get(node + " " + mailbox);
                    if (receiver != null && !cut.contains(name) && !cut.contains(node)) {
                        receiver.receive(name, message);
                    }
                });
            }

            @Override
            public void listen(String mailbox, Loop on, Receiver receiver) {
                receivers.put(name + " " + mailbox, receiver);
            }
        };
    }
}
