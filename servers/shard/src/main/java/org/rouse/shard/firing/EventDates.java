package org.rouse.shard.firing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.HeldUp;
import org.rouse.messages.proto.HeldUp.EventDate;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.QueuedTuples;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;

/**
 * The earliest time at which each of a rule's queued events can have occurred. The log tells it for an event of this building that
 * expires. Any other is dated by the leader that saw it come, which logs the foremost dates with the rule's wait.
 */
final class EventDates {
    static final long UNKNOWN_US = Long.MIN_VALUE;

    /** A later event counts as no newer than the last that had room. */
    private static final int MOST_A_BAG = 1_024;

    private static final int MOST_LOGGED = 64;

    private final LeaderContext context;
    private final long rule;
    private final Map<String, NavigableMap<Long, Dated>> byPlace = new HashMap<>(0);
    private final Map<String, Long> lastPlaces = new HashMap<>(0);

    private record Dated(long id, long atUs) {}

    EventDates(LeaderContext context, long rule) {
        this.context = context;
        this.rule = rule;
    }

    /** Takes over what the rule's earlier text has seen. */
    void inherit(EventDates former) {
        former.byPlace.forEach(byPlace::putIfAbsent);
    }

    /** @param changedUs when the bag's last change happened, if that was a sample */
    void follow(String name, @Nullable Long changedUs) {
        IndexedBag bag = context.state().shardBags().bag(name);
        if (bag == null) {
            return;
        }
        NavigableMap<Long, Dated> dates = byPlace.computeIfAbsent(name, any -> new TreeMap<>());
        dates.values().removeIf(dated -> bag.get(dated.id) == null);
        Entry newest = bag.newest();
        long place = newest == null ? 0 : place(newest);
        long before = lastPlaces.computeIfAbsent(
                name,
                any -> bag.copyOfEntries().stream().mapToLong(EventDates::place).reduce(0, Math::max));
        lastPlaces.merge(name, place, Math::max);
        if (newest != null && place > before && changedUs != null && dates.size() < MOST_A_BAG) {
            dates.put(place, new Dated(newest.id(), changedUs));
        }
    }

    /** By the dates that no outage has blurred. A device numbers its samples in the order in which it took them. */
    long seenUs(String bag, Entry event) {
        NavigableMap<Long, Dated> dates = byPlace.get(bag);
        Map.Entry<Long, Dated> seen = dates == null ? null : dates.floorEntry(QueuedTuples.place(event.id()));
        return Math.max(seen == null ? UNKNOWN_US : seen.getValue().atUs, loggedUs(bag, event, false));
    }

    long earliestUs(String bag, Entry event) {
        return Math.max(seenUs(bag, event), Math.max(loggedUs(bag, event, true), byItsExpiryUs(bag, event)));
    }

    private long loggedUs(String bag, Entry event, boolean crossedOutage) {
        long earliestUs = UNKNOWN_US;
        for (EventDate date : logged()) {
            if (date.getBag().equals(bag)
                    && date.getCrossedOutage() == crossedOutage
                    && QueuedTuples.place(date.getId()) <= place(event)) {
                earliestUs = Math.max(earliestUs, date.getSteadyUs());
            }
        }
        return earliestUs;
    }

    /** What the next leader needs. */
    List<EventDate> toLog() {
        Stream<EventDate> seen = byPlace.entrySet().stream().flatMap(bag -> bag.getValue().values().stream()
                .limit(MOST_LOGGED)
                .map(dated -> EventDate.newBuilder()
                        .setBag(bag.getKey())
                        .setId(dated.id)
                        .setSteadyUs(dated.atUs)
                        .build()));
        return Stream.concat(logged().stream(), seen)
                .filter(this::isQueued)
                .distinct()
                .limit(MOST_LOGGED)
                .toList();
    }

    private boolean isQueued(EventDate event) {
        IndexedBag bag = context.state().shardBags().bag(event.getBag());
        return bag != null && bag.get(event.getId()) != null;
    }

    private List<EventDate> logged() {
        HeldUp wait = context.state().heldUp(rule);
        return wait == null ? List.of() : wait.getEventDatesList();
    }

    private static long place(Entry entry) {
        return DeviceTupleIds.isSampled(entry.id()) ? QueuedTuples.place(entry.id()) : 0;
    }

    private long byItsExpiryUs(String bag, Entry event) {
        DeviceSpec device = context.plan().devices().get(bag);
        Long expiresUs =
                device == null ? null : context.state().device(bag).expiries().get(event.id());
        int point = device == null ? -1 : Plan.pointIndex(device, event.tuple().get(0));
        return device == null || expiresUs == null || point < 0
                ? UNKNOWN_US
                : expiresUs - device.getPoints(point).getExpiresMs() * 1_000L;
    }
}
