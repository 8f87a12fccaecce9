package org.rouse.sequences;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.TxnId;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.replication.Replica;
import org.rouse.shard.Shard;
import org.rouse.shard.ShardHost;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.state.HeapLimits;

/** A real shard on a log in memory, whose leader can be replaced after any entry. All its members go by the building's name. */
final class ReplicatedBuilding {
    static final long STEP_US = 1_000;

    private static final long ELECTION_US = 150_000;

    /** What a building needs of its surroundings. */
    interface Campus {
        void send(String from, String to, String mailbox, byte[] message);

        /** Counts an entry that is about to be applied, and says what happens after it. */
        @Nullable
        Disturbance afterNextEntry();

        void applied(Shard shard);

        void decided(Decision decision);

        void rename();
    }

    private final String name;
    private final Loop loop;
    private final Campus campus;
    private Member leader;
    private @Nullable Member follower;
    private long term = 1;
    private long index;
    private int members;

    /** Entries without facts only keep the time, so a run of them counts as one. */
    private boolean wasEmpty;

    ReplicatedBuilding(String name, Loop loop, Campus campus, boolean hasFollower) {
        this.name = name;
        this.loop = loop;
        this.campus = campus;
        leader = new Member();
        follower = hasFollower ? new Member() : null;
        leader.shard.startedLeading(term);
    }

    Shard shard() {
        return leader.shard;
    }

    void deliver(String from, String mailbox, byte[] message) {
        requireNonNull(leader.mailboxes.get(mailbox)).receive(from, message);
    }

    private void commit(byte[] entry) {
        boolean isEmpty = isEmpty(entry);
        Disturbance next = isEmpty && wasEmpty ? null : campus.afterNextEntry();
        wasEmpty = isEmpty;
        index++;
        if (next == Disturbance.FAILOVER) {
            replaceLeader(requireNonNull(follower), ELECTION_US);
            follower = null;
            leader.shard.apply(index, term - 1, entry);
        } else {
            leader.shard.apply(index, term, entry);
        }
        if (follower != null) {
            follower.shard.apply(index, term, entry);
        }
        campus.applied(leader.shard);
        if (next == Disturbance.SNAPSHOT) {
            loop.after(1, this::restoreAnother);
        } else if (next == Disturbance.RENAME) {
            loop.execute(campus::rename);
        }
    }

    private static boolean isEmpty(byte[] entry) {
        try {
            return LogEntry.parseFrom(entry).getFactsCount() == 0;
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    private void restoreAnother() {
        Member restored = new Member();
        restored.shard.restore(leader.shard.snapshot().get());
        replaceLeader(restored, 0);
    }

    private void replaceLeader(Member successor, long afterUs) {
        Member former = leader;
        leader = successor;
        term++;
        former.shard.stoppedLeading();
        loop.after(afterUs, () -> successor.shard.startedLeading(term));
    }

    private final class Member implements ShardHost, Transport, Replica {
        private final Map<String, Receiver> mailboxes = new HashMap<>();
        private final HeapLimits heapLimits = HeapLimits.of(Long.MAX_VALUE);
        private final long bornUs = loop.nowUs();
        private final Shard shard = new Shard(name, loop, null, this, this, new SplittableRandom(++members));

        Member() {
            shard.attach(this);
        }

        @Override
        public void propose(long inTerm, byte[] entry) {
            loop.after(STEP_US, () -> {
                if (inTerm == term) {
                    commit(entry);
                }
            });
        }

        @Override
        public OptionalLong snapshotMadeByUs() {
            return OptionalLong.of(bornUs);
        }

        @Override
        public String leader() {
            return name;
        }

        @Override
        public String self() {
            return name;
        }

        @Override
        public List<String> members(String building) {
            return List.of(building);
        }

        @Override
        public void send(String node, String mailbox, byte[] message) {
            campus.send(name, node, mailbox, message);
        }

        @Override
        public void listen(String mailbox, Loop on, Receiver receiver) {
            mailboxes.put(mailbox, receiver);
        }

        @Override
        public HeapLimits heapLimits() {
            return heapLimits;
        }

        @Override
        public void decided(Decision decision) {
            if (this == leader) {
                campus.decided(decision);
            }
        }

        @Override
        public void numbered(TxnId txn, List<PartId> parts) {}

        @Override
        public void beforeTelling() {}
    }
}
