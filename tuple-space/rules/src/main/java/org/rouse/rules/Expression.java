package org.rouse.rules;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** A value worked out from literals and bound variables. */
public sealed interface Expression {
    /**
     * Throws {@link ArithmeticException} for a division by zero, a result past {@link Limits#WHOLE_DIGITS}, or
     * arithmetic on something that is not a number. Each of its variables must be bound.
     */
    Value evaluate(Map<String, Value> bindings);

    /** Its variables, in the order of first mention. */
    Set<String> variables();

    static Set<String> variablesOf(List<Expression> expressions) {
        Set<String> names = new LinkedHashSet<>();
        for (Expression expression : expressions) {
            names.addAll(expression.variables());
        }
        return names;
    }

    /** A value as written. */
    record Literal(Value value) implements Expression {
        @Override
        public Value evaluate(Map<String, Value> bindings) {
            return value;
        }

        @Override
        public Set<String> variables() {
            return Set.of();
        }
    }

    /** A variable, named without its question mark. */
    record Variable(String name) implements Expression {
        @Override
        public Value evaluate(Map<String, Value> bindings) {
            Value value = bindings.get(name);
            if (value == null) {
                throw new IllegalStateException("?" + name + " is evaluated before it is bound");
            }
            return value;
        }

        @Override
        public Set<String> variables() {
            return Set.of(name);
        }
    }

    /** An operator or function with its operands, of which it works out only those that it needs. */
    record Operation(Operator operator, List<Expression> operands) implements Expression {
        public Operation {
            operands = List.copyOf(operands);
        }

        @Override
        public Value evaluate(Map<String, Value> bindings) {
            Relation relation = operator.relation();
            if (relation != null) {
                return Value.of(relation.holds(
                        operands.get(0).evaluate(bindings), operands.get(1).evaluate(bindings)));
            }
            return switch (operator) {
                case AND -> Value.of(isTrue(0, bindings) && (operands.size() == 1 || isTrue(1, bindings)));
                case OR -> Value.of(isTrue(0, bindings) || isTrue(1, bindings));
                case NOT -> Value.of(!isTrue(0, bindings));
                case CHOOSE -> operands.get(isTrue(0, bindings) ? 1 : 2).evaluate(bindings);
                case PI -> Value.of(new PiBlock(this).step(bindings).output());
                default -> Value.of(operator.apply(numbers(bindings)));
            };
        }

        boolean isTrue(int operand, Map<String, Value> bindings) {
            Value value = operands.get(operand).evaluate(bindings);
            if (!(value instanceof Value.Bool bool)) {
                throw new ArithmeticException("a condition is true or false, and " + value + " is neither");
            }
            return bool.truth();
        }

        List<BigDecimal> numbers(Map<String, Value> bindings) {
            List<BigDecimal> numbers = new ArrayList<>(operands.size());
            for (Expression operand : operands) {
                Value value = operand.evaluate(bindings);
                if (!(value instanceof Value.Decimal decimal)) {
                    throw new ArithmeticException(operator + " needs numbers, and " + value + " is not one");
                }
                numbers.add(decimal.number());
            }
            return numbers;
        }

        @Override
        public Set<String> variables() {
            return variablesOf(operands);
        }
    }
}
