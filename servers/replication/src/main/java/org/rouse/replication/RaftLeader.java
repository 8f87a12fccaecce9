package org.rouse.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.rouse.replication.proto.Entry;
import org.rouse.replication.proto.Envelope;
import org.rouse.replication.proto.Members;
import org.rouse.replication.proto.Rejoined;
import org.rouse.replication.store.GroupStore;
import org.rouse.replication.store.SharedFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of leadership.
 *
 * <pre>
 * elected --its first record is applied--> serving --asked to--> handing over --time is up--> serving
 * elected, with an heir --that has the log--> handing over        elected, with an heir --time is up--> serving
 * any --a later term, or no quorum heard--> gone
 * </pre>
 *
 * <p>Proposals enter the log in order from one queue, which goes with the term, so a lost one has no successor. An
 * entry of this term is committed when it is on the disks of a {@link Quorum}, which need not include the leader's.
 * Only a leader that was elected by a recovery quorum may commit with one, and only until a majority has rejoined.
 */
final class RaftLeader {
    private static final Logger LOG = LoggerFactory.getLogger(RaftLeader.class);
    private static final long STALL_US = 300_000;
    private static final long HEIR_AWAITED_US = 1_000_000;
    private static final long MAX_QUEUED_BYTES = 256L << 20;

    private final MemberContext memberContext;
    private final MemberIncarnation boot;
    private final Raft raft;
    private final GroupStore store;
    private final MemberSender outbox;
    private final RaftTimeouts patience;
    private final int term;
    private final long openingIndex;
    private final TreeMap<String, FollowerProgress> feeds = new TreeMap<>();
    private final TreeMap<String, Long> announcedBoots = new TreeMap<>();
    private final ArrayDeque<Entry.Builder> queue = new ArrayDeque<>();
    private long queuedBytes;
    private long tickedUs;
    /** Since when it has run without a stall, during which the members' answers wait unread. */
    private long listeningSinceUs;

    private boolean recovering;
    private long syncingIndex;
    private long durableIndex;
    private List<String> wantedVoters = List.of();
    private @Nullable String successor;
    private long handoverEndsUs;
    private boolean successorInvited;
    private boolean givingUp;
    private String heir = "";
    private long heirAwaitedUntilUs = Long.MIN_VALUE;
    private Haste haste = Haste.ONCE_COMMITTED;

    /** When a successor is invited to stand. */
    enum Haste {
        /** So that this leader can still give the answers that wait for its entries. */
        ONCE_COMMITTED,
        AT_ONCE
    }

    RaftLeader(MemberSender outbox, GroupStore store, RaftTimeouts patience, boolean recovering) {
        this.patience = patience;
        this.outbox = outbox;
        this.store = store;
        this.recovering = recovering;
        memberContext = outbox.memberContext();
        boot = outbox.boot();
        raft = outbox.raft();
        term = raft.term();
        tickedUs = memberContext.nowUs();
        listeningSinceUs = tickedUs;
        updateFeeds();
        if (raft.lastIndex() == 0) {
            raft.append(Entry.newBuilder().setMembers(raft.members()));
        }
        raft.append(Entry.newBuilder().setRejoined(boot.record()));
        openingIndex = raft.lastIndex();
    }

    int term() {
        return term;
    }

    /** Once this is applied, so is every entry of earlier terms. */
    long openingIndex() {
        return openingIndex;
    }

    /**
     * After a power cut one node has the newest log of most groups, and would have to serve them all with cold code. So it passes each
     * on before the machine has been told, when that costs no take-over.
     */
    void keepFor(String preferred) {
        heir = preferred;
        heirAwaitedUntilUs = memberContext.nowUs() + HEIR_AWAITED_US;
    }

    boolean awaitsHeir() {
        return memberContext.nowUs() < heirAwaitedUntilUs;
    }

    boolean isInOffice() {
        return raft.isLeader() && raft.term() == term;
    }

