package org.rouse.replication;

import java.util.Collection;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.rouse.replication.proto.Append;
import org.rouse.replication.proto.Envelope;
import org.rouse.replication.proto.Gap;
import org.rouse.replication.proto.PiecesHeld;
import org.rouse.replication.proto.Progress;
import org.rouse.replication.proto.Rest;
import org.rouse.replication.proto.SnapshotPiece;
import org.rouse.replication.store.GroupStore;
import org.rouse.replication.store.IncomingSnapshot;
import org.rouse.replication.store.SharedFile;
import org.rouse.replication.store.Snapshot;

/**
 * Takes what one term's leader sends. It reports only what is synced, once for each sync; while its disk is slow it
 * repeats the last report, so that the leader still knows it to be alive.
 *
 * <p>In a stream of entries it applies only at its tick. So the leader never waits for that, and the code runs several times in a row. No
 * safety rests on when a member takes note of a commit: the word of it might as well have been slow.
 */
final class Follower {
    private static final long REPORT_US = 150_000;

    private static final long STREAM_GAP_US = 45_000;
    /** More gain nothing, and would hold up the loop and put off snapshots. */
    private static final int LARGEST_BATCH = 12;

    private static final int APPENDS_OF_A_STREAM = 32;

    private final String leader;
    private final int term;
    private final MemberSender outbox;
    private final Raft raft;
    private final GroupStore store;
    private final ObjLongConsumer<Snapshot> installer;
    private IncomingSnapshot incoming;
    private long snapshotIndex;
    private boolean saving;
    private long durableIndex;
    private int appendsInARow;
    private long appendedUs;
    /** As far as the leader has said, and this log is known to agree with the leader's. */
    private long committedIndex;

    private boolean reportDue = true;
    private long reportedUs;
    private long remindedUs = Long.MIN_VALUE;

    /** The leader's offer, while this member rests on it. */
    private @Nullable Rest rest;

    /** The installer is given a snapshot that the log does not reach, and the file that it is saved in. */
    Follower(String leader, int term, MemberSender outbox, GroupStore store, ObjLongConsumer<Snapshot> installer) {
        this.leader = leader;
        this.term = term;
        this.outbox = outbox;
        this.store = store;
        this.installer = installer;
        raft = outbox.raft();
        incoming = store.receive();
    }

    int term() {
        return term;
    }

    void append(Append append) {
        if (append.getHurried()) {
            outbox.memberContext().loop().hurry();
        }
        boolean streams = continuesAStream(append);
        OptionalLong agreed = raft.accept(leader, term, append, streams ? raft.commitIndex() : append.getCommitIndex());
        if (agreed.isPresent()) {
            committedIndex = Math.min(append.getCommitIndex(), agreed.getAsLong());
            agreesUpTo(agreed.getAsLong());
            rest = mayRest(append) ? append.getRest() : null;
            reportDue |= rest != null || outbox.memberContext().nowUs() - reportedUs >= REPORT_US;
            return;
        }
        report(Progress.newBuilder()
                .setRewinds(append.getRewinds())
                .setGap(Gap.newBuilder()
                        .setLast(raft.last())
                        .setCommitted(Objects.requireNonNull(raft.find(raft.commitIndex())))));
    }

    private boolean continuesAStream(Append append) {
        long nowUs = outbox.memberContext().nowUs();
        boolean continues = append.getEntriesCount() == 1
                && append.getEntries(0).hasCommand()
                && nowUs - appendedUs < STREAM_GAP_US
                && outbox.boot().hasRejoined();
        appendedUs = nowUs;
        appendsInARow = continues ? Math.min(appendsInARow + 1, APPENDS_OF_A_STREAM) : 0;
        // A waiting client would notice the whole of a batch that it came behind.
        return appendsInARow == APPENDS_OF_A_STREAM
                && !append.getHurried()
                && append.getCommitIndex() - raft.commitIndex() < LARGEST_BATCH;
    }

    boolean isResting() {
        return rest != null;
    }

    /**
     * Ends the rest if it has been disturbed, or the leader's node no longer stands by it.
     *
     * @return when that node was last heard
     */
    long reviewRest(boolean disturbed) {
        FailureDetector failureDetector = outbox.memberContext().failureDetector();
        if (disturbed || (rest != null && failureDetector.tokenOf(leader) != rest.getToken())) {
            rest = null;
        }
        return Math.max(reportedUs, failureDetector.heardUs(leader));
    }

    private boolean mayRest(Append append) {
        return append.hasRest()
                && append.getRest().getToken()
                        == outbox.memberContext().failureDetector().tokenOf(leader)
                && raft.commitIndex() == raft.lastIndex()
                && outbox.boot().hasRejoined();
    }

    void agreesUpTo(long index) {
        if (index >= snapshotIndex && !saving && incoming.next() > 0) {
            incoming = store.receive();
        }
        store.afterSync(() -> {
            durableIndex = Math.max(durableIndex, index);
            reportDue = true;
        });
    }

    Collection<SharedFile> filesInTransit() {
        return incoming.files();
    }

    void piece(SnapshotPiece message) {
        if (message.getSnapshotIndex() != snapshotIndex) {
            if (saving) {
                return;
            }
            snapshotIndex = message.getSnapshotIndex();
            incoming = store.receive();
        }
        if (message.hasPiece() && message.getNumber() == incoming.next() && !saving) {
            incoming.add(message.getPiece());
            if (incoming.isWhole()) {
                save(incoming.whole());
            }
        }
        report(Progress.newBuilder()
                .setRewinds(message.getRewinds())
                .setPieces(PiecesHeld.newBuilder()
                        .setCount(incoming.acknowledged())
                        .setMissed(message.getNumber() > incoming.next())));
    }

    /** Only a voter reminds: it makes the other hold back, so it must be able to stand in its place. */
    void tick() {
        if (raft.term() == term) {
            raft.commit(committedIndex);
        }
        long nowUs = outbox.memberContext().nowUs();
        if (raft.term() == term
                && raft.voters().contains(outbox.memberContext().self())
                && nowUs - Math.max(reportedUs, remindedUs) >= REPORT_US) {
            remindedUs = nowUs;
            outbox.send(leader, Envelope.newBuilder().setReminder(raft.last()));
        }
    }

    /** Ends each step. */
    void send() {
        if (reportDue) {
            report(Progress.newBuilder());
        }
    }

    private void save(Snapshot snapshot) {
        saving = true;
        store.save(snapshot, file -> {
            saving = false;
            incoming = store.receive();
            if (raft.term() == term
                    && snapshot.index() > raft.commitIndex()
                    && !snapshot.header().getLast().equals(raft.find(snapshot.index()))) {
                installer.accept(snapshot, file);
            } else {
                store.discard(file);
            }
        });
    }

    private void report(Progress.Builder progress) {
        reportDue = false;
        reportedUs = outbox.memberContext().nowUs();
        if (rest != null) {
            progress.setRest(rest.toBuilder()
                    .setToken(outbox.memberContext().failureDetector().ownToken()));
        }
        if (raft.term() == term) {
            outbox.send(
                    leader,
                    Envelope.newBuilder()
                            .setProgress(progress.setDurableIndex(durableIndex).setSentUs(reportedUs)));
        }
    }
}
