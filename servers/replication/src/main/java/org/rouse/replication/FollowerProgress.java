package org.rouse.replication;

import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.rouse.replication.proto.Append;
import org.rouse.replication.proto.ClockBound;
import org.rouse.replication.proto.Entry;
import org.rouse.replication.proto.Envelope;
import org.rouse.replication.proto.Gap;
import org.rouse.replication.proto.Piece;
import org.rouse.replication.proto.PiecesHeld;
import org.rouse.replication.proto.Position;
import org.rouse.replication.proto.Progress;
import org.rouse.replication.proto.Rest;
import org.rouse.replication.proto.SnapshotPiece;
import org.rouse.replication.store.GroupStore;
import org.rouse.replication.store.OutgoingSnapshot;
import org.rouse.replication.store.SharedFile;
import org.rouse.replication.store.Snapshot;

/**
 * What a leader sends to one member, and knows of it.
 *
 * <pre>
 * entries --the next one is compacted away--> snapshot --its index is acknowledged--> entries
 * entries --all is committed, and the member agrees to an offer--> resting --an entry, any other word, or a change of its node--> entries
 * </pre>
 *
 * <p>It sends without waiting, up to a window. Messages arrive in order, so the member sees any loss as a gap before
 * the next message or heartbeat, and says where to go back to: there is no retry timer. The commit index rides along.
 */
final class FollowerProgress {
    private static final long HEARTBEAT_US = 75_000;
    private static final long LIVE_US = 300_000;
    private static final long ABANDON_SNAPSHOT_US = 10_000_000;
    private static final int PIECES_IN_FLIGHT = 4;
    private static final int MAX_APPENDS_IN_FLIGHT = 1024;
    private static final int NEARLY_CURRENT_ENTRIES = 2_000;

    private final String node;
    private final MemberSender outbox;
    private final MemberContext memberContext;
    private final Raft raft;
    private final GroupStore store;
    private final ArrayDeque<Sent> inFlight = new ArrayDeque<>();
    private long inFlightBytes;
    private Position lastSent;
    private long sentUs;
    private long sentCommitIndex;
    private int rewinds;
    private @Nullable OutgoingSnapshot snapshot;
    private int piecesSent;
    private int piecesHeld;

    private long heardUs = Quorum.NONE;
    private long durableIndex;
    private boolean rejoined;
    private boolean hurried;

    /** When its last report was sent, by its own loop, and when that was read here. */
    private OptionalLong reportSentUs = OptionalLong.empty();

    private long reportReadUs;

    /** Numbers the present offer of a rest. Whatever wakes the feed voids it. */
    private int offer = 1;

    /** The token under which the member rests, or zero. */
    private long restToken;

    FollowerProgress(String node, MemberSender outbox, GroupStore store) {
        this.store = store;
        this.node = node;
        this.outbox = outbox;
        memberContext = outbox.memberContext();
        raft = outbox.raft();
        lastSent = raft.last();
        sentUs = memberContext.nowUs() - HEARTBEAT_US;
    }

    long heardUs() {
        return restToken == 0
                ? heardUs
                : Math.max(heardUs, memberContext.failureDetector().heardUs(node));
    }

    boolean isResting() {
        return restToken != 0;
    }

    /** Whether heartbeats are of no use until the {@link FailureDetector} has news of its node. */
    boolean isLost() {
        return memberContext.failureDetector().isLost(node) && !heardWithin(LIVE_US);
    }

    void wake() {
        heardUs = heardUs();
        restToken = 0;
        offer++;
    }

    long durableIndex() {
        return durableIndex;
    }

    long sentIndex() {
        return lastSent.getIndex();
    }

    boolean hasRejoined() {
        return rejoined;
    }

    List<SharedFile> filesInTransit() {
        return snapshot == null ? List.of() : snapshot.files();
    }

    boolean isReady() {
        return rejoined
                && heardWithin(LIVE_US)
                && snapshot == null
                && durableIndex + NEARLY_CURRENT_ENTRIES >= raft.commitIndex();
    }

    /** The index is taken as it comes, even if lower: a member's log shrinks when its disk is lost. */
    void heard(Envelope message) {
        Progress progress = message.getProgress();
        heardUs = memberContext.nowUs();
        reportSentUs = progress.hasSentUs() ? OptionalLong.of(progress.getSentUs()) : OptionalLong.empty();
        reportReadUs = heardUs;
        rejoined = message.getRejoined();
        durableIndex = Math.min(progress.getDurableIndex(), raft.lastIndex());
        restToken = progress.getRest().getOffer() == offer ? progress.getRest().getToken() : 0;
        while (!inFlight.isEmpty() && inFlight.getFirst().lastIndex <= durableIndex) {
            inFlightBytes -= inFlight.removeFirst().bytes;
        }
        if (snapshot != null && durableIndex >= snapshot.index()) {
            snapshot = null;
            rewinds++;
        }
        if (progress.getRewinds() != rewinds) {
            return;
        }
        if (snapshot == null && progress.hasGap()) {
            Gap gap = progress.getGap();
            rewind(gap.getLast().equals(raft.find(gap.getLast().getIndex())) ? gap.getLast() : gap.getCommitted());
        } else if (snapshot != null && progress.hasPieces()) {
            PiecesHeld held = progress.getPieces();
            piecesHeld = held.getCount();
            piecesSent = Math.max(piecesSent, piecesHeld);
            if (held.getMissed()) {
                rewinds++;
                piecesSent = piecesHeld;
            }
        }
    }

