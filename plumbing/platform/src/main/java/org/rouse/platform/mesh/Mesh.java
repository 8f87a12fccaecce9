package org.rouse.platform.mesh;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Delays;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;

/**
 * A transport that reaches a coordinator through another when the direct link is cut, in either direction. So the protocols
 * above it see a node that is reachable or not, and never half of one. Between coordinators it also measures the links.
 *
 * <p>Each message echoes the newest one that came the other way, which shows that the route works at no cost in packets. Probes go
 * only while that echo is missing, or a relay is in use.
 *
 * <p>A relay is believed about who sent a message only if this node's own protocols have lately sent to it. They send to no
 * coordinator outside the cluster.
 */
public final class Mesh implements Transport {
    /** Coordinators that share work hear from each other at least this often. */
    static final long BEAT_US = 50_000;

    private static final String MAILBOX = "mesh";
    private static final long PROBE_EVERY_US = 100_000;
    /** Longer than the wait for the answer to a gateway's heartbeat. */
    private static final long DOUBT_AFTER_US = 200_000;

    private static final long LOST_AFTER_US = DOUBT_AFTER_US + PROBE_EVERY_US;
    private static final long IN_USE_US = 1_000_000;
    private static final long KNOWN_US = 60_000_000;
    private static final int RELAYS_A_ROUND = 2;

    /** A coordinator that answers late is short of time, and the probes of hundreds of gateways would take the rest. */
    private static final int TRIPS_EXCUSED = 8;

    static final long MOST_EXCUSED_US = 3_000_000;

    private static final byte BEAT = 0;
    private static final byte PROBE = 1;
    private static final byte RETURN = 2;

    private final Transport wire;
    private final Loop loop;
    private final int life;
    private final String self;
    private final boolean coordinator;
    private final Map<String, MeshRoute> links = new ConcurrentHashMap<>();
    private final Map<String, MeshRoute> coordinators = new ConcurrentSkipListMap<>();
    private final Deafness deafness = new Deafness();
    private final LinkMonitor linkMonitor = new LinkMonitor(deafness);
    private volatile Predicate<String> isMeasured = node -> true;
    private final AtomicBoolean ticking = new AtomicBoolean(true);
    private int relayTurn;

    private Mesh(Transport wire, Loop loop, int life) {
        this.wire = wire;
        this.loop = loop;
        this.life = life;
        self = wire.self();
        coordinator = Transport.isCoordinator(self);
        relayTurn = life;
    }

    /**
     * Every node of a cluster must send through one.
     *
     * @param loop on a coordinator, one that no long task holds up
     * @param life must differ at each start
     */
    public static Mesh over(Transport wire, Loop loop, int life) {
        Mesh mesh = new Mesh(wire, loop, life);
        wire.listen(MAILBOX, loop, (from, bytes) -> mesh.receive(from, bytes, mesh::signalled));
        if (mesh.coordinator) {
            Relay.serve(wire, loop);
        }
        loop.execute(mesh::tick);
        return mesh;
    }

    /** What was sent, from the bytes that one node's mesh passes to another's. */
    public static byte[] unstamped(byte[] stamped) {
        return Arrays.copyOf(
                stamped, Objects.requireNonNull(Stamp.read(stamped)).messageBytes());
    }

    @Override
    public String self() {
        return self;
    }

    @Override
    public void send(String node, String mailbox, byte[] message) {
        if (node.equals(self)) {
            wire.send(node, mailbox, message);
            return;
        }
        long nowUs = loop.nowUs();
        MeshRoute link = link(node);
        link.use(nowUs);
        MeshRoute.Stamped stamped = link.stamp(message, life, nowUs);
        send(stamped.relay(), node, mailbox, stamped.bytes());
        if (!ticking.get() && ticking.compareAndSet(false, true)) {
            loop.execute(() -> loop.after(DOUBT_AFTER_US, this::tick));
        }
    }

