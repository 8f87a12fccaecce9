package org.rouse.replication;

import static org.rouse.replication.MicroRaftModels.FACTORY;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import io.microraft.report.RaftGroupMembers;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rouse.replication.proto.Append;
import org.rouse.replication.proto.Entry;
import org.rouse.replication.proto.Members;
import org.rouse.replication.proto.Position;
import org.rouse.replication.proto.SnapshotHeader;
import org.rouse.replication.proto.Standing;
import org.rouse.replication.proto.VoteAsk;
import org.rouse.replication.store.GroupStore;
import org.rouse.replication.store.Snapshot;
import org.rouse.replication.store.StoredLog;

/**
 * MicroRaft's node, as plain calls. It keeps the term, the role, the log and the members, decides whether to grant a
 * vote or accept an append, and applies what is committed. Timing, sending and counting are the callers', because its
 * own know nothing of rejoining or of a disk that syncs in the background.
 */
final class Raft {
    /** On the fast clock: a member that heard its leader in the last 300 ms helps nobody to depose it. */
    private static final int LOYAL_SECONDS = 3;

    private final String group;
    private final int epoch;
    private final MicroRaftAdapters.Calls calls = new MicroRaftAdapters.Calls();
    private final MicroRaftAdapters.Commits commits;
    private final MicroRaftAdapters.FastClock clock;
    private final RaftNodeImpl node;
    private final RaftState state;
    private final RaftLog log;
    private final Receipts receipts;
    private final ClockBounds clockBounds = new ClockBounds();
    private @Nullable Snapshot snapshot;
    private long firstIndex;
    private @Nullable RaftGroupMembers membersSeen;
    private Members members = Members.getDefaultInstance();

    Raft(MemberContext memberContext, GroupStore store, StoredLog stored, LongConsumer committed) {
        group = memberContext.group();
        receipts = new Receipts(memberContext::nowUs);
        epoch = stored.standing().getEpoch();
        snapshot = stored.snapshot();
        firstIndex = stored.firstIndex();
        clock = new MicroRaftAdapters.FastClock(memberContext.loop());
        commits = new MicroRaftAdapters.Commits(committed);
        // Its log is a ring that overwrites silently, and the disk's snapshot may be older than the last one taken.
        int spareEntries = 2 * memberContext.logSizes().maxUncommittedEntries()
                + 100
                + stored.entries().size();
        node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(group)
                .setRestoredState(MicroRaftModels.restored(memberContext.self(), memberContext.initial(), stored))
                .setConfig(RaftConfig.newBuilder()
                        .setLeaderHeartbeatPeriodSecs(1)
                        .setLeaderHeartbeatTimeoutSecs(LOYAL_SECONDS)
                        .setCommitCountToTakeSnapshot(memberContext.logSizes().snapshotEveryEntries())
                        .setMaxPendingLogEntryCount(spareEntries)
                        .setAppendEntriesRequestBatchSize(1)
                        .build())
                .setExecutor(calls)
                .setTransport(calls)
                .setStore(new MicroRaftAdapters.Store(store))
                .setStateMachine(commits)
                .setClock(clock)
                .setRandom(new Random(memberContext.random().nextLong()))
                .build();
        state = node.state();
        log = state.log();
        node.setStatus(RaftNodeStatus.ACTIVE);
    }

    /** Applies what was known to be committed, and takes up a change of members that was not. */
    void resume(long commitIndex) {
        commit(commitIndex);
        for (long index = commitIndex() + 1; index <= lastIndex(); index++) {
            takeUpMembers(index, entry(index));
        }
    }

    ClockBounds clockBounds() {
        return clockBounds;
    }

    Receipts receipts() {
        return receipts;
    }

    int epoch() {
        return epoch;
    }

    int term() {
        return state.term();
    }

    Standing standing() {
        RaftEndpoint votedFor = state.votedEndpoint();
        return Standing.newBuilder()
                .setEpoch(epoch)
                .setTerm(term())
                .setVotedFor(votedFor == null ? "" : MicroRaftModels.name(votedFor))
                .setCommitIndex(commitIndex())
                .build();
    }

    boolean isLeader() {
        return state.role() == RaftRole.LEADER;
    }

    boolean isCandidate() {
        return state.role() == RaftRole.CANDIDATE;
    }

    @Nullable
    String leader() {
        return state.leader() == null ? null : MicroRaftModels.name(state.leader());
    }

    /** As of the last entry, committed or not. */
    Members members() {
        if (membersSeen != state.effectiveGroupMembers()) {
            membersSeen = state.effectiveGroupMembers();
            members = MicroRaftModels.members(membersSeen);
        }
        return members;
    }

    List<String> voters() {
        return members().getVotersList();
    }

    boolean isChangingMembers() {
        return state.effectiveGroupMembers() != state.committedGroupMembers();
    }

    long firstIndex() {
        return firstIndex;
    }

    long lastIndex() {
        return log.lastLogOrSnapshotIndex();
    }

    long commitIndex() {
        return state.commitIndex();
    }

    Entry entry(long index) {
        return ((MicroRaftModels.Logged) log.getLogEntry(index)).entry();
    }

    /** Null for an index that is compacted away or yet to come. */
    @Nullable
    Position find(long index) {
        BaseLogEntry found =
                index == log.snapshotIndex() ? log.snapshotEntry() : index < 1 ? null : log.getLogEntry(index);
        return found == null ? null : MicroRaftModels.position(index, found.getTerm());
    }

    Position last() {
        return MicroRaftModels.position(lastIndex(), log.lastLogOrSnapshotTerm());
    }

