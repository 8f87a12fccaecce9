package org.rouse.client;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads the alarms from one status after another, and takes none for cleared because whoever answered has yet to learn of it. */
public final class AlarmWatch {
    private static final Duration SOON = Duration.ofSeconds(30);

    /** The conditions that only a leader's memory holds, and how long its successor may take to notice each. */
    private static final Map<String, Duration> NOTICED_WITHIN = Map.of(
            "radio",
            SOON,
            "protocol",
            SOON,
            "outdated",
            SOON,
            "halted",
            SOON,
            "in-doubt",
            SOON,
            "throttled",
            SOON,
            "too-slow",
            SOON,
            "crowded",
            Duration.ofMinutes(5),
            "battery",
            Duration.ofHours(1));

    private final LongSupplier clockNs;
    private final Map<String, Shown> shown = new LinkedHashMap<>();
    private final Map<String, Term> terms = new HashMap<>();
    private long siteVersion;

    private record Shown(OpenAlarm alarm, long term) {}

    private record Term(long number, long firstSeenNs) {}

    public AlarmWatch() {
        this(System::nanoTime);
    }

    /** With a clock that counts nanoseconds. */
    public AlarmWatch(LongSupplier clockNs) {
        this.clockNs = clockNs;
    }

    /** As {@link OpenAlarm#of}. Throws {@link NoAnswerException} for the status of a coordinator that has lost the site. */
    public Map<String, OpenAlarm> read(Status status) {
        requireTheSite(status);
        long nowNs = clockNs.getAsLong();
        Map<String, Status.Building> buildings = new HashMap<>();
        for (Status.Building building : status.buildings()) {
            buildings.put(building.name(), building);
            if (building.leader() != null) {
                terms.merge(
                        building.name(),
                        new Term(building.term(), nowNs),
                        (known, seen) -> known.number == seen.number ? known : seen);
            }
        }
        Map<String, OpenAlarm> open = new LinkedHashMap<>(OpenAlarm.of(status));
        shown.values().removeIf(earlier -> !mayStand(earlier, buildings.get(earlier.alarm.building()), nowNs));
        open.forEach((key, alarm) -> {
            Term term = terms.get(alarm.building());
            if (term != null && !alarm.kind().equals("leaderless")) {
                shown.put(key, new Shown(alarm, term.number));
            }
        });
        shown.forEach((key, earlier) -> open.putIfAbsent(key, earlier.alarm));
        return open;
    }

    /** A building without a leader shows no alarms, which does not mean that they have cleared. */
    private boolean mayStand(Shown earlier, Status.@Nullable Building building, long nowNs) {
        Term term = terms.get(earlier.alarm.building());
        Duration patience = NOTICED_WITHIN.getOrDefault(earlier.alarm.kind(), Duration.ZERO);
        return building != null
                && term != null
                && (building.leader() == null
                        || (term.number != earlier.term && nowNs - term.firstSeenNs < patience.toNanos()));
    }

    /** Only the catalog's leader can say that there is no site yet, or that a restore has put an earlier version in force. */
    private void requireTheSite(Status status) {
        boolean isUnvouched = status.catalogLeader() == null;
        if (status.buildings().isEmpty() && (isUnvouched || !terms.isEmpty())) {
            throw new NoAnswerException(status.node() + " knows of no site; it may have a new disk");
        }
        if (isUnvouched && status.siteVersion() < siteVersion) {
            throw new NoAnswerException(status.node() + " knows only an earlier version of the site");
        }
        siteVersion = status.siteVersion();
    }
}
