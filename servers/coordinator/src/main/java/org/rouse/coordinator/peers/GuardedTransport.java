package org.rouse.coordinator.peers;

import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.rouse.coordinator.proto.Directory;
import org.rouse.messages.Release;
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
    /** The one mailbox that is open to other clusters. Its messages say themselves which they are of. */
    static final String GOSSIP = "peers";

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
    private final Map<String, TokenBucket> rationByGateway = new ConcurrentHashMap<>();
    private volatile boolean allStarved;
    private volatile ClusterSeal seal = new ClusterSeal(0);
    private volatile Predicate<String> isWelcomeStranger = node -> false;
    private volatile boolean apart;
    /** The cluster has yet to rise to a version that this release writes, so a node must show that it can read that. */
    private volatile boolean mayHaveOutdatedNodes;

    /** By node, the newest cluster version in its last heartbeat. */
    private final Map<String, Integer> newestVersions = new ConcurrentHashMap<>();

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
        if (mailbox.equals(GOSSIP)) {
            if (gossipsWith(node)) {
                transport.send(node, mailbox, message);
            }
        } else if (!apart && (!Transport.isCoordinator(node) || (isCoordinator.test(node) && !isOutdated(node)))) {
            transport.send(node, mailbox, Transport.isCoordinator(node) ? seal.add(message) : message);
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
            boolean gossip = mailbox.equals(GOSSIP);
            if (gossip ? !gossipsWith(from) : !isCoordinator.test(from)) {
                dropped(from, mailbox, "the sender is not one of this cluster's coordinators");
                return;
            }
            byte[] opened = gossip ? message : isOutdated(from) ? null : seal.remove(message);
            // While a node fetches its first directory, this is no fault. The heartbeats show when it is one.
            if (opened != null) {
                receiver.receive(from, opened);
            }
        });
    }

    /** From now on only the messages of this cluster pass. */
    public void belongTo(Directory directory) {
        seal = new ClusterSeal(directory.getCluster());
        mayHaveOutdatedNodes = directory.getVersion() > 0 && !Release.worksBeside(directory.getClusterVersion());
    }

    /** A node that stands apart says nothing but its heartbeats, to coordinators or to gateways. */
    void setApart(boolean standsApart) {
        apart = standsApart;
    }

    void heardVersion(String node, int newestVersion) {
        newestVersions.put(node, newestVersion);
    }

    private boolean isOutdated(String node) {
        Integer version = newestVersions.get(node);
        return version == null ? mayHaveOutdatedNodes : !Release.worksBeside(version);
    }

    void welcome(Predicate<String> strangers) {
        isWelcomeStranger = strangers;
    }

    boolean isMember(String node) {
        return isCoordinator.test(node);
    }

    private boolean gossipsWith(String node) {
        return isCoordinator.test(node) || isWelcomeStranger.test(node);
    }

    private boolean affords(String gateway, int bytes, long nowUs) {
        return rationByGateway
                .computeIfAbsent(
                        gateway, first -> new TokenBucket(GATEWAY_BYTES_A_SECOND, GATEWAY_BYTES_A_SECOND, nowUs))
                .spend(bytes, nowUs);
    }

    @Override
    public boolean isGone(String node) {
        return transport.isGone(node);
    }

    @Override
    public void measureOnly(Set<String> nodes) {
        transport.measureOnly(nodes);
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
    public Map<String, Instant> certificateExpiries() {
        return transport.certificateExpiries();
    }

    @Override
    public Map<String, Integer> renewalsSeen() {
        return transport.renewalsSeen();
    }

    @Override
    public boolean isRelayed(String node) {
        return transport.isRelayed(node);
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