    @Nullable
    Snapshot snapshot() {
        return snapshot;
    }

    boolean hasRoom() {
        return log.checkAvailableCapacity(1);
    }

    void follow(int term) {
        node.toFollower(term);
    }

    /** From now on it may help another to be elected, however lately it heard its leader. */
    void forsakeLeader() {
        follow(term());
        clock.skip(LOYAL_SECONDS + 1);
    }

    void heardLeader(String leader) {
        node.leader(new MicroRaftModels.Node(leader));
        heardLeaderAgain();
    }

    private void heardLeaderAgain() {
        node.leaderHeartbeatReceived();
    }

    void stand() {
        node.toCandidate(true);
    }

    void lead() {
        node.toLeader();
    }

    void spendVote() {
        if (state.votedEndpoint() == null) {
            state.grantVote(term(), state.localEndpoint());
        }
    }

    boolean grants(String candidate, VoteAsk ask) {
        // MicroRaft would repeat its vote unchecked, to a candidate that may have lost the log it was given for.
        if (ask.getTerm() <= term() && (ask.getTrial() || state.votedEndpoint() != null)) {
            return false;
        }
        if (ask.getTrial()) {
            RaftMessage reply = call(FACTORY.createPreVoteRequestBuilder()
                    .setGroupId(group)
                    .setSender(new MicroRaftModels.Node(candidate))
                    .setTerm(ask.getTerm())
                    .setLastLogIndex(ask.getLast().getIndex())
                    .setLastLogTerm(ask.getLast().getTerm())
                    .build());
            return reply instanceof PreVoteResponse response && response.isGranted();
        }
        RaftMessage reply = call(FACTORY.createVoteRequestBuilder()
                .setGroupId(group)
                .setSender(new MicroRaftModels.Node(candidate))
                .setTerm(ask.getTerm())
                .setLastLogIndex(ask.getLast().getIndex())
                .setLastLogTerm(ask.getLast().getTerm())
                .setSticky(!ask.getInvited())
                .build());
        return reply instanceof VoteResponse response && response.isGranted();
    }

    /** Returns the index up to which the log now agrees with the leader's, or nothing if the append does not fit. */
    OptionalLong accept(String leader, int term, Append append, long commitIndex) {
        Position previous = append.getPrevious();
        List<Entry> entries = append.getEntriesList();
        // MicroRaft ignores the whole of an append that starts below its commit index.
        int known = (int) Math.max(0, Math.min(entries.size(), commitIndex() - previous.getIndex()));
        if (known > 0) {
            previous = MicroRaftModels.position(
                    previous.getIndex() + known, entries.get(known - 1).getTerm());
        }
        Position own = previous.getIndex() <= commitIndex() ? find(previous.getIndex()) : null;
        if (term >= term() && own != null && !own.equals(previous)) {
            throw new IllegalStateException("the log of " + leader + " contradicts committed entry " + own.getIndex()
                    + ", so more than one member has lost data");
        }
        RaftMessage reply = call(FACTORY.createAppendEntriesRequestBuilder()
                .setGroupId(group)
                .setSender(new MicroRaftModels.Node(leader))
                .setTerm(term)
                .setPreviousLogIndex(previous.getIndex())
                .setPreviousLogTerm(previous.getTerm())
                .setLogEntries(
                        MicroRaftModels.numbered(previous.getIndex() + 1, entries.subList(known, entries.size())))
                .setCommitIndex(commitIndex)
                .build());
        return reply instanceof AppendEntriesSuccessResponse success
                ? OptionalLong.of(
                        Math.min(success.getLastLogIndex(), append.getPrevious().getIndex() + entries.size()))
                : OptionalLong.empty();
    }

    /** On the leader. */
    void append(Entry.Builder builder) {
        long index = lastIndex() + 1;
        Entry entry = builder.setTerm(term()).build();
        log.appendEntry(new MicroRaftModels.Logged(index, entry));
        receipts.note(last());
        takeUpMembers(index, entry);
    }

    void commit(long index) {
        if (index > commitIndex()) {
            state.commitIndex(index);
            node.applyLogEntries();
            commits.rethrow();
        }
    }

    /** The start of a snapshot's header, while the entry at this index is being applied. */
    SnapshotHeader.Builder headerAt(long index) {
        return SnapshotHeader.newBuilder()
                .setLast(MicroRaftModels.position(index, entry(index).getTerm()))
                .setMembers(MicroRaftModels.members(state.committedGroupMembers()))
                .setMembersIndex(state.committedGroupMembers().getLogIndex());
    }

    /** There is no snapshot to send from now until the one with this header is {@link #encoded}. */
    void compact(SnapshotHeader header, long keptFromIndex) {
        snapshot = null;
        firstIndex = keptFromIndex;
        log.setSnapshot(MicroRaftModels.snapshotEntry(header), keptFromIndex - 1);
    }

    void encoded(Snapshot taken) {
        if (taken.index() == log.snapshotIndex()) {
            snapshot = taken;
        }
    }

    private void takeUpMembers(long index, Entry entry) {
        if (entry.hasMembers()) {
            node.setStatus(RaftNodeStatus.UPDATING_RAFT_GROUP_MEMBER_LIST);
            node.updateGroupMembers(
                    index, MicroRaftModels.everyone(entry.getMembers()), MicroRaftModels.voters(entry.getMembers()));
        }
    }

    private RaftMessage call(RaftMessage request) {
        RaftMessage reply = calls.call(() -> node.handle(request));
        commits.rethrow();
        return reply;
    }
}
