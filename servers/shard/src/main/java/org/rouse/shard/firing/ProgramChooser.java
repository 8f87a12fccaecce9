package org.rouse.shard.firing;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.rules.Fitness;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Alternatives;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.home.Program;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.HealthFacts;
import org.rouse.tuples.Value;

/**
 * Picks the program for a rule's firing. Where {@code when} has alternatives, a firing reads one of each group, so only
 * that device votes. A dead detector's last reading must not keep a live one from being heard, so a device that is unfit
 * or has failed a firing is taken only when no other fits.
 */
final class ProgramChooser {
    private final LeaderContext context;
    private final Rule rule;
    private final Supplier<Bags> bags;
    private final Set<String> optional = new HashSet<>();
    private final Set<String> failed = new HashSet<>();
    private final Set<String> chosenVariables = new HashSet<>();
    private List<Line> when;
    private Program program;
    /** The carriers of the match that have not answered. */
    private List<String> unheard = List.of();

    ProgramChooser(LeaderContext context, Rule rule, Supplier<Bags> bags) {
        this.bags = bags;
        this.context = context;
        this.rule = rule;
        when = rule.when();
        program = Program.of(when, rule);
        Alternatives.groups(when).stream()
                .filter(group -> group.size() > 1)
                .flatMap(List::stream)
                .forEach(line -> {
                    optional.add(line.bag());
                    chosenVariables.addAll(line.variables());
                });
        for (int known = 0; known < chosenVariables.size(); ) {
            known = chosenVariables.size();
            for (Line line : when) {
                if (!Collections.disjoint(chosenVariables, line.variables())) {
                    chosenVariables.addAll(line.variables());
                }
            }
        }
    }

    /** Whether the variable's value depends on which alternative is read, directly or through a join. */
    boolean decides(String variable) {
        return chosenVariables.contains(variable);
    }

    void passOver(List<String> unheardCarriers) {
        unheard = unheardCarriers;
    }

    /** Whether the latest {@link #program} reads this line. */
    boolean reads(Line.Seek line) {
        return !optional.contains(line.bag()) || when.contains(line) || when.contains(line.as(Line.Verb.RD));
    }

    boolean hasAlternatives() {
        return !optional.isEmpty();
    }

    /**
     * The values of a match that lasts. Those that it last fired with stand while a fit device shows them, and that is
     * judged by logged facts alone, so a new leader does not fire the match again.
     */
    Map<String, Value> values(Map<String, Value> firedWith, Map<String, Value> oldest) {
        return Stream.of(
                        firedWith.isEmpty() ? Optional.<Map<String, Value>>empty() : solve(firedWith, this::isUnfit),
                        solve(Map.of(), this::isShunned),
                        solve(Map.of(), this::isUnfit),
                        solve(firedWith, bag -> false))
                .flatMap(Optional::stream)
                .findFirst()
                .orElse(oldest);
    }

    /** The rule's {@code when} can be met with these values. */
    Program program(Map<String, Value> pinned) {
        if (!optional.isEmpty()) {
            List<Line> best = preferred(pinned);
            if (best == null) {
                failed.clear();
                best = preferred(pinned);
            }
            best = best != null ? best : requireNonNull(Alternatives.choose(rule.when(), pinned, bags.get()));
            if (!best.equals(when)) {
                when = best;
                program = Program.of(when, rule);
            }
        }
        return program;
    }

    /** Whether the alternatives that the latest firing reads should give way to others. */
    boolean isStale(Map<String, Value> pinned) {
        return !optional.isEmpty()
                && (!(Matcher.solve(when, pinned, bags.get()) instanceof Matcher.Solution)
                        || (when.stream().anyMatch(line -> isShunned(line.bag())) && preferred(pinned) != null));
    }

    Bags withoutUnfit() {
        return without(this::isUnfit);
    }

    void aborted(Decision decision) {
        if (optional.contains(decision.getBag())) {
            failed.add(decision.getBag());
        }
    }

    private @Nullable List<Line> preferred(Map<String, Value> pinned) {
        return Alternatives.choose(rule.when(), pinned, without(this::isShunned));
    }

    private Optional<Map<String, Value>> solve(Map<String, Value> pinned, Predicate<String> hidden) {
        return Matcher.solve(rule.when(), pinned, without(hidden)) instanceof Matcher.Solution solution
                ? Optional.of(solution.bindings())
                : Optional.empty();
    }

    private Bags without(Predicate<String> hidden) {
        Bags all = bags.get();
        return new HeldOutputs(
                context, (bag, pattern) -> hidden.test(bag) ? Collections.emptyIterator() : all.find(bag, pattern));
    }

    private boolean isShunned(@Nullable String bag) {
        return bag != null && (failed.contains(bag) || isUnfit(bag) || unheard.contains(bag));
    }

    private boolean isUnfit(String bag) {
        Fitness fitness = optional.contains(bag) ? HealthFacts.shown(context.state(), bag) : null;
        return fitness != null && fitness != Fitness.OK && fitness != Fitness.LOW_BATTERY;
    }
}
