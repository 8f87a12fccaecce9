package org.rouse.shard.clients;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Watch;
import org.rouse.platform.Loop;
import org.rouse.shard.state.Allowance;

/** The latest committed decisions. A cursor counts the shard's decisions, so it means the same on every replica. */
public final class RecentDecisions {
    private static final int KEPT = 4_096;
    private static final int PAGE_BYTES = 4 << 20;
    private static final long WAIT_US = 1_000_000;

    private final Loop loop;
    private final ArrayDeque<Decision> recent = new ArrayDeque<>();
    private final Set<Runnable> watchers = new LinkedHashSet<>();
    private long cursor;
    private long keptBytes;

    public RecentDecisions(Loop loop) {
        this.loop = loop;
    }

    public synchronized void add(Decision decision) {
        cursor++;
        recent.add(decision);
        keptBytes += decision.getSerializedSize();
    }

    /** Called before an entry, so that all of the last one's decisions could be read. */
    public synchronized void trim(String building, Allowance allowance) {
        while (recent.size() > KEPT || !allowance.permits(building, keptBytes)) {
            keptBytes -= recent.remove().getSerializedSize();
        }
        allowance.use(building, keptBytes);
    }

    /** Newest first. Any thread may ask. */
    synchronized List<Decision> newest(Predicate<Decision> wanted, int most) {
        List<Decision> found = new ArrayList<>();
        for (Iterator<Decision> newest = recent.descendingIterator(); newest.hasNext() && found.size() < most; ) {
            Decision decision = newest.next();
            if (wanted.test(decision)) {
                found.add(decision);
            }
        }
        return found;
    }

    public synchronized void restartAt(long decisions) {
        recent.clear();
        keptBytes = 0;
        cursor = decisions;
    }

    /** Answers those who are waiting. */
    public void publish() {
        if (!watchers.isEmpty()) {
            List.copyOf(watchers).forEach(Runnable::run);
        }
    }

    public void watch(Watch watch, Consumer<ShardReply> reply) {
        long from = watch.hasCursor() ? watch.getCursor() : cursor;
        if (from < cursor) {
            reply.accept(after(from));
            return;
        }
        Runnable watcher = new Runnable() {
            @Override
            public void run() {
                if (from < cursor && watchers.remove(this)) {
                    reply.accept(after(from));
                }
            }
        };
        watchers.add(watcher);
        loop.after(WAIT_US, () -> {
            if (watchers.remove(watcher)) {
                reply.accept(after(from));
            }
        });
    }

    /** The oldest that fit in one reply. The watcher comes back for the rest. */
    private ShardReply after(long from) {
        Decisions all = decisionsAfter(from);
        Decisions.Builder page = Decisions.newBuilder().setMissed(all.getMissed());
        for (int bytes = 0; bytes < PAGE_BYTES && page.getDecisionsCount() < all.getDecisionsCount(); ) {
            Decision next = all.getDecisions(page.getDecisionsCount());
            page.addDecisions(next);
            bytes += next.getSerializedSize();
        }
        page.setCursor(all.getCursor() - (all.getDecisionsCount() - page.getDecisionsCount()));
        return ShardReply.newBuilder().setDecisions(page).build();
    }

    public Decisions decisionsAfter(long from) {
        long wanted = Math.max(0, cursor - from);
        ArrayDeque<Decision> found = new ArrayDeque<>();
        for (Iterator<Decision> newest = recent.descendingIterator(); newest.hasNext() && found.size() < wanted; ) {
            found.addFirst(newest.next());
        }
        return Decisions.newBuilder()
                .addAllDecisions(found)
                .setCursor(Math.max(from, cursor))
                .setMissed(wanted - found.size())
                .build();
    }
}