    @Override
    public void listen(String mailbox, Loop receiversLoop, Receiver receiver) {
        Arrival strip =
                (link, relay, stamp, bytes) -> receiver.receive(link.node, Arrays.copyOf(bytes, stamp.messageBytes()));
        wire.listen(mailbox, receiversLoop, (from, bytes) -> {
            if (from.equals(self)) {
                receiver.receive(from, bytes);
            } else {
                receive(from, bytes, strip);
            }
        });
    }

    @Override
    public boolean isGone(String node) {
        MeshRoute link = links.get(node);
        return wire.isGone(node) && (link == null || link.relay() == null);
    }

    @Override
    public boolean isSilent(String node) {
        MeshRoute link = links.get(node);
        return link != null && isMeasured.test(node) && linkMonitor.isSilent(link, loop.nowUs());
    }

    @Override
    public boolean isRelayed(String node) {
        MeshRoute link = links.get(node);
        return link != null && link.relay() != null;
    }

    @Override
    public void bePatient(String node, long forUs) {
        link(node).bePatientUntil(loop.nowUs() + forUs);
    }

    @Override
    public void measureOnly(Set<String> nodes) {
        isMeasured = Set.copyOf(nodes)::contains;
    }

    @Override
    public void admitFrom(Map<String, Integer> leastGenerations, Map<String, Long> issuedAfterS) {
        wire.admitFrom(leastGenerations, issuedAfterS);
    }

    @Override
    public Map<String, Instant> certificateExpiries() {
        return wire.certificateExpiries();
    }

    @Override
    public Map<String, Integer> renewalsSeen() {
        return wire.renewalsSeen();
    }

    @Override
    public Delays delays(String node) {
        return linkMonitor.delays(node);
    }

    private interface Arrival {
        void take(MeshRoute link, @Nullable String relay, Stamp stamp, byte[] bytes);
    }

    private void receive(String from, byte[] bytes, Arrival arrival) {
        Stamp stamp = Stamp.read(bytes);
        if (stamp == null) {
            return;
        }
        long nowUs = loop.nowUs();
        String origin = stamp.origin();
        if (origin != null && !isTrusted(from, nowUs)) {
            return;
        }
        MeshRoute link = link(origin == null ? from : origin);
        String relay = origin == null ? null : from;
        if (link.accept(stamp, relay, nowUs)) {
            arrival.take(link, relay, stamp, bytes);
        }
    }

    private boolean isTrusted(String relay, long nowUs) {
        MeshRoute link = links.get(relay);
        return link != null && link.toCoordinator && link.wasUsedSince(nowUs - KNOWN_US);
    }

    private void signalled(MeshRoute link, @Nullable String relay, Stamp stamp, byte[] bytes) {
        long nowUs = loop.nowUs();
        if (bytes[0] == PROBE) {
            probe(link, relay, RETURN, stamp.sentUs());
        } else if (bytes[0] == RETURN) {
            // Release 0.3.0 returns no time.
            long tookUs = stamp.sentUs() == 0 ? 0 : nowUs - stamp.sentUs();
            if (!coordinator && relay == null && tookUs >= PROBE_EVERY_US && tookUs < KNOWN_US) {
                link.probeReturnedLate(nowUs + Math.min(TRIPS_EXCUSED * tookUs, MOST_EXCUSED_US));
            } else {
                // A relay that is behind returns a probe long after its twin has shown that there is no need for it.
                boolean isStale = tookUs > 0 && link.isProvenSince(stamp.sentUs());
                link.probeReturned(relay, isLost(link, nowUs) && !isStale);
            }
            if (tookUs > 0) {
                link.prove(relay, stamp.sentUs());
            }
        } else if (bytes[0] == BEAT && link.toCoordinator && stamp.messageBytes() == 1 + Long.BYTES) {
            long roundTripUs = nowUs - stamp.echoUs() - ByteBuffer.wrap(bytes).getLong(1);
            if (roundTripUs >= 0 && roundTripUs < KNOWN_US && link.isUnbrokenSince(stamp.echoUs())) {
                linkMonitor.timed(link.node, roundTripUs);
            }
        }
    }

