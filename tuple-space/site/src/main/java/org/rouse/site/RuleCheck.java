package org.rouse.site;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Expression;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.rules.Lookup;
import org.rouse.rules.Names;
import org.rouse.rules.Operator;
import org.rouse.rules.PiBlock;
import org.rouse.rules.Priority;
import org.rouse.rules.Proofs;
import org.rouse.rules.Rule;
import org.rouse.rules.UnvotedLines;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/** Checks the lines of one expanded rule, in order, against the points that they name. */
final class RuleCheck {
    private static final List<Point> CLOCK = ClockLines.POINTS;

    private final String file;
    private final Inventory inventory;
    private final SiteFindings mistakes;
    private final SiteFindings warnings;
    private final Map<String, Point.Type> variableTypes = new HashMap<>();
    private final Map<String, String> shownAs = new HashMap<>(0);
    private final Map<String, Integer> linesByDevice = new HashMap<>();
    private final Map<Line, Integer> unvoted = new LinkedHashMap<>(0);

    RuleCheck(String file, Inventory inventory, SiteFindings mistakes, SiteFindings warnings) {
        this.file = file;
        this.inventory = inventory;
        this.mistakes = mistakes;
        this.warnings = warnings;
    }

    /** For the made-up variable of an aggregate or a setting. */
    void lookup(String variable, Lookup lookup) {
        boolean isSchedule =
                lookup instanceof Lookup.OfSetting setting && setting.kind().equals("schedule");
        variableTypes.put(variable, isSchedule ? Point.Type.BOOLEAN : Point.Type.NUMBER);
        shownAs.put(variable, "the value of " + lookup.name());
    }

    void line(Line line, int number, List<Line> when) {
        if (line instanceof Line.Proof proof) {
            proof(proof.read(), number, when);
            return;
        }
        String arithmetic = objectionToArithmetic(line);
        if (arithmetic != null) {
            mistakes.add(file, number, arithmetic);
        }
        String bag = line.bag();
        if (bag == null) {
            return;
        }
        String objection = objectionToBagLine(line, bag, number);
        if (objection != null) {
            mistakes.add(file, number, objection, () -> bag + ": " + objection);
        }
        if (line instanceof Line.Put put && put.underHolds() && !mayBeAnActuator(put)) {
            mistakes.add(
                    file, number, "under holds", () -> bag + ": under holds is for a line that commands an actuator");
        }
        if (line instanceof Line.Put put && put.ifAble() && !mayLast(put)) {
            mistakes.add(file, number, "if able", () -> bag + ": " + AbleLines.ONLY_LASTING);
        }
        if (line instanceof Line.Put put && when.stream().anyMatch(trigger -> canFeed(put, trigger))) {
            warnings.add(
                    file,
                    number,
                    "loop",
                    () -> "this put on " + bag + " can match the rule's own when, so the rule may set itself off");
        }
    }

    private void proof(Line.Seek read, int number, List<Line> when) {
        SiteDevice device = inventory.device(read.bag());
        Point point = device == null ? null : device.point(String.valueOf(pointNamedBy(read)));
        if (point == null ? inventory.deviceNames().has(read.bag()) : point.role() == Point.Role.SENSOR) {
            line(read, number, when);
        } else {
            String what = point == null ? read.bag() : point.name() + " of " + read.bag();
            mistakes.add(file, number, "proof", () -> Proofs.notASensor(what));
        }
    }

    /** Checks the whole rule's lines on actuators that cannot vote. */
    void votes(Rule rule, boolean withoutVotes) {
        boolean needsVotes = !unvoted.isEmpty() && !withoutVotes && UnvotedLines.changeSeveralBags(rule.lines());
        unvoted.forEach((line, number) -> {
            String objection = UnvotedLines.objection(line, rule.priority() == Priority.SAFETY, needsVotes);
            if (objection != null) {
                mistakes.add(file, number, objection, () -> line.bag() + ": " + objection);
            }
        });
    }

    private boolean mayLast(Line.Put put) {
        SiteDevice device = inventory.device(put.bag());
        Point point = device == null ? null : device.point(String.valueOf(pointNamedBy(put)));
        return mayBeAnActuator(put) && (point == null || !point.momentary());
    }

    private boolean mayBeAnActuator(Line.Put put) {
        SiteDevice device = inventory.device(put.bag());
        String name = pointNamedBy(put);
        Point point = device == null || name == null ? null : device.point(name);
        return point == null ? inventory.deviceNames().has(put.bag()) : point.role() == Point.Role.ACTUATOR;
    }

