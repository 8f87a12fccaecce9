package org.rouse.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.peers.DiskPast;
import org.rouse.coordinator.peers.GuardedTransport;
import org.rouse.coordinator.peers.LeaderCaller;
import org.rouse.coordinator.peers.LeaderEndpoint;
import org.rouse.coordinator.peers.NodeHeartbeats;
import org.rouse.coordinator.peers.ReplicatedService;
import org.rouse.coordinator.peers.Testimony;
import org.rouse.coordinator.peers.WorkReports;
import org.rouse.coordinator.proto.Lead;
import org.rouse.coordinator.proto.Leaderless;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.WorkMark;
import org.rouse.platform.Loop;
import org.rouse.replication.MachineImage;
import org.rouse.replication.Member;
import org.rouse.replication.MemberStatus;
import org.rouse.replication.Replica;
import org.rouse.replication.ReplicaNode;
import org.rouse.shard.recovery.RecoveryOrder;

/**
 * What one node has of one group: always a way to call its leader, and a replica if the directory says so. Its methods
 * may be called from any thread, and do their work on the group's loop.
 *
 * <pre>
 * absent --the directory lists this node as a holder--> member --elected--> leader
 * member --no longer a holder--> absent, with its files deleted
 * </pre>
 *
 * {@link MembershipReconciler} says why a replica that still counts is never deleted.
 */
final class Group {
    private final String name;
    private final Loop loop;
    private final Node node;
    private final Supplier<ReplicatedService> services;
    private final LeaderCaller caller;
    private final LeaderEndpoint leaderEndpoint;
    private volatile Placement placement;
    private volatile @Nullable MembershipReconciler membershipReconciler;
    private volatile @Nullable ReplicatedService service;
    private volatile @Nullable Member member;
    private final Map<String, Long> holdersSince = new HashMap<>();
    /** Those that the member was started with. They count only while its log is empty. */
    private List<String> founders = List.of();

    private long directoryVersion;
    private long forcedInVersion = -1;
    private long appliedBytes;
    private final long nonce;
    private volatile LoneLog loneLog;

    /** What the groups of one node share. {@code listed} are the coordinators that it was told of at its start. */
    record Node(
            GuardedTransport transport,
            ReplicaNode replicas,
            NodeHeartbeats peers,
            SiteReach reach,
            Testimony testimony,
            DiskPast past,
            WorkReports work,
            Consumer<WorkMark> reporter,
            BooleanSupplier hasWitnesses,
            List<String> listed,
            ListedPlaces places,
            boolean listsTheFirst) {}

    Group(Placement placement, Loop loop, Node node, long firstCallId, Supplier<ReplicatedService> services) {
        this.name = placement.getGroup();
        this.placement = placement;
        this.loop = loop;
        this.node = node;
        this.services = services;
        nonce = firstCallId;
        loneLog = new LoneLog(name, nonce, loop, node);
        leaderEndpoint = new LeaderEndpoint(name, loop, node.transport);
        caller = new LeaderCaller(name, loop, node.transport, leaderEndpoint, firstCallId, this::waitingFor);
    }

    /** {@code onDisk} says that files of this group were there at start-up. */
    void place(Placement newer, long version, boolean onDisk) {
        placement = newer;
        loop.execute(() -> {
            directoryVersion = version;
            holdersSince.keySet().retainAll(newer.getHoldersList());
            newer.getHoldersList().forEach(holder -> holdersSince.putIfAbsent(holder, version));
            boolean holds = newer.getHoldersList().contains(self());
            if (member != null
                    && holds
                    && member.status().lastIndex() == 0
                    && !newer.getFoundersList().equals(founders)) {
                member.stop();
                member = null;
            }
            if (member == null && (holds || onDisk)) {
                open(newer);
            }
            Member held = member;
            if (held != null && !holds) {
                requireNonNull(service).removed();
                member = null;
                service = null;
                held.remove();
                loneLog.end();
            }
            steerSoon();
        });
    }

