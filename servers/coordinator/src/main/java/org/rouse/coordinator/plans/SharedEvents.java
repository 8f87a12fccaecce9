package org.rouse.coordinator.plans;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.FarTakers;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.site.RuleHomes;
import org.rouse.site.Site;
import org.rouse.tuples.Pattern;

/** Tells each building which of the events that it discards another building's rule may still take. It removes the others. */
final class SharedEvents {
    private SharedEvents() {}

    private record Get(String home, Pattern pattern) {}

    /** By building. A device that no other building follows needs none. */
    static Map<String, List<FarTakers>> farTakers(Site site, RuleHomes homes) {
        Map<String, Set<Get>> gets = new TreeMap<>();
        Map<String, Set<String>> discarding = new TreeMap<>();
        Set<String> followed = new TreeSet<>();
        for (Rule rule : site.rules()) {
            String home = homes.of(rule);
            for (Line line : rule.when()) {
                if (!(line instanceof Line.Seek seek) || site.device(seek.bag()) == null) {
                    continue;
                }
                if (!Names.building(seek.bag()).equals(home)) {
                    followed.add(seek.bag());
                }
                if (seek.is(Line.Verb.GET) && rule.firesOnMatches()) {
                    gets.computeIfAbsent(seek.bag(), any -> new LinkedHashSet<>())
                            .add(new Get(home, patternOf(seek)));
                    if (rule.discardsEarlyEvents()) {
                        discarding
                                .computeIfAbsent(seek.bag(), any -> new TreeSet<>())
                                .add(home);
                    }
                }
            }
        }
        Map<String, List<FarTakers>> byHome = new TreeMap<>();
        discarding.keySet().retainAll(followed);
        discarding.forEach((device, buildings) -> buildings.forEach(home -> {
            FarTakers.Builder takers = FarTakers.newBuilder().setDevice(device);
            gets.getOrDefault(device, Set.of()).stream()
                    .filter(get -> !get.home.equals(home))
                    .forEach(get -> takers.addGetsBuilder().addAllPattern(Protos.data(get.pattern)));
            byHome.computeIfAbsent(home, any -> new ArrayList<>()).add(takers.build());
        }));
        return byHome;
    }

    private static Pattern patternOf(Line.Seek line) {
        return new Pattern(line.fields().stream().map(Line.Field::condition).toList());
    }
}
