package org.rouse.shard.state;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.proto.BagChange;
import org.rouse.shard.proto.EventDate;
import org.rouse.shard.proto.StateImage;

/**
 * The latest changes to the bags that other shards follow. Those of one fact share a cursor, and are forgotten together.
 * The limits are fixed, and not a part of the heap, because every replica must keep the same.
 */
public final class FeedLog {
    private static final int MOST_CHANGES = 4_096;
    private static final int MOST_BYTES = 4 << 20;

    private final ArrayDeque<BagChange> changes = new ArrayDeque<>();
    private long cursor;
    private long keptBytes;
    private long takenUs;
    private int mayBeOlderMs;
    private @Nullable EventDate eventDate;
    private boolean comesLate;
    private boolean isUndated;
    /** The cursor of each bag's last change that no new epoch or restore made. */
    private final Map<String, Long> lastNews = new TreeMap<>();
    /** Any bag may have had news up to this cursor, since none is noted before cluster version 4. */
    private long unnotedUntil;

    public long cursor() {
        return cursor;
    }

    /** The changes after a cursor, or null if some of them have been forgotten. */
    public @Nullable List<BagChange> after(long from) {
        ArrayDeque<BagChange> found = new ArrayDeque<>();
        for (Iterator<BagChange> newest = changes.descendingIterator(); newest.hasNext(); ) {
            BagChange change = newest.next();
            if (change.getCursor() <= from) {
                break;
            }
            found.addFirst(change);
        }
        long firstKnown = found.isEmpty() ? cursor + 1 : found.getFirst().getCursor();
        return firstKnown == from + 1 ? List.copyOf(found) : null;
    }

    /** Whether a follower that goes from this cursor straight to the present may pass over a match on the bag. */
    public boolean hasNewsAfter(long from, String bag) {
        return from < lastNews.getOrDefault(bag, unnotedUntil);
    }

    void add(String bag, BagChange.Builder change) {
        if (eventDate != null && change.getAddedCount() > 0) {
            change.setEventDate(eventDate);
        }
        keep(change.setCursor(cursor + 1)
                .setBag(bag)
                .setTakenSteadyUs(takenUs)
                .setMayBeOlderMs(mayBeOlderMs)
                .setCameLate(comesLate)
                .setUndated(isUndated)
                .build());
    }

    /** The changes of this fact come of a sample that was taken then, or of a commit that was made then. */
    void dateFact(long steadyUs) {
        takenUs = steadyUs;
    }

    /** The sample of this fact may be so much older than its date. */
    void doubtDate(int byMs) {
        mayBeOlderMs = byMs;
    }

    /** The sample of this fact is an event. */
    void dateEvent(EventDate date) {
        eventDate = date;
    }

    /** The commit of this fact may have been decided before changes that the feed already has. */
    void comesLate(boolean undated) {
        comesLate = true;
        isUndated = undated;
    }

    void endFact(boolean isNews) {
        comesLate = false;
        isUndated = false;
        takenUs = 0;
        mayBeOlderMs = 0;
        eventDate = null;
        if (changes.isEmpty() || changes.getLast().getCursor() <= cursor) {
            return;
        }
        cursor++;
        for (Iterator<BagChange> newest = changes.descendingIterator(); isNews && newest.hasNext(); ) {
            BagChange change = newest.next();
            if (change.getCursor() < cursor) {
                break;
            }
            lastNews.put(change.getBag(), cursor);
        }
        while (changes.size() > MOST_CHANGES || keptBytes > MOST_BYTES) {
            long oldest = changes.getFirst().getCursor();
            while (!changes.isEmpty() && changes.getFirst().getCursor() == oldest) {
                keptBytes -= changes.removeFirst().getSerializedSize();
            }
        }
    }

    void forgetNews() {
        lastNews.clear();
        unnotedUntil = cursor;
    }

    /** Leaves every follower too far behind, so that each takes its bags whole. */
    void startAfresh(long leastCursor) {
        changes.clear();
        keptBytes = 0;
        cursor = Math.max(cursor + 1, leastCursor);
    }

    void writeTo(StateImage.Builder image) {
        image.addAllFeed(changes).setFeedCursor(cursor).setFeedNewsSpan(cursor - unnotedUntil);
        lastNews.forEach((bag, at) -> image.addFeedNewsBuilder().setBag(bag).setCursor(at));
    }

    void readFrom(StateImage image) {
        image.getFeedList().forEach(this::keep);
        cursor = image.getFeedCursor();
        unnotedUntil = cursor - image.getFeedNewsSpan();
        image.getFeedNewsList().forEach(news -> lastNews.put(news.getBag(), news.getCursor()));
    }

    private void keep(BagChange change) {
        changes.add(change);
        keptBytes += change.getSerializedSize();
    }
}
