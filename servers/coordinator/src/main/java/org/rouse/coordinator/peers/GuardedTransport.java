package org.rouse.coordinator.peers;

import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.rouse.platform.Delays;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets only the cluster's coordinators reach a mailbox, except for the two kinds that are meant for gateways. */
public final class GuardedTransport implements Transport {
    public static final String DIRECTORY = "directory";
    private static final Logger LOG = LoggerFactory.getLogger(GuardedTransport.class);

    private static final Delays STARVED = new Delays(0, Delays.MOST_JITTER_US);

    private final Transport transport;
    private final Predicate<String> isCoordinator;
    private final AtomicLong drops = new AtomicLong();
    private volatile boolean allStarved;

    public GuardedTransport(Transport transport, Predicate<String> isCoordinator) {
        this.transport = transport;
        this.isCoordinator = isCoordinator;
    }

    @Override
    public String self() {
        return transport.self();
    }

    @Override
    public void send(String node, String mailbox, byte[] message) {
        // Whomever this node sends to, it also believes as a relay.
        if (!Transport.isCoordinator(node) || isCoordinator.test(node)) {
            transport.send(node, mailbox, message);
        }
    }

    @Override
    public void listen(String mailbox, Loop loop, Receiver receiver) {
        if (mailbox.equals(DIRECTORY) || mailbox.startsWith("cells/")) {
            transport.listen(mailbox, loop, receiver);
            return;
        }
        transport.listen(mailbox, loop, (from, message) -> {
            if (isCoordinator.test(from)) {
                receiver.receive(from, message);
            } else {
                dropped(from, mailbox, "the sender is not one of this cluster's coordinators");
            }
        });
    }

    @Override
    public boolean isGone(String node) {
        return transport.isGone(node);
    }

    @Override
    public boolean isSilent(String node) {
        return !allStarved && transport.isSilent(node);
    }

    @Override
    public void admitFrom(Map<String, Integer> leastGenerations) {
        transport.admitFrom(leastGenerations);
    }

    @Override
    public Map<String, Integer> renewalsSeen() {
        return transport.renewalsSeen();
    }

    @Override
    public Delays delays(String node) {
        return allStarved ? transport.delays(node).or(STARVED) : transport.delays(node);
    }

    /** While the whole cluster is short of processor time, any node may stall for long, and an election only adds work. */
    void setAllStarved(boolean starved) {
        allStarved = starved;
    }

    /** How many messages were malformed, or came from a node that may not send them. */
    public long drops() {
        return drops.get();
    }

    void dropped(String from, String mailbox, String why) {
        long count = drops.incrementAndGet();
        if (Long.bitCount(count) == 1) {
            LOG.warn("{} dropped a message from {} to {}: {} ({} so far)", self(), from, mailbox, why, count);
        }
    }
}
