package org.rouse.cli.site;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.rules.Fitness;
import org.rouse.rules.Names;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteDifference;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** What a change of the site does to the bag {@code health} at once. */
final class HealthOutlook {
    private final Site site;
    private final Map<String, String> renames;
    private final Set<String> mismatched;
    private final Set<String> shares;

    HealthOutlook(Site site, SiteDifference difference, Forecast.Before before) {
        this.site = site;
        renames = before.renames();
        mismatched = before.mismatched();
        SiteDifference.Changes devices = difference.devices();
        shares = Stream.of(devices.added(), devices.changed(), devices.removed())
                .flatMap(List::stream)
                .map(device -> Names.health(Names.building(device)))
                .collect(Collectors.toSet());
    }

    boolean mayChange(String bag) {
        return shares.contains(bag);
    }

    /** A device that comes back into service is taken to work. */
    List<Tuple> after(String bag, List<Tuple> now) {
        if (!mayChange(bag)) {
            return now;
        }
        Map<String, Tuple> next = new LinkedHashMap<>();
        for (Tuple tuple : now) {
            String was = ((Value.Text) tuple.get(0)).text();
            String name = renames.getOrDefault(was, was);
            Fitness shown = Fitness.of(tuple.get(1));
            boolean isDisplaced = !renames.containsKey(was) && renames.containsValue(was);
            if (shown != null && !isDisplaced && site.device(name) != null) {
                Fitness inService = shown == Fitness.OUT_OF_SERVICE ? Fitness.OK : shown;
                next.put(name, (mismatched.contains(name) ? Fitness.MISMATCH : inService).tuple(name));
            }
        }
        for (SiteDevice device : site.devices()) {
            if (device.outOfService() && bag.equals(Names.health(Names.building(device.name())))) {
                next.put(device.name(), Fitness.OUT_OF_SERVICE.tuple(device.name()));
            }
        }
        return List.copyOf(next.values());
    }
}
