package org.rouse.proxy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.rouse.messages.proto.WrittenOutputs;

/**
 * The outputs that a person may have stopped, though nobody saw it. Rouse starts none of them before a hand-back.
 *
 * <pre>
 * announced --the gateway restarts--> unverified --it is read late, as stopped--> left stopped --it runs, is taken back, or is commanded to stay so--> gone
 * announced --the start is answered, or no longer wanted--> gone
 * </pre>
 */
final class DoubtfulStops {
    /** A gateway that is back so soon finishes what it owes, or an ordinary crash could keep a smoke fan off. */
    private static final long PROMPT_RESTART_US = 20_000_000;

    private static final long UNDATED = 1;

    private final LongSupplier wallUs;

    /** By point, since when a start may be on its way. The disk is told so first. */
    private final Map<Integer, Long> announced = new HashMap<>();

    /** When an earlier gateway may have started the points that have not been read since. */
    private final Map<Integer, Long> unverified = new HashMap<>();

    private final Set<Integer> leftStopped = new TreeSet<>();

    DoubtfulStops(LongSupplier wallUs) {
        this.wallUs = wallUs;
    }

    /** False if it was announced already. */
    boolean announce(int point) {
        return announced.putIfAbsent(point, wallUs.getAsLong()) == null;
    }

    void withdraw(int point) {
        announced.remove(point);
    }

    /** For a point whose file is lost. */
    void noteUnverified(int point) {
        unverified.put(point, UNDATED);
    }

    boolean isLongUnverified(int point) {
        Long sinceUs = unverified.get(point);
        return sinceUs != null && (sinceUs == UNDATED || Math.abs(wallUs.getAsLong() - sinceUs) > PROMPT_RESTART_US);
    }

    boolean takeUnverified(int point) {
        return unverified.remove(point) != null;
    }

    void leaveStopped(int point) {
        leftStopped.add(point);
    }

    boolean isLeftStopped(int point) {
        return leftStopped.contains(point);
    }

    List<Integer> leftStopped() {
        return List.copyOf(leftStopped);
    }

    /** False if there was no doubt. */
    boolean dispel(int point) {
        boolean wasUnverified = takeUnverified(point);
        return leftStopped.remove(point) || wasUnverified;
    }

    void restore(int point, WrittenOutputs.Output record) {
        if (record.getStartWallUs() != 0) {
            unverified.put(point, record.getStartWallUs());
        }
        if (record.getLeftStopped()) {
            leftStopped.add(point);
        }
    }

    WrittenOutputs.Output addedTo(int point, WrittenOutputs.Output record) {
        return record.toBuilder()
                .setStartWallUs(announced.getOrDefault(point, unverified.getOrDefault(point, 0L)))
                .setLeftStopped(leftStopped.contains(point))
                .build();
    }
}