    private @Nullable String objectionToBagLine(Line line, String bag, int number) {
        if (bag.equals(Names.CLOCK)) {
            String objection = ClockLines.objectionToDate(line);
            return objection != null ? objection : objectionToPointLine(line, CLOCK, true, point -> false);
        }
        if (line instanceof Line.Seek seek && Names.isHealth(bag)) {
            return HealthLines.objection(seek, inventory);
        }
        SiteDevice device = inventory.device(bag);
        if (device == null) {
            return line instanceof Line.Put put
                            && put.write() != Line.Write.PUT
                            && !inventory.deviceNames().has(bag)
                    ? "hold and release are for a device's actuator, and this is not a device"
                    : null;
        }
        Point named = device.cannotVote() ? device.point(String.valueOf(pointNamedBy(line))) : null;
        if (named != null && named.role() == Point.Role.ACTUATOR) {
            unvoted.putIfAbsent(line, number);
        }
        if (linesByDevice.merge(bag, 1, Integer::sum) == Limits.DEVICE_LINES + 1) {
            return "at most " + Limits.DEVICE_LINES + " lines of a rule may name one device";
        }
        return objectionToPointLine(line, device.points(), inventory.knowsAllPointsOf(device), device::relinquishes);
    }

    private @Nullable String objectionToPointLine(
            Line line, List<Point> points, boolean allPointsKnown, Predicate<Point> relinquishes) {
        String name = pointNamedBy(line);
        if (name == null) {
            return "its tuples are (\"point\", value), with the point's name written out";
        }
        for (Point point : points) {
            if (point.name().equals(name)) {
                return line instanceof Line.Put put
                        ? objectionToWrite(put, point, relinquishes.test(point))
                        : objectionToSeek((Line.Seek) line, point);
            }
        }
        return allPointsKnown ? noSuchPoint(name, points) : null;
    }

    static String noSuchPoint(String name, List<Point> points) {
        List<String> names = points.stream().map(Point::name).toList();
        String hint = Names.suggestion(name, names);
        return "there is no point " + Names.quoted(name) + (hint.isEmpty() ? "; its points are " + names : hint);
    }

    private @Nullable String objectionToSeek(Line.Seek seek, Point point) {
        Line.Field field = seek.fields().get(1);
        Point.Type earlier = field.variable() == null ? null : variableTypes.get(field.variable());
        if (field.variable() != null && seek.verb().binds()) {
            variableTypes.putIfAbsent(field.variable(), point.type());
        }
        if (seek.verb() == Line.Verb.GET && point.role() != Point.Role.EVENT && point.role() != Point.Role.SLOT) {
            return "get takes only events and slots, and the role of " + point.name() + " is " + point.role()
                    + "; use rd";
        }
        if (seek.verb() == Line.Verb.DROP && point.role() != Point.Role.SLOT) {
            return "set and drop are for store bags and slots, and the role of " + point.name() + " is " + point.role()
                    + "; a put already replaces an actuator's value";
        }
        if (earlier != null && earlier != point.type()) {
            return mismatch(point, "?" + field.variable() + " is", earlier);
        }
        if (field.condition() instanceof Condition.Compare compare) {
            boolean cannotBeAsked =
                    Point.Type.of(compare.operand()) != point.type() || point.type() == Point.Type.STRING;
            return cannotBeAsked ? point.objectionTo(compare.operand()) : null;
        }
        return field.condition() instanceof Condition.Within && point.type() != Point.Type.NUMBER
                ? mismatch(point, "a range tests", Point.Type.NUMBER)
                : null;
    }

    private @Nullable String objectionToWrite(Line.Put line, Point point, boolean relinquishes) {
        if (line.write() != Line.Write.PUT && point.role() != Point.Role.ACTUATOR) {
            return "hold and release are for actuators, and the role of " + point.name() + " is " + point.role();
        }
        if (line.write() != Line.Write.PUT && point.initial() == null && !relinquishes) {
            return "give " + point.name() + " an initial value in points.csv, to fall back to when its holds end";
        }
        return line.write() == Line.Write.RELEASE
                ? null
                : objectionToPut(line.fields().get(1), point);
    }

