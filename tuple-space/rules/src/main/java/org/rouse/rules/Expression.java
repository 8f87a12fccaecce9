package org.rouse.rules;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

    /** An operator or function applied to numbers. */
    record Operation(Operator operator, List<Expression> operands) implements Expression {
        public Operation {
            operands = List.copyOf(operands);
        }

        @Override
        public Value evaluate(Map<String, Value> bindings) {
            List<BigDecimal> numbers = new ArrayList<>(operands.size());
            for (Expression operand : operands) {
                Value value = operand.evaluate(bindings);
                if (!(value instanceof Value.Decimal decimal)) {
                    throw new ArithmeticException(operator + " needs numbers, and " + value + " is not one");
                }
                numbers.add(decimal.number());
            }
            return Value.of(operator.apply(numbers));
        }

        @Override
        public Set<String> variables() {
            return variablesOf(operands);
        }
    }
}
