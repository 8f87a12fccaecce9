package org.rouse.site;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Operator;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** The derived bags without whose values a rule could not commit, whichever way its conditions go. */
final class NeededBags {
    private final Map<String, String> bagsByVariable;
    private final Set<String> needed = new HashSet<>();

    NeededBags(Map<String, String> bagsByVariable) {
        this.bagsByVariable = bagsByVariable;
    }

    /** {@code mustHold} is false where a false {@code if} leads to {@code else}. */
    void add(Line line, boolean mustHold) {
        boolean mustBeTrue = mustHold
                && line instanceof Line.If test
                && test.relation() == Relation.EQUAL
                && test.right().equals(new Expression.Literal(Value.of(true)));
        line.expressions().forEach(expression -> needed.addAll(neededBy(expression, mustBeTrue)));
    }

    boolean has(String bag) {
        return needed.contains(bag);
    }

    private Set<String> neededBy(Expression expression, boolean mustBeTrue) {
        Set<String> bags = new HashSet<>();
        if (expression instanceof Expression.Variable variable && bagsByVariable.containsKey(variable.name())) {
            bags.add(bagsByVariable.get(variable.name()));
        } else if (expression instanceof Expression.Operation operation) {
            Operator operator = operation.operator();
            boolean passesItOn = mustBeTrue && (operator == Operator.AND || operator == Operator.OR);
            List<Set<String>> each = operation.operands().stream()
                    .map(operand -> neededBy(operand, passesItOn))
                    .toList();
            if (operator == Operator.OR || operator == Operator.CHOOSE) {
                bags.addAll(each.get(each.size() - 1));
                bags.retainAll(each.get(each.size() - 2));
            }
            int alwaysWorkedOut =
                    switch (operator) {
                        case OR -> 0;
                        case CHOOSE -> 1;
                        case AND -> mustBeTrue ? each.size() : 1;
                        default -> each.size();
                    };
            each.subList(0, alwaysWorkedOut).forEach(bags::addAll);
        }
        return bags;
    }
}
