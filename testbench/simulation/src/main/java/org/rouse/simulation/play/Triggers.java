package org.rouse.simulation.play;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;

/** The armed {@code when} faults, each of which strikes once. */
final class Triggers {
    private final Site site;
    private final List<Armed> armed = new ArrayList<>();
    private final Map<String, Set<Long>> locks = new HashMap<>();

    Triggers(Site site) {
        this.site = site;
    }

    void onLocked(String rule, long nowWallUs, Runnable strike) {
        Set<String> devices = site.rules().stream()
                .filter(candidate -> candidate.name().equals(rule))
                .flatMap(found -> site.devicesOf(found).stream())
                .map(SiteDevice::name)
                .collect(Collectors.toSet());
        armed.add(new Armed(rule, nowWallUs, devices, false, strike));
    }

    void onDecided(String rule, long nowWallUs, Runnable strike) {
        armed.add(new Armed(rule, nowWallUs, Set.of(), true, strike));
    }

    void lockChanged(String device, long number, boolean held) {
        if (!held) {
            locks.computeIfPresent(
                    device, (name, numbers) -> numbers.remove(number) && numbers.isEmpty() ? null : numbers);
            return;
        }
        locks.computeIfAbsent(device, name -> new HashSet<>()).add(number);
        if (!armed.isEmpty()) {
            strike(armed.stream()
                    .filter(trigger -> trigger.devices().contains(device) && isMostlyLocked(trigger.devices()))
                    .toList());
        }
    }

    /** A decision from before a trigger was armed is a replay, and does not count. */
    void decided(String rule, boolean committed, long atWallUs) {
        if (!armed.isEmpty()) {
            strike(armed.stream()
                    .filter(trigger -> trigger.rule().equals(rule) && atWallUs >= trigger.sinceWallUs())
                    .filter(trigger -> committed || !trigger.needsCommit())
                    .toList());
        }
    }

    private boolean isMostlyLocked(Set<String> devices) {
        return devices.stream().filter(locks::containsKey).count() * 10 >= devices.size() * 9L;
    }

    private void strike(List<Armed> due) {
        armed.removeAll(due);
        due.forEach(trigger -> trigger.strike().run());
    }

    private record Armed(String rule, long sinceWallUs, Set<String> devices, boolean needsCommit, Runnable strike) {}
}
