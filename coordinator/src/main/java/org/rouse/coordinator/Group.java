package org.rouse.coordinator;

import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.peers.Callee;
import org.rouse.coordinator.peers.Caller;
import org.rouse.coordinator.peers.GuardedTransport;
import org.rouse.coordinator.peers.Peers;
import org.rouse.coordinator.peers.ReplicatedService;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Lead;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.platform.Loop;
import org.rouse.replication.Member;
import org.rouse.replication.Replica;
import org.rouse.replication.ReplicaNode;

/**
 * What one node has of one group: always a way to call its leader, and a replica if the directory says so. Its methods
 * may be called from any thread, and do their work on the group's loop.
 *
 * <pre>
 * absent --the directory lists this node as a holder--> member --elected--> leader
 * leader: steers the voters to the wanted members, and the leadership to the first of them
 * member --no longer a holder--> absent, with its files deleted
 * </pre>
 *
 * A holder is dropped only after the group's leader has reported committed voters without it, so a replica that still counts is
 * never deleted.
 */
final class Group {
    private static final long STEER_US = 100_000;
    // A node that has only just come back may be about to fail again, and its code is not yet compiled.
    private static final long PROBATION_US = 10_000_000;

    private final String name;
    private final Loop loop;
    private final Node node;
    private final Supplier<ReplicatedService> services;
    private final Caller caller;
    private final Callee callee;
    private volatile Placement placement;
    private volatile @Nullable Lead lead;
    private volatile @Nullable Member member;
    private long directoryVersion;
    private Runnable onOverride = () -> {};
    private long unfitUntilUs;
    private Loop.Timer steering = () -> {};

    /** What the groups of one node share. */
    record Node(GuardedTransport transport, ReplicaNode replicas, Peers peers) {}

    Group(Placement placement, Loop loop, Node node, long firstCallId, Supplier<ReplicatedService> services) {
        this.name = placement.getGroup();
        this.placement = placement;
        this.loop = loop;
        this.node = node;
        this.services = services;
        caller = new Caller(name, loop, node.transport, firstCallId, this::waitingFor);
        callee = new Callee(name, loop, node.transport);
    }

    /** {@code onDisk} says that files of this group were there at start-up. */
    void place(Placement newer, long version, boolean onDisk) {
        placement = newer;
        loop.execute(() -> {
            directoryVersion = version;
            boolean holds = newer.getHoldersList().contains(self());
            if (member == null && (holds || onDisk)) {
                open(newer);
            }
            Member held = member;
            if (held != null && !holds) {
                member = null;
                held.remove();
            }
        });
    }

    void call(Question question, long limitUs, Consumer<Result> answer) {
        loop.execute(() -> caller.call(question, limitUs, answer));
    }

    void heardLeader(String leader, long term) {
        loop.execute(() -> caller.heardLeader(leader, term));
    }

    /** Tells {@code forced} whether this member was waiting, and now goes on alone. */
    void forceRecovery(Consumer<Boolean> forced) {
        loop.execute(() -> {
            Member held = member;
            boolean waited = held != null && held.forceRecovery();
            if (waited) {
                onOverride.run();
            }
            forced.accept(waited);
        });
    }

    String name() {
        return name;
    }

    Placement placement() {
        return placement;
    }

    @Nullable
    String leader() {
        return caller.leader();
    }

    /** Null unless this node leads. */
    @Nullable
    Lead lead() {
        return lead;
    }

    /** Whether this node votes in the group, or is not meant to. */
    boolean hasRejoined() {
        Member held = member;
        return held == null
                ? !placement.getHoldersList().contains(self())
                : switch (held.status().role()) {
                    case FOLLOWER, CANDIDATE, LEADER -> true;
                    case REJOINING, LEARNER, STOPPED -> false;
                };
    }

    private String self() {
        return node.transport.self();
    }

    private String waitingFor() {
        Member held = member;
        return held == null ? "" : held.status().waitingFor();
    }

    private void open(Placement place) {
        ReplicatedService service = services.get();
        boolean founder = place.getFoundersList().contains(self())
                && !place.getDepartedList().contains(self());
        List<String> others =
                place.getHoldersList().stream().filter(n -> !n.equals(self())).toList();
        Member opened = founder
                ? node.replicas.start(name, place.getFoundersList(), loop, new Watched(service))
                : node.replicas.join(name, others, loop, new Watched(service));
        service.attach(opened);
        onOverride = service::overridden;
        member = opened;
    }

    private void steer(ReplicatedService service, long term) {
        Member held = member;
        if (held == null) {
            return;
        }
        List<String> wanted = placement.getWantedList();
        // Even when the voters are as wanted: the member may still be carrying out an earlier wish.
        held.changeMembers(wanted);
        boolean settled = !held.isChangingMembers()
                && held.members().size() == wanted.size()
                && held.members().containsAll(wanted);
        lead = Lead.newBuilder()
                .setGroup(name)
                .setTerm(term)
                .setSettledIn(settled && held.status().ready().containsAll(others(wanted)) ? directoryVersion : 0)
                .build();
        steering = loop.after(STEER_US, () -> steer(service, term));
        String successor = successor(held, wanted);
        if (successor != null && service.drain()) {
            held.transferLeadership(successor);
        }
    }

    private @Nullable String successor(Member held, List<String> wanted) {
        List<String> fit = others(held.status().ready()).stream()
                .filter(held.members()::contains)
                .filter(this::isStaying)
                .toList();
        List<String> quick = fit.stream().filter(n -> !isSlow(n)).toList();
        String preferred = wanted.get(0);
        if (!quick.contains(preferred)) {
            unfitUntilUs = loop.nowUs() + PROBATION_US;
        }
        Heartbeat own = node.peers.heartbeat(self());
        if (own != null && (own.getStopping() || own.getSlow())) {
            List<String> heirs = quick.isEmpty() && own.getStopping() ? fit : quick;
            // Each group starts from another member, so that one node does not inherit everything.
            return heirs.stream()
                    .min(Comparator.comparing((String n) -> !n.equals(preferred))
                            .thenComparing(n -> Math.floorMod(fit.indexOf(n) + name.hashCode(), fit.size())))
                    .orElse(null);
        }
        return loop.nowUs() >= unfitUntilUs ? preferred : null;
    }

    private boolean isStaying(String peer) {
        Heartbeat beat = node.peers.heartbeat(peer);
        return beat != null && !beat.getStopping();
    }

    private boolean isSlow(String peer) {
        Heartbeat beat = node.peers.heartbeat(peer);
        return beat != null && beat.getSlow();
    }

    private List<String> others(List<String> nodes) {
        return nodes.stream().filter(n -> !n.equals(self())).toList();
    }

    /** Passes everything on, and notices when the leadership begins and ends. */
    private final class Watched implements Replica.Machine {
        private final ReplicatedService service;

        Watched(ReplicatedService service) {
            this.service = service;
        }

        @Override
        public void apply(long index, long term, byte[] entry) {
            service.apply(index, term, entry);
        }

        @Override
        public Supplier<List<byte[]>> snapshot() {
            return service.snapshot();
        }

        @Override
        public void restore(List<byte[]> snapshot) {
            service.restore(snapshot);
        }

        @Override
        public void startedLeading(long term) {
            service.startedLeading(term);
            callee.startServing(service);
            unfitUntilUs = loop.nowUs() + PROBATION_US;
            steer(service, term);
            node.peers.announce();
        }

        @Override
        public void stoppedLeading() {
            steering.cancel();
            lead = null;
            // First, so that the "unavailable" of each open request is not passed on: its caller asks the next leader.
            callee.stopServing();
            service.stoppedLeading();
        }
    }
}
