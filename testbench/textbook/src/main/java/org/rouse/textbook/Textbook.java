package org.rouse.textbook;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.gateway.cell.Air;
import org.rouse.gateway.cell.Peer;
import org.rouse.gateway.cell.RadioPolicy;
import org.rouse.messages.proto.Effort;
import org.rouse.platform.Loop;
import org.rouse.wire.Uplink;

/** Two-phase commit as the books give it: each device is woken, prepared and told on its own, all in parallel. */
public final class Textbook implements RadioPolicy {
    private final Loop loop;
    private final Air air;
    private final Timeout timeout = new Timeout();
    private final CallQueue calls;
    private final Map<Integer, Exchange> exchanges = new HashMap<>();

    public Textbook(Loop loop, Air air) {
        this.loop = loop;
        this.air = air;
        this.calls = new CallQueue(loop, timeout);
    }

    @Override
    public void expected(Peer peer, Effort effort) {
        exchange(peer).expect();
    }

    @Override
    public void changed(Peer peer) {
        exchange(peer).stepSoon();
    }

    @Override
    public void heard(Peer peer, List<Uplink> items) {
        exchange(peer).heard(items);
    }

    private Exchange exchange(Peer peer) {
        return exchanges.computeIfAbsent(peer.address(), address -> new Exchange(peer, loop, air, timeout, calls));
    }
}
