package org.rouse.site;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;

/** Finds the rules that one event sets off together, of which only the first to take it fires. */
final class EventRivals {
    /** Each rule is compared with this many earlier ones that want the same event. */
    private static final int MOST_RIVALS = 32;

    private final Inventory inventory;
    private final ClockWindow windows;
    private final SiteFindings warnings;
    private final Map<List<String>, List<Taker>> takers = new HashMap<>();

    private record Taker(Rule rule, Line.Seek line) {}

    EventRivals(Inventory inventory, ClockWindow windows, SiteFindings warnings) {
        this.inventory = inventory;
        this.windows = windows;
        this.warnings = warnings;
    }

    void rule(Rule rule, String file, int number) {
        for (Line line : rule.when()) {
            Demand event =
                    line instanceof Line.Seek seek && !line.is(Line.Verb.NONE) ? new Demands(inventory).of(seek) : null;
            if (event == null || event.point().role() != Point.Role.EVENT) {
                continue;
            }
            Taker taker = new Taker(rule, (Line.Seek) line);
            List<Taker> earlier =
                    takers.computeIfAbsent(List.of(event.bag(), event.point().name()), first -> new ArrayList<>());
            earlier.stream()
                    .filter(other -> compete(taker, other, event))
                    .findFirst()
                    .ifPresent(other -> warnings.add(
                            file,
                            number,
                            "rivals",
                            () -> rule.name() + " and " + other.rule.name() + " both want the event "
                                    + event.point().name()
                                    + " of " + event.bag() + ", and once one has taken it the other does not fire;"
                                    + " make them one rule, or let their when lines exclude each other"));
            if (earlier.size() < MOST_RIVALS) {
                earlier.add(taker);
            }
        }
    }

    private boolean compete(Taker one, Taker other, Demand event) {
        if (one.rule.name().equals(other.rule.name())
                || !(one.line.is(Line.Verb.GET) || other.line.is(Line.Verb.GET))) {
            return false;
        }
        Demands both = new Demands(inventory).add(one.rule.when()).add(other.rule.when());
        return both.contradiction(demand -> Demands.holdsOneTuple(demand) || demand.sharesPointWith(event)) == null
                && !windows.longest(both).isZero()
                && Seeks.denied(Seeks.wanted(one.rule.when()), other.rule.when()) == null
                && Seeks.denied(Seeks.wanted(other.rule.when()), one.rule.when()) == null
                && !wantOtherStates(one.rule, other.rule);
    }

    /** A store bag that is asked for ("mode", "on") by one and ("mode", "off") by the other is taken to hold one mode. */
    private boolean wantOtherStates(Rule one, Rule other) {
        return Seeks.wanted(one.when()).stream()
                .filter(line -> inventory.device(line.bag()) == null && !Names.isBuiltIn(line.bag()))
                .anyMatch(line ->
                        Seeks.wanted(other.when()).stream().anyMatch(second -> Seeks.differOnlyAtTheEnd(line, second)));
    }
}