    /** A large entry is cut up, so that no message or write holds up the heartbeats behind it. */
    void propose(byte[] entry) {
        int pieceBytes = memberContext.logSizes().pieceBytes();
        int from = 0;
        for (; entry.length - from > pieceBytes; from += pieceBytes) {
            queue.add(Entry.newBuilder().setFragment(ByteString.copyFrom(entry, from, pieceBytes)));
        }
        queue.add(Entry.newBuilder()
                .setCommand(
                        from == 0
                                ? UnsafeByteOperations.unsafeWrap(entry)
                                : ByteString.copyFrom(entry, from, entry.length - from)));
        queuedBytes += entry.length;
    }

    void hurry() {
        memberContext.loop().hurry();
        feeds.values().forEach(FollowerProgress::hurry);
    }

    void heard(String node, Envelope message) {
        FollowerProgress feed = feeds.get(node);
        if (feed == null) {
            return;
        }
        feed.heard(message);
        Long announced = announcedBoots.get(node);
        if (!message.getRejoined() && (announced == null || announced != message.getBoot()) && raft.hasRoom()) {
            announcedBoots.put(node, message.getBoot());
            raft.append(Entry.newBuilder()
                    .setRejoined(Rejoined.newBuilder().setNode(node).setBoot(message.getBoot())));
        }
        commit();
    }

    /** Ends each step: what was proposed in it goes to the followers and to the disk together. */
    void send() {
        long lastAllowed = raft.commitIndex() + memberContext.logSizes().maxUncommittedEntries();
        while (successor == null && !queue.isEmpty() && raft.lastIndex() < lastAllowed) {
            Entry.Builder entry = queue.removeFirst();
            queuedBytes -= entry.getCommand().size() + entry.getFragment().size();
            raft.append(entry);
        }
        feeds.values().forEach(FollowerProgress::send);
        if (awaitsHeir()
                && boot.hasRejoined()
                && ready().size() >= Quorum.majority(raft.voters().size())) {
            handOver(heir, Haste.ONCE_COMMITTED);
        }
        inviteSuccessor();
        long lastIndex = raft.lastIndex();
        if (lastIndex > syncingIndex) {
            syncingIndex = lastIndex;
            store.afterSync(() -> {
                durableIndex = lastIndex;
                commit();
            });
        }
    }

    List<SharedFile> filesInTransit() {
        return feeds.values().stream()
                .flatMap(feed -> feed.filesInTransit().stream())
                .toList();
    }

    void tick() {
        long nowUs = memberContext.nowUs();
        listeningSinceUs = nowUs - tickedUs > STALL_US ? nowUs : listeningSinceUs;
        tickedUs = nowUs;
        Quorum heard = count(nowUs, FollowerProgress::heardUs);
        recovering &= heard.ordinary() == Quorum.NONE;
        if (Math.max(listeningSinceUs, reached(heard)) < nowUs - patience.aloneUs()) {
            resign("no majority of rejoined members answers");
        } else if (queuedBytes > MAX_QUEUED_BYTES) {
            resign("the group cannot keep up with what is proposed");
        } else if (givingUp && (successor == null || nowUs >= handoverEndsUs)) {
            resign("its node has given up the term");
        } else {
            if (nowUs >= handoverEndsUs) {
                successor = null;
            }
            changeMembers();
            boolean mayRest = hasNothingToDo();
            feeds.values().forEach(feed -> feed.tick(mayRest));
        }
    }

    /** Whether it needs no tick: a majority rests, and so does every member that can be reached. */
    boolean isResting() {
        int resting = 1;
        for (FollowerProgress feed : feeds.values()) {
            if (feed.isResting() && feed.isReady()) {
                resting++;
            } else if (!feed.isLost()) {
                return false;
            }
        }
        return resting >= Quorum.majority(raft.voters().size()) && hasNothingToDo();
    }

    /** The time without ticks was no stall. */
    void wake() {
        tickedUs = memberContext.nowUs();
        listeningSinceUs =
                Math.max(listeningSinceUs, memberContext.failureDetector().listeningSinceUs());
    }

    /** The member has said something that one at rest does not. */
    void heardStir(String node) {
        FollowerProgress feed = feeds.get(node);
        if (feed != null && feed.isResting()) {
            feed.wake();
        }
    }

