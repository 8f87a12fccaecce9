package org.rouse.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.channels.ClosedChannelException;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's end of the cluster's connections, made by {@link Network}. Sending never blocks: what is too large, has
 * no way to go or finds its queue full is dropped and counted. A message must not be changed once it is sent.
 */
public final class TlsTransport implements Transport, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TlsTransport.class);
    private static final long COORDINATOR_QUEUE_BYTES = 128L << 20;
    private static final long GATEWAY_QUEUE_BYTES = 4L << 20;
    private static final long ALL_GATEWAYS_BYTES = 128L << 20;
    private static final int MOST_CONNECTIONS = 16_384;
    private static final long WARNING_GAP_NS = TimeUnit.SECONDS.toNanos(5);

    /** How many dialled connections are shaking hands. */
    final AtomicInteger handshakes = new AtomicInteger();

    private final Network network;
    private final NodeCredentials credentials;
    private final Tls dialling;
    private final AcceptedCertificates acceptedCertificates;
    private final Map<String, RemoteNode> peers = new ConcurrentHashMap<>();
    private final Map<String, Mailbox> mailboxes = new ConcurrentHashMap<>();
    private final ChannelGroup accepted = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE, true);
    private final AtomicLong serials = new AtomicLong();
    private final AtomicLong warnedNs = new AtomicLong(System.nanoTime() - WARNING_GAP_NS);
    private final LongAdder dropped = new LongAdder();
    private final LongAdder broken = new LongAdder();
    private final QueueBudget ofCoordinators =
            new QueueBudget(Runtime.getRuntime().maxMemory() / 4, () -> queuedBytes(true));
    private final QueueBudget ofGateways = new QueueBudget(
            Math.min(ALL_GATEWAYS_BYTES, Runtime.getRuntime().maxMemory() / 8), () -> queuedBytes(false));
    private volatile Predicate<String> cutOff = peer -> false;
    private volatile @Nullable Channel listener;
    private volatile Set<InetAddress> coordinatorsMachines = Set.of();

    TlsTransport(Network network, NodeCredentials credentials) throws IOException {
        this.network = network;
        this.credentials = credentials;
        dialling = Tls.dialling(credentials);
        acceptedCertificates = new AcceptedCertificates(credentials.identity().name(), credentials.certificate());
    }

    @Override
    public String self() {
        return credentials.identity().name();
    }

    @Override
    public void send(String node, String mailbox, byte[] message) {
        if (message.length > kind().largestMessageBytes || mailbox.length() > StreamFrames.LONGEST_MAILBOX_CHARS) {
            dropped.increment();
            warn("dropped a message of " + message.length + " bytes for " + mailbox + " on " + node
                    + ", which is too large");
        } else if (node.equals(self())) {
            post(node, mailbox, message);
        } else {
            RemoteNode peer = peers.get(node);
            if (peer == null || cutOff.test(node) || !peer.send(mailbox, message)) {
                dropped.increment();
            }
        }
    }

    @Override
    public void listen(String mailbox, Loop loop, Receiver receiver) {
        mailboxes.put(
                mailbox,
                new Mailbox(
                        receiver,
                        new BoundedInbox(loop, COORDINATOR_QUEUE_BYTES),
                        new BoundedInbox(loop, 4 * GATEWAY_QUEUE_BYTES)));
    }

    @Override
    public boolean isGone(String node) {
        RemoteNode peer = peers.get(node);
        return peer != null && peer.isGone() && !cutOff.test(node);
    }

    @Override
    public void admitFrom(Map<String, Integer> leastGenerations, Map<String, Long> issuedAfterS) {
        acceptedCertificates.admitFrom(leastGenerations, issuedAfterS);
    }

    @Override
    public Map<String, Instant> certificateExpiries() {
        return acceptedCertificates.expiries();
    }

    @Override
    public Map<String, Integer> renewalsSeen() {
        return acceptedCertificates.renewals();
    }

    /** Replaces the coordinators' addresses. This node's own may be among them. */
    public synchronized void setCoordinators(Map<String, InetSocketAddress> addresses) {
        addresses.keySet().stream().filter(name -> !name.equals(self())).forEach(this::peer);
        peers.forEach((name, peer) -> peer.moveTo(addresses.get(name), network));
        coordinatorsMachines = addresses.values().stream()
                .map(InetSocketAddress::getAddress)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    /** For tests of faults: loses every message to and from the nodes so named, until it is given another test. */
    public void isolateFrom(Predicate<String> nodes) {
        cutOff = nodes;
    }

    /** Where a coordinator listens. */
    public InetSocketAddress address() {
        Channel bound = listener;
        if (bound == null) {
            throw new IllegalStateException(self() + " does not listen");
        }
        return (InetSocketAddress) bound.localAddress();
    }

    public long droppedMessages() {
        return dropped.sum();
    }

    /** Connections that were turned away or ended by an error. */
    public long brokenConnections() {
        return broken.sum();
    }

    @Override
    public void close() {
        mailboxes.clear();
        setCoordinators(Map.of());
        accepted.close().awaitUninterruptibly(2, TimeUnit.SECONDS);
    }

    void bind(InetSocketAddress address) throws IOException {
        ChannelFuture bound = network.listener()
                .handler(new Doorkeeper(Tls.listening(credentials)))
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
        }
        listener = bound.channel();
        accepted.add(bound.channel());
    }

    AcceptedCertificates acceptedCertificates() {
        return acceptedCertificates;
    }

    Identity.Kind kind() {
        return credentials.identity().kind();
    }

    SslHandler dialling(Channel channel) {
        return dialling.handler(channel, network.handshakes(true));
    }

    long nextSerial() {
        return serials.incrementAndGet();
    }

    SendQueue outboxTo(Identity.Kind other) {
        boolean betweenCoordinators = kind() == Identity.Kind.COORDINATOR && other == Identity.Kind.COORDINATOR;
        return new SendQueue(
                betweenCoordinators ? COORDINATOR_QUEUE_BYTES : GATEWAY_QUEUE_BYTES,
                other == Identity.Kind.COORDINATOR ? ofCoordinators : ofGateways,
                dropped);
    }

    void deliver(String from, String mailbox, byte[] message) {
        if (cutOff.test(from)) {
            dropped.increment();
        } else {
            post(from, mailbox, message);
        }
    }

    void overRation(String gateway) {
        dropped.increment();
        warn("drops messages of " + gateway + ", which sends more than any radio could give it");
    }

    void broken(@Nullable SocketAddress remote, Throwable cause) {
        if (!(cause instanceof ClosedChannelException)) {
            broken.increment();
            warn("closed the connection with " + remote + ": " + cause.getMessage());
        }
    }

    private boolean isFromACoordinatorsMachine(Channel channel) {
        return channel.remoteAddress() instanceof InetSocketAddress remote
                && coordinatorsMachines.contains(remote.getAddress());
    }

    private void post(String from, String name, byte[] message) {
        Mailbox mailbox = mailboxes.get(name);
        if (mailbox == null
                || !mailbox.offer(from, message, Identity.isCoordinator(from) ? ofCoordinators : ofGateways)) {
            dropped.increment();
        }
    }

    /** What waits to go to one kind of node, or has come from it. */
    private long queuedBytes(boolean coordinators) {
        long bytes = 0;
        for (RemoteNode peer : peers.values()) {
            bytes += Identity.isCoordinator(peer.name()) == coordinators ? peer.unsentBytes() : 0;
        }
        for (Mailbox mailbox : mailboxes.values()) {
            bytes += (coordinators ? mailbox.fromCoordinators : mailbox.fromGateways).waitingBytes();
        }
        return bytes;
    }

    private RemoteNode admit(long serial, Identity identity, Channel channel) {
        if (identity.name().equals(self())) {
            throw new IllegalArgumentException("it has this node's own name; give each node its own credentials");
        }
        RemoteNode peer = peer(identity.name());
        peer.accept(serial, channel, outboxTo(identity.kind()));
        return peer;
    }

    private RemoteNode peer(String name) {
        return peers.computeIfAbsent(name, absent -> new RemoteNode(name, this));
    }

    private void warn(String text) {
        long lastNs = warnedNs.get();
        long nowNs = System.nanoTime();
        if (nowNs - lastNs >= WARNING_GAP_NS && warnedNs.compareAndSet(lastNs, nowNs)) {
            LOG.warn("{} {}", self(), text);
        }
    }

    /** Gateways have a queue of their own, so that a flood from one cannot crowd out the coordinators. */
    private record Mailbox(Receiver receiver, BoundedInbox fromCoordinators, BoundedInbox fromGateways) {
        boolean offer(String from, byte[] message, QueueBudget shared) {
            BoundedInbox boundedInbox = Identity.isCoordinator(from) ? fromCoordinators : fromGateways;
            return shared.admits(boundedInbox.waitingBytes(), message.length)
                    && boundedInbox.offer(message.length, () -> receiver.receive(from, message));
        }
    }

    /** Numbers connections on the accepting thread, where they are still in the order they were made. */
    private final class Doorkeeper extends ChannelInboundHandlerAdapter {
        private final Tls tls;

        Doorkeeper(Tls tls) {
            this.tls = tls;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object arrival) {
            Channel channel = (Channel) arrival;
            if (accepted.size() >= MOST_CONNECTIONS) {
                broken(channel.remoteAddress(), new IOException("there are already " + MOST_CONNECTIONS));
                channel.unsafe().closeForcibly();
                return;
            }
            long serial = nextSerial();
            channel.config().setOption(ChannelOption.TCP_NODELAY, true);
            channel.pipeline().addLast(new ChannelInitializer<>() {
                @Override
                protected void initChannel(Channel registered) {
                    accepted.add(channel);
                    channel.pipeline()
                            .addLast(
                                    tls.handler(channel, network.handshakes(isFromACoordinatorsMachine(channel))),
                                    new Connection(
                                            TlsTransport.this,
                                            serial,
                                            (identity, open) -> admit(serial, identity, open)));
                }
            });
            network.lanes.register(channel);
        }

        /** With no file descriptor left, accepting fails until one is free. The pause keeps that from taking the thread. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            broken(context.channel().localAddress(), cause);
            ChannelConfig config = context.channel().config().setAutoRead(false);
            var unused = context.executor().schedule(() -> config.setAutoRead(true), 1, TimeUnit.SECONDS);
        }
    }
}
