package org.rouse.replication;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.replication.proto.ClockBound;
import org.rouse.replication.proto.Envelope;
import org.rouse.replication.proto.Standing;
import org.rouse.replication.store.FatalErrorHandler;
import org.rouse.replication.store.GroupStore;
import org.rouse.replication.store.NodeLog;
import org.rouse.replication.store.Snapshot;
import org.rouse.replication.store.StoredLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a member on its loop. Each message, tick and sync is one step, which ends by sending and writing whatever it
 * produced. The host's calls only leave work for the next step, so the machine may make them while it applies. A step
 * that throws halts the node: its state can no longer be trusted, and the other members carry on.
 *
 * <p>A member at rest has no tick. Any step starts it again, and the {@link FailureDetector} makes one when a node of the group changes.
 */
final class GroupMember implements Member {
    private static final Logger LOG = LoggerFactory.getLogger(GroupMember.class);
    private static final long TICK_US = 50_000;
    private static final long STALL_US = 2 * TICK_US;
    private static final long COMPLAIN_US = 10_000_000;
    /** More terms than the members that an override leaves behind can have used. */
    private static final int OVERRIDE_TERMS = 1 << 20;

    private static final long DATED_FROM_US = 1_767_225_600_000_000L;
    private static final long US_A_DATED_TERM = 30_000_000;
    private static final int MOST_DATED_TERMS = 1 << 25;

    private final MemberContext memberContext;
    private final ReplayingMachine machine;
    private final FatalErrorHandler halt;
    private final Runnable onStop;
    private final GroupStore store;
    private final Inbox inbox;

    private MemberIncarnation boot;
    private Roles roles;
    private volatile MemberStatus status;
    private boolean inStep;
    private boolean stepQueued;
    private boolean stopped;
    private long tickedUs;
    private boolean stalled;
    private boolean resting;
    private Loop.Timer ticker = () -> {};
    private final Runnable alert;
    private List<String> watched = List.of();
    private MemberStatus ticked;
    private long complainAtUs;

    GroupMember(
            MemberContext memberContext,
            Machine machine,
            ReplayTurns turns,
            NodeLog log,
            FatalErrorHandler halt,
            Runnable onStop) {
        this.memberContext = memberContext;
        this.machine = new ReplayingMachine(memberContext.loop(), machine, turns, this::later);
        this.halt = halt;
        this.onStop = onStop;
        alert = () -> later(this::tick);
        inbox = new Inbox(memberContext.group());

        store = new GroupStore(
                memberContext.group(), log, this::later, memberContext::nowUs, () -> roles.filesInTransit());
        boot = new MemberIncarnation(memberContext);
        StoredLog stored = store.open();
        roles = newRoles(stored);
        status = roles.status();
        ticked = status;
        later(() -> {
            roles.resume(stored.standing().getCommitIndex());
            this.machine.diskIsRead(memberContext.hostKnowledge().isNeededAtOnce());
            memberContext
                    .transport()
                    .listen(
                            memberContext.mailbox(),
                            memberContext.loop(),
                            (from, bytes) -> step(() -> receive(from, bytes)));
            tickedUs = memberContext.nowUs();
            complainAtUs = tickedUs + COMPLAIN_US / 4;
            tickAfter(memberContext.random().nextLong(TICK_US));
        });
    }

    @Override
    public void propose(long term, byte[] entry) {
        RaftLeader leader = roles.serving();
        if (leader != null && leader.term() == term) {
            leader.propose(entry);
            if (!inStep && !stepQueued) {
                stepQueued = true;
                later(() -> stepQueued = false);
            }
        }
    }

    @Override
    public void hurry() {
        RaftLeader leader = roles.serving();
        if (leader != null) {
            leader.hurry();
        }
    }

    @Override
    public @Nullable String leader() {
        return roles.raft().leader();
    }

    @Override
    public boolean isUnderWay(long term) {
        return term == term() && leader() != null && boot.hasRejoined() && !machine.isBehind();
    }

    @Override
    public OptionalLong receivedByUs(long index, long term) {
        return roles.raft().receipts().madeByUs(index, term);
    }

    @Override
    public void keepsTime(long term, long aheadUs) {
        long nowUs = memberContext.nowUs();
        roles.raft()
                .clockBounds()
                .note(ClockBound.newBuilder()
                        .setTerm(Math.toIntExact(term))
                        .setAskedUs(nowUs)
                        .setMostUs(nowUs + aheadUs)
                        .build());
    }

