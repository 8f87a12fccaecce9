package org.rouse.cli.site;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.client.RouseClient;
import org.rouse.rules.Interlock;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Matcher;
import org.rouse.site.Site;
import org.rouse.tuples.Tuple;

/** The rules that an edit may free: it loosens an interlock on their outputs, or changes what their actions read. */
final class FreedRules {
    private final Set<String> unguarded;
    private final Predicate<String> isAltered;

    /** {@code isAltered} tells the bags whose tuples the edit changes. */
    FreedRules(@Nullable Site before, Site after, Predicate<String> isAltered) {
        this.isAltered = isAltered;
        Set<Interlock> staying = Set.copyOf(after.interlocks());
        unguarded = Stream.ofNullable(before)
                .flatMap(site -> site.interlocks().stream())
                .filter(interlock -> !staying.contains(interlock))
                .flatMap(interlock -> interlock.devices().stream())
                .collect(Collectors.toSet());
    }

    boolean mayInclude(Rule rule) {
        return rule.courses().stream()
                .flatMap(List::stream)
                .map(Line::bag)
                .filter(Objects::nonNull)
                .anyMatch(isAltered.or(unguarded::contains));
    }

    /** Whether the rule's actions can be met too. A loop's are part of its match. */
    static boolean canCommit(Rule written, Function<String, List<Tuple>> contents) {
        Rule rule = written.runnable();
        return rule.isLoop()
                || rule.courses().stream()
                        .map(course -> Stream.concat(rule.when().stream(), course.stream())
                                .toList())
                        .anyMatch(lines ->
                                Matcher.solve(lines, Map.of(), Forecast.bags(contents)) instanceof Matcher.Solution);
    }

    /** Whether a rule that matches may have been held back. A tuple that is still there has not been served, and a loop tries at every turn. */
    boolean waits(Rule inForce, Predicate<String> hasYetToFire) {
        return inForce.isLoop()
                ? inForce.changedBags().anyMatch(unguarded::contains)
                : inForce.when().stream().anyMatch(line -> line.is(Line.Verb.GET)) || hasYetToFire.test(inForce.name());
    }

    /** Asks for the rule's explanation, which is the only place where leaders of every release tell this. */
    static boolean hasYetToFire(RouseClient client, String rule) {
        return client.why(rule).facts().stream()
                .anyMatch(fact ->
                        fact.equals("It matches, and has yet to fire.") || fact.startsWith("It has matched for "));
    }
}
