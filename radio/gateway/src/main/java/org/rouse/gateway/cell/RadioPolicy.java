package org.rouse.gateway.cell;

import java.util.List;
import org.rouse.messages.proto.Effort;
import org.rouse.wire.Uplink;

/**
 * Chooses when to call and what to send. The {@link Cell} keeps the books: what each {@link Peer} is owed, and what
 * its shard is told. So a policy can waste time and charge, but cannot break a promise.
 */
public interface RadioPolicy {
    /** A prepare for this device is on its way from the shard. */
    void expected(Peer peer, Effort effort);

    /** What the device is owed may have changed. */
    void changed(Peer peer);

    /** A frame came from the device. The books have yet to take its items in, and {@link #changed} follows. */
    void heard(Peer peer, List<Uplink> items);
}
