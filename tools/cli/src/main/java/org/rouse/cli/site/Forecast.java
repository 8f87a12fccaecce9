package org.rouse.cli.site;

import static java.util.Objects.requireNonNull;
import static org.rouse.messages.Figures.PART_UC;

import java.net.HttpURLConnection;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ParallelRequests;
import org.rouse.client.Bag;
import org.rouse.client.Hold;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.coordinator.plans.SiteChangePreview;
import org.rouse.rules.ClockFace;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Owners;
import org.rouse.rules.PiBlock;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.UsedValues;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteDifference;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * What the new and changed rules of a site would do at once, by the bags as they are now.
 *
 * @param chargeUc what those firings are likely to cost, over all their devices
 * @param rules each rule that is new or changed, or reads a name that passes to another device, or a clock that moves to another zone;
 *     and each that a change of health sets off, or that the edit frees
 */
record Forecast(long chargeUc, List<Prospect> rules, List<OutputMove> moves) {
    private static final double SECONDS_A_DAY = 86_400;

    /** {@code affordableADay} is how often it could fire before its poorest device had spent its allowance on it alone. */
    record Prospect(
            String rule,
            boolean firesAtOnce,
            int devices,
            @Nullable Long affordableADay) {}

    /**
     * What the change starts from.
     *
     * @param renames the new names of the devices and store bags that keep their tuples, by the old
     * @param disabled the rules of the new site that would be disabled
     * @param mismatched the devices whose points would no longer be the site's
     * @param forebears the rules whose matches go to other rules, by the names of those
     * @param bereft the rules that lose their matches even if their texts stay
     *
     * @param hasYetToFire tells that of a rule in force that matches
     */
    record Before(
            @Nullable Site site,
            Map<String, String> renames,
            Set<String> disabled,
            Set<String> mismatched,
            Map<String, Rule> forebears,
            Set<String> bereft,

            Predicate<String> hasYetToFire) {
        static final Before NOTHING = new Before(null, Map.of(), Set.of(), Set.of());

        Before(@Nullable Site site, Map<String, String> renames, Set<String> disabled, Set<String> mismatched) {
            this(site, renames, disabled, mismatched, Map.of(), Set.of(), rule -> false);
        }

        Before asking(Predicate<String> unfired) {
            return new Before(site, renames, disabled, mismatched, forebears, bereft, unfired);
        }

        /** {@code orders} has the names that are disabled, by building. */
        static Before of(Site site, SiteChangePreview preview, Map<String, List<String>> orders) {
            Map<String, Rule> forebears = new LinkedHashMap<>();
            Set<String> bereft = new HashSet<>();

            preview.ruleSuccessors().same().forEach((rule, heir) -> {
                forebears.put(heir.name(), rule.parsed());
                bereft.add(rule.name());
            });
            Map<String, String> renames = new HashMap<>(preview.renames());
            renames.putAll(preview.renamedBags());
            return new Before(
                    site,
                    renames,
                    preview.disabledRules(orders),
                    Set.copyOf(preview.otherPoints()),
                    forebears,
                    bereft,
                    rule -> false);
        }
    }

