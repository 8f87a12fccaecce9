package org.rouse.sequences;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Derivation;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.rules.WeeklySchedule;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/** Some rules that an edit changes, with all that can affect them or be affected, as they are in force and as edited. No other scope has any of their outputs. */
public record ReplayScope(Set<String> bags, Set<String> names) {
    /** A rule, an interlock, a limit alarm or a client's transaction. Two sites have an equal one if it would do the same in both. */
    private record Actor(String name, Object meaning, Set<String> bags, Set<String> written) {}

    /** {@code commands} bring in all their bags, since a hold or an interlock on one stops the rest. */
    public static List<ReplayScope> between(
            Site inForce, Site edited, Renaming renaming, List<ReplayRun.Commanded> commands) {
        Set<Actor> before = actors(inForce);
        Set<Actor> after = new LinkedHashSet<>();
        for (Actor actor : actors(edited)) {
            after.add(new Actor(
                    renaming.known(actor.name),
                    actor.meaning,
                    known(actor.bags, renaming),
                    known(actor.written, renaming)));
        }
        commands.stream()
                .map(ReplayRun.Commanded::bags)
                .filter(bags -> bags.size() > 1)
                .distinct()
                .forEach(bags -> {
                    before.add(new Actor("transactions", bags, bags, bags));
                    after.add(new Actor("transactions", bags, bags, bags));
                });
        Set<Actor> unplaced = new LinkedHashSet<>(before);
        unplaced.addAll(after);
        Map<String, List<Actor>> byWrittenBag = new HashMap<>();
        unplaced.forEach(actor -> actor.written.forEach(bag -> byWrittenBag.put(bag, new ArrayList<>())));
        unplaced.forEach(actor -> actor.bags.stream()
                .map(byWrittenBag::get)
                .filter(Objects::nonNull)
                .forEach(all -> all.add(actor)));
        List<ReplayScope> scopes = new ArrayList<>();
        for (Actor changed : List.copyOf(unplaced)) {
            if (before.contains(changed) == after.contains(changed) || !unplaced.remove(changed)) {
                continue;
            }
            ReplayScope scope = new ReplayScope(new TreeSet<>(), new TreeSet<>());
            for (Deque<Actor> next = new ArrayDeque<>(List.of(changed)); !next.isEmpty(); ) {
                Actor actor = next.remove();
                scope.names.add(actor.name);
                for (String bag : actor.bags) {
                    if (scope.bags.add(bag)) {
                        byWrittenBag.getOrDefault(bag, List.of()).stream()
                                .filter(unplaced::remove)
                                .forEach(next::add);
                    }
                }
            }
            scopes.add(scope);
        }
        return scopes;
    }

    /** The same scope under the edited site's names. */
    public ReplayScope edited(Renaming renaming) {
        return new ReplayScope(
                bags.stream().map(renaming.devices::edited).collect(Collectors.toSet()),
                names.stream().map(renaming::edited).collect(Collectors.toSet()));
    }

    private static Set<String> known(Set<String> bags, Renaming renaming) {
        return bags.stream().map(renaming::known).collect(Collectors.toSet());
    }

    private static Set<Actor> actors(Site site) {
        Map<String, StoreBag> stores = site.bags().stream().collect(Collectors.toMap(StoreBag::name, bag -> bag));
        Set<Actor> actors = new LinkedHashSet<>();
        site.rules().forEach(rule -> actors.add(actor(rule, site, stores)));
        site.interlocks()
                .forEach(interlock -> actors.add(new Actor(
                        "interlock " + interlock.name(),
                        interlock,
                        Set.copyOf(interlock.devices()),
                        Set.copyOf(interlock.devices()))));
        site.alarmLimits()
                .forEach(limit -> actors.add(new Actor(
                        "limit " + limit.name(),
                        limit,
                        Set.of(limit.device(), "limit " + limit.name()),
                        Set.of("limit " + limit.name()))));
        return actors;
    }

    private static Actor actor(Rule rule, Site site, Map<String, StoreBag> stores) {
        List<Object> meaning = new ArrayList<>(List.of(RuleText.print(rule)));
        Set<String> bags = new HashSet<>(rule.isLoop() ? List.of(StoreBag.ofLoop(rule)) : List.of());
        Set<String> written = new HashSet<>();
        for (Line line : rule.lines()) {
            String bag = line.bag();
            if (Names.CLOCK.equals(bag)) {
                meaning.add(site.timeZone());
            } else if (line instanceof Line.Seek seek && Names.isHealth(seek.bag())) {
                bags.addAll(watchedBy(seek, site));
            } else if (bag != null && !Names.belongsToNoBuilding(bag)) {
                bags.add(bag);
                if (line instanceof Line.Put || line.is(Line.Verb.GET) || line.is(Line.Verb.DROP)) {
                    written.add(bag);
                }
                Derivation derivation =
                        stores.containsKey(bag) ? stores.get(bag).derivation() : null;
                if (derivation != null) {
                    meaning.add(derivation);
                }
                if (derivation instanceof WeeklySchedule) {
                    meaning.add(site.timeZone());
                }
                if (derivation instanceof Aggregate aggregate) {
                    bags.addAll(aggregate.devices());
                }
            }
        }
        // Both versions of a rule count as writing its name, so that they share a scope.
        bags.add("rule " + rule.name());
        written.add("rule " + rule.name());
        return new Actor("rule " + rule.name(), meaning, bags, written);
    }

    private static List<String> watchedBy(Line.Seek health, Site site) {
        Condition wanted = health.fields().get(0).condition();
        return wanted.only() instanceof Value.Text device
                ? List.of(device.text())
                : site.devices().stream()
                        .filter(device -> device.building().equals(Names.building(health.bag()))
                                && wanted.accepts(Value.of(device.name())))
                        .map(SiteDevice::name)
                        .toList();
    }
}
