package org.rouse.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads the alarms from one status after another. A building without a leader shows none, so its last ones are kept meanwhile. */
public final class AlarmWatch {
    private Map<String, OpenAlarm> shown = Map.of();
    private boolean hasSeenALeader;
    private long siteVersion;

    /** As {@link OpenAlarm#of}. Throws {@link NoAnswerException} for the status of a coordinator that has lost the site. */
    public Map<String, OpenAlarm> read(Status status) {
        requireTheSite(status);
        Set<String> leaderless = status.buildings().stream()
                .filter(building -> building.leader() == null)
                .map(Status.Building::name)
                .collect(Collectors.toSet());
        hasSeenALeader |= leaderless.size() < status.buildings().size();
        Map<String, OpenAlarm> open = new LinkedHashMap<>(OpenAlarm.of(status));
        shown.forEach((key, earlier) -> {
            if (leaderless.contains(earlier.building())
                    && !List.of(OpenAlarm.LEADERLESS, OpenAlarm.OUT_OF_REACH).contains(earlier.kind())) {
                open.putIfAbsent(key, earlier);
            }
        });
        shown = new LinkedHashMap<>(open);
        return open;
    }

    /** Only the catalog's leader can say that there is no site yet, or that a restore has put an earlier version in force. */
    private void requireTheSite(Status status) {
        boolean isUnvouched = status.catalogLeader() == null;
        if (status.buildings().isEmpty() && (isUnvouched || hasSeenALeader)) {
            throw new NoAnswerException(status.node() + " knows of no site; it may have a new disk");
        }
        if (isUnvouched && status.siteVersion() < siteVersion) {
            throw new NoAnswerException(status.node() + " knows only an earlier version of the site");
        }
        siteVersion = status.siteVersion();
    }
}
