package org.rouse.shard.state;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.Shelving;
import org.rouse.tuples.Age;

/** The alarms that people have shelved. A shelving belongs to an {@link AlarmKey}, so an alarm that chatters stays shelved under each new id. */
public final class ShelvedAlarms {
    /** Stands for the detail of a shelving from before cluster version 5. No alarm's text has a line's end. */
    private static final String ANY_DETAIL = "\n";

    private final Map<AlarmKey, Shelving> all = new LinkedHashMap<>();

    public Collection<Shelving> all() {
        return Collections.unmodifiableCollection(all.values());
    }

    public @Nullable Shelving of(Alarm alarm) {
        if (all.isEmpty()) {
            return null;
        }
        // An alarm that was shelved before it had a wording is known by its text.
        AlarmKey byText = AlarmKey.of(alarm.toBuilder().clearWording().build());
        AlarmKey wide = new AlarmKey(alarm.getKind(), alarm.getSubject(), ANY_DETAIL);
        return all.getOrDefault(AlarmKey.of(alarm), all.getOrDefault(byText, all.get(wide)));
    }

    /** A shelving goes by the most that an outage may have lasted, so that in doubt the alarm calls. */
    void noteOutage(Age missed) {
        all.replaceAll(
                (key, shelving) -> shifted(shelving, -Math.min(missed.mostUs(), shelving.getUntilSteadyUs() - 1)));
    }

    void follow(Shelving order) {
        all.compute(key(order), (same, earlier) -> order.getUntilSteadyUs() == 0 ? null : order);
    }

    void rename(AlarmRenames renames) {
        List<Shelving> before = List.copyOf(all.values());
        all.clear();
        before.forEach(shelving -> follow(renames.renamed(shelving)));
    }

    void writeTo(BuildingImage.Oversight.Builder backup, long steadyUs) {
        all.values().stream()
                .filter(shelving -> shelving.getUntilSteadyUs() > steadyUs)
                .forEach(shelving -> backup.addShelvings(shifted(shelving, -steadyUs)));
    }

    /** What the shard has of its own is newer, and stands. */
    void restore(BuildingImage.Oversight backup, long steadyUs) {
        backup.getShelvingsList().forEach(saved -> all.putIfAbsent(key(saved), shifted(saved, steadyUs)));
    }

    private static Shelving shifted(Shelving shelving, long byUs) {
        return shelving.toBuilder()
                .setUntilSteadyUs(shelving.getUntilSteadyUs() + byUs)
                .build();
    }

    private static AlarmKey key(Shelving shelving) {
        return new AlarmKey(
                shelving.getKind(), shelving.getSubject(), shelving.hasDetail() ? shelving.getDetail() : ANY_DETAIL);
    }
}
