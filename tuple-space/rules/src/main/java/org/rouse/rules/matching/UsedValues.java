package org.rouse.rules.matching;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.tuples.Value;

/**
 * What a rule's actions take from its match. That is each variable that they name. One that they reach only through a {@code let} counts by
 * what is worked out from it: with {@code let ?hot = ?temp > 25}, actions that use {@code ?hot} do not use the reading.
 */
public final class UsedValues {
    private final Set<String> matched = new HashSet<>();
    private final Set<Expression> expressions = new LinkedHashSet<>();
    private final Set<Line.If> tests = new LinkedHashSet<>();

    public UsedValues(Rule rule) {
        rule.when().stream()
                .filter(line -> line instanceof Line.Seek seek && seek.verb().binds())
                .forEach(line -> matched.addAll(line.variables()));
        rule.courses().forEach(course -> course.forEach(this::add));
    }

    /** The variables of {@code when} that the actions name, in the order of a mark's signature. */
    public static List<String> variablesOf(Rule rule) {
        Set<String> inActions = new HashSet<>();
        rule.courses().forEach(course -> course.forEach(line -> inActions.addAll(line.variables())));
        return rule.when().stream()
                .filter(line -> line instanceof Line.Seek seek && seek.verb() != Line.Verb.NONE)
                .flatMap(line -> line.variables().stream())
                .filter(inActions::contains)
                .distinct()
                .toList();
    }

    /** Whether the actions get the same from two sets of bindings. */
    public boolean areSame(Map<String, Value> one, Map<String, Value> other, List<String> letInputs) {
        return Stream.concat(
                                expressions.stream().map(Expression::variables),
                                tests.stream().map(Line::variables))
                        .flatMap(Set::stream)
                        .allMatch(name -> letInputs.contains(name) || Objects.equals(one.get(name), other.get(name)))
                && expressions.stream()
                        .allMatch(each -> result(each::evaluate, one).equals(result(each::evaluate, other)))
                && tests.stream().allMatch(each -> result(each::holds, one).equals(result(each::holds, other)));
    }

    private void add(Line line) {
        if (line instanceof Line.If test && matched.containsAll(test.variables())) {
            tests.add(test);
        } else if (line instanceof Line.Seek) {
            line.variables().forEach(variable -> add(new Expression.Variable(variable)));
        } else {
            line.expressions().forEach(this::add);
        }
    }

    private void add(Expression expression) {
        if (expression.variables().isEmpty()) {
            return;
        }
        if (matched.containsAll(expression.variables())) {
            expressions.add(expression);
        } else if (expression instanceof Expression.Operation operation) {
            operation.operands().forEach(this::add);
        }
    }

    /** Empty if it cannot be worked out, as a branch that is not taken need not be. */
    private static Optional<Object> result(Function<Map<String, Value>, Object> part, Map<String, Value> bindings) {
        try {
            return Optional.of(part.apply(bindings));
        } catch (ArithmeticException unworkable) {
            return Optional.empty();
        }
    }
}
