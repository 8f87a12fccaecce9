package org.rouse.replication;

import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rouse.replication.proto.Append;
import org.rouse.replication.proto.EntryAge;
import org.rouse.replication.proto.Position;
import org.rouse.replication.proto.SnapshotPiece;

/**
 * A time by which the newest entry of each recent term had been made. A machine sets its clock by that when it applies an entry only in a later
 * term, and would otherwise take a run of elections for an outage of every member. No safety of the log rests on it.
 */
final class Receipts {
    private static final int MOST_TERMS = 32;

    private final LongSupplier nowUs;
    private final TreeMap<Integer, Receipt> byTerm = new TreeMap<>();

    /** Of a snapshot's last entry, which the later entries of its term must not make look newer. */
    private @Nullable Receipt ofSnapshot;

    private record Receipt(Position last, long atUs) {}

    Receipts(LongSupplier nowUs) {
        this.nowUs = nowUs;
    }

    /** This member has just made the entry, or had it from the leader that did. One that it had before keeps its time. */
    void note(Position last) {
        if (madeByUs(last.getIndex(), last.getTerm()).isEmpty()) {
            note(last, nowUs.getAsLong());
        }
    }

    /** Takes up what a later leader knows of the entries that it passes on. */
    void noteAges(Append append) {
        for (EntryAge age : append.getAgesList()) {
            if (madeByUs(age.getLast().getIndex(), age.getLast().getTerm()).isEmpty()) {
                note(age.getLast(), nowUs.getAsLong() - age.getAgeUs());
            }
        }
    }

    /** For the terms from the first of these up to the second, which is left out. */
    List<EntryAge> ages(int fromTerm, int untilTerm) {
        return byTerm.subMap(fromTerm, untilTerm).values().stream()
                .map(this::ageOf)
                .toList();
    }

    /** This member is taking a snapshot that ends with the entry. */
    void noteSnapshot(Position last) {
        madeByUs(last.getIndex(), last.getTerm()).ifPresent(atUs -> ofSnapshot = new Receipt(last, atUs));
    }

    void noteAge(SnapshotPiece piece) {
        if (piece.hasAge()) {
            Position last = piece.getAge().getLast();
            long atUs = nowUs.getAsLong() - piece.getAge().getAgeUs();
            ofSnapshot = new Receipt(last, Math.min(atUs, snapshotMadeByUs(last).orElse(atUs)));
        }
    }

    SnapshotPiece.Builder withAge(SnapshotPiece.Builder piece) {
        return ofSnapshot != null && ofSnapshot.last.getIndex() == piece.getSnapshotIndex()
                ? piece.setAge(ageOf(ofSnapshot))
                : piece;
    }

    /** A leader's snapshot has replaced the log that those were of. */
    void inheritSnapshot(Receipts former) {
        ofSnapshot = former.ofSnapshot;
    }

    OptionalLong snapshotMadeByUs(Position last) {
        return ofSnapshot != null && ofSnapshot.last.equals(last)
                ? OptionalLong.of(ofSnapshot.atUs)
                : OptionalLong.empty();
    }

    private EntryAge ageOf(Receipt receipt) {
        return EntryAge.newBuilder()
                .setLast(receipt.last)
                .setAgeUs(nowUs.getAsLong() - receipt.atUs)
                .build();
    }

    OptionalLong madeByUs(long index, long term) {
        Receipt receipt = byTerm.get(Math.toIntExact(term));
        return receipt != null && index <= receipt.last.getIndex()
                ? OptionalLong.of(receipt.atUs)
                : OptionalLong.empty();
    }

    private void note(Position last, long atUs) {
        byTerm.put(last.getTerm(), new Receipt(last, atUs));
        if (byTerm.size() > MOST_TERMS) {
            byTerm.pollFirstEntry();
        }
    }
}
