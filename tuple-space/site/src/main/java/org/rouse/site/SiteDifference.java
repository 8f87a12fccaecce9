package org.rouse.site;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;

/**
 * What applying one site in place of another would add, change and remove, by name.
 *
 * @param timeZone the new one, if it differs
 * @param withoutEffect the edits that change nothing on a running cluster, each with the reason
 */
public record SiteDifference(
        Changes gateways,
        Changes devices,
        Changes bags,
        Changes rules,
        @Nullable String timeZone,
        List<String> withoutEffect) {
    /** The names of one kind of thing. */
    public record Changes(List<String> added, List<String> changed, List<String> removed) {}

    /** {@code before} is null for a cluster that has no site yet. A bag that stays keeps its tuples, so it never counts as changed. */
    public static SiteDifference of(@Nullable Site before, Site after) {
        return new SiteDifference(
                changes(before, after, Site::gateways, SiteGateway::name, gateway -> gateway),
                changes(before, after, Site::devices, SiteDevice::name, device -> device),
                changes(before, after, Site::bags, StoreBag::name, StoreBag::name),
                changes(before, after, Site::rules, Rule::name, RuleText::print),
                before == null || before.timeZone().equals(after.timeZone())
                        ? null
                        : after.timeZone().getId(),
                before == null ? List.of() : withoutEffect(before, after));
    }

    private static List<String> withoutEffect(Site before, Site after) {
        List<String> edits = new ArrayList<>();
        Map<String, StoreBag> bags = before.bags().stream().collect(Collectors.toMap(StoreBag::name, bag -> bag));
        for (StoreBag bag : after.bags()) {
            if (!bags.getOrDefault(bag.name(), bag).equals(bag)) {
                edits.add(bag.name() + " keeps the tuples that it has, since holds is put only when a bag is made;"
                        + " change them with 'rouse txn'");
            }
        }
        for (SiteDevice device : after.devices()) {
            SiteDevice old = before.device(device.name());
            for (Point point : old == null ? List.<Point>of() : device.points()) {
                Point was = requireNonNull(old).point(point.name());
                // An output that has never had a value is given its first.
                boolean isFirst = was != null && was.initial() == null && was.role() == Point.Role.ACTUATOR;
                if (was != null
                        && !isFirst
                        && was.role() == point.role()
                        && !Objects.equals(was.initial(), point.initial())) {
                    edits.add(point.name() + " of " + device.name()
                            + " keeps its value, since initial is only where a point starts");
                }
            }
        }
        return edits;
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
