package org.rouse.rules;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.rouse.rules.grammar.RuleParser;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Reads the {@link Lookup}s of expressions, and the declarations of settings. */
final class LookupReader {
    private static final int LONGEST_UNIT = 20;

    private LookupReader() {}

    static Lookup lookup(RuleParser.FactorContext factor) {
        if (factor.label() != null) {
            return label(factor.label());
        }
        String name = factor.NAME().getText();
        if (factor.TOTAL_OF() != null) {
            return new Lookup.Total(name, Where.of(factor.where()), aggregate(factor), factor.PERCENT() != null);
        }
        return factor.HAS() != null
                ? new Lookup.Has(name)
                : new Lookup.OfSetting(name, factor.getStart().getText());
    }

    static Lookup.Label label(RuleParser.LabelContext label) {
        return new Lookup.Label(
                label.NAME().getText(),
                text(label.STRING()),
                label.literal() == null ? null : Literals.value(label.literal()));
    }

    /** One that is declared with a label has its least value in that place. */
    static Setpoint setpoint(RuleParser.SetpointStatementContext written) {
        BigDecimal low = Literals.number(written.low);
        Setpoint setpoint = new Setpoint(
                written.initial == null ? low : Literals.number(written.initial),
                low,
                Literals.number(written.high),
                text(written.STRING()));
        if (low.compareTo(setpoint.max()) > 0) {
            throw new SyntaxException(written.getStart().getLine(), "this range is empty; write its lower end first");
        }
        if (setpoint.unit().length() > LONGEST_UNIT || setpoint.unit().chars().anyMatch(Character::isISOControl)) {
            throw new SyntaxException(
                    written.getStart().getLine(), "a unit is one line of at most " + LONGEST_UNIT + " characters");
        }
        return setpoint;
    }

    static WeeklySchedule schedule(RuleParser.ScheduleStatementContext written) {
        List<Tuple> orders = new ArrayList<>();
        for (TerminalNode exception :
                written.STRING().subList(1, written.STRING().size())) {
            String[] parts = text(exception).strip().split("\\h+", 2);
            orders.add(Tuple.of(
                    WeeklySchedule.EXCEPT,
                    Value.of(parts[0]),
                    Value.of(parts.length > 1 ? parts[1] : ScheduleText.OFF)));
        }
        WeeklySchedule schedule = new WeeklySchedule(text(written.STRING(0)), List.copyOf(orders));
        orders.add(Tuple.of(WeeklySchedule.HOURS, Value.of(schedule.hours())));
        for (Tuple order : orders) {
            String objection = orders.size() > Setting.MOST_ORDERS
                    ? "a schedule has fewer than " + Setting.MOST_ORDERS + " exceptions"
                    : schedule.objectionTo(order);
            if (objection != null) {
                throw new SyntaxException(written.getStart().getLine(), objection);
            }
        }
        return schedule;
    }

    private static Aggregate aggregate(RuleParser.FactorContext total) {
        int number = total.getStart().getLine();
        Aggregate.Kind kind = Arrays.stream(Aggregate.Kind.values())
                .filter(each -> total.getStart().getText().startsWith(each.word()))
                .findFirst()
                .orElseThrow();
        List<Line.Field> fields = new LineReader(total).fields(total.pattern());
        if (fields.size() > 2
                || fields.stream().anyMatch(field -> field.variable() != null)
                || !Where.of(total.where()).presences().isEmpty()
                || !(fields.get(0).condition().only() instanceof Value.Text point)) {
            throw new SyntaxException(
                    number,
                    "an aggregate names a point and perhaps a test, with no variable, has or lacks, as in: count of b1/*/box (\"damper\", > 95)");
        }
        int quorum = kind == Aggregate.Kind.COUNT ? 0 : 1;
        if (total.QUORUM() != null) {
            quorum = total.NUMBER().getText().matches("[0-9]{1,9}")
                    ? Integer.parseInt(total.NUMBER().getText())
                    : -1;
            if (quorum < 0 || (total.PERCENT() != null && quorum > 100)) {
                throw new SyntaxException(
                        number, "a quorum is a whole number of devices, or a whole percentage up to 100%");
            }
        }
        return new Aggregate(
                kind,
                List.of(),
                point.text(),
                fields.size() == 2 ? fields.get(1).condition() : Condition.ANY,
                quorum,
                total.number() == null ? null : Value.of(Literals.number(total.number())));
    }

    private static String text(TerminalNode string) {
        return ((Value.Text) Literals.value(string.getSymbol())).text();
    }
}