    void call(Question question, long limitUs, Consumer<Result> answer) {
        String known = leader();
        if (known == null || node.peers.heartbeat(known) == null) {
            node.peers.visit(placement.getHoldersList());
        }
        loop.execute(() -> {
            String apart = node.peers.whyApart();
            String hidden = node.reach.whyHidden(this);
            if (apart.isEmpty() && !hidden.isEmpty()) {
                // A stream asks again as soon as it is answered.
                loop.after(
                        question.getShard().hasWatch() ? limitUs : 0,
                        () -> answer.accept(LeaderCaller.unavailable(hidden)));
            } else if (apart.isEmpty()) {
                caller.call(question, limitUs, answer);
            } else {
                answer.accept(LeaderCaller.unavailable(apart));
            }
        });
    }

    void heardLeader(String leader, long term) {
        if (!caller.confirms(leader, term)) {
            loop.execute(() -> caller.heardLeader(leader, term));
        }
    }

    /** Something has changed that may call for other members or another leader. */
    void steerSoon() {
        MembershipReconciler leading = membershipReconciler;
        if (leading != null) {
            loop.execute(leading::nudge);
        }
    }

    /** Makes this member go on alone, unless it has a leader. */
    void forceRecovery() {
        loop.execute(() -> {
            Member held = member;
            if (held != null && held.forceRecovery()) {
                forcedInVersion = directoryVersion;
                loneLog.giveUpLostCommits(RecoveryOrder.FORCED_PAUSE);
            }
        });
    }

    /** A witness may be heard only after this member has begun to lead. */
    void resignIfRefuted() {
        loop.execute(() -> {
            Member held = member;
            if (held != null
                    && held.members().size() == 1
                    && (loneLog.leadsAgainstAWitness()
                            || !new GroupOutlook(this, node)
                                    .againstIgnoringAGateway(true)
                                    .isEmpty())) {
                held.resign(held.term());
            }
        });
    }

    /** Whether this node holds the group alone at a site, by a disk for which nobody has vouched since its start. */
    boolean lacksAWitness() {
        return isAloneAtASite() && !hasRejoined() && !node.testimony.vouchesFor(name);
    }

    private boolean isAloneAtASite() {
        Placement place = placement;
        return !place.getSite().isEmpty() && place.getHoldersList().equals(List.of(self()));
    }

    /** Whether witnesses follow this member's log while it is the only voter. A move that has only begun changes nothing in that. */
    boolean hasWitnesses() {
        return !name.equals(Directories.CATALOG) && node.hasWitnesses.getAsBoolean();
    }

    LoneLog loneLog() {
        return loneLog;
    }

    /** Only on the loop. */
    boolean wasForced() {
        return forcedInVersion >= 0;
    }

    /** Whether this node has a replica, and that knows of no leader. */
    boolean isLeaderless() {
        Member held = member;
        return held != null && held.status().leader() == null;
    }

    /** It may follow a leader all the same, which a founder's hung disk keeps from serving. */
    boolean isHalfFounded() {
        return !placement.getFounded() && !hasRejoined() && logEnd().getLastIndex() > 0;
    }

    Leaderless logEnd() {
        Member held = member;
        Leaderless.Builder end = Leaderless.newBuilder().setGroup(name);
        if (held != null) {
            MemberStatus status = held.status();
            end.setLastTerm(status.lastTerm())
                    .setLastIndex(status.lastIndex())
                    .addAllVoters(status.members())
                    .setRejoined(hasRejoined());
        }
        return end.build();
    }

    /** Whether this node should have the group's history, and may lack some of it. */
    boolean isCopying() {
        Member held = member;
        ReplicatedService its = service;
        if (held == null || its == null) {
            return placement.getHoldersList().contains(self());
        }
        return held.status().role() == MemberStatus.Role.REJOINING || its.isCopying();
    }

    /** Deletes some of what the replica can do without. */
    void giveUpSpace(boolean isKeptByOthers) {
        loop.execute(() -> {
            ReplicatedService held = service;
            if (held != null) {
                held.giveUpSpace(isKeptByOthers);
            }
        });
    }

    List<Alarm> conditions() {
        ReplicatedService held = service;
        return held == null ? List.of() : held.conditions();
    }

