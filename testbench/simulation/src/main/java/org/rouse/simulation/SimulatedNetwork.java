package org.rouse.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;
import org.rouse.scenario.Wan;
import org.rouse.simulation.play.WireConnection;

/** The campus's wired network. Messages between two nodes keep their order, and die with the connection. */
public final class SimulatedNetwork {
    public static final long USUAL_JITTER_US = 200;

    private static final long LEAST_LATENCY_US = 100;
    /** A killed process's memory is freed before its sockets close, and then its peers have to dial again. */
    private static final long NOTICE_DEATH_US = 50_000;

    /** One gigabit a second. */
    private static final int BYTES_PER_US = 125;

    private final VirtualClock clock;
    private final RandomGenerator random;
    private final Map<String, Endpoint> endpoints = new HashMap<>();
    private final Set<String> isolated = new HashSet<>();
    private final Set<Route> cut = new HashSet<>();
    private final Map<String, Long> delaysUs = new HashMap<>();
    private final Map<String, Long> inboundDelaysUs = new HashMap<>();
    private final Set<String> cutFromGateways = new HashSet<>();
    private final Set<String> linesDown = new HashSet<>();
    private final Wan wan;
    private long jitterUs = USUAL_JITTER_US;
    private double loss;
    private Meddler meddler = Meddler.NONE;
    private Wiretap wiretap = (from, to, mailbox, message) -> Meddler.UNTOUCHED;

    /** Does to single messages what a connection never does, but a relay or a stalled thread may. */
    public interface Meddler {
        List<Long> UNTOUCHED = List.of(0L);
        Meddler NONE = (from, mailbox) -> UNTOUCHED;

        /** How much later than usual each copy of the message arrives. */
        List<Long> delaysUs(String from, String mailbox);
    }

    /** A {@link Meddler} that goes by what each message says. */
    public interface Wiretap {
        List<Long> delaysUs(String from, String to, String mailbox, byte[] message);
    }

    SimulatedNetwork(VirtualClock clock, RandomGenerator random, Wan wan) {
        this.wan = wan;
        this.clock = clock;
        this.random = random;
    }

    /** From now on each message takes up to this much longer than the least, and this share of them is lost. */
    public void degrade(long newJitterUs, double newLoss) {
        jitterUs = newJitterUs;
        loss = newLoss;
    }

    public void meddle(Meddler from) {
        meddler = from;
    }

    public void tap(Wiretap with) {
        wiretap = with;
    }

    /** From now on all that the node sends takes this much longer. */
    public void delay(String node, long byUs) {
        delaysUs.put(node, byUs);
    }

    /** From now on all that is sent to the node takes this much longer. */
    public void delayTo(String node, long byUs) {
        inboundDelaysUs.put(node, byUs);
    }

    /** Loses, or stops losing, what one node sends to another. The other direction stays as it is. */
    public void cut(String from, String to, boolean begins) {
        set(cut, new Route(from, to), begins);
    }

    void isolate(String node, boolean begins) {
        set(isolated, node, begins);
    }

    void cutFromGateways(String coordinator, boolean begins) {
        set(cutFromGateways, coordinator, begins);
    }

    void cutLine(String line, boolean begins) {
        set(linesDown, line, begins);
    }

    boolean isIsolated(String node) {
        return isolated.contains(node);
    }

    /** In place of any earlier process of that name. */
    Transport connect(String node, SimulatedProcess process) {
        Endpoint endpoint = new Endpoint(node, process);
        endpoints.put(node, endpoint);
        return endpoint;
    }

    private static <T> void set(Set<T> members, T member, boolean present) {
        if (present) {
            members.add(member);
        } else {
            members.remove(member);
        }
    }

    private boolean carries(String from, String to) {
        if (!wan.joins(from, to, linesDown)) {
            return false;
        }
        return (isolated.isEmpty() && cut.isEmpty() && cutFromGateways.isEmpty())
                || from.equals(to)
                || !(shuns(from, to) || shuns(to, from) || cut.contains(new Route(from, to)));
    }

    private boolean shuns(String node, String other) {
        return isolated.contains(node) || (cutFromGateways.contains(node) && !Transport.isCoordinator(other));
    }

    private record Route(String from, String to) {}

    private final class Endpoint implements Transport {
        private final String name;
        private final SimulatedProcess process;
        private final Map<String, Receiver> mailboxes = new HashMap<>();
        private final Map<String, long[]> lastArrivalsUs = new HashMap<>();
        private final Map<String, WireConnection> connections = new HashMap<>();

        Endpoint(String name, SimulatedProcess process) {
            this.name = name;
            this.process = process;
        }

        @Override
        public String self() {
            return name;
        }

        @Override
        public void send(String node, String mailbox, byte[] message) {
            process.chargeMessage(message.length);
            Endpoint to = endpoints.get(node);
            if (process.isDead() || to == null || to.process.isDead() || !carries(name, node)) {
                return;
            }
            if (to != this && loss > 0 && random.nextDouble() < loss) {
                return;
            }
            long usualUs = to == this ? 0 : delayUs(node, message.length);
            for (long heldUs : wiretap.delaysUs(name, node, mailbox, message)) {
                for (long laterUs : meddler.delaysUs(name, mailbox)) {
                    clock.after(usualUs + heldUs + laterUs, () -> {
                        if (carries(name, node)) {
                            to.process.deliver(() -> to.receive(name, mailbox, message));
                        }
                    });
                }
            }
        }

        @Override
        public boolean isGone(String node) {
            Endpoint other = endpoints.get(node);
            return other != null
                    && other.process.isDeadFor(NOTICE_DEATH_US)
                    && carries(name, node)
                    && carries(node, name);
        }

        /** A simulated node has one loop, its process. */
        @Override
        public void listen(String mailbox, Loop loop, Receiver receiver) {
            mailboxes.put(mailbox, receiver);
        }

        private long delayUs(String node, int bytes) {
            long[] lastUs = lastArrivalsUs.computeIfAbsent(node, unused -> new long[1]);
            long aloneUs = overWireUs(node)
                    + LEAST_LATENCY_US
                    + random.nextLong(jitterUs + 1)
                    + delaysUs.getOrDefault(name, 0L)
                    + inboundDelaysUs.getOrDefault(node, 0L);
            lastUs[0] = Math.max(lastUs[0], aloneUs) + bytes / BYTES_PER_US;
            return lastUs[0] - clock.nowUs();
        }

        private long overWireUs(String node) {
            return connections
                    .computeIfAbsent(node, unused -> new WireConnection(wan.between(name, node)))
                    .arrivalUs(clock.nowUs(), random);
        }

        private void receive(String from, String mailbox, byte[] message) {
            process.chargeMessage(message.length);
            Receiver receiver = mailboxes.get(mailbox);
            if (receiver != null) {
                receiver.receive(from, message);
            }
        }
    }
}
