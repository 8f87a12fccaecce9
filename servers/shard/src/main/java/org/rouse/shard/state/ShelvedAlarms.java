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

/** The alarms that people have shelved. A shelving belongs to a kind and a subject, so an alarm that chatters stays shelved under each new id. */
public final class ShelvedAlarms {
    private final Map<List<String>, Shelving> all = new LinkedHashMap<>();

    public Collection<Shelving> all() {
        return Collections.unmodifiableCollection(all.values());
    }

    public @Nullable Shelving of(Alarm alarm) {
        return all.isEmpty() ? null : all.get(List.of(alarm.getKind(), alarm.getSubject()));
    }

    void follow(Shelving order) {
        all.compute(key(order), (same, earlier) -> order.getUntilSteadyUs() == 0 ? null : order);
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

    private static List<String> key(Shelving shelving) {
        return List.of(shelving.getKind(), shelving.getSubject());
    }
}
