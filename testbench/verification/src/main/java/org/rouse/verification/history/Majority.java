package org.rouse.verification.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.record.FaultLine;
import org.rouse.site.Place;

/**
 * Works out when shards may have lacked a majority of rejoined members.
 *
 * <pre>
 * serving --pause, isolate--> away      --undone--> serving
 * serving --kill, stop, wipe, rollback--> away --undone--> restarted
 * restarted --5 s beside a serving majority, or beside all of three or four of five--> serving
 * </pre>
 *
 * <p>A member that is {@code cut} from gateways still serves, as long as they may reach another that can pass their messages on.
 * So does one with a {@code cut-link}, whose name is those of its two ends, as long as a third member joins them.
 * Neither {@code slow} nor {@code slow-disk} is an excuse.
 *
 * <p>The record does not say which coordinators hold which shard, so a fault counts against every shard of its site, and those of one room against a minority of each if three rooms allow that. That can
 * excuse too much, and never too little.
 */
final class Majority {
    private static final long REJOINING_US = 5 * Times.SECOND_US;
    private static final Set<String> RESTARTS = Set.of("kill", "stop", "wipe", "rollback");
    private static final String CUT = "cut";
    private static final String CUT_LINK = "cut-link";
    private static final Set<String> ABSENCES = Set.of("pause", "isolate");

    private final int replicas;
    private final List<String> coordinators;
    private final Map<String, Place> places;
    private final Map<String, Integer> cut = new HashMap<>();
    private final Map<String, Integer> cutLinks = new HashMap<>();
    private final Map<String, Integer> away = new HashMap<>();
    /** Each member that has yet to rejoin, and when it will if nothing changes. */
    private final Map<String, Long> restarted = new HashMap<>();

    private final List<Spans.Span> lacking = new ArrayList<>();
    private long nowUs = -Spans.FOREVER_US;

    private Majority(Map<String, Place> places, int replicas) {
        this.places = places;
        this.coordinators = List.copyOf(places.keySet());
        this.replicas = replicas;
    }

    static Spans lacking(List<FaultLine> faults, Map<String, Place> places, int replicas) {
        Majority majority = new Majority(places, replicas);
        for (FaultLine fault : faults) {
            if (fault.target() == FaultLine.Target.COORDINATOR
                    && Stream.of(fault.name().split(" ", -1)).allMatch(places::containsKey)
                    && (RESTARTS.contains(fault.action())
                            || ABSENCES.contains(fault.action())
                            || fault.action().equals(CUT)
                            || fault.action().equals(CUT_LINK))) {
                majority.runUntil(fault.atUs());
                majority.apply(fault);
            }
        }
        majority.runUntil(Spans.FOREVER_US);
        return new Spans(majority.lacking);
    }

    private void apply(FaultLine fault) {
        Map<String, Integer> struck =
                switch (fault.action()) {
                    case CUT -> cut;
                    case CUT_LINK -> cutLinks;
                    default -> away;
                };
        struck.merge(fault.name(), fault.healed() ? -1 : 1, Integer::sum);
        struck.values().removeIf(faults -> faults <= 0);
        if (RESTARTS.contains(fault.action())) {
            restarted.put(fault.name(), Spans.FOREVER_US);
        }
    }

    private void runUntil(long untilUs) {
        while (nowUs < untilUs) {
            Set<String> absent = absent();
            boolean serving = isServing(absent);
            boolean canRejoin = serving || mostMembersAmong(absent) <= (replicas == 5 ? 1 : 0);
            restarted.replaceAll((member, dueUs) ->
                    canRejoin && !absent.contains(member) ? Math.min(dueUs, nowUs + REJOINING_US) : Spans.FOREVER_US);
            long nextUs = restarted.values().stream().reduce(untilUs, Math::min);
            if (!serving || cut.size() + mostMembersAmong(absent) >= replicas) {
                lacking.add(new Spans.Span(nowUs, nextUs));
            }
            nowUs = nextUs;
            restarted.values().removeIf(dueUs -> dueUs <= nowUs);
        }
    }

    /** Those that are away, and those that the best placed of the others reaches neither directly nor through a third. */
    private Set<String> absent() {
        if (cutLinks.isEmpty()) {
            return new HashSet<>(away.keySet());
        }
        List<String> present =
                coordinators.stream().filter(name -> !away.containsKey(name)).toList();
        Set<String> absent = new HashSet<>(away.keySet());
        present.stream()
                .map(leader -> present.stream()
                        .filter(other -> present.stream().noneMatch(via -> linked(leader, via) && linked(via, other)))
                        .toList())
                .min(Comparator.comparingInt(List::size))
                .ifPresent(absent::addAll);
        return absent;
    }

    private boolean linked(String one, String other) {
        return one.equals(other)
                || !(cutLinks.containsKey(one + " " + other) || cutLinks.containsKey(other + " " + one));
    }

    private boolean isServing(Set<String> absent) {
        Set<String> out = new HashSet<>(absent);
        out.addAll(restarted.keySet());
        return mostMembersAmong(out) <= replicas / 2;
    }

    private long mostMembersAmong(Set<String> nodes) {
        return asMinorities(coordinators) >= replicas ? asMinorities(nodes) : nodes.size();
    }

    /** How many of the nodes one shard can have, with a minority of its members in each room. */
    private long asMinorities(Collection<String> nodes) {
        return nodes.stream().collect(Collectors.groupingBy(this::roomOf, Collectors.counting())).values().stream()
                .mapToLong(size -> Math.min(size, replicas / 2))
                .sum();
    }

    private Place roomOf(String node) {
        Place place = requireNonNull(places.get(node));
        return place.room().isEmpty() ? new Place(place.site(), node) : place;
    }
}