    private boolean hasNothingToDo() {
        return raft.commitIndex() == raft.lastIndex()
                && queue.isEmpty()
                && successor == null
                && !givingUp
                && !recovering
                && hasTheWantedMembers();
    }

    private boolean hasTheWantedMembers() {
        List<String> voters = raft.voters();
        return raft.members().getLearnersCount() == 0
                && (wantedVoters.isEmpty()
                        || (wantedVoters.size() == voters.size() && voters.containsAll(wantedVoters)));
    }

    void handOver(String node, Haste newHaste) {
        if (successor == null
                && !node.equals(memberContext.self())
                && raft.voters().contains(node)
                && ready().contains(node)) {
            successor = node;
            haste = newHaste;
            successorInvited = false;
            handoverEndsUs = memberContext.nowUs() + patience.handoverUs();
        }
    }

    /** Hands over if it can, and ends the term in any case. */
    void giveUp() {
        givingUp = true;
        ready().forEach(node -> handOver(node, Haste.ONCE_COMMITTED));
    }

    /** Tells whether the wish is new. */
    boolean want(List<String> voters) {
        boolean isNew = !voters.equals(wantedVoters);
        wantedVoters = voters;
        return isNew;
    }

    void raiseFence(long to) {
        queue.add(Entry.newBuilder().setFence(to));
    }

    List<String> ready() {
        List<String> ready = new ArrayList<>(List.of(memberContext.self()));
        feeds.forEach((node, feed) -> {
            if (feed.isReady()) {
                ready.add(node);
            }
        });
        return ready;
    }

    private void commit() {
        long index = reached(count(durableIndex, FollowerProgress::durableIndex));
        if (isInOffice() && index >= openingIndex) {
            raft.commit(index);
        }
    }

    private Quorum count(long own, ToLongFunction<FollowerProgress> theirs) {
        Quorum quorum = new Quorum(raft.voters().size());
        for (String voter : raft.voters()) {
            FollowerProgress feed = feeds.get(voter);
            if (feed != null) {
                quorum.count(theirs.applyAsLong(feed), feed.hasRejoined());
            } else if (voter.equals(memberContext.self())) {
                quorum.count(own, boot.hasRejoined());
            }
        }
        return quorum;
    }

    private long reached(Quorum quorum) {
        return recovering ? quorum.any() : quorum.ordinary();
    }

    private void inviteSuccessor() {
        FollowerProgress feed = successor == null || successorInvited ? null : feeds.get(successor);
        if (successor != null
                && feed != null
                && (haste == Haste.AT_ONCE ? feed.sentIndex() : Math.min(feed.durableIndex(), raft.commitIndex()))
                        == raft.lastIndex()) {
            successorInvited = true;
            outbox.send(successor, Envelope.newBuilder().setTakeOver(raft.last()));
        }
    }

    private void changeMembers() {
        if (wantedVoters.isEmpty()
                || hasTheWantedMembers()
                || raft.commitIndex() < openingIndex
                || raft.isChangingMembers()
                || successor != null
                || !raft.hasRoom()) {
            return;
        }
        Members next = MemberChange.next(raft.members(), wantedVoters, memberContext.self(), ready());
        if (!next.equals(raft.members())) {
            raft.append(Entry.newBuilder().setMembers(next));
            updateFeeds();
        } else if (next.getLearnersCount() == 0 && !wantedVoters.contains(memberContext.self())) {
            wantedVoters.forEach(node -> handOver(node, Haste.ONCE_COMMITTED));
        }
    }

    private void updateFeeds() {
        List<String> others = new ArrayList<>(raft.voters());
        others.addAll(raft.members().getLearnersList());
        others.remove(memberContext.self());
        feeds.keySet().retainAll(others);
        announcedBoots.keySet().retainAll(others);
        others.forEach(node -> feeds.computeIfAbsent(node, unused -> new FollowerProgress(node, outbox, store)));
    }

    private void resign(String why) {
        LOG.warn("{}: {} stops leading term {}, because {}.", memberContext.group(), memberContext.self(), term, why);
        raft.follow(term);
    }
}
