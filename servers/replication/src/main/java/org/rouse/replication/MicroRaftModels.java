package org.rouse.replication;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.report.RaftGroupMembers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.rouse.replication.proto.Entry;
import org.rouse.replication.proto.Members;
import org.rouse.replication.proto.Position;
import org.rouse.replication.proto.SnapshotHeader;
import org.rouse.replication.store.Snapshot;
import org.rouse.replication.store.StoredLog;

/** Converts between our records and MicroRaft's. */
final class MicroRaftModels {
    static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    private MicroRaftModels() {}

    record Node(String name) implements RaftEndpoint {
        @Override
        public Object getId() {
            return name;
        }
    }

    record Logged(long index, Entry entry) implements LogEntry {
        @Override
        public long getIndex() {
            return index;
        }

        @Override
        public int getTerm() {
            return entry.getTerm();
        }

        /** A change of members names nobody, or a node that was removed and added again would end on replaying it. */
        @Override
        public Object getOperation() {
            if (!entry.hasMembers()) {
                return entry;
            }
            return FACTORY.createUpdateRaftGroupMembersOpBuilder()
                    .setMembers(everyone(entry.getMembers()))
                    .setVotingMembers(voters(entry.getMembers()))
                    .setEndpoint(new Node(""))
                    .setMode(MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
                    .build();
        }
    }

    static Position position(long index, int term) {
        return Position.newBuilder().setIndex(index).setTerm(term).build();
    }

    static List<LogEntry> numbered(long firstIndex, List<Entry> entries) {
        List<LogEntry> numbered = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            numbered.add(new Logged(firstIndex + numbered.size(), entry));
        }
        return numbered;
    }

    static List<RaftEndpoint> voters(Members members) {
        return members.getVotersList().stream().<RaftEndpoint>map(Node::new).toList();
    }

    static List<RaftEndpoint> everyone(Members members) {
        return Stream.concat(members.getVotersList().stream(), members.getLearnersList().stream())
                .<RaftEndpoint>map(Node::new)
                .toList();
    }

    static String name(RaftEndpoint node) {
        return (String) node.getId();
    }

    static Members members(RaftGroupMembers group) {
        Members.Builder members = Members.newBuilder();
        for (RaftEndpoint node : group.getMembers()) {
            if (group.getVotingMembers().contains(node)) {
                members.addVoters(name(node));
            } else {
                members.addLearners(name(node));
            }
        }
        return members.build();
    }

    /** MicroRaft needs only a snapshot's place and members, since it never sends one. */
    static SnapshotEntry snapshotEntry(SnapshotHeader header) {
        return FACTORY.createSnapshotEntryBuilder()
                .setIndex(header.getLast().getIndex())
                .setTerm(header.getLast().getTerm())
                .setSnapshotChunks(List.of())
                .setGroupMembersView(view(header.getMembersIndex(), header.getMembers()))
                .build();
    }

    static RestoredRaftState restored(String self, Members initial, StoredLog stored) {
        Snapshot snapshot = stored.snapshot();
        String votedFor = stored.standing().getVotedFor();
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new Node(self))
                        .setVoting(true)
                        .build(),
                // MicroRaft fails while restoring a snapshot whose voters lack a member that the initial ones had.
                view(0, snapshot == null ? initial : snapshot.header().getMembers()),
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(stored.standing().getTerm())
                        .setVotedFor(votedFor.isEmpty() ? null : new Node(votedFor))
                        .build(),
                snapshot == null ? null : snapshotEntry(snapshot.header()),
                numbered(stored.firstIndex(), stored.entries()));
    }

    private static RaftGroupMembersView view(long index, Members members) {
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(index)
                .setMembers(everyone(members))
                .setVotingMembers(voters(members))
                .build();
    }
}