    @Override
    public Optional<ClockReading> clockAtMost(long term) {
        return roles.raft().clockBounds().of(term);
    }

    @Override
    public boolean isClockMeasured(long term) {
        return roles.raft().clockBounds().areGivenIn(term);
    }

    @Override
    public OptionalLong snapshotMadeByUs() {
        Snapshot snapshot = roles.raft().snapshot();
        return snapshot == null || snapshot.header().getOverridden() || machine.isBehind()
                ? OptionalLong.empty()
                : roles.raft().receipts().snapshotMadeByUs(snapshot.header().getLast());
    }

    @Override
    public List<String> members() {
        return List.copyOf(roles.raft().voters());
    }

    @Override
    public boolean isChangingMembers() {
        return roles.raft().isChangingMembers();
    }

    @Override
    public long term() {
        return roles.raft().term();
    }

    @Override
    public MemberStatus status() {
        return status;
    }

    @Override
    public void transferLeadership(String node) {
        later(() -> {
            RaftLeader leader = roles.serving();
            if (leader != null) {
                leader.handOver(node, RaftLeader.Haste.ONCE_COMMITTED);
            }
        });
    }

    @Override
    public void resign(long term) {
        later(() -> {
            RaftLeader leader = roles.serving();
            if (leader != null && leader.term() == term) {
                leader.giveUp();
            }
        });
    }

    @Override
    public void abdicate(String node) {
        // A timer does not queue behind the messages that have piled up.
        memberContext
                .loop()
                .after(
                        0,
                        () -> step(() -> {
                            RaftLeader leader = roles.serving();
                            if (leader != null) {
                                leader.handOver(node, RaftLeader.Haste.AT_ONCE);
                            }
                        }));
    }

    @Override
    public void changeMembers(List<String> voters) {
        ReplicaNode.checkMembers(memberContext.group(), voters);
        RaftLeader leader = roles.serving();
        if (leader != null && leader.want(List.copyOf(voters))) {
            later(() -> {});
        }
    }

    @Override
    public long fence() {
        return roles.fence();
    }

    @Override
    public void raiseFence(long to) {
        RaftLeader leader = roles.serving();
        if (leader != null && to > fence()) {
            leader.raiseFence(to);
            later(() -> {});
        }
    }

    @Override
    public boolean forceRecovery() {
        if (roles.isClosed() || leader() != null) {
            return false;
        }
        later(() -> {
            if (!roles.isClosed()) {
                override();
            }
        });
        return true;
    }

    @Override
    public void stop() {
        end(false);
    }

    @Override
    public void remove() {
        end(true);
    }

    private void end(boolean remove) {
        if (inStep) {
            memberContext.loop().execute(() -> end(remove));
        } else if (!stopped) {
            stopped = true;
            memberContext.failureDetector().rests(memberContext.group());
            memberContext.failureDetector().watch(alert, memberContext.loop(), List.of());
            if (roles.raft().isLeader()) {
                memberContext.failureDetector().renewToken();
            }
            roles.close();
            machine.close();
            if (remove) {
                store.remove();
            }
            status = new MemberStatus(
                    MemberStatus.Role.STOPPED,
                    term(),
                    null,
                    members(),
                    List.of(),
                    status.appliedIndex(),
                    status.lastIndex(),
                    status.lastTerm(),
                    "stopped");
            onStop.run();
        }
    }

    private void later(Runnable work) {
        memberContext.loop().execute(() -> step(work));
    }

    private void step(Runnable work) {
        if (!stopped && !halt.isHalted()) {
            inStep = true;
            try {
                if (resting) {
                    wake();
                }
                work.run();
                roles.endStep();
                if ((roles.serving() != null) != (status.role() == MemberStatus.Role.LEADER)
                        || !Objects.equals(leader(), status.leader())) {
                    status = roles.status();
                }
            } catch (RuntimeException | Error failure) {
                LOG.error("{} failed on {}.", memberContext.group(), memberContext.self(), failure);
                halt.because("The group " + memberContext.group() + " cannot go on at " + memberContext.self() + ": "
                        + failure
                        + ". This node has stopped. Keep its folder and its log for a report, and start it again.");
            } finally {
                inStep = false;
            }
        }
        if (halt.isHalted()) {
            end(false);
        }
    }

