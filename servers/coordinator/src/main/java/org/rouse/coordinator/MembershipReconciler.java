package org.rouse.coordinator;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.peers.NodeHeartbeats;
import org.rouse.coordinator.peers.ReplicatedService;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Lead;
import org.rouse.coordinator.proto.Placement;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.replication.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * For one term in which this node leads a group: steers the voters to the wanted members, and the leadership to the first
 * of them that is fit. In the middle of an upgrade a newer release comes first, since a leader runs its own release's code, bugs
 * included. It runs on the group's loop.
 *
 * <p>A holder is dropped only after a leader has reported that the voters are committed without it. That leader first
 * logs its directory's version as a fence, and no leader with an older directory changes the members. So a replica that
 * counts, or may yet be made to, is never deleted.
 */
final class MembershipReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipReconciler.class);
    private static final long STEER_US = 100_000;
    private static final long LOAD_OVER_US = 5_000_000;
    // A node that has only just come back may be about to fail again, and its code is not yet compiled.
    private static final long PROBATION_US = 10_000_000;

    /** A node's groups go back to it a little apart, since each take-over is a burst of work. */
    private static final long RETURN_APART_US = 900_000;

    private static final int RETURN_TURNS = 4;

    /** A voter that has not answered a new leader by then is reported as missing. */
    private static final long COUNTING_US = 400_000;

    private final Group group;
    private final Loop loop;
    private final NodeHeartbeats peers;
    private final Transport transport;
    private final String self;
    private final Member member;
    private final ReplicatedService service;
    private final long term;
    private final long begunUs;
    private volatile @Nullable Lead lead;
    private long unfitUntilUs;
    private String awaited = "";
    private long load;
    private long countedUs;
    private long countedBytes;
    private Loop.Timer timer = () -> {};
    private Pace pace = Pace.STEERING;

    private enum Pace {
        /** Something is not as wanted. */
        STEERING,
        /** Only the load has yet to be reported. */
        COUNTING_LOAD,
        RESTING,
        STOPPED
    }

    MembershipReconciler(Group group, Loop loop, Group.Node node, Member member, ReplicatedService service, long term) {
        this.group = group;
        this.loop = loop;
        this.member = member;
        this.service = service;
        this.term = term;
        peers = node.peers();
        transport = node.transport();
        self = transport.self();
        begunUs = loop.nowUs();
        countedUs = begunUs;
        countedBytes = group.appliedBytes();
        unfitUntilUs = loop.nowUs() + PROBATION_US;
    }

    /** Any thread may ask. */
    @Nullable
    Lead lead() {
        return lead;
    }

    /** Repeats itself until all is as wanted. */
    void steer() {
        Placement placement = group.placement();
        List<String> ready = member.status().ready().stream()
                .filter(member.members()::contains)
                .toList();
        boolean counting = ready.size() < member.members().size() && loop.nowUs() - begunUs < COUNTING_US;
        Lead before = lead;
        lead = Lead.newBuilder()
                .setGroup(group.name())
                .setTerm(term)
                .setLoad(load())
                .addAllVoters(member.members())
                .addAllReady(ready)
                .setCounting(counting)
                .setSettledIn(steerMembers(placement) ? group.directoryVersion() : 0)
                .build();
        if (before != null && before.getCounting() && !counting) {
            peers.announce();
        }
        boolean wasHung = service.isHung();
        service.probe();
        if (service.isHung() && !wasHung) {
            LOG.error(
                    "{}: the leader's thread on {} hangs. Take a thread dump for a report, and restart this node.",
                    group.name(),
                    self);
            peers.announce();
        }
        String successor = successor(placement.getWanted(0));
        if (successor != null && says(self, Heartbeat::getSlow) && says(self, Heartbeat::getLagging)) {
            member.abdicate(successor);
        } else if (successor != null && (service.isHung() || service.drain())) {
            member.transferLeadership(successor);
        }
        boolean isSettled = !counting
                && awaited.isEmpty()
                && says(self, beat -> !beat.getSlow() && !mustLeave(beat))
                && !service.needsProbes()
                && placement.getHoldersCount() == placement.getWantedCount()
                && Set.copyOf(member.members()).equals(Set.copyOf(placement.getWantedList()));
        go(
                !isSettled
                        ? Pace.STEERING
                        : load > 0 || group.appliedBytes() > countedBytes ? Pace.COUNTING_LOAD : Pace.RESTING);
    }

    /** The placement, the followers or a node's fitness has changed. */
    void nudge() {
        if (pace == Pace.COUNTING_LOAD || pace == Pace.RESTING) {
            steer();
        }
    }

    void applied() {
        if (pace == Pace.RESTING) {
            countedUs = loop.nowUs();
            go(Pace.COUNTING_LOAD);
        }
    }

    void stop() {
        go(Pace.STOPPED);
    }

    private void go(Pace next) {
        pace = next;
        timer.cancel();
        if (next == Pace.STEERING || next == Pace.COUNTING_LOAD) {
            timer = loop.after(next == Pace.STEERING ? STEER_US : LOAD_OVER_US, this::steer);
        }
    }

    private long load() {
        long spanUs = loop.nowUs() - countedUs;
        if (spanUs >= LOAD_OVER_US) {
            load = (group.appliedBytes() - countedBytes) * 1_000_000 / spanUs;
            countedUs += spanUs;
            countedBytes = group.appliedBytes();
        }
        return load;
    }

    /** True if a move is over for good. */
    private boolean steerMembers(Placement placement) {
        long version = group.directoryVersion();
        if (version < member.fence()) {
            return false;
        }
        List<String> wanted = placement.getWantedList();
        if (member.members().size() == 1 && !group.mayGrowTo(wanted)) {
            return false;
        }
        // Even when the voters are as wanted: the member may still be carrying out an earlier wish.
        member.changeMembers(wanted);
        if (placement.getHoldersCount() > wanted.size()) {
            member.raiseFence(version);
        }
        return member.fence() == version
                && !member.isChangingMembers()
                && member.members().size() == wanted.size()
                && member.members().containsAll(wanted)
                && member.status().ready().containsAll(others(wanted))
                && (placement.getHoldersCount() == wanted.size()
                        || wanted.stream().allMatch(this::hasHistory));
    }

    /** The history is in no log, so a former member keeps its copy until the new ones have theirs. */
    private boolean hasHistory(String node) {
        return says(
                node,
                beat -> beat.getDirectoryVersion() >= group.holderSince(node)
                        && !beat.getCopyingList().contains(group.name()));
    }

    private @Nullable String successor(String preferred) {
        List<String> fit = others(member.status().ready()).stream()
                .filter(member.members()::contains)
                .filter(peer -> says(peer, beat -> !mustLeave(beat)))
                .toList();
        List<String> quick =
                fit.stream().filter(peer -> !says(peer, Heartbeat::getSlow)).toList();
        // Each group starts from another member, so that one node does not inherit everything.
        Comparator<String> bestFirst = Comparator.comparing((String heir) -> -peers.newestVersion(heir))
                .thenComparing(heir -> !heir.equals(preferred))
                .thenComparing(
                        heir -> Math.floorMod(fit.indexOf(heir) + group.name().hashCode(), fit.size()));
        int own = peers.newestVersion(self);
        String better = quick.stream()
                .min(bestFirst)
                .filter(heir ->
                        peers.newestVersion(heir) > own || (peers.newestVersion(heir) == own && heir.equals(preferred)))
                .orElse("");
        if (better.isEmpty() || !awaited.equals(better)) {
            unfitUntilUs = loop.nowUs() + PROBATION_US;
        }
        awaited = better;
        boolean leaving = says(self, this::mustLeave);
        if (leaving || says(self, Heartbeat::getSlow)) {
            return (quick.isEmpty() && leaving ? fit : quick)
                    .stream().min(bestFirst).orElse(null);
        }
        // Such a move is never urgent, and on a bad link it would leave the group without a leader for seconds.
        return loop.nowUs() >= unfitUntilUs + Math.floorMod(group.name().hashCode(), RETURN_TURNS) * RETURN_APART_US
                        && transport.delays(better).isSteady()
                        && !says(better, Heartbeat::getLagging)
                ? better
                : null;
    }

    private boolean mustLeave(Heartbeat beat) {
        return beat.getStopping() || beat.getHungList().contains(group.name());
    }

    /** False of a node that is down. */
    private boolean says(String node, Predicate<Heartbeat> claim) {
        Heartbeat beat = peers.heartbeat(node);
        return beat != null && claim.test(beat);
    }

    private List<String> others(List<String> nodes) {
        return nodes.stream().filter(node -> !node.equals(self)).toList();
    }
}
