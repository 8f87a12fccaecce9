package org.rouse.shard.control;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import org.rouse.messages.proto.Reason;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Proofs;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.firing.FailureLog;
import org.rouse.shard.home.Home;
import org.rouse.shard.leading.ErrorSource;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.tuples.Value;

/** A rule that is worked out on the logged bags, and asks no sensor. */
abstract sealed class LoggedRule extends Control permits ControlLoop, WatchingRule {
    private static final int MOST_SHOWN_CHARS = 2_000;

    final Rule rule;
    final FailureLog failures;

    private final long id;

    LoggedRule(LeaderContext context, Home home, long id, Rule rule) {
        super(context, home);
        this.id = id;
        this.rule = rule;
        failures = new FailureLog(context, home);
    }

    /** Why the lines have no solution. */
    static String obstacle(List<Line> lines, Matcher.Result result) {
        return result instanceof Matcher.Fault fault
                ? fault.cause()
                : "this line could not be met: "
                        + RuleText.print(List.of(lines.get(((Matcher.Unmet) result).line())))
                                .strip();
    }

    static List<String> bagsOf(List<Line> lines) {
        return lines.stream()
                .filter(Line.Seek.class::isInstance)
                .map(Line::bag)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    /** Ahead of any firing that the same change sets off. */
    @Override
    final void schedule(Runnable review) {
        context.agenda().match(review);
    }

    /** The logged bags, with each aggregate as new as the readings that the rule has beside it, and no older than its deadline. */
    final Bags logged() {
        if (context.aggregateLags().isEmpty()) {
            return context.state().shardBags();
        }
        List<String> named = bagsOf(rule.lines());
        List<String> counted = new ArrayList<>(named);
        long oldestUs = context.steadyUs() - rule.deadline().toNanos() / 1000;
        for (String bag : named) {
            if (context.plan().derivations().get(bag) instanceof Aggregate aggregate
                    && context.aggregateLags().isOlderThan(bag, oldestUs)) {
                counted.addAll(aggregate.devices());
            }
        }
        return context.aggregateLags().over(context.state().shardBags(), counted);
    }

    final boolean mayAct() {
        return context.halted() == null
                && context.state().notes().disabled(rule.name(), context.steadyUs()) == null
                && bagsOf(rule.when()).stream()
                        .noneMatch(bag -> context.state().shardBags().bag(bag) == null
                                || context.state().copies().isUnfinished(bag));
    }

    /** The lines that change something, with their values. */
    static String deeds(List<Line> lines, Map<String, Value> values) {
        return lines.stream()
                .filter(line -> line instanceof Line.Put && line.stage() < Proofs.WAY_OUT)
                .map(line -> ((Line.Put) line)
                        .inStage(0)
                        .withExpressions(expression -> new Expression.Literal(expression.evaluate(values))))
                .map(line -> RuleText.print(List.of(line)).strip())
                .collect(joining("; "));
    }

    final void recordWatched(String deeds) {
        String shown = deeds.codePoints()
                .limit(MOST_SHOWN_CHARS)
                .mapToObj(Character::toString)
                .collect(joining());
        failures.abort(rule, Reason.WATCHING, "", shown + (shown.length() < deeds.length() ? "..." : ""));
    }

    @Override
    public final ErrorSource culprit() {
        return ErrorSource.rule(rule.name(), id);
    }

    @Override
    public final OptionalInt cause() {
        return OptionalInt.of(Long.hashCode(id));
    }
}