    private @Nullable String objectionToPut(Expression value, Point point) {
        if (point.role() != Point.Role.ACTUATOR && point.role() != Point.Role.SLOT) {
            return "put commands only actuators and slots, and the role of " + point.name() + " is " + point.role();
        }
        Value constant = constant(value);
        if (constant != null) {
            return point.objectionTo(constant);
        }
        if (value instanceof Expression.Operation choice && choice.operator() == Operator.CHOOSE) {
            String objection = objectionToPut(choice.operands().get(1), point);
            return objection != null
                    ? objection
                    : objectionToPut(choice.operands().get(2), point);
        }
        Expression unrounded = value instanceof Expression.Operation outer && outer.operator() == Operator.ROUND
                ? outer.operands().get(0)
                : value;
        if (unrounded instanceof Expression.Operation block && block.operator() == Operator.PI) {
            return new PiBlock(block)
                    .limits().stream()
                            .map(limit -> objectionToPut(limit, point))
                            .filter(Objects::nonNull)
                            .findFirst()
                            .orElse(null);
        }
        Point.Type type = typeOf(value);
        return type == null || type == point.type() ? null : mismatch(point, "this puts", type);
    }

    /** Null if it cannot be told. */
    private Point.@Nullable Type typeOf(Expression expression) {
        if (expression instanceof Expression.Operation operation) {
            if (operation.operator() != Operator.CHOOSE) {
                return operation.operator().givesTruth() ? Point.Type.BOOLEAN : Point.Type.NUMBER;
            }
            Point.Type type = typeOf(operation.operands().get(1));
            return type == typeOf(operation.operands().get(2)) ? type : null;
        }
        return expression instanceof Expression.Variable variable
                ? variableTypes.get(variable.name())
                : Point.Type.of(((Expression.Literal) expression).value());
    }

    private @Nullable String objectionToArithmetic(Line line) {
        boolean ordered = line instanceof Line.If test && test.relation().orders();
        for (Expression expression : line.expressions()) {
            String objection = objectionToTypes(expression, ordered ? Point.Type.NUMBER : null);
            if (objection != null) {
                return objection;
            }
        }
        return null;
    }

    private @Nullable String objectionToTypes(Expression expression, Point.@Nullable Type wanted) {
        if (!(expression instanceof Expression.Operation operation)) {
            Point.Type type = wanted == null ? null : typeOf(expression);
            return type == null || type == wanted
                    ? null
                    : (expression instanceof Expression.Variable variable
                                    ? shownAs.getOrDefault(variable.name(), "?" + variable.name())
                                    : Names.quoted(String.valueOf(constant(expression))))
                            + " is a " + type + ", and this line needs a " + wanted;
        }
        Operator operator = operation.operator();
        for (int index = 0; index < operation.operands().size(); index++) {
            Point.Type needed = operator.needsTruthAt(index)
                    ? Point.Type.BOOLEAN
                    : operator.needsNumbers()
                            ? Point.Type.NUMBER
                            : operator == Operator.CHOOSE
                                    ? wanted
                                    : typeOf(operation.operands().get(0));
            String objection = objectionToTypes(operation.operands().get(index), needed);
            if (objection != null) {
                return objection;
            }
        }
        return null;
    }

    static @Nullable String pointNamedBy(Line line) {
        Value first = null;
        if (line instanceof Line.Put put
                && (put.fields().size() == 2 || put.write() == Line.Write.RELEASE)
                && put.fields().get(0) instanceof Expression.Literal literal) {
            first = literal.value();
        } else if (line instanceof Line.Seek seek
                && seek.fields().size() == 2
                && seek.fields().get(0).variable() == null) {
            first = seek.fields().get(0).condition().only();
        }
        return first instanceof Value.Text text ? text.text() : null;
    }

    private static boolean canFeed(Line.Put put, Line trigger) {
        if (!(trigger instanceof Line.Seek seek)
                || put.write() != Line.Write.PUT
                || seek.verb() == Line.Verb.NONE
                || !seek.bag().equals(put.bag())
                || seek.fields().size() != put.fields().size()) {
            return false;
        }
        for (int position = 0; position < put.fields().size(); position++) {
            Value constant = constant(put.fields().get(position));
            if (constant != null && !seek.fields().get(position).condition().accepts(constant)) {
                return false;
            }
        }
        return true;
    }

    /** The expression's value if it needs no variable. Arithmetic that fails is for a firing to report. */
    static @Nullable Value constant(Expression expression) {
        try {
            return expression.variables().isEmpty() ? expression.evaluate(Map.of()) : null;
        } catch (ArithmeticException e) {
            return null;
        }
    }

    private static String mismatch(Point point, String subject, Point.Type type) {
        return point.name() + " holds a " + point.type() + ", and " + subject + " a " + type;
    }
}
