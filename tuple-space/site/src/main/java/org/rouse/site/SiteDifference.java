package org.rouse.site;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Derivation;
import org.rouse.rules.Interlock;
import org.rouse.rules.RuleText;
import org.rouse.rules.Setting;

/**
 * What applying one site in place of another would add, change and remove, by name.
 *
 * @param moves the buildings that will be kept elsewhere, each with where
 * @param timeZone the new one, if it differs
 * @param retention likewise
 * @param withoutEffect the edits that change nothing on a running cluster, each with the reason
 */
public record SiteDifference(
        Changes gateways,
        Changes devices,
        Changes bags,
        Changes settings,
        Changes rules,
        Changes interlocks,
        Changes limitAlarms,
        Changes alarmPolicies,
        List<String> moves,
        @Nullable String timeZone,
        @Nullable Retention retention,
        List<String> withoutEffect) {
    /** The names of one kind of thing. */
    public record Changes(List<String> added, List<String> changed, List<String> removed) {}

    /** {@code before} is null for a cluster that has no site yet. A bag that stays keeps its tuples, so it never counts as changed. */
    public static SiteDifference of(@Nullable Site before, Site after, List<String> withoutEffect) {
        return new SiteDifference(
                changes(before, after, Site::gateways, SiteGateway::name, gateway -> gateway),
                changes(before, after, Site::devices, SiteDevice::name, device -> device),
                changes(before, after, site -> bags(site, Objects::isNull), StoreBag::name, StoreBag::name),
                changes(before, after, site -> bags(site, Setting.class::isInstance), StoreBag::name, bag -> bag),
                changes(before, after, SiteDifference::meanings, Meaning::name, meaning -> meaning),
                changes(before, after, Site::interlocks, Interlock::name, interlock -> interlock),
                changes(before, after, Site::alarmLimits, AlarmLimit::name, limit -> limit),
                changes(
                        before,
                        after,
                        SiteDifference::policiesInOrder,
                        pair -> pair.getKey().name(),
                        pair -> pair),
                before == null ? List.of() : moves(before, after),
                before == null || before.timeZone().equals(after.timeZone())
                        ? null
                        : after.timeZone().getId(),
                before == null || before.retention().equals(after.retention()) ? null : after.retention(),
                withoutEffect);
    }

    /** A rule changes with the devices of its aggregates, although its text stays. */
    private record Meaning(String name, String text, List<Integer> aggregates) {}

    private static List<Meaning> meanings(Site site) {
        Map<String, Integer> members = new HashMap<>();
        bags(site, Aggregate.class::isInstance).forEach(bag -> members.put(bag.name(), bag.hashCode()));
        return site.rules().stream()
                .map(rule -> new Meaning(
                        rule.name(),
                        RuleText.print(rule),
                        members.isEmpty()
                                ? List.of()
                                : rule.lines().stream()
                                        .map(line -> members.get(line.bag()))
                                        .filter(Objects::nonNull)
                                        .toList()))
                .toList();
    }

    private static List<StoreBag> bags(Site site, Predicate<@Nullable Derivation> kind) {
        return site.bags().stream().filter(bag -> kind.test(bag.derivation())).toList();
    }

    /** Each with the name of the one before it, since their order matters. */
    private static List<Map.Entry<AlarmPolicy, String>> policiesInOrder(Site site) {
        List<AlarmPolicy> all = site.alarmPolicies();
        return IntStream.range(0, all.size())
                .mapToObj(at ->
                        Map.entry(all.get(at), at == 0 ? "" : all.get(at - 1).name()))
                .toList();
    }

    private static List<String> moves(Site before, Site after) {
        return after.buildings().stream()
                .filter(building -> before.buildings().contains(building))
                .filter(building -> !before.residence(building).equals(after.residence(building)))
                .map(building ->
                        building + " from " + before.residence(building).describe() + " to "
                                + after.residence(building).describe())
                .toList();
    }

    private static <T> Changes changes(
            @Nullable Site before,
            Site after,
            Function<Site, List<T>> things,
            Function<T, String> name,
            Function<T, Object> identity) {
        Map<String, Object> old = new LinkedHashMap<>();
        if (before != null) {
            things.apply(before).forEach(thing -> old.put(name.apply(thing), identity.apply(thing)));
        }
        List<String> added = new ArrayList<>();
        List<String> changed = new ArrayList<>();
        for (T thing : things.apply(after)) {
            Object was = old.remove(name.apply(thing));
            if (was == null) {
                added.add(name.apply(thing));
            } else if (!was.equals(identity.apply(thing))) {
                changed.add(name.apply(thing));
            }
        }
        return new Changes(added, changed, List.copyOf(old.keySet()));
    }
}
