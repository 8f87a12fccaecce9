package org.rouse.exporter;

import static java.util.Objects.requireNonNullElse;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rouse.client.Device;
import org.rouse.client.Hold;
import org.rouse.client.OpenAlarm;
import org.rouse.platform.Loop;
import org.rouse.rules.Names;

/** What the cluster last said of its devices and alarms. Only the server's loop uses it. */
final class SiteView {
    /** A leader is replaced in far less. */
    static final long STALE_AFTER_US = 10_000_000;

    private static final Set<String> STILLING_KINDS = Set.of("paused", "halted");

    private final Loop loop;
    private final Map<String, Shown> devices = new HashMap<>();
    private final Map<String, Long> heardUs = new HashMap<>();
    private Map<String, List<OpenAlarm>> alarmsByBuilding = Map.of();
    private Map<String, List<OpenAlarm>> alarmsBySubject = Map.of();
    private Set<String> stillBuildings = Set.of();

    /** A device, with the base value and the present value of each point. */
    record Shown(String health, Map<String, Object> base, Map<String, Object> present, List<Hold> holds) {
        static final Shown UNKNOWN = new Shown("unknown", Map.of(), Map.of(), List.of());
    }

    SiteView(Loop loop) {
        this.loop = loop;
    }

    /** The alarm of a limit or of a template's rule names its device after a colon, as in {@code fridge:h/fridge}. */
    static String subjectOf(OpenAlarm alarm) {
        return alarm.subject().substring(alarm.subject().lastIndexOf(':') + 1);
    }

    /** Wired equipment is shown where it stands, and a wireless actuator where it is commanded to. */
    void take(Device device) {
        Map<String, Object> present = device.values();
        present.putAll(Device.byPoint(device.standing()));
        devices.put(
                device.name(), new Shown(device.health(), Device.byPoint(device.tuples()), present, device.holds()));
    }

    void take(Collection<OpenAlarm> open) {
        stillBuildings = open.stream()
                .filter(alarm -> alarm.active()
                        && STILLING_KINDS.contains(alarm.kind())
                        && alarm.subject().equals(alarm.building()))
                .map(OpenAlarm::building)
                .collect(Collectors.toSet());
        List<OpenAlarm> alarms =
                open.stream().filter(alarm -> alarm.shelved() == null).toList();
        alarmsByBuilding = alarms.stream().collect(Collectors.groupingBy(OpenAlarm::building));
        alarmsBySubject = alarms.stream().collect(Collectors.groupingBy(SiteView::subjectOf));
    }

    void heardFrom(String building) {
        heardUs.put(building, loop.nowUs());
    }

    void keepOnly(Set<String> names) {
        devices.keySet().retainAll(names);
    }

    boolean isStale(String name) {
        Long atUs = heardUs.get(Names.building(name));
        return atUs == null || loop.nowUs() - atUs > STALE_AFTER_US;
    }

    /** A paused or halted building still answers, but with the readings and health that it had as it stopped. */
    boolean standsStill(String name) {
        return stillBuildings.contains(Names.building(name));
    }

    Shown device(String name) {
        return requireNonNullElse(devices.get(name), Shown.UNKNOWN);
    }

    List<OpenAlarm> alarmsIn(String building) {
        return alarmsByBuilding.getOrDefault(building, List.of());
    }

    List<OpenAlarm> alarmsAbout(String device) {
        return alarmsBySubject.getOrDefault(device, List.of());
    }
}