    /** {@code holds} has those of each device once {@code reader} has read it. */
    static Forecast of(
            Site site,
            SiteDifference difference,
            Before before,
            Instant when,
            Map<String, List<Hold>> holds,
            Function<String, List<Tuple>> reader) {
        Set<Rule> old = new HashSet<>(before.site == null ? List.of() : before.site.rules());
        Predicate<Rule> keepsItsMatch = rule -> before.forebears.containsKey(rule.name())
                || (!before.bereft.contains(rule.name())
                        && (old.contains(rule) || old.contains(Owners.removedFrom(rule))));
        UnaryOperator<Rule> forebear = rule -> before.forebears.getOrDefault(rule.name(), rule);
        Set<String> names = new HashSet<>(difference.rules().added());
        names.addAll(difference.rules().changed());
        names.addAll(before.bereft);
        Map<String, String> formerNames = new HashMap<>();
        before.renames.forEach((from, to) -> formerNames.put(to, from));
        Map<String, List<Tuple>> derived =
                DerivedOutlook.of(before.site, site, name -> formerNames.getOrDefault(name, name), when, reader);
        boolean movesClock = difference.timeZone() != null;
        HealthOutlook health = new HealthOutlook(site, difference, before);
        Predicate<String> isAltered = bag ->
                formerNames.containsKey(bag) || derived.containsKey(bag) || (movesClock && bag.equals(Names.CLOCK));
        Predicate<Rule> isTouched =
                rule -> names.contains(rule.name()) || watched(rule).anyMatch(isAltered);
        FreedRules freed = new FreedRules(before.site, site, isAltered.or(health::mayChange));
        List<Rule> rules = site.rules().stream()
                .filter(isTouched.or(freed::mayInclude).or(rule -> watched(rule).anyMatch(health::mayChange)))
                .toList();
        Set<String> added = new HashSet<>(difference.devices().added());
        before.renames.keySet().stream()
                .filter(name -> site.device(name) != null)
                .forEach(added::add);
        added.removeAll(formerNames.keySet());
        Map<String, List<Tuple>> fresh = firstTuples(site, difference, added);
        fresh.keySet().removeAll(formerNames.keySet());
        fresh.putAll(derived);
        if (movesClock) {
            fresh.put(Names.CLOCK, ClockFace.at(LocalDateTime.ofInstant(when, site.timeZone())));
        }
        Stream<String> asked = Stream.concat(
                rules.stream()
                        .flatMap(Forecast::watched)
                        .filter(bag -> !fresh.containsKey(bag))
                        .map(bag -> formerNames.getOrDefault(bag, bag)),
                rules.stream().filter(keepsItsMatch).map(forebear).flatMap(Forecast::watched));
        Map<String, List<Tuple>> now = readAll(asked, reader);
        Map<String, List<Tuple>> after = new HashMap<>(now);
        after.replaceAll(health::after);
        Function<String, List<Tuple>> contents =
                bag -> fresh.getOrDefault(bag, after.getOrDefault(formerNames.getOrDefault(bag, bag), List.of()));
        Stream<String> unread = rules.stream()
                .filter(rule -> match(rule, contents) != null)
                .flatMap(rule -> rule.lines().stream())
                .map(Line::bag)
                .filter(Objects::nonNull)
                .filter(bag -> !fresh.containsKey(bag) && !bag.equals(Names.ALARMS))
                .map(bag -> formerNames.getOrDefault(bag, bag))
                .filter(bag -> before.site != null && !after.containsKey(bag));
        readAll(unread, reader).forEach((bag, tuples) -> after.put(bag, health.after(bag, tuples)));
        List<Rule> acting = new ArrayList<>();
        List<Prospect> prospects = new ArrayList<>();
        for (Rule rule : rules) {
            Rule inForce = forebear.apply(rule);
            Map<String, Value> standing =
                    keepsItsMatch.test(rule) ? match(inForce, bag -> now.getOrDefault(bag, List.of())) : null;
            Map<String, Value> match = continued(rule, standing, contents);
            boolean acts = match != null
                    && !rule.watchOnly()
                    && !before.disabled.contains(rule.name())
                    && (standing == null
                            || !givesTheSame(rule, site.letInputs(rule), standing, match)
                            || (freed.mayInclude(rule)
                                    && FreedRules.canCommit(rule, contents)
                                    && freed.waits(inForce, before.hasYetToFire)));
            if (acts) {
                acting.add(rule);
            }
            boolean fires = acts && rule.dwell().isZero();
            if (fires || isTouched.test(rule)) {
                prospects.add(prospect(site, rule, fires));
            }
        }
        return new Forecast(
                Math.round(PART_UC
                        * prospects.stream()
                                .filter(Prospect::firesAtOnce)
                                .mapToInt(Prospect::devices)
                                .sum()),
                prospects,
                acting.stream()
                        .flatMap(rule -> OutputMove.of(
                                site,
                                rule,
                                contents,
                                bag -> holds.getOrDefault(formerNames.getOrDefault(bag, bag), List.of()))
                                .stream())
                        .toList());
    }

