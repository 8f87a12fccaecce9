package org.rouse.shard.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.shard.proto.EventDate;
import org.rouse.shard.proto.StateImage;
import org.rouse.tuples.Age;

/** When each waiting event occurred, whether its bag is a device's or a copy. An event keeps its date for as long as it is in its bag. */
public final class EventDates {
    public static final int FIRST_VERSION = 7;

    /** Before every date. */
    public static final long UNDATED_US = Long.MIN_VALUE;

    /** Nobody knows how long a backup has lain, so it counts as made a century before the steady clock began. */
    private static final long BACKED_UP_US = -100L * 365 * 24 * 3_600 * 1_000_000;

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

    /** For a whole copy of the bag, in another building. */
    public List<EventDate> allIn(String bag) {
        return byBag.getOrDefault(bag, new TreeMap<>()).entrySet().stream()
                .map(kept ->
                        kept.getValue().date.toBuilder().setId(kept.getKey()).build())
                .toList();
    }

    /** Such a date counts from the backup, and so is the same on every building's clock. */
    public static boolean isOfABackup(EventDate date) {
        return date.getLikelySteadyUs() < BACKED_UP_US / 2;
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

    void saveTo(BuildingImage.Device.Builder backup, String bag, long id, long steadyUs) {
        if (of(bag, id) != null) {
            backup.addEventAgesBuilder().setId(id).setUs(steadyUs - likelyUs(bag, id));
        }
    }

    /** A backup's events keep their order, and come before all that have been heard since. */
    void restore(BuildingImage.Device backup, String bag, long id) {
        for (BuildingImage.EventAge age : backup.getEventAgesList()) {
            if (age.getId() == id) {
                long likelyUs = BACKED_UP_US - age.getUs();
                note(bag, id, EventDate.newBuilder().setLikelySteadyUs(likelyUs).build(), true);
            }
        }
    }

    private @Nullable EventDate of(String bag, long id) {
        TreeMap<Long, Kept> dates = byBag.get(bag);
        Kept kept = dates == null ? null : dates.get(id);
        return kept == null ? null : kept.date;
    }
}
