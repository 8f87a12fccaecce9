package org.rouse.replication;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.replication.proto.Append;
import org.rouse.replication.proto.Envelope;
import org.rouse.replication.proto.Members;
import org.rouse.replication.proto.Position;
import org.rouse.replication.proto.Progress;
import org.rouse.replication.proto.SnapshotHeader;
import org.rouse.replication.store.GroupStore;
import org.rouse.replication.store.SharedFile;
import org.rouse.replication.store.Snapshot;
import org.rouse.replication.store.StoredLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member for as long as it builds on one log: it passes each message to the role that it is for, and tells the
 * machine when it leads. When the log is replaced (by a leader's snapshot, or by an override) so is this.
 *
 * <p>The machine is told that leading has stopped before each entry is applied, if that is so, and at the end of each
 * step. So it hears that before anything of a later leader, even within one message.
 */
final class Roles {
    private static final Logger LOG = LoggerFactory.getLogger(Roles.class);

    private final MemberContext memberContext;
    private final MemberIncarnation boot;
    private final ReplayingMachine machine;
    private final GroupStore store;
    private final Applier applier;
    private final Raft raft;
    private final MemberSender outbox;
    private final Election election;

    private final Consumer<StoredLog> replace;
    private @Nullable RaftLeader leader;
    private @Nullable Follower follower;
    private boolean serving;
    private boolean closed;

    Roles(
            MemberContext memberContext,
            MemberIncarnation boot,
            ReplayingMachine machine,
            GroupStore store,
            StoredLog stored,
            Consumer<StoredLog> replace) {

        this.memberContext = memberContext;
        this.boot = boot;
        this.machine = machine;
        this.store = store;
        this.replace = replace;
        applier = new Applier(memberContext, machine, store, boot);
        raft = new Raft(memberContext, store, stored, this::apply);
        outbox = new MemberSender(memberContext, boot, raft);
        election = new Election(outbox, store, this::won);
    }

    void resume(long commitIndex) {
        Snapshot snapshot = raft.snapshot();
        if (snapshot != null) {
            applier.restore(raft, snapshot);
        } else if (raft.lastIndex() == 0) {
            machine.startsEmpty();
        }
        raft.resume(commitIndex);
    }

    private void noteReceipt(Append append) {
        if (append.getEntriesCount() > 0 && boot.hasRejoined()) {
            Position last = raft.last();
            if (last.getTerm() == raft.term()) {
                raft.receipts().note(last);
            }
        }
    }

    /** Goes on following the leader whose snapshot this log starts from. */
    void installedFrom(String node) {
        raft.heardLeader(node);
        follower(node, raft.term()).agreesUpTo(raft.commitIndex());
    }

    Raft raft() {
        return raft;
    }

    Collection<SharedFile> filesInTransit() {
        return leader != null ? leader.filesInTransit() : follower != null ? follower.filesInTransit() : List.of();
    }

    long fence() {
        return applier.fence();
    }

    /** Null unless the machine has been told that it leads. */
    @Nullable
    RaftLeader serving() {
        return serving ? leader : null;
    }

    void receive(String from, Envelope message) {
        if (closed) {
            return;
        }
        reviewRest(true);
        if (leader != null) {
            leader.heardStir(from);
        }
        boot.heardOfFounding(message.getFoundingBootsList());
        int term = message.getTerm();
        // This covers a refused trial, whose term MicroRaft ignores: the group might then never elect anyone.
        if (term > raft.term() && !message.hasVoteAsk()) {
            raft.follow(term);
            checkOffice();
        }
        boolean current = term == raft.term();
        switch (message.getKindCase()) {
            case VOTE_ASK -> election.asked(from, message);
            case VOTE_ANSWER -> election.answered(from, message);
            case REMINDER -> election.heardOfLog(from, message.getReminder());

            case BUSY -> {}
            case APPEND -> {
                if (current) {
                    raft.clockBounds().hear(term, message.getAppend());
                    raft.receipts().noteAges(message.getAppend());
                    follower(from, term).append(message.getAppend());
                    noteReceipt(message.getAppend());
                } else {
                    outbox.send(from, Envelope.newBuilder().setProgress(Progress.getDefaultInstance()));
                }
            }
            case PIECE -> {
                if (current) {
                    raft.receipts().noteAge(message.getPiece());
                    follower(from, term).piece(message.getPiece());
                }
            }
            case PROGRESS -> {
                if (current && leader != null) {
                    leader.heard(from, message);
                }
            }
            case TAKE_OVER -> {
                if (current && from.equals(raft.leader())) {
                    election.takeOver(message.getTakeOver());
                }
            }
            case KIND_NOT_SET -> throw new IllegalStateException("an empty message got past the inbox");
        }
    }

    void tick(boolean stalled) {
        boot.rejoinIfAFounder(memberContext);
        reviewRest(false);
        if (leader != null) {
            election.leaderIsAlive();
            leader.tick();
        } else if (!stalled && !closed && !isResting()) {
            if (follower != null) {
                follower.tick();
            }
            election.tick();
        }
        memberContext.failureDetector().works(memberContext.group());
    }

    /** Whether nothing can happen without a message, a call or the {@link FailureDetector}'s news. */
    boolean isResting() {
        return leader != null ? leader.isResting() : follower != null && follower.isResting();
    }

    /** Ticks begin again. */
    void wake() {
        if (leader != null) {
            leader.wake();
        }
    }

    /** The other nodes that this member depends on. */
    List<String> others() {
        List<String> others = new ArrayList<>(raft.voters());
        others.addAll(raft.members().getLearnersList());
        String followed = raft.leader();
        if (followed != null && !others.contains(followed)) {
            others.add(followed);
        }
        others.remove(memberContext.self());
        return others;
    }

    private void reviewRest(boolean disturbed) {
        if (follower != null && follower.isResting()) {
            election.leaderWasAlive(follower.reviewRest(disturbed));
        }
    }

    long electionDueUs() {
        return election.dueUs();
    }

    void endStep() {
        checkOffice();
        serveIfDue(raft.commitIndex());
        if (leader != null) {
            leader.send();
        } else if (follower != null) {
            follower.send();
        }
        if (store.hasChanges()) {
            store.flush(raft.standing());
        }
    }

    /** Takes the whole log as committed, and returns the state with this member as its only voter. */
    Snapshot seize(int term) {
        raft.follow(raft.term());
        raft.commit(raft.lastIndex());
        store.flush(raft.standing());
        close();
        long index = raft.lastIndex() + 1;
        applier.override();
        return applier.snapshot(SnapshotHeader.newBuilder()
                        .setLast(MicroRaftModels.position(index, term))
                        .setMembers(Members.newBuilder().addVoters(memberContext.self()))
                        .setMembersIndex(index))
                .get();
    }

    boolean isClosed() {
        return closed;
    }

    /** Whatever still waits for the disk finds that it is no longer wanted. */
    void close() {
        closed = true;
        applier.close();
        follower = null;
        election.leaderIsAlive();
        raft.follow(raft.term());
        checkOffice();
    }

    MemberStatus status() {
        List<String> voters = List.copyOf(raft.voters());
        String waitingFor = "";
        if (raft.leader() == null) {
            waitingFor = election.obstacle();
        } else if (!boot.hasRejoined() || (leader != null && !serving)) {
            waitingFor = "catching up, until the other members have committed its record";
        } else if (machine.isBehind()) {
            waitingFor = "replaying its log";
        }
        List<String> ready = serving && leader != null ? List.copyOf(leader.ready()) : List.of();
        return new MemberStatus(
                role(),
                raft.term(),
                raft.leader(),
                voters,
                ready,
                raft.commitIndex(),
                raft.lastIndex(),
                raft.last().getTerm(),
                waitingFor);
    }

    private MemberStatus.Role role() {
        if (serving) {
            return MemberStatus.Role.LEADER;
        } else if (!boot.hasRejoined() || machine.isBehind()) {
            return MemberStatus.Role.REJOINING;
        } else if (!raft.voters().contains(memberContext.self())) {
            return MemberStatus.Role.LEARNER;
        }
        return leader != null || raft.isCandidate() ? MemberStatus.Role.CANDIDATE : MemberStatus.Role.FOLLOWER;
    }

    private Follower follower(String node, int term) {
        election.leaderIsAlive();
        if (follower == null || follower.term() != term) {
            follower = new Follower(node, term, outbox, store, (snapshot, file) -> install(node, snapshot, file));
        }
        return follower;
    }

    private void install(String from, Snapshot snapshot, long file) {
        if (closed) {
            store.discard(file);
            return;
        }
        LOG.info(
                "{}: {} takes the snapshot at {} from {}.",
                memberContext.group(),
                memberContext.self(),
                snapshot.index(),
                from);
        replace.accept(store.replace(raft.standing(), snapshot, file));
    }

    private void won(boolean recovering, @Nullable String heir) {
        LOG.info(
                "{}: {} leads term {}{}.",
                memberContext.group(),
                memberContext.self(),
                raft.term(),
                recovering ? ", having compared logs with members that had just started" : "");
        follower = null;
        leader = new RaftLeader(outbox, store, election.patience(), recovering);
        if (heir != null) {
            leader.keepFor(heir);
        }
        memberContext.failureDetector().works(memberContext.group());
    }

    private void apply(long index) {
        checkOffice();
        if (closed) {
            throw new IllegalStateException("the member was stopped while it was applying entries");
        }
        // The leader waits for a follower's sync, so the disk starts on an append's entries before earlier ones are
        // applied.
        if (follower != null && store.hasChanges()) {
            store.flush(raft.standing());
        }
        boolean admitsAMember = raft.entry(index).hasRejoined();
        applier.apply(raft, index);
        if (serving && admitsAMember) {
            machine.followersChanged();
        }
        serveIfDue(index);
    }

    private void serveIfDue(long appliedIndex) {
        if (leader != null && !serving && appliedIndex >= leader.openingIndex() && !leader.awaitsHeir()) {
            serving = true;
            machine.startedLeading(leader.term());
        }
    }

    private void checkOffice() {
        if (leader != null && !leader.isInOffice()) {
            leader = null;
            if (serving) {
                serving = false;
                machine.stoppedLeading();
            }
        }
    }
}
