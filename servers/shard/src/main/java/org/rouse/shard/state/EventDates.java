package org.rouse.shard.state;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.proto.EventDate;
import org.rouse.shard.proto.StateImage;
import org.rouse.tuples.Age;

/** When each waiting event occurred, whether its bag is a device's or a copy. An event keeps its date for as long as it is in its bag. */
public final class EventDates {
    public static final int FIRST_VERSION = 7;

    /** Before every date. */
    public static final long UNDATED_US = Long.MIN_VALUE;

    private final Map<String, TreeMap<Long, Kept>> byBag = new HashMap<>();

    /** @param isStored false if it is from before {@link #FIRST_VERSION}, so that no snapshot has it and other replicas may lack it */
    private record Kept(EventDate date, boolean isStored) {}

    /** The earliest that it can have occurred. */
    public long earliestUs(String bag, long id) {
        EventDate date = of(bag, id);
        return date == null || !date.hasDoubtUs() ? UNDATED_US : date.getLikelySteadyUs() - date.getDoubtUs();
    }

    /** When it most likely occurred. That is never before an older event of its device, whose id is higher. */
    public long likelyUs(String bag, long id) {
        TreeMap<Long, Kept> dates = byBag.get(bag);
        return dates == null || !dates.containsKey(id)
                ? UNDATED_US
                : dates.tailMap(id, true).values().stream()
                        .mapToLong(kept -> kept.date.getLikelySteadyUs())
                        .max()
                        .orElseThrow();
    }

    /** For a leader whose log cannot hold the date yet. */
    public void noteUnlogged(String bag, long id, EventDate date) {
        note(bag, id, date, false);
    }

    void note(String bag, long id, EventDate date, boolean isStored) {
        byBag.computeIfAbsent(bag, any -> new TreeMap<>()).put(id, new Kept(date, isStored));
    }

    void forget(String bag, long id) {
        TreeMap<Long, Kept> dates = byBag.isEmpty() ? null : byBag.get(bag);
        if (dates != null && dates.remove(id) != null && dates.isEmpty()) {
            byBag.remove(bag);
        }
    }

    void forget(String bag) {
        byBag.remove(bag);
    }

    void keepOnly(Set<String> bags) {
        byBag.keySet().removeIf(bag -> !bags.contains(bag));
    }

    /** Takes the new names by the old. */
    void rename(Map<String, String> renames) {
        Map<String, TreeMap<Long, Kept>> before = new HashMap<>(byBag);
        byBag.keySet().removeIf(bag -> renames.containsKey(bag) || renames.containsValue(bag));
        before.forEach((bag, dates) -> {
            if (renames.containsKey(bag)) {
                byBag.put(renames.get(bag), dates);
            }
        });
    }

    /** The steady clock has missed this time. What is heard from now on is dated as if it had not, so these move back. */
    void age(Age missed) {
        byBag.values()
                .forEach(dates -> dates.replaceAll((id, kept) -> {
                    EventDate.Builder aged =
                            kept.date.toBuilder().setLikelySteadyUs(kept.date.getLikelySteadyUs() - missed.leastUs());
                    if (missed.isBounded() && aged.hasDoubtUs()) {
                        aged.setDoubtUs(aged.getDoubtUs() + missed.mostUs() - missed.leastUs());
                    } else {
                        aged.clearDoubtUs();
                    }
                    return new Kept(aged.build(), kept.isStored);
                }));
    }

    void addAll(EventDates other) {
        other.byBag.forEach((bag, dates) -> byBag.put(bag, new TreeMap<>(dates)));
    }

    void writeTo(StateImage.Builder image) {
        byBag.entrySet().stream().sorted(Map.Entry.comparingByKey()).forEach(bag -> bag.getValue()
                .forEach((id, kept) -> {
                    if (kept.isStored) {
                        image.addEventDates(
                                kept.date.toBuilder().setBag(bag.getKey()).setId(id));
                    }
                }));
    }

    void readFrom(StateImage image) {
        image.getEventDatesList().forEach(date -> note(date.getBag(), date.getId(), date, true));
    }

    private @Nullable EventDate of(String bag, long id) {
        TreeMap<Long, Kept> dates = byBag.get(bag);
        Kept kept = dates == null ? null : dates.get(id);
        return kept == null ? null : kept.date;
    }
}