    /** A late tick judges nobody, since their messages may be queued behind it; the next one does, late or not. */
    private void tick() {
        long nowUs = memberContext.nowUs();
        stalled = !stalled && nowUs - tickedUs > STALL_US;
        tickedUs = nowUs;
        roles.tick(stalled);
        status = roles.status();
        tellOfChanges();
        resting = roles.isResting();
        if (resting) {
            ticker.cancel();
            memberContext.failureDetector().rests(memberContext.group());
            return;
        }
        if (status.leader() != null) {
            complainAtUs = nowUs + COMPLAIN_US / 4;
        } else if (nowUs >= complainAtUs) {
            complainAtUs = nowUs + COMPLAIN_US;
            LOG.warn("{} at {}: {}.", memberContext.group(), memberContext.self(), status.waitingFor());
        }
        // Rounded up to ticks, two members whose ticks coincide would split the vote again and again.
        long untilElectionUs = roles.electionDueUs() - nowUs;
        tickAfter(untilElectionUs > 0 ? Math.min(TICK_US, untilElectionUs) : TICK_US);
    }

    private void tellOfChanges() {
        List<String> others = roles.others();
        if (!others.equals(watched)) {
            watched = others;
            memberContext.failureDetector().watch(alert, memberContext.loop(), others);
        }
        if (roles.serving() != null
                && !(status.ready().equals(ticked.ready()) && status.members().equals(ticked.members()))) {
            machine.followersChanged();
        }
        ticked = status;
    }

    private void wake() {
        resting = false;
        tickedUs = memberContext.nowUs();
        complainAtUs = tickedUs + COMPLAIN_US / 4;
        roles.wake();
        tickAfter(TICK_US);
    }

    /** A tick takes its turn behind the messages that wait, so the ticks of many groups cannot crowd those out. */
    private void tickAfter(long delayUs) {
        ticker.cancel();
        boolean hasSlack = delayUs == TICK_US
                && roles.electionDueUs() - memberContext.nowUs()
                        > memberContext.loop().longestPollUs(delayUs);
        ticker = hasSlack
                ? memberContext.loop().poll(delayUs, alert)
                : memberContext.loop().after(delayUs, alert);
    }

    private void receive(String from, byte[] bytes) {
        Envelope message = inbox.open(from, bytes, roles.raft().members());
        if (message == null || message.getEpoch() < roles.raft().epoch() || roles.isClosed()) {
            return;
        }
        if (message.getEpoch() > roles.raft().epoch()) {
            LOG.warn(
                    "{}: an operator has forced recovery, so {} drops its log.",
                    memberContext.group(),
                    memberContext.self());
            Standing standing = Standing.newBuilder()
                    .setEpoch(message.getEpoch())
                    .setTerm(message.getEpoch())
                    .build();
            boot = new MemberIncarnation(memberContext);
            restart(store.replace(standing, null, 0));
        }
        roles.receive(from, message);
    }

    /** The new epoch's log starts with a snapshot, so every other member's machine is restored, not added to. */
    private void override() {
        // The date tells two overrides apart that start from one term, and lets the later one win.
        long late = Math.max(
                0, Math.min(MOST_DATED_TERMS, (memberContext.loop().wallUs() - DATED_FROM_US) / US_A_DATED_TERM));
        int term = Math.addExact(roles.raft().term(), OVERRIDE_TERMS + (int) late);
        LOG.warn(
                "{}: forcing recovery from the log of {}, in term {}.",
                memberContext.group(),
                memberContext.self(),
                term);
        Snapshot snapshot = roles.seize(term);
        boot.forced();
        Standing standing = Standing.newBuilder().setEpoch(term).setTerm(term).build();
        store.save(snapshot, file -> restart(store.replace(standing, snapshot, file)));
    }

    private void installed(StoredLog stored) {
        String from = leader();
        restart(stored);
        if (from != null) {
            roles.installedFrom(from);
        }
    }

    private void restart(StoredLog stored) {
        roles.close();
        Receipts former = roles.raft().receipts();
        roles = newRoles(stored);
        roles.raft().receipts().inheritSnapshot(former);
        roles.resume(0);
    }

    private Roles newRoles(StoredLog stored) {
        return new Roles(memberContext, boot, machine, store, stored, this::installed);
    }
}