    void hurry() {
        hurried = true;
    }

    void send() {
        if (snapshot == null && lastSent.getIndex() + 1 < raft.firstIndex() && inFlight.isEmpty()) {
            beginSnapshot();
        }
        if (snapshot != null) {
            while (piecesSent < Math.min(snapshot.pieces(), piecesHeld + PIECES_IN_FLIGHT)) {
                Piece next = snapshot.piece(piecesSent);
                if (next == null) {
                    break;
                }
                sendPiece(piece(snapshot).setPiece(next));
                piecesSent++;
            }
            return;
        }
        while (lastSent.getIndex() < raft.lastIndex()
                && lastSent.getIndex() + 1 >= raft.firstIndex()
                && inFlightBytes < memberContext.logSizes().windowBytes()
                && inFlight.size() < MAX_APPENDS_IN_FLIGHT) {
            sendEntries();
        }
        if (!rejoined && heardWithin(LIVE_US) && sentCommitIndex < raft.commitIndex()) {
            sendAppend(append());
        }
    }

    /** {@code mayRest} says that the leader has nothing to do. */
    void tick(boolean mayRest) {
        long token = memberContext.failureDetector().tokenOf(node);
        if (!mayRest || (isResting() && restToken != token)) {
            wake();
        }
        if (isResting()) {
            return;
        }
        if (!heardWithin(ABANDON_SNAPSHOT_US)) {
            snapshot = null;
        }
        if (memberContext.nowUs() - sentUs >= HEARTBEAT_US) {
            Append.Builder heartbeat = append();
            if (mayRest && token != 0 && isReady() && durableIndex == raft.lastIndex()) {
                heartbeat.setRest(Rest.newBuilder()
                        .setOffer(offer)
                        .setToken(memberContext.failureDetector().ownToken()));
            }
            sendAppend(heartbeat);
            if (snapshot != null) {
                sendPiece(piece(snapshot));
            }
        }
    }

    private boolean heardWithin(long spanUs) {
        return heardUs()
                > memberContext.nowUs()
                        - spanUs
                        - memberContext.failureDetector().lagUs(node);
    }

    private void rewind(Position to) {
        rewinds++;
        lastSent = to;
        inFlight.clear();
        inFlightBytes = 0;
        sentCommitIndex = 0;
    }

    /** Heartbeats now name the snapshot's last entry, so they succeed once the member has installed it. */
    private void beginSnapshot() {
        Snapshot latest = raft.snapshot();
        if (latest != null && heardWithin(LIVE_US)) {
            snapshot = new OutgoingSnapshot(
                    latest, store, memberContext.memberServices().background());
            piecesSent = 0;
            piecesHeld = 0;
            rewind(latest.header().getLast());
        }
    }

    private void sendEntries() {
        wake();
        Append.Builder append = append().setHurried(hurried);
        hurried = false;
        long index = lastSent.getIndex();
        int bytes = 0;
        while (index < raft.lastIndex() && bytes < memberContext.logSizes().pieceBytes()) {
            Entry entry = raft.entry(++index);
            append.addEntries(entry);
            bytes += entry.getSerializedSize();
        }
        if (append.getEntries(0).getTerm() < raft.term()) {
            append.addAllAges(raft.receipts().ages(append.getEntries(0).getTerm(), raft.term()));
        }
        lastSent = MicroRaftModels.position(index, raft.entry(index).getTerm());
        inFlight.add(new Sent(index, bytes));
        inFlightBytes += bytes;
        sendAppend(append);
    }

    private Append.Builder append() {
        return Append.newBuilder()
                .setPrevious(lastSent)
                .setCommitIndex(raft.commitIndex())
                .setClock(
                        reportSentUs.isPresent()
                                ? raft.clockBounds().forReport(reportSentUs.getAsLong(), reportReadUs)
                                : ClockBound.getDefaultInstance())
                .setRewinds(rewinds);
    }

    private void sendAppend(Append.Builder append) {
        sentUs = memberContext.nowUs();
        sentCommitIndex = append.getCommitIndex();
        outbox.send(node, Envelope.newBuilder().setAppend(append));
    }

    private SnapshotPiece.Builder piece(OutgoingSnapshot of) {
        return SnapshotPiece.newBuilder()
                .setSnapshotIndex(of.index())
                .setNumber(piecesSent)
                .setRewinds(rewinds);
    }

    private void sendPiece(SnapshotPiece.Builder piece) {
        outbox.send(node, Envelope.newBuilder().setPiece(raft.receipts().withAge(piece)));
    }

    private record Sent(long lastIndex, int bytes) {}
}
