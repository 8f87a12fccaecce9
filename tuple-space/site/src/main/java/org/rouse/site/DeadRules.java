package org.rouse.site;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Durations;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;

/** Finds the rules that are written correctly and still cannot fire, or not when their authors expect. */
final class DeadRules {
    private final Inventory inventory;
    private final boolean hasTimeZone;
    private final SiteFindings mistakes;
    private final SiteFindings warnings;
    private final ClockWindow windows = new ClockWindow();
    private final EventRivals rivals;

    DeadRules(Inventory inventory, boolean hasTimeZone, SiteFindings mistakes, SiteFindings warnings) {
        this.inventory = inventory;
        this.hasTimeZone = hasTimeZone;
        this.mistakes = mistakes.stricter();
        this.warnings = warnings;
        this.rivals = new EventRivals(inventory, windows, warnings);
    }

    void rule(Rule rule, String file, int line) {
        List<Line> needed = neededBy(rule);
        Demands demands = new Demands(inventory).add(needed);
        String ofTheClock = objectionToClock(rule, demands);
        String cause = ofTheClock != null ? ofTheClock : objection(rule, needed, demands);
        if (cause != null) {
            // A point's range may be wrong, and not the rule. The clock's cannot be, and safety does not wait to see.
            (ofTheClock != null || rule.priority() == Priority.SAFETY ? mistakes : warnings)
                    .add(file, line, "dead", () -> rule.name() + " can never fire: " + cause);
        }
        if (!hasTimeZone && rule.lines().stream().anyMatch(any -> Names.CLOCK.equals(any.bag()))) {
            warnings.add(
                    file,
                    line,
                    "zone",
                    () -> rule.name() + " reads the clock, which shows UTC; name the time_zone in "
                            + SiteFiles.SETTINGS);
        }
        if (rule.firesOnMatches()) {
            rivals.rule(rule, file, line);
        }
    }

    /** The lines of {@code when}, and those of {@code do} that every commit meets before anything has changed. */
    private static List<Line> neededBy(Rule rule) {
        Stream<Line> unchanged = rule.actions().stream()
                .takeWhile(
                        line -> !(line instanceof Line.Put) && !(line instanceof Line.If && rule.otherwise() != null));
        return Stream.concat(rule.when().stream(), unchanged).toList();
    }

    private @Nullable String objectionToClock(Rule rule, Demands demands) {
        if (demands.onTheClock().isEmpty()) {
            return null;
        }
        if (windows.longest(demands).isZero()) {
            List<Demand> asked =
                    demands.onTheClock().stream().flatMap(List::stream).toList();
            String wanted =
                    String.join(" with ", asked.stream().map(Demand::toString).toList());
            return "the clock never shows " + wanted
                    + (asked.stream().anyMatch(demand -> demand.point().name().equals("hour"))
                            ? "; hours run from 0 to 23, and a night is written (\"hour\", in 22..5)"
                            : "; a range may wrap, as in (\"month\", in 11..3), and weekdays run from 1 to 7");
        }
        Duration longest = windows.longest(new Demands(inventory).add(rule.when()));
        return rule.dwell().compareTo(longest) >= 0
                ? "its time on the clock lasts " + Durations.print(longest) + ", which leaves none after its when for"
                : null;
    }

    private @Nullable String objection(Rule rule, List<Line> needed, Demands demands) {
        for (Line.Seek line : Seeks.wanted(rule.when())) {
            Demand demand = demands.of(line);
            Duration expiry = demand == null ? null : demand.point().expiry();
            if (expiry != null && line.is(Line.Verb.GET) && rule.dwell().compareTo(expiry) >= 0) {
                return "the event " + demand + " expires after " + Durations.print(expiry)
                        + ", before its when for is over";
            }
        }
        Line.Seek denied = Seeks.denied(Seeks.onlyRead(needed), needed);
        return denied != null
                ? "a none line rules out "
                        + RuleText.print(List.<Line>of(denied)).strip()
                : demands.contradiction(Demands::holdsOneTuple);
    }
}
