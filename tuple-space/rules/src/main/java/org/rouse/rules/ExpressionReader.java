package org.rouse.rules;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.grammar.RuleLexer;
import org.rouse.rules.grammar.RuleParser;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** Turns the parse trees of one line's values into {@link Expression}s. */
final class ExpressionReader {
    private static final Expression TRUE = new Expression.Literal(Value.of(true));

    private final int number;
    private final Definitions definitions;
    private int operations;

    /** Of the {@code let} that is being read, until a PI block has taken it. */
    private @Nullable String letName;

    ExpressionReader(int number, Definitions definitions) {
        this.number = number;
        this.definitions = definitions;
    }

    /** The line that holds where the condition is true. */
    static Line.If test(Expression.Operation condition) {
        return new Line.If(condition, Relation.EQUAL, TRUE);
    }

    List<Expression> all(List<RuleParser.ValueContext> written) {
        List<Expression> expressions = new ArrayList<>(written.size());
        written.forEach(value -> expressions.add(one(value)));
        return expressions;
    }

    Expression one(RuleParser.ValueContext written) {
        return shallow(value(written));
    }

    Line.If ifLine(RuleParser.ValueContext written) {
        if (written.getChildCount() == 3 && written.RELATION(0) != null) {
            Relation relation = relation(written.RELATION(0).getText());
            List<Expression> sides = List.of(shallow(sum(written.sum(0))), shallow(sum(written.sum(1))));
            if (relation.orders()) {
                sides.forEach(side -> requireNumber(side, relation));
            }
            return new Line.If(sides.get(0), relation, sides.get(1));
        }
        definitions.needsVersion4 = true;
        Expression condition = one(written);
        if (condition instanceof Expression.Operation outer && outer.operator().givesTruth()) {
            Relation relation = outer.operator().relation();
            return relation == null
                    ? test(outer)
                    : new Line.If(
                            outer.operands().get(0), relation, outer.operands().get(1));
        }
        return test(operation(Operator.AND, List.of(condition)));
    }

    void define(RuleParser.LetLineContext let, Scope scope) {
        definitions.needsVersion4 = true;
        String name = variable(let.VARIABLE().getSymbol());
        if (!let.RELATION().getText().equals("=")) {
            throw new SyntaxException(number, "write let ?" + name + " = and then its value");
        }
        if (scope.binds(name) || definitions.names().contains(name)) {
            throw new SyntaxException(number, "?" + name + " has a value already; give this one another name");
        }
        letName = name;
        Expression value = one(let.value());
        scope.requireBound(value.variables(), definitions, number);
        definitions.define(name, value, operations);
    }

    String patternVariable(Token token) {
        String name = variable(token);
        if (definitions.names().contains(name)) {
            throw new SyntaxException(
                    number,
                    "?" + name
                            + " comes from a let, so no pattern can hold it; bind another variable, and compare the two with if");
        }
        return name;
    }

    /** Shards read a line as it is printed, with each {@code let} written out, so that text has to be within the parser's depth too. */
    private Expression shallow(Expression expression) {
        if (definitions.needsVersion4 && expression instanceof Expression.Operation) {
            new Statements("alarm " + Printer.list(List.of(expression))).line();
        }
        return expression;
    }

    private Expression value(RuleParser.ValueContext value) {
        if (value.getChildCount() == 1) {
            return sum(value.sum(0));
        }
        definitions.needsVersion4 = true;
        return value.IF() != null
                ? operation(
                        Operator.CHOOSE, value.value().stream().map(this::value).toList())
                : joined(new ArrayDeque<>(value.children), Operator.OR);
    }

    /** {@code or} binds least tightly, then {@code and}, then {@code not}, and then a comparison. */
    private Expression joined(Deque<ParseTree> words, Operator join) {
        Supplier<Expression> part = () -> join == Operator.OR ? joined(words, Operator.AND) : comparison(words);
        Expression result = part.get();
        while (take(words, join == Operator.OR ? RuleLexer.EITHER : RuleLexer.AND) != null) {
            result = operation(join, List.of(result, part.get()));
        }
        return result;
    }

