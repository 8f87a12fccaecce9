package org.rouse.site;

import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rouse.rules.Expression;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.rules.Spelling;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Fills a template's variables into the strings of one of its lines. Any other braces are text. */
final class TemplateStrings {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{([\\p{L}\\p{M}\\p{Nd}_-]+)}");

    private final Map<String, String> values;
    private final String last;
    private final String file;
    private final int number;
    private final SiteFindings mistakes;
    private final SiteFindings warnings;
    private final SiteWeight weight;

    TemplateStrings(
            Map<String, String> values,
            String last,
            String file,
            int number,
            SiteFindings mistakes,
            SiteFindings warnings,
            SiteWeight weight) {
        this.values = values;
        this.last = last;
        this.file = file;
        this.number = number;
        this.mistakes = mistakes;
        this.warnings = warnings;
        this.weight = weight;
    }

    Line filled(Line line) {
        if (line instanceof Line.Seek seek) {
            return seek.withFields(seek.fields().stream().map(this::filled).toList());
        }
        return line instanceof Line.Proof proof
                ? proof.reading((Line.Seek) filled(proof.read()))
                : line.withExpressions(this::filled);
    }

    /** The same list if no string has a variable, since a template's bags then share it. */
    List<Tuple> filled(List<Tuple> tuples) {
        List<Tuple> filled = tuples.stream()
                .map(tuple ->
                        new Tuple(tuple.fields().stream().map(this::filled).toList()))
                .toList();
        return filled.equals(tuples) ? tuples : filled;
    }

    Condition filled(Condition condition) {
        return condition instanceof Condition.Compare compare && compare.operand() instanceof Value.Text
                ? new Condition.Compare(compare.relation(), filled(compare.operand()))
                : condition;
    }

    String filled(String text) {
        return text.indexOf('{') < 0 ? text : ((Value.Text) filled(Value.of(text))).text();
    }

    private Line.Field filled(Line.Field field) {
        Condition condition = filled(field.condition());
        return condition.equals(field.condition()) ? field : new Line.Field(field.variable(), condition);
    }

    /** The same object if nothing changes, since a template's rules then share it. */
    private Expression filled(Expression expression) {
        if (expression instanceof Expression.Operation operation) {
            List<Expression> operands =
                    operation.operands().stream().map(this::filled).toList();
            return operands.equals(operation.operands())
                    ? operation
                    : new Expression.Operation(operation.operator(), operands);
        }
        return expression instanceof Expression.Literal literal && literal.value() instanceof Value.Text
                ? new Expression.Literal(filled(literal.value()))
                : expression;
    }

    Value filled(Value value) {
        if (values.isEmpty()
                || !(value instanceof Value.Text text)
                || text.text().indexOf('{') < 0) {
            return value;
        }
        String filled =
                PLACEHOLDER.matcher(text.text()).replaceAll(found -> Matcher.quoteReplacement(valueOf(found.group(1))));
        if (!Limits.fitsIn(filled, Limits.STRING_BYTES)) {
            mistakes.stricter()
                    .add(
                            file,
                            number,
                            "string",
                            () -> "with " + last + " filled in, a string has more than " + Limits.STRING_BYTES
                                    + " bytes");
            return value;
        }
        weight.add(0, Math.max(0, filled.length() - text.text().length()));
        return Value.of(filled);
    }

    private String valueOf(String variable) {
        String value = values.get(Spelling.composed(variable));
        if (value == null) {
            warnings.add(
                    file,
                    number,
                    "{" + variable,
                    () -> "{" + variable + "} stays in its string as it is, since the template's variables are "
                            + new TreeSet<>(values.keySet()));
        }
        return value == null ? "{" + variable + "}" : value;
    }
}
