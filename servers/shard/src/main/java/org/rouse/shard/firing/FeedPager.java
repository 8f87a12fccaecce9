package org.rouse.shard.firing;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.rouse.messages.Protos;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.CopyPage;
import org.rouse.shard.state.FollowedBags;
import org.rouse.shard.state.ShardBags;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;

/**
 * Cuts a large followed bag into pages, and decides which of them its follower takes. The follower names the newest tuple that it has,
 * so the owner remembers nothing. {@link FollowedBags} says why the pages add up to the bag.
 */
final class FeedPager {
    private static final long PAGE_BYTES = 2 << 20;
    private static final long ASKS_AGAIN_AFTER_US = 5_000_000;

    private final LeaderContext context;
    private final Firings firings;
    /** The bags that found no room, and when they last did. */
    private final Map<String, Long> refusedUs = new HashMap<>();

    FeedPager(LeaderContext context, Firings firings) {
        this.context = context;
        this.firings = firings;
    }

    /** At the owner. There is none if the tuple that it should follow has gone, which the follower is about to hear. */
    Optional<CopyPage> cut(CopyPage wanted) {
        IndexedBag bag = context.state().shardBags().bag(wanted.getBag());
        if (bag == null || (wanted.hasAfter() && bag.get(wanted.getAfter()) == null)) {
            return Optional.empty();
        }
        Iterator<Entry> entries = bag.entries().iterator();
        boolean found = !wanted.hasAfter();
        while (!found) {
            found = entries.next().id() == wanted.getAfter();
        }
        CopyPage.Builder page = wanted.toBuilder().setHeapBytes(bag.heapBytes());
        for (long bytes = 0; bytes < PAGE_BYTES && entries.hasNext(); ) {
            Entry entry = entries.next();
            page.addEntries(Protos.data(entry));
            bytes += entry.tuple().heapBytes();
        }
        return Optional.of(page.setLast(!entries.hasNext()).build());
    }

    /** The page to ask that building for. */
    Optional<CopyPage> wantedFrom(String building) {
        Set<String> bags = context.plan().imported().getOrDefault(building, Set.of());
        return context.state().copies().unfinished().stream()
                .filter(bags::contains)
                .filter(bag -> context.steadyUs() >= refusedUs.getOrDefault(bag, Long.MIN_VALUE) + ASKS_AGAIN_AFTER_US)
                .findFirst()
                .map(this::next);
    }

    /** Whether the page goes on where the copy ends. */
    boolean isNext(CopyPage page) {
        if (!context.state().copies().isUnfinished(page.getBag())) {
            return false;
        }
        CopyPage next = next(page.getBag());
        return next.hasAfter() == page.hasAfter() && next.getAfter() == page.getAfter();
    }

    /** Whether there is room for all of the page's bag. If not, its rules get an alarm. */
    boolean admits(CopyPage page) {
        String bag = page.getBag();
        boolean fits =
                hasRoomFor(page.getHeapBytes() - context.state().shardBags().heapBytes(bag));
        if (!fits) {
            refuse(bag, page.getHeapBytes());
        } else if (page.getLast()) {
            refusedUs.remove(bag);
        }
        return fits;
    }

    /** The largest copy, if they have outgrown their room together. Its rules get an alarm. */
    Optional<String> evict() {
        refusedUs.keySet().removeIf(bag -> !context.state().copies().isUnfinished(bag));
        if (hasRoomFor(0)) {
            return Optional.empty();
        }
        ShardBags shardBags = context.state().shardBags();
        Optional<String> largest = context.plan().imported().values().stream()
                .flatMap(Set::stream)
                .max(Comparator.comparingLong(shardBags::heapBytes));
        largest.ifPresent(bag -> refuse(bag, shardBags.heapBytes(bag)));
        return largest;
    }

    private boolean hasRoomFor(long moreBytes) {
        return context.heapLimits()
                .followed()
                .permits(context.building(), context.state().copies().heapBytes() + moreBytes);
    }

    private void refuse(String bag, long heapBytes) {
        if (refusedUs.put(bag, context.steadyUs()) == null) {
            firings.cannotCopy(bag, heapBytes);
        }
    }

    private CopyPage next(String bag) {
        Entry newest = requireNonNull(context.state().shardBags().bag(bag)).newest();
        CopyPage.Builder page = CopyPage.newBuilder().setBag(bag);
        return (newest == null ? page : page.setAfter(newest.id())).build();
    }
}
