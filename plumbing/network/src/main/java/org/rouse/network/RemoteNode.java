package org.rouse.network;

import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.TokenBucket;

/**
 * Another node. Messages go on a connection that this node dials if it knows an address, and otherwise on the newest
 * one that the peer dialled.
 *
 * <p>Connections get serial numbers as they are made. Once a message has come on one, whatever an older one still
 * carries is dropped, so a reconnection may lose messages but cannot reorder them.
 */
final class RemoteNode {
    /** Many times what a gateway's radios can give it to say, and a small part of the queue that all gateways share. */
    private static final long GATEWAY_BYTES_A_SECOND = 2L << 20;

    private static final long GATEWAY_BURST_BYTES = 4L << 20;
    private static final int BYTES_TO_HANDLE_A_MESSAGE = 100;

    private final @Nullable TokenBucket ration;
    private final String name;
    private final TlsTransport transport;
    private volatile @Nullable Dialler dialler;
    private volatile @Nullable Accepted accepted;
    private long newestHeard;

    RemoteNode(String name, TlsTransport transport) {
        this.name = name;
        ration = Identity.isCoordinator(name)
                ? null
                : new TokenBucket(GATEWAY_BYTES_A_SECOND, GATEWAY_BURST_BYTES, nowUs());
        this.transport = transport;
    }

    String name() {
        return name;
    }

    boolean send(String mailbox, byte[] message) {
        Dialler own = dialler;
        if (own != null) {
            own.send(mailbox, message);
            return true;
        }
        Accepted theirs = accepted;
        if (theirs == null || !theirs.channel.isActive()) {
            return false;
        }
        theirs.outbox.add(mailbox, message);
        return true;
    }

    long unsentBytes() {
        Dialler own = dialler;
        Accepted theirs = accepted;
        return (own == null ? 0 : own.unsentBytes()) + (theirs == null ? 0 : theirs.outbox.unsentBytes());
    }

    boolean isGone() {
        Dialler own = dialler;
        Accepted theirs = accepted;
        if (theirs != null && theirs.channel.isActive()) {
            return false;
        }
        return own != null ? own.isRefused() : theirs != null;
    }

    synchronized void received(long serial, String mailbox, byte[] message) {
        if (ration != null && !ration.spend(message.length + (long) BYTES_TO_HANDLE_A_MESSAGE, nowUs())) {
            transport.overRation(name);
        } else if (serial >= newestHeard) {
            newestHeard = serial;
            transport.deliver(name, mailbox, message);
        }
    }

    synchronized void accept(long serial, Channel channel, SendQueue outbox) {
        Accepted earlier = accepted;
        if (earlier != null && earlier.serial > serial) {
            throw new IllegalArgumentException(name + " has made a newer connection");
        }
        outbox.attach(channel);
        accepted = new Accepted(serial, channel, outbox);
        var unused = channel.closeFuture().addListener(closed -> outbox.detach());
        if (earlier != null) {
            var unusedToo = earlier.channel.close();
        }
    }

    /** A host that cannot be found keeps its last address, if it had one. */
    synchronized void moveTo(@Nullable InetSocketAddress address, Network network) {
        if (address != null && address.isUnresolved()) {
            return;
        }
        Dialler earlier = dialler;
        if (earlier != null) {
            if (earlier.address().equals(address)) {
                return;
            }
            earlier.close();
        }
        dialler = address == null ? null : new Dialler(transport, network.dialler(), this, address);
    }

    private static long nowUs() {
        return System.nanoTime() / 1000;
    }

    private record Accepted(long serial, Channel channel, SendQueue outbox) {}
}
