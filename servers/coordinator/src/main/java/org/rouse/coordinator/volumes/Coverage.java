package org.rouse.coordinator.volumes;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.rouse.coordinator.proto.LogRange;

/** Sets of log entries. */
final class Coverage {
    private Coverage() {}

    /** The same entries in as few ranges as there can be. */
    static List<LogRange> joined(Stream<LogRange> ranges) {
        ArrayDeque<LogRange> joined = new ArrayDeque<>();
        ranges.sorted(Comparator.comparingInt(LogRange::getEpoch).thenComparingLong(LogRange::getAfter))
                .forEachOrdered(next -> {
                    LogRange last = joined.peekLast();
                    if (last == null || last.getEpoch() != next.getEpoch() || last.getLast() < next.getAfter()) {
                        joined.add(next);
                    } else if (next.getLast() > last.getLast()) {
                        joined.add(joined.removeLast().toBuilder()
                                .setLast(next.getLast())
                                .build());
                    }
                });
        return List.copyOf(joined);
    }

    /** Whether they leave out no index below their highest, in whichever epoch. */
    static boolean isUnbroken(List<LogRange> ranges) {
        return ranges.stream()
                .mapToLong(LogRange::getAfter)
                .allMatch(index -> index == 0
                        || ranges.stream().anyMatch(range -> range.getAfter() < index && range.getLast() >= index));
    }

    static boolean contains(List<LogRange> joined, List<LogRange> others) {
        return others.stream().allMatch(other -> other.getAfter() == other.getLast() || contains(joined, other));
    }

    static boolean contains(List<LogRange> joined, LogRange other) {
        return joined.stream()
                .anyMatch(range -> range.getEpoch() == other.getEpoch()
                        && range.getAfter() <= other.getAfter()
                        && range.getLast() >= other.getLast());
    }
}