    private static boolean givesTheSame(
            Rule rule, Set<String> letInputs, Map<String, Value> one, Map<String, Value> other) {
        return one.equals(other)
                || (!rule.isLoop()
                        && !letInputs.isEmpty()
                        && new UsedValues(rule.runnable()).areSame(one, other, List.copyOf(letInputs)));
    }

    private static Stream<String> watched(Rule rule) {
        return (rule.isLoop() ? rule.lines() : rule.when())
                .stream().map(Line::bag).filter(Objects::nonNull);
    }

    /** The rule's match after the edit. With alternatives, it keeps its values for as long as any device shows them. */
    private static @Nullable Map<String, Value> continued(
            Rule rule, @Nullable Map<String, Value> standing, Function<String, List<Tuple>> contents) {
        List<Line> when = rule.runnable().when();
        return standing != null
                        && !rule.isLoop()
                        && when.stream().anyMatch(line -> line.is(Line.Verb.OR))
                        && Matcher.solve(when, standing, bags(contents)) instanceof Matcher.Solution
                ? standing
                : match(rule, contents);
    }

    /** The values that the rule's actions would use, or null if it does not match. */
    private static @Nullable Map<String, Value> match(Rule written, Function<String, List<Tuple>> bags) {
        Rule rule = written.runnable();
        List<Line> lines = rule.isLoop()
                ? rule.lines().stream()
                        .filter(line -> line.variables().stream().noneMatch(PiBlock::isSupplied))
                        .toList()
                : rule.when();
        Matcher.Result match = Matcher.solve(lines, Map.of(), bags(bags));
        if (!(match instanceof Matcher.Solution solution)) {
            return null;
        }
        Map<String, Value> used = new HashMap<>(solution.bindings());
        used.keySet()
                .retainAll(rule.courses().stream()
                        .flatMap(List::stream)
                        .flatMap(line -> line.variables().stream())
                        .toList());
        return used;
    }

    static Bags bags(Function<String, List<Tuple>> contents) {
        return (bag, pattern) -> {
            List<Tuple> tuples = contents.apply(bag);
            return IntStream.range(0, tuples.size())
                    .mapToObj(id -> new Entry(id, tuples.get(id)))
                    .filter(entry -> pattern.fits(entry.tuple()))
                    .iterator();
        };
    }

    static Map<String, List<Tuple>> readAll(Stream<String> names, Function<String, List<Tuple>> reader) {
        Map<String, List<Tuple>> contents = new HashMap<>();
        ParallelRequests.map(names.distinct().toList(), bag -> Map.entry(bag, reader.apply(bag)))
                .forEach(read -> contents.put(read.getKey(), read.getValue()));
        return contents;
    }

    private static Prospect prospect(Site site, Rule rule, boolean firesAtOnce) {
        List<SiteDevice> devices = site.devicesOf(rule);
        Long affordable = devices.stream()
                .map(device -> (long) (device.allowanceUa() * SECONDS_A_DAY / PART_UC))
                .min(Long::compare)
                .orElse(null);
        return new Prospect(rule.name(), firesAtOnce, devices.size(), affordable);
    }

    /** What the bags that do not exist yet will start with. */
    private static Map<String, List<Tuple>> firstTuples(Site site, SiteDifference difference, Set<String> devices) {
        Map<String, List<Tuple>> bags = new HashMap<>();
        Set<String> added = new HashSet<>(difference.bags().added());
        site.bags().stream()
                .filter(bag -> added.contains(bag.name()))
                .forEach(bag -> bags.put(bag.name(), bag.holds()));
        for (String name : devices) {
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

    static List<Tuple> read(RouseClient client, String bag, Map<String, List<Hold>> holds) {
        try {
            Bag read = client.read(bag, null, Names.isHealth(bag) ? 10_000 : 1_000);
            holds.put(bag, read.holds());
            return read.entries().stream()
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
