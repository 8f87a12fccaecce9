package org.rouse.replication;

import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.rouse.replication.proto.Append;
import org.rouse.replication.proto.EntryAge;
import org.rouse.replication.proto.Position;

/**
 * A time by which the newest entry of each recent term had been made. A machine sets its clock by that when it applies an entry only in a later
 * term, and would otherwise take a run of elections for an outage of every member. No safety of the log rests on it.
 */
final class Receipts {
    private static final int MOST_TERMS = 32;

    private final LongSupplier nowUs;
    private final TreeMap<Integer, Receipt> byTerm = new TreeMap<>();

    private record Receipt(Position last, long atUs) {}

    Receipts(LongSupplier nowUs) {
        this.nowUs = nowUs;
    }

    /** This member has just made the entry, or had it from the leader that did. */
    void note(Position last) {
        note(last, nowUs.getAsLong());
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
                .map(receipt -> EntryAge.newBuilder()
                        .setLast(receipt.last)
                        .setAgeUs(nowUs.getAsLong() - receipt.atUs)
                        .build())
                .toList();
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
