package org.rouse.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.replication.proto.NodeBeat;
import org.slf4j.LoggerFactory;

/**
 * Watches the other nodes for all of this node's members, so that a group with nothing to do needs no timer or heartbeat.
 *
 * <p>It sends a beat to each node that shares a group with this one. The beat's <b>token</b> says that every member which has agreed to
 * rest under that token still stands by it. So the token changes at each start, and when a leader is stopped or a loop hangs. The members are woken
 * when a node's token changes or its beats stop. No safety rests on this: a leader that sleeps through its deposal can commit nothing.
 *
 * <p>It runs on a loop that no long task holds up. Any thread may call it.
 */
final class FailureDetector {
    static final String MAILBOX = "raft-nodes";

    private static final long BEAT_US = 100_000;
    private static final long LOOK_US = 50_000;

    /** While a group has work, a lost node is worth noticing sooner. */
    private static final long KEEN_LOOK_US = 10_000;

    private static final long SILENCE_US = 400_000;

    private final Loop loop;
    private final Transport transport;
    private final BooleanSupplier halted;
    private final LoopLags lags = new LoopLags();
    private final Map<String, Peer> peers = new ConcurrentSkipListMap<>();
    private final Map<Runnable, List<String>> watchers = new LinkedHashMap<>();
    private final Set<String> working = ConcurrentHashMap.newKeySet();
    private volatile long token;
    private volatile long lookedUs;
    private volatile long listeningSinceUs;
    private long beatDueUs = Long.MIN_VALUE;
    private boolean looking;

    private static final class Peer {
        final Set<Runnable> watchers = new LinkedHashSet<>();
        NodeBeat last = NodeBeat.getDefaultInstance();
        volatile long heardUs = Long.MIN_VALUE / 2;
        volatile long token;
        volatile long lagUs;
        volatile boolean lost;
    }

    FailureDetector(Loop loop, Transport transport, long firstToken, BooleanSupplier halted) {
        this.loop = loop;
        this.transport = transport;
        this.halted = halted;
        token = firstToken | 1;
        loop.execute(() -> transport.listen(MAILBOX, loop, this::heard));
    }

    long ownToken() {
        return token;
    }

    /** Zero unless the node's beats are coming.  */
    long tokenOf(String node) {
        Peer peer = peers.get(node);
        return peer == null ? 0 : peer.token;
    }

    /** Whether the node is gone or silent. Its watchers are woken when that ends. */
    boolean isLost(String node) {
        Peer peer = peers.get(node);
        return peer != null && peer.lost;
    }

    /** When its last beat came. A stall of this node's own is not held against it. */
    long heardUs(String node) {
        Peer peer = peers.get(node);
        return Math.max(peer == null ? Long.MIN_VALUE : peer.heardUs, listeningSinceUs());
    }

    /** Since when this node has run without a stall, during which beats wait unread. */
    long listeningSinceUs() {
        long nowUs = loop.nowUs();
        return nowUs - lookedUs > SILENCE_US / 2 ? nowUs : listeningSinceUs;
    }

    /** How long a message and its answer may wait for the loops of this node and that one. */
    long lagUs(String node) {
        Peer peer = peers.get(node);
        return lags.lagUs() + (peer == null ? 0 : peer.lagUs);
    }

    /** Runs {@code wake} whenever one of these nodes is lost, returns or changes its token, in place of those given before. */
    void watch(Runnable wake, Loop membersLoop, List<String> nodes) {
        loop.execute(() -> {
            lags.add(membersLoop);
            for (String node : watchers.getOrDefault(wake, List.of())) {
                peer(node).watchers.remove(wake);
            }
            watchers.compute(wake, (any, before) -> nodes.isEmpty() ? null : nodes);
            nodes.forEach(node -> peer(node).watchers.add(wake));
            peers.values().removeIf(peer -> peer.watchers.isEmpty());
            if (!looking) {
                look();
            }
        });
    }

    /** Has it look keenly until the group {@link #rests}. */
    void works(String group) {
        working.add(group);
    }

    void rests(String group) {
        working.remove(group);
    }

    /** Wakes the other members of all this node's groups. */
    void renewToken() {
        loop.execute(() -> token = ownToken() + 2);
    }

    private Peer peer(String node) {
        return peers.computeIfAbsent(node, first -> new Peer());
    }

    private void heard(String node, byte[] bytes) {
        Peer peer = peers.get(node);
        try {
            if (peer != null) {
                peer.last = NodeBeat.parseFrom(bytes);
                peer.heardUs = loop.nowUs();
                judge(node, peer);
            }
        } catch (InvalidProtocolBufferException malformed) {
            LoggerFactory.getLogger(FailureDetector.class).debug("{} has sent a malformed beat.", node);
        }
    }

    private void look() {
        looking = !peers.isEmpty() && !halted.getAsBoolean();
        if (!looking) {
            return;
        }
        listeningSinceUs = listeningSinceUs();
        long nowUs = loop.nowUs();

        lookedUs = nowUs;
        peers.forEach(this::judge);
        if (nowUs >= beatDueUs) {
            beatDueUs = nowUs + BEAT_US - Math.floorMod(nowUs, BEAT_US);
            beat(nowUs);
        }

        long everyUs = working.isEmpty() ? LOOK_US : KEEN_LOOK_US;
        loop.after(everyUs - Math.floorMod(nowUs, everyUs), this::look);
    }

    private void beat(long nowUs) {
        if (lags.probe(nowUs, listeningSinceUs)) {
            renewToken();
        }
        byte[] beat = NodeBeat.newBuilder()
                .setToken(token)
                .setLagUs(lags.lagUs())
                .build()
                .toByteArray();
        peers.keySet().forEach(node -> transport.send(node, MAILBOX, beat));
    }

    private void judge(String node, Peer peer) {
        boolean lost = transport.isGone(node) || transport.isSilent(node);
        boolean beats = !lost
                && loop.nowUs() - heardUs(node)
                        < SILENCE_US + transport.delays(node).jitterUs();
        long theirs = beats ? peer.last.getToken() : 0;
        peer.lagUs = beats ? Math.max(0, Math.min(LoopLags.LONGEST_US, peer.last.getLagUs())) : 0;
        if (theirs != peer.token || lost != peer.lost) {
            peer.token = theirs;
            peer.lost = lost;
            peer.watchers.forEach(Runnable::run);
        }
    }
}
