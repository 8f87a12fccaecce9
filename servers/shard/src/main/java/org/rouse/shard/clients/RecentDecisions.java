package org.rouse.shard.clients;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.rouse.messages.Figures;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Watch;
import org.rouse.platform.Loop;
import org.rouse.shard.state.HeapQuota;

/**
 * The latest committed decisions. A cursor counts the shard's decisions, so within an epoch it means the same on every
 * replica. They are in no snapshot: a replica has only those that it has applied itself.
 */
public final class RecentDecisions {
    public static final int KEPT = 4_096;
    private static final int PAGE_BYTES = 4 << 20;
    private static final long WAIT_US = 1_000_000;

    private final Loop loop;
    private final ArrayDeque<EncodedDecision> recent = new ArrayDeque<>();
    private final Set<Runnable> watchers = new LinkedHashSet<>();
    private long cursor;
    private long keptBytes;
    private int epoch;
    /** Where the epoch began, or where this replica did if that is later. */
    private long epochCursor;

    public RecentDecisions(Loop loop) {
        this.loop = loop;
    }

    public synchronized void add(EncodedDecision decision) {
        cursor++;
        recent.add(decision);
        keptBytes += decision.sizeBytes();
    }

    /** Called before an entry, so that all of the last one's decisions could be read. */
    public synchronized void trim(String building, HeapQuota heapQuota) {
        while (recent.size() > KEPT || !heapQuota.permits(building, keptBytes)) {
            keptBytes -= recent.remove().sizeBytes();
        }
        heapQuota.use(building, keptBytes);
    }

    /** Newest first. Only the {@code candidates} are decoded. Any thread may ask. */
    synchronized List<Decision> newest(Predicate<EncodedDecision> candidates, Predicate<Decision> wanted, int most) {
        List<Decision> found = new ArrayList<>();
        for (Iterator<EncodedDecision> newest = recent.descendingIterator();
                newest.hasNext() && found.size() < most; ) {
            EncodedDecision next = newest.next();
            Decision decision = candidates.test(next) ? next.decode() : null;
            if (decision != null && wanted.test(decision)) {
                found.add(decision);
            }
        }
        return found;
    }

    public synchronized void restartAt(long decisions, int inEpoch) {
        recent.clear();
        keptBytes = 0;
        cursor = decisions;
        epoch = inEpoch;
        epochCursor = decisions;
    }

    public void followEpoch(int number) {
        if (number != epoch) {
            epoch = number;
            epochCursor = cursor;
        }
    }

    /** Answers those who are waiting. */
    public void publish() {
        if (!watchers.isEmpty()) {
            List.copyOf(watchers).forEach(Runnable::run);
        }
    }

    /** A page ends before it passes {@code mostBytes}, if that is not zero, but has at least one decision. */
    public void watch(Watch watch, int mostBytes, Consumer<ShardReply> reply) {
        int pageBytes = pageBytes(mostBytes);
        if (hasNewsFor(watch)) {
            reply.accept(answer(watch, pageBytes));
            return;
        }
        Runnable watcher = new Runnable() {
            @Override
            public void run() {
                if (hasNewsFor(watch) && watchers.remove(this)) {
                    reply.accept(answer(watch, pageBytes));
                }
            }
        };
        watchers.add(watcher);
        loop.after(WAIT_US, () -> {
            if (watchers.remove(watcher)) {
                reply.accept(answer(watch, pageBytes));
            }
        });
    }

    /** A watcher without a cursor must get one before this leader can fail, or it would start again later. */
    private boolean hasNewsFor(Watch watch) {
        return !watch.hasCursor() || watch.getEpoch() != epoch || watch.getCursor() < cursor;
    }

    private ShardReply answer(Watch watch, int pageBytes) {
        Decisions.Builder page;
        if (!watch.hasCursor()) {
            page = pageAfter(cursor, pageBytes);
        } else if (watch.getEpoch() == epoch) {
            page = pageAfter(watch.getCursor(), pageBytes);
        } else {
            // Nobody can count what the log has lost.
            page = pageAfter(Math.min(watch.getCursor(), epochCursor), pageBytes);
            page.setMissed(Math.max(1, page.getMissed()));
        }
        return ShardReply.newBuilder().setDecisions(page.setEpoch(epoch)).build();
    }

    private Decisions.Builder pageAfter(long from, int pageBytes) {
        return firstPage(decisionsAfter(from).first(pageBytes).decode(), pageBytes);
    }

    private static int pageBytes(int mostBytes) {
        return mostBytes == 0 ? PAGE_BYTES : Math.min(PAGE_BYTES, mostBytes);
    }

    /** The oldest that fit in one reply. The watcher comes back for the rest. */
    public static Decisions.Builder firstPage(Decisions all, int mostBytes) {
        int pageBytes = pageBytes(mostBytes);
        Decisions.Builder page = Decisions.newBuilder().setMissed(all.getMissed());
        long bytes = Figures.PAGE_FRAME_BYTES;
        for (Decision next : all.getDecisionsList()) {
            bytes += Figures.bytesInPage(next);
            if (bytes > pageBytes && page.getDecisionsCount() > 0) {
                break;
            }
            page.addDecisions(next);
        }
        return page.setCursor(all.getCursor() - (all.getDecisionsCount() - page.getDecisionsCount()));
    }

    public DecisionRun decisionsAfter(long from) {
        long wanted = Math.max(0, cursor - from);
        EncodedDecision[] found = new EncodedDecision[(int) Math.min(wanted, recent.size())];
        Iterator<EncodedDecision> newest = recent.descendingIterator();
        for (int index = found.length - 1; index >= 0; index--) {
            found[index] = newest.next();
        }
        return new DecisionRun(List.of(found), Math.max(from, cursor), wanted - found.length);
    }
}
