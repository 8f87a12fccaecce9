package org.rouse.shard.state;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.EntryData;
import org.rouse.shard.proto.BagChange;
import org.rouse.shard.proto.CopyPage;
import org.rouse.shard.proto.Feed;
import org.rouse.shard.proto.StateImage;

/**
 * Keeps this shard's copies of other buildings' bags in step with their feeds.
 *
 * <pre>
 * any --the bag comes whole--> finished      any --the bag is paged--> unfinished --its last page--> finished
 * </pre>
 *
 * An unfinished copy is always the oldest part of the owner's bag, as that was at the feed's cursor. So it takes removals, but
 * leaves new tuples to the page that will reach them. The bag may change all the while, and either leader may.
 */
public final class FollowedBags {
    private static final long UNWEIGHED = -1;

    private final ShardState state;
    private final Set<String> unfinished = new TreeSet<>();
    private long heapBytes = UNWEIGHED;

    FollowedBags(ShardState state) {
        this.state = state;
    }

    public List<String> unfinished() {
        return List.copyOf(unfinished);
    }

    public boolean isUnfinished(String bag) {
        return unfinished.contains(bag);
    }

    public boolean anyUnfinished(Collection<String> bags) {
        return !unfinished.isEmpty() && !Collections.disjoint(unfinished, bags);
    }

    /** Of the tuples in all copies. */
    public long heapBytes() {
        if (heapBytes == UNWEIGHED) {
            heapBytes = state.plan.imported().values().stream()
                    .flatMap(Set::stream)
                    .mapToLong(state.shardBags::heapBytes)
                    .sum();
        }
        return heapBytes;
    }

    void follow(Feed feed) {
        long beforeBytes = heapBytes();
        long shelvedBytes = state.shardBags.heapBytes();
        for (BagChange change : feed.getChangesList()) {
            if (change.hasSpread()) {
                state.spread.fed(feed.getBuilding(), change.getSpread());
            } else if (state.plan.imports(change.getBag())) {
                change(feed, change);
            }
        }
        if (isUnfinished(feed.getPage().getBag())) {
            extend(feed.getPage());
        }
        heapBytes = beforeBytes + state.shardBags.heapBytes() - shelvedBytes;
        state.spread.passed(feed.getBuilding(), feed.getShownList());
        state.takenAbroad.forgetUnshown(state);
        state.followed.put(feed.getBuilding(), feed.getCursor());
    }

    void followPlan() {
        unfinished.removeIf(bag -> !state.plan.imports(bag));
        heapBytes = UNWEIGHED;
    }

    void writeTo(StateImage.Builder image) {
        image.addAllUnfinishedCopies(unfinished);
    }

    void readFrom(StateImage image) {
        unfinished.addAll(image.getUnfinishedCopiesList());
    }

    private void change(Feed feed, BagChange change) {
        String bag = change.getBag();
        if (feed.getWhole() || change.getWhole()) {
            state.shardBags.reset(bag);
            unfinished.remove(bag);
        }
        if (feed.getWhole() || change.getWhole() || change.hasLags()) {
            state.lags.put(bag, change.getLags());
            state.shardBags.touch(bag);
        }
        if (change.getPaged()) {
            unfinished.add(bag);
        }
        if (change.getFollowsGap()) {
            state.shardBags.noteGap(
                    bag, feed.getWhole() ? ShardBags.UNFOLLOWED : change.getGapPoint(), state.factVersion);
        }
        change.getRemovedList().forEach(id -> state.shardBags.remove(bag, id));
        if (!isUnfinished(bag)) {
            add(bag, change.getAddedList());
            change.getEventDatesList()
                    .forEach(date -> state.shardBags.eventDates().note(bag, date.getId(), date, true));
            if (change.hasEventDate()) {
                change.getAddedList()
                        .forEach(event ->
                                state.shardBags.eventDates().note(bag, event.getId(), change.getEventDate(), true));
            }
        }
    }

    private void extend(CopyPage page) {
        add(page.getBag(), page.getEntriesList());
        if (page.getLast()) {
            unfinished.remove(page.getBag());
            // No rule has looked at it meanwhile.
            state.shardBags.noteGap(page.getBag(), ShardBags.UNFOLLOWED, state.factVersion);
        }
    }

    private void add(String bag, List<EntryData> entries) {
        for (EntryData entry : entries) {
            // This is only a copy, so a change that comes twice must not stop every leader in turn.
            state.shardBags.remove(bag, entry.getId());
            state.shardBags.add(bag, Protos.entry(entry));
        }
    }
}
