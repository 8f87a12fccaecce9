package org.rouse.coordinator.volumes;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.rouse.coordinator.proto.LogRange;
import org.rouse.coordinator.proto.VolumeLedger;

/**
 * The account of which log entries a store must have the records of. Every volume carries a copy, so the files that are left show what a
 * lost one held. Both lists only grow, and so the ledgers of files and of members can be added in any order.
 */
final class Ledger {
    private List<LogRange> recorded = List.of();
    private List<LogRange> excused = List.of();

    void add(VolumeLedger other) {
        record(other.getRecordedList());
        other.getExcusedList().forEach(this::excuseThrough);
    }

    /** Some member has had the records of these entries. */
    void record(List<LogRange> ranges) {
        recorded = Coverage.joined(
                Stream.concat(recorded.stream(), ranges.stream().filter(range -> range.getLast() > range.getAfter())));
    }

    /** The records of every entry up to the last of these have expired, or are from before any were kept. */
    void excuseThrough(LogRange range) {
        if (range.getLast() > 0) {
            excused = Coverage.joined(Stream.concat(
                    excused.stream(), Stream.of(range.toBuilder().clearAfter().build())));
        }
    }

    /** Takes the word of 0.4.0, which kept no ledger, that nothing is owed from before the oldest entry that is known. */
    void excuseBeforeOldest() {
        recorded.stream()
                .min(Comparator.comparingLong(LogRange::getAfter))
                .ifPresent(oldest -> excuseThrough(
                        oldest.toBuilder().setLast(oldest.getAfter()).build()));
    }

    /** Whether these entries and the excused ones run from the log's start without a gap, and include all that were recorded. */
    boolean isMetBy(List<LogRange> held) {
        List<LogRange> covered = Coverage.joined(Stream.concat(held.stream(), excused.stream()));
        int oldestEpoch = excused.stream().mapToInt(LogRange::getEpoch).max().orElse(0);
        return Coverage.isUnbroken(covered)
                && recorded.stream()
                        .allMatch(range -> range.getEpoch() < oldestEpoch || Coverage.contains(covered, range));
    }

    void clear() {
        recorded = List.of();
        excused = List.of();
    }

    VolumeLedger image() {
        return VolumeLedger.newBuilder()
                .addAllRecorded(recorded)
                .addAllExcused(excused)
                .build();
    }
}