    private Expression comparison(Deque<ParseTree> words) {
        int denials = 0;
        while (take(words, RuleLexer.NOT) != null) {
            denials++;
        }
        Expression result = sum((RuleParser.SumContext) words.remove());
        String symbol = take(words, RuleLexer.RELATION);
        if (symbol != null) {
            if (!(words.remove() instanceof RuleParser.SumContext right) || take(words, RuleLexer.RELATION) != null) {
                throw new SyntaxException(
                        number,
                        "a comparison has two sides; join several with and, as in 18 < ?t and ?t < 24, or use brackets");
            }
            result = operation(Operator.valueOf(relation(symbol).name()), List.of(result, sum(right)));
        }
        for (; denials > 0; denials--) {
            result = operation(Operator.NOT, List.of(result));
        }
        return result;
    }

    private static @Nullable String take(Deque<ParseTree> words, int type) {
        return words.peek() instanceof TerminalNode word && word.getSymbol().getType() == type
                ? words.remove().getText()
                : null;
    }

    private Expression named(String name) {
        Definitions.Let let = definitions.use(name, number);
        count(let == null ? 0 : let.operations());
        return let == null ? new Expression.Variable(name) : let.value();
    }

    private Expression pi(RuleParser.FactorContext block) {
        Map<String, Expression> tunings = new HashMap<>();
        String ofLet = letName;
        letName = null;
        for (RuleParser.TuningContext tuning : block.tuning()) {
            Expression given = tuning.value() != null
                    ? value(tuning.value())
                    : new Expression.Literal(Value.of(BigDecimal.valueOf(
                            Durations.parse(tuning.getStop(), "an integral time", Limits.DWELL)
                                    .toMillis(),
                            3)));
            if (tunings.put(tuning.word.getText(), given) != null) {
                throw new SyntaxException(number, "pi has one " + tuning.word.getText());
            }
        }
        String name =
                tunings.remove("name") instanceof Expression.Literal given && given.value() instanceof Value.Text text
                        ? text.text()
                        : ofLet;
        tunings.putIfAbsent("start", new Expression.Literal(Value.of(0)));
        if (name == null
                || !name.codePoints().allMatch(Names::isWordCharacter)
                || !tunings.keySet().equals(Set.copyOf(PiBlock.TUNINGS))) {
            throw new SyntaxException(
                    number,
                    "each pi has a let of its own, a gain, an integral, a min and a max, as in: " + PiBlock.EXAMPLE);
        }
        List<Expression> operands = new ArrayList<>(List.of(value(block.value(0))));
        PiBlock.TUNINGS.forEach(word -> operands.add(tunings.get(word)));
        operands.addAll(List.of(new Expression.Variable(PiBlock.ELAPSED), PiBlock.integralOf(name)));
        if (isKnown(operands.get(2), Relation.AT_MOST, new Expression.Literal(Value.of(0)))
                || isKnown(operands.get(3), Relation.GREATER, operands.get(4))) {
            throw new SyntaxException(number, PiBlock.BAD_TUNING);
        }
        return operation(Operator.PI, operands);
    }

    private static boolean isKnown(Expression left, Relation relation, Expression right) {
        return left instanceof Expression.Literal one
                && right instanceof Expression.Literal other
                && relation.holds(one.value(), other.value());
    }

    private void count(int more) {
        operations += more;
        if (operations > Limits.OPERATIONS) {
            throw new SyntaxException(
                    number,
                    "a line has at most " + Limits.OPERATIONS + " operators and functions"
                            + (definitions.names().isEmpty() ? "" : ", with each let counted as often as it is used"));
        }
    }

    private void requireTruth(Expression operand) {
        if (operand instanceof Expression.Literal literal
                ? !(literal.value() instanceof Value.Bool)
                : operand instanceof Expression.Operation inner
                        && !inner.operator().givesTruth()
                        && inner.operator() != Operator.CHOOSE) {
            throw new SyntaxException(
                    number,
                    Names.quoted(Printer.list(List.of(operand)))
                            + " is neither true nor false; compare it, with one of = != < <= > >=");
        }
    }

