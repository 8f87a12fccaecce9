package org.rouse.proxy;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Memory;
import org.rouse.device.sensing.Precedence;
import org.rouse.messages.proto.Sample;
import org.rouse.platform.Loop;
import org.rouse.wire.Uplink;

/**
 * Keeps a device's lesser readings out of the way of those that a {@code safety} rule needs.
 *
 * <p>Samples reach the log in the order of their numbers, so nothing can pass one that has a number. On a device with a sensor for
 * {@code safety}, another reading therefore gets its number only when it can leave at once. Until then it is owed, as when the backlog is full.
 * The same goes for any device once it has overflowed at the pace, since a backlog would then only make its readings old.
 */
final class SampleLanes implements Precedence {
    /** After so long without an answer, samples are being repeated. */
    private static final long LOG_IS_LATE_US = 500_000;

    private static final long LOG_IS_AWAY_US = 3_000_000;

    /** An overflow is over when no reading has had to wait for so long. */
    private static final long CALM_US = 5_000_000;

    private final Loop loop;
    private final Memory memory;
    private final SamplePacer.Share share;

    private Set<Integer> forSafety = Set.of();
    private Set<Integer> askedAbout = Set.of();
    private final BitSet first = new BitSet();

    private long highestSent;
    private long loggedAtLook;
    private long awaitedSinceUs;
    private long keptUpTo;
    private long refusals;

    /** Each reading of a flood asks for every point that is owed, and one turn brings no more room. */
    private boolean refusesForThisTurn;

    private long overflowsUntilUs = Long.MIN_VALUE;

    SampleLanes(Loop loop, Memory memory, SamplePacer.Share share) {
        this.loop = loop;
        this.memory = memory;
        this.share = share;
    }

    void beginTurn() {
        refusesForThisTurn = false;
    }

    void neededForSafety(List<Integer> sensors) {
        forSafety = Set.copyOf(sensors);
        askedAbout(askedAbout);
    }

    /** A vote cannot be given on a point whose reading is owed. */
    void askedAbout(Set<Integer> points) {
        askedAbout = Set.copyOf(points);
        first.clear();
        forSafety.forEach(first::set);
        askedAbout.forEach(first::set);
    }

    Set<Integer> forSafety() {
        return forSafety;
    }

    @Override
    public boolean goesFirst(int point) {
        return first.get(point);
    }

    @Override
    public boolean admits(int point) {
        if (goesFirst(point) || (!refusesForThisTurn && !pacesReadings())) {
            return true;
        }
        if (refusesTheRest()) {
            return false;
        }

        boolean admits = !memory.backlog().isThreeQuartersFull() && (logIsLate() ? share.keep() : mayLeaveAtOnce());
        if (!admits) {
            refusals++;
            refusesForThisTurn = true;
            overflowsUntilUs = loop.nowUs() + CALM_US;
        }
        return admits;
    }

    @Override
    public boolean refusesTheRest() {
        refusals += refusesForThisTurn ? 1 : 0;
        return refusesForThisTurn;
    }

    @Override
    public void overflowed() {
        if (isAtItsPace()) {
            overflowsUntilUs = loop.nowUs() + CALM_US;
        }
    }

    boolean pacesReadings() {
        return !forSafety.isEmpty() || loop.nowUs() < overflowsUntilUs;
    }

    /** Whether lesser readings wait for the pace, and not merely for the log to answer. */
    boolean isAtItsPace() {
        return !logIsLate() && !mayLeaveAtOnce();
    }

    /** How often a reading has been made to wait. */
    long refusals() {
        return refusals;
    }

    /** The number of the last sample in the backlog that {@code safety} needs, or zero. */
    long lastForSafety() {
        List<Change.Sampled> samples =
                forSafety.isEmpty() ? List.of() : memory.backlog().samples();
        for (int index = samples.size() - 1; index >= 0; index--) {
            Change.Sampled sample = samples.get(index);
            boolean isOfAPoint = sample.kind() == Uplink.Sample.Kind.READING
                    || sample.kind() == Uplink.Sample.Kind.NO_READING
                    || sample.kind() == Uplink.Sample.Kind.OVERFLOW;
            if (!isOfAPoint || forSafety.contains(sample.point())) {
                return memory.backlog().logged() + index + 1;
            }
        }
        return 0;
    }

    /** Whether the sample leaves now. */
    boolean send(Sample sample, long lastForSafety, boolean mustGo) {
        boolean isNeeded = sample.getNumber() <= lastForSafety;
        boolean goes = forSafety.contains(sample.getPoint())
                ? share.takeForSafety() || share.take(mustGo)
                : share.take(mustGo) || (isNeeded && share.takeForSafety());
        if (goes) {
            awaitedSinceUs = loop.nowUs() - logIsAwaitedForUs();
            highestSent = Math.max(highestSent, sample.getNumber());
        }
        return goes;
    }

    /** Whether the log has taken nothing for a while, or has yet to get what was kept for it then. */
    boolean logIsAway() {
        if (logIsAwaitedForUs() >= LOG_IS_AWAY_US) {
            keptUpTo = memory.backlog().newest();
        }
        return memory.backlog().logged() < keptUpTo;
    }

    /** For how long the log has taken none of the samples that it was sent. */
    private long logIsAwaitedForUs() {
        long logged = memory.backlog().logged();
        if (logged != loggedAtLook || logged >= highestSent) {
            loggedAtLook = logged;
            awaitedSinceUs = loop.nowUs();
        }
        return loop.nowUs() - awaitedSinceUs;
    }

    /** The device has become blank, and numbers its samples afresh. */
    void forget() {
        highestSent = 0;
        keptUpTo = 0;
    }

    private boolean logIsLate() {
        return logIsAwaitedForUs() >= LOG_IS_LATE_US;
    }

    private boolean mayLeaveAtOnce() {
        return memory.backlog().newest()
                        - Math.max(highestSent, memory.backlog().logged())
                < share.room();
    }
}
