package org.rouse.cli.site;

import static java.util.Objects.requireNonNull;
import static org.rouse.messages.Figures.PART_UC;

import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.Together;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Matcher;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteDifference;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/**
 * What the new and changed rules of a site would do at once, by the bags as they are now.
 *
 * @param chargeUc what those firings are likely to cost, over all their devices
 * @param rules each new or changed rule
 */
record Forecast(long chargeUc, List<Prospect> rules) {
    private static final double SECONDS_A_DAY = 86_400;

    /** {@code affordableADay} is how often it could fire before its poorest device had spent its allowance on it alone. */
    record Prospect(
            String rule,
            boolean firesAtOnce,
            int devices,
            @Nullable Long affordableADay) {}

    static Forecast of(Site site, SiteDifference difference, RouseClient client) {
        Set<String> names = new HashSet<>(difference.rules().added());
        names.addAll(difference.rules().changed());
        List<Rule> rules = site.rules().stream()
                .filter(rule -> names.contains(rule.name()))
                .toList();
        Map<String, List<Tuple>> bags = firstTuples(site, difference);
        List<String> asked = rules.stream()
                .flatMap(rule -> rule.when().stream())
                .map(Line::bag)
                .filter(bag -> bag != null && !bags.containsKey(bag))
                .distinct()
                .toList();
        Together.map(asked, bag -> Map.entry(bag, read(client, bag)))
                .forEach(read -> bags.put(read.getKey(), read.getValue()));
        List<Prospect> prospects =
                rules.stream().map(rule -> prospect(site, rule, bags)).toList();
        return new Forecast(
                Math.round(PART_UC
                        * prospects.stream()
                                .filter(Prospect::firesAtOnce)
                                .mapToInt(Prospect::devices)
                                .sum()),
                prospects);
    }

    private static Prospect prospect(Site site, Rule rule, Map<String, List<Tuple>> bags) {
        Matcher.Result match = Matcher.solve(rule.when(), Map.of(), (bag, pattern) -> {
            List<Tuple> tuples = bags.getOrDefault(bag, List.of());
            return IntStream.range(0, tuples.size())
                    .mapToObj(id -> new Entry(id, tuples.get(id)))
                    .filter(entry -> pattern.fits(entry.tuple()))
                    .iterator();
        });
        List<SiteDevice> devices = site.devicesOf(rule);
        Long affordable = devices.stream()
                .map(device -> (long) (device.allowanceUa() * SECONDS_A_DAY / PART_UC))
                .min(Long::compare)
                .orElse(null);
        return new Prospect(
                rule.name(), rule.dwell().isZero() && match instanceof Matcher.Solution, devices.size(), affordable);
    }

    /** What the bags that do not exist yet will start with. */
    private static Map<String, List<Tuple>> firstTuples(Site site, SiteDifference difference) {
        Map<String, List<Tuple>> bags = new HashMap<>();
        Set<String> added = new HashSet<>(difference.bags().added());
        site.bags().stream()
                .filter(bag -> added.contains(bag.name()))
                .forEach(bag -> bags.put(bag.name(), bag.holds()));
        for (String name : difference.devices().added()) {
            List<Tuple> tuples = new ArrayList<>();
            for (Point point : requireNonNull(site.device(name)).points()) {
                if (point.initial() != null && point.role() != Point.Role.SENSOR) {
                    tuples.add(Tuple.point(point.name(), point.initial()));
                }
            }
            bags.put(name, tuples);
        }
        return bags;
    }

    private static List<Tuple> read(RouseClient client, String bag) {
        try {
            return client.read(bag, null).entries().stream()
                    .map(entry -> Tuple.ofPlain(entry.tuple()))
                    .toList();
        } catch (RejectedException rejected) {
            if (rejected.status() != HttpURLConnection.HTTP_NOT_FOUND) {
                throw rejected;
            }
            // A built-in bag of a building that does not exist yet.
            return List.of();
        }
    }
}