    private void tick() {
        long nowUs = loop.nowUs();
        long periodUs = coordinator ? BEAT_US : PROBE_EVERY_US;
        // A gateway ticks only while an answer is owed. Whatever is sent from here on starts that again.
        ticking.set(coordinator);
        boolean isOwed = false;
        List<MeshRoute> known = new ArrayList<>(coordinators.size());
        for (MeshRoute link : coordinators.values()) {
            if (link.wasUsedSince(nowUs - KNOWN_US)) {
                known.add(link);
            }
        }
        if (coordinator) {
            List<MeshRoute> measured = new ArrayList<>(known);
            measured.removeIf(link -> !isMeasured.test(link.node));
            measured.forEach(link -> beat(link, nowUs));
            linkMonitor.read(measured, nowUs);
        }
        for (MeshRoute link : known) {
            if (!link.wasUsedSince(nowUs - IN_USE_US)) {
                link.rest();
            } else if (link.relay() != null
                    || link.unansweredUs(nowUs)
                            >= DOUBT_AFTER_US + delays(link.node).answerUs()) {
                seek(link, known, nowUs);
            }
            isOwed |= link.unansweredUs(nowUs) >= 0 || link.relay() != null;
        }
        if (coordinator || (isOwed && ticking.compareAndSet(false, true))) {
            // A coordinator's other beats fall on round times too, and share this one's wake and packet.
            loop.after(periodUs - Math.floorMod(nowUs + (coordinator ? 0 : life), periodUs), this::tick);
        }
    }

    /** It says how long its echo has waited here, which is no part of the round trip. */
    private void beat(MeshRoute link, long nowUs) {
        MeshRoute.Stamped stamped = link.stampBeat(
                heldUs -> ByteBuffer.allocate(1 + Long.BYTES)
                        .put(BEAT)
                        .putLong(heldUs)
                        .array(),
                life,
                nowUs);
        send(stamped.relay(), link.node, MAILBOX, stamped.bytes());
    }

    private void seek(MeshRoute link, List<MeshRoute> known, long nowUs) {
        long backOffUs = coordinator ? 0 : Math.min((link.unansweredUs(nowUs) - LOST_AFTER_US) / 2, IN_USE_US);
        if (!link.beginProbes(
                Math.max(PROBE_EVERY_US / 2, backOffUs) + delays(link.node).roundTripUs(), nowUs)) {
            return;
        }
        probe(link, null, PROBE, nowUs);
        String present = link.relay();
        if (present != null) {
            probe(link, present, PROBE, nowUs);
        }
        if (isLost(link, nowUs)) {
            List<MeshRoute> others = known.stream()
                    .filter(other -> other != link && !other.node.equals(present))
                    .toList();
            for (int tried = 0; tried < Math.min(RELAYS_A_ROUND, others.size()); tried++) {
                probe(link, others.get(Math.floorMod(relayTurn++, others.size())).node, PROBE, nowUs);
            }
        }
    }

    private boolean isLost(MeshRoute link, long nowUs) {
        return link.unansweredUs(nowUs) >= LOST_AFTER_US + delays(link.node).answerUs();
    }

    private void probe(MeshRoute link, @Nullable String relay, byte kind, long probedUs) {
        send(relay, link.node, MAILBOX, Stamp.add(new byte[] {kind}, life, Stamp.PROBE, probedUs, 0));
    }

    private void send(@Nullable String relay, String node, String mailbox, byte[] stamped) {
        if (relay == null) {
            wire.send(node, mailbox, stamped);
        } else {
            Relay.ask(wire, relay, node, mailbox, stamped);
        }
    }

    private MeshRoute link(String node) {
        MeshRoute link = links.get(node);
        if (link == null) {
            link = links.computeIfAbsent(node, first -> new MeshRoute(first, deafness));
            if (link.toCoordinator) {
                coordinators.put(node, link);
            }
        }
        return link;
    }
}