    private Expression sum(RuleParser.SumContext sum) {
        Expression result = product(sum.product(0));
        for (int i = 0; i < sum.operators.size(); i++) {
            Operator operator = sum.operators.get(i).getType() == RuleLexer.PLUS ? Operator.ADD : Operator.SUBTRACT;
            result = operation(operator, List.of(result, product(sum.product(i + 1))));
        }
        return result;
    }

    private Expression product(RuleParser.ProductContext product) {
        Expression result = factor(product.factor(0));
        for (int i = 0; i < product.operators.size(); i++) {
            Operator operator =
                    product.operators.get(i).getType() == RuleLexer.TIMES ? Operator.MULTIPLY : Operator.DIVIDE;
            result = operation(operator, List.of(result, factor(product.factor(i + 1))));
        }
        return result;
    }

    private Expression factor(RuleParser.FactorContext factor) {
        Token first = factor.getStart();
        return switch (first.getType()) {
            case RuleLexer.VARIABLE -> named(variable(first));
            case RuleLexer.ELAPSED -> new Expression.Variable(PiBlock.ELAPSED);
            case RuleLexer.PI -> pi(factor);
            case RuleLexer.HAS, RuleLexer.SETPOINT, RuleLexer.SCHEDULE, RuleLexer.TOTAL_OF, RuleLexer.LABEL_OF ->
                definitions.variableFor(LookupReader.lookup(factor), number);
            case RuleLexer.MINUS -> negated(factor(factor.factor()));
            case RuleLexer.OPEN -> value(factor.value(0));
            case RuleLexer.FUNCTION -> call(Operator.valueOf(first.getText().toUpperCase(Locale.ROOT)), factor.value());
            default -> new Expression.Literal(Literals.value(first));
        };
    }

    private Expression negated(Expression operand) {
        if (operand instanceof Expression.Literal literal && literal.value() instanceof Value.Decimal decimal) {
            return new Expression.Literal(Value.of(decimal.number().negate()));
        }
        return operation(Operator.NEGATE, List.of(operand));
    }

    private Expression call(Operator function, List<RuleParser.ValueContext> arguments) {
        definitions.needsVersion4 |= function == Operator.SQRT;
        boolean takesMany = function == Operator.MIN || function == Operator.MAX;
        if (takesMany != (arguments.size() > 1) || arguments.size() > Limits.FIELDS) {
            throw new SyntaxException(
                    number, function + " takes " + (takesMany ? "2 to " + Limits.FIELDS + " numbers" : "one number"));
        }
        return operation(function, arguments.stream().map(this::value).toList());
    }

    private Expression.Operation operation(Operator operator, List<Expression> operands) {
        count(1);
        for (int index = 0; index < operands.size(); index++) {
            if (operator.needsNumbers()) {
                requireNumber(operands.get(index), operator);
            } else if (operator.needsTruthAt(index)) {
                requireTruth(operands.get(index));
            }
        }
        return new Expression.Operation(operator, operands);
    }

    void requireNumber(Expression operand, Enum<?> operator) {
        if (operand instanceof Expression.Operation inner && inner.operator().givesTruth()) {
            throw new SyntaxException(
                    number, operator + " needs numbers; make one of a condition with: if CONDITION then 1 else 0");
        }
        if (operand instanceof Expression.Literal literal && !(literal.value() instanceof Value.Decimal)) {
            throw new SyntaxException(
                    number,
                    operator + " needs numbers, and "
                            + Names.quoted(literal.value().toString()) + " is not one");
        }
    }

    private String variable(Token token) {
        String name = token.getText().substring(1);
        if (name.length() > Limits.NAME_CHARS) {
            throw new SyntaxException(number, "a variable's name has at most " + Limits.NAME_CHARS + " characters");
        }
        return name;
    }

    static Relation relation(String symbol) {
        for (Relation relation : Relation.values()) {
            if (relation.toString().equals(symbol)) {
                return relation;
            }
        }
        throw new IllegalStateException("the grammar has a relation that tuples lack: " + symbol);
    }
}
