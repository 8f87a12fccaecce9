package org.rouse.shard.leading;

import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;

/**
 * One kind of new work that waits for the leader's time, and holds nothing meanwhile. It waits here and not in the loop's queue, so votes, commits
 * and {@code safety} work pass it however much there is. Each lane gets only so much of each turn of the loop.
 */
public final class Lane {
    /** A commit takes about five turns. */
    private static final long MOST_US_A_TURN = 20_000;

    private static final int MOST_TURNS_OWED = 10;

    private final TreeSet<Place> places = new TreeSet<>();
    private final BooleanSupplier isOpen;
    private long numbers;
    private long spentUs;
    private int taken;

    /** One piece of work's place in the lane. */
    public final class Place implements Comparable<Place> {
        private final Rank rank;
        private final long number;
        private final Runnable work;

        private Place(Rank rank, long number, Runnable work) {
            this.rank = rank;
            this.number = number;
            this.work = work;
        }

        /** Does nothing if the work has been taken. */
        public void leave() {
            places.remove(this);
        }

        @Override
        public int compareTo(Place other) {
            int byRank = rank.compareTo(other.rank);
            return byRank != 0 ? byRank : Long.compare(number, other.number);
        }
    }

    /** @param isOpen says whether anything but the lane's own time lets more of it go now */
    Lane(BooleanSupplier isOpen) {
        this.isOpen = isOpen;
    }

    Place add(Rank rank, Runnable work) {
        return add(new Place(rank, ++numbers, work));
    }

    /** Strictly by priority, and then last or first among its like. */
    Place add(Urgency urgency, boolean goesFirst, Runnable work) {
        return add(new Place(rankOf(urgency), goesFirst ? - ++numbers : ++numbers, work));
    }

    int size() {
        return places.size();
    }

    /** In this turn. */
    int taken() {
        return taken;
    }

    /** Whether work of a higher priority waits. */
    boolean hasAbove(Urgency urgency) {
        return !places.isEmpty() && places.first().rank.isBefore(rankOf(urgency));
    }

    /** Whether both have work, and this one's first ranks before the other's. */
    boolean outranks(Lane other) {
        return !places.isEmpty()
                && !other.places.isEmpty()
                && places.first().rank.isBefore(other.places.first().rank);
    }

    boolean canGo() {
        return !places.isEmpty() && hasTime() && isOpen.getAsBoolean();
    }

    boolean hasTime() {
        return spentUs < MOST_US_A_TURN;
    }

    /** Whether more work could go at once. */
    boolean isFree() {
        return places.isEmpty() && hasTime() && isOpen.getAsBoolean();
    }

    /** The next work, or null if none may go now. */
    @Nullable
    Runnable take() {
        if (!canGo()) {
            return null;
        }
        Place first = places.first();
        first.leave();
        taken++;
        return first.work;
    }

    void moveAllTo(Lane other) {
        if (!places.isEmpty()) {
            places.forEach(place -> other.add(place.rank, place.work));
            places.clear();
        }
    }

    void spend(long us) {
        spentUs += us;
    }

    /** Begins a turn. What a long task has overdrawn is paid off in the next ones. Returns whether another is needed for that. */
    boolean renew() {
        taken = 0;
        spentUs = Math.max(0, Math.min(spentUs, MOST_TURNS_OWED * MOST_US_A_TURN) - MOST_US_A_TURN);
        return spentUs > 0;
    }

    private Place add(Place place) {
        places.add(place);
        return place;
    }

    private static Rank rankOf(Urgency urgency) {
        return Rank.of(0, urgency, TxnId.getDefaultInstance());
    }
}
