package org.rouse.coordinator.peers;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.rouse.platform.Delays;
import org.rouse.platform.Loop;
import org.rouse.platform.TokenBucket;
import org.rouse.platform.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets only the cluster's coordinators reach a mailbox, except for the two kinds that are meant for gateways. There each gateway
 * has a ration, which is spent before its message is parsed, and is the same however many coordinators relay for it.
 */
public final class GuardedTransport implements Transport {
    public static final String DIRECTORY = "directory";
    private static final Logger LOG = LoggerFactory.getLogger(GuardedTransport.class);

    /** Several times what the radios of a gateway's cells can give it to say. */
    private static final long GATEWAY_BYTES_A_SECOND = 1 << 20;

    /** Twice a gateway's fullest batch. A megabyte can be so made that parsing it holds a loop up for most of a second. */
    private static final int LARGEST_GATEWAY_MESSAGE = 128 << 10;

    /** The work that a message causes whatever its length, in bytes of the ration. */
    private static final int BYTES_FOR_A_BATCH = 100;

    private static final int BYTES_FOR_A_DIRECTORY = 10_000;

    private static final Delays STARVED = new Delays(0, Delays.MOST_JITTER_US);

    private final Transport transport;
    private final Predicate<String> isCoordinator;
    private final AtomicLong drops = new AtomicLong();
    private final Map<String, TokenBucket> rations = new ConcurrentHashMap<>();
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
            int fixedBytes = mailbox.equals(DIRECTORY) ? BYTES_FOR_A_DIRECTORY : BYTES_FOR_A_BATCH;
            transport.listen(mailbox, loop, (from, message) -> {
                if (message.length <= LARGEST_GATEWAY_MESSAGE
                        && affords(from, fixedBytes + message.length, loop.nowUs())) {
                    receiver.receive(from, message);
                } else {
                    dropped(from, mailbox, "it sends more than any radio could give it");
                }
            });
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

    private boolean affords(String gateway, int bytes, long nowUs) {
        return rations.computeIfAbsent(
                        gateway, first -> new TokenBucket(GATEWAY_BYTES_A_SECOND, GATEWAY_BYTES_A_SECOND, nowUs))
                .spend(bytes, nowUs);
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
    public void admitFrom(Map<String, Integer> leastGenerations, Map<String, Long> issuedAfterS) {
        transport.admitFrom(leastGenerations, issuedAfterS);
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

    /** How many messages were malformed, over a ration, or from a node that may not send them. */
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