    long leaderTerm() {
        return caller.leaderTerm();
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
        MembershipReconciler leading = membershipReconciler;
        return leading == null ? null : leading.lead();
    }

    /** Whether this node could not serve if it led. */
    boolean isHung() {
        ReplicatedService held = service;
        return held != null && held.isHung();
    }

    /** Only on the loop. {@link #placement} may be newer for a moment, and is never older. */
    long directoryVersion() {
        return directoryVersion;
    }

    /** Only on the loop. A node with a directory of this version or a later one knows that it is a holder. */
    long holderSince(String holder) {
        return holdersSince.getOrDefault(holder, Long.MAX_VALUE);
    }

    /** Only on the loop. Whether a lone member may take these in. One that was forced has them on its own disk already. */
    boolean mayGrowTo(List<String> wanted) {
        long news = wanted.stream()
                .filter(holder -> !holder.equals(self()))
                .mapToLong(this::holderSince)
                .max()
                .orElse(forcedInVersion);
        return news <= forcedInVersion || new Witnesses(node, node.peers.census()).haveHeardOf(news);
    }

    /** Only on the loop. It measures the group's work, whichever node leads and however fast that is. */
    long appliedBytes() {
        return appliedBytes;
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
        ReplicatedService fresh = services.get();
        founders = place.getFoundersList();
        loneLog = new LoneLog(name, nonce ^ loop.wallUs(), loop, node);
        boolean founder = place.getFoundersList().contains(self())
                && !place.getDepartedList().contains(self());
        Member opened = founder
                ? node.replicas.start(
                        name, place.getFoundersList(), loop, new Watched(fresh), new GroupOutlook(this, node))
                : node.replicas.join(
                        name, place.getHoldersList(), loop, new Watched(fresh), new GroupOutlook(this, node));
        fresh.attach(opened);
        service = fresh;
        member = opened;
        LoneLog life = loneLog;
        // The member takes up the changes of voters in its log in a task of its own, which is queued by now.
        loop.execute(() -> life.opened(opened.status(), opened.members()));
    }

    /** Passes everything on, and notices when the leadership begins and ends. */
    private final class Watched implements Replica.Machine {
        private final ReplicatedService service;

        Watched(ReplicatedService service) {
            this.service = service;
        }

        @Override
        public void apply(long index, long term, byte[] entry) {
            appliedBytes += entry.length;
            Member held = member;
            if (held != null && hasWitnesses()) {
                loneLog.committed(term, index, held.members().equals(List.of(self())));
            }
            service.apply(index, term, entry);
            loneLog.applied(term, index, service.epoch());
            MembershipReconciler leading = membershipReconciler;
            if (leading != null) {
                leading.applied();
            }
        }

        @Override
        public void followersChanged() {
            service.followersChanged();
            steerSoon();
        }

        @Override
        public Supplier<MachineImage> snapshot() {
            return service.snapshot();
        }

        @Override
        public void restore(MachineImage snapshot) {
            service.restore(snapshot);
        }

        @Override
        public void overridden() {
            service.overridden();
        }

        @Override
        public void snapshotEndsAt(long index) {
            service.snapshotEndsAt(index);
        }

        @Override
        public void startsEmpty() {
            service.startsEmpty();
        }

        @Override
        public void startedLeading(long term) {
            Pause owed = loneLog.startedLeading(service.epoch());
            if (owed != null) {
                service.beginAnEpoch(owed);
            } else if (loneLog.leadsAgainstAWitness()) {
                resignIfRefuted();
            }
            service.startedLeading(term);
            leaderEndpoint.startServing(service);
            MembershipReconciler begun =
                    new MembershipReconciler(Group.this, loop, node, requireNonNull(member), service, term);
            membershipReconciler = begun;
            begun.steer();
            node.peers.announce();
        }

        @Override
        public void stoppedLeading() {
            requireNonNull(membershipReconciler).stop();
            membershipReconciler = null;
            loneLog.stoppedLeading();
            // First, so that the "unavailable" of each open request is not passed on: its caller asks the next leader.
            leaderEndpoint.stopServing();
            service.stoppedLeading();
        }
    }
}
