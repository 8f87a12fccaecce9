package org.rouse.rules.matching;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Searches for a way to meet some lines, in their order and with the oldest tuples first. Later lines see what
 * earlier ones did.
 */
public final class Matcher {
    /** How many tuples one search may try, so that a join of large bags cannot stall its shard. */
    public static final int MOST_TRIES = 250_000;

    /** The same for the lines that follow each tuple. A line counts one, and so does each of its operators. */
    private static final int MOST_WORK = 1_000_000;

    /** A line also looks through what the lines before it did. */
    private static final int EFFECTS_A_UNIT = 8;

    private static final Pattern NO_FIELDS = new Pattern(List.of());

    private final List<Line> lines;
    private final Bags bags;
    private final Consumer<DeadEnd> deadEnds;
    private final Map<String, Value> bindings;
    private final List<Effect> effects = new ArrayList<>();
    private Predicate<Map<String, Value>> isEnough = solution -> true;
    private int skip;
    private int tries;
    private int work;
    private int furthest;
    private @Nullable String fault;

    private Matcher(List<Line> lines, Map<String, Value> bound, Bags bags, int skip, Consumer<DeadEnd> deadEnds) {
        this.deadEnds = deadEnds;
        this.lines = lines;
        this.bags = bags;
        this.bindings = new LinkedHashMap<>(bound);
        this.skip = skip;
    }

    /** How a search ended. */
    public sealed interface Result {}

    /** One effect for each line other than {@code if} and the alternatives not taken, and every variable's value. */
    public record Solution(List<Effect> effects, Map<String, Value> bindings) implements Result {}

    /** The bags cannot meet the lines now. {@code line} is the index of the furthest that was tried. */
    public record Unmet(int line) implements Result {}

    /** The line at this index cannot be worked out, as when it divides by zero. */
    public record Fault(int line, String cause) implements Result {}

    public static Result solve(List<Line> lines, Map<String, Value> bound, Bags bags) {
        return solve(lines, bound, bags, 0);
    }

    /** Passes over the first {@code skip} solutions. */
    public static Result solve(List<Line> lines, Map<String, Value> bound, Bags bags, int skip) {
        return solve(lines, bound, bags, skip, end -> {});
    }

    /** Also tells of each place at which it turns back. */
    public static Result solve(
            List<Line> lines, Map<String, Value> bound, Bags bags, int skip, Consumer<DeadEnd> deadEnds) {
        return new Matcher(lines, bound, bags, skip, deadEnds).result(false);
    }

    /** Ends at the first choice with which a line cannot be worked out. {@link #solve} goes on to the next. */
    public static Result solveUpToAFault(
            List<Line> lines, Map<String, Value> bound, Bags bags, int skip, Consumer<DeadEnd> deadEnds) {
        return new Matcher(lines, bound, bags, skip, deadEnds).result(true);
    }

    /** Shows the bindings of each solution, oldest first, until {@code isEnough} says so. Gives that solution, or how the search ended without it. */
    public static Result solveUntil(List<Line> lines, Bags bags, Predicate<Map<String, Value>> isEnough) {
        Matcher matcher = new Matcher(lines, Map.of(), bags, 0, end -> {});
        matcher.isEnough = isEnough;
        return matcher.result(false);
    }

    private Result result(boolean endsAtAFault) {
        if (run(endsAtAFault)) {
            return new Solution(effects, bindings);
        }
        return fault != null ? new Fault(furthest, fault) : new Unmet(furthest);
    }

    // It keeps a stack of its own: the longest transaction would not fit on a thread's.
    private boolean run(boolean endsAtAFault) {
        Step path = null;
        for (int index = 0; ; index = path.last + 1) {
            if (index < lines.size()) {
                furthest = Math.max(furthest, index);
                path = new Step(index, path);
            } else if (skip-- <= 0 && isEnough.test(bindings)) {
                return true;
            }
            while (path != null && !path.meetAnotherWay()) {
                if (endsAtAFault && fault != null) {
                    furthest = path.last;
                    return false;
                }
                path = path.previous;
            }
            if (tries > MOST_TRIES || work > MOST_WORK) {
                fault = tries > MOST_TRIES
                        ? "more than " + MOST_TRIES + " tuples were tried; make the patterns narrower"
                        : "the later lines were tried too often; put the lines that can fail first";
                return false;
            }
            if (path == null) {
                return false;
            }
        }
    }

    /** For an {@code if} or a {@code put}. A proof asks nothing yet. */
    private boolean workOut(Line line) {
        try {
            if (line instanceof Line.Proof) {
                return true;
            }
            if (line instanceof Line.If test) {
                work += 1 + operations(test.left()) + operations(test.right());
                return test.holds(bindings);
            }
            Line.Put put = (Line.Put) line;
            work += 1 + effects.size() / EFFECTS_A_UNIT;
            Value[] fields = new Value[put.fields().size()];
            for (int position = 0; position < fields.length; position++) {
                Expression field = put.fields().get(position);
                work += operations(field);
                fields[position] = field.evaluate(bindings);
            }
            return effects.add(effect(put, Tuple.of(fields)));
        } catch (ArithmeticException e) {
            fault = String.valueOf(e.getMessage());
            return false;
        }
    }

    private static int operations(Expression expression) {
        int count = 0;
        if (expression instanceof Expression.Operation operation) {
            count++;
            for (int index = 0; index < operation.operands().size(); index++) {
                count += operations(operation.operands().get(index));
            }
        }
        return count;
    }

    private Effect effect(Line.Put line, Tuple tuple) {
        Effect.Put put = bags.put(line.bag(), tuple, effects);
        Effect write = line.write() == Line.Write.PUT
                ? put.underHolds(line.underHolds()).ifAble(line.ifAble())
                : new Effect.Hold(
                        line.bag(), put.entry(), line.lasts(), line.owner(), line.underHolds(), line.ifAble(), null);
        return line.stage() == 0 ? write : new Effect.Later(line.stage(), write);
    }

    /** The value that a field such as {@code ?x = 1} gives a new variable, for all of its fields. */
    private static @Nullable Value valueNamed(Line.Seek seek, String variable) {
        for (Line.Field field : seek.fields()) {
            if (field.condition().only() != null && variable.equals(field.variable())) {
                return field.condition().only();
            }
        }
        return null;
    }

    /** False if a variable stands twice in the line and the tuple has two values for it. */
    private boolean bind(Line.Seek seek, Tuple tuple) {
        for (int position = 0; position < tuple.size(); position++) {
            String variable = seek.fields().get(position).variable();
            Value earlier = variable == null ? null : bindings.putIfAbsent(variable, tuple.get(position));
            if (earlier != null && !earlier.equals(tuple.get(position))) {
                return false;
            }
        }
        return true;
    }

    /** One line with its alternatives, and the ways to meet it that are left. */
    private final class Step {
        final int last;
        final @Nullable Step previous;
        private final int effectsBefore = effects.size();
        private final List<String> fresh = new ArrayList<>(0);
        private int index;
        private boolean begun;
        private boolean spent;
        private boolean exact;
        private boolean ranOut;
        private boolean blocked;
        private Pattern pattern = NO_FIELDS;
        private Iterator<Entry> found = Collections.emptyIterator();

        Step(int first, @Nullable Step previous) {
            this.previous = previous;
            int end = first;
            while (end + 1 < lines.size() && lines.get(end + 1).is(Line.Verb.OR)) {
                end++;
            }
            index = first;
            last = end;
        }

        /** Takes back the way before, if there was one. */
        boolean meetAnotherWay() {
            if (effects.size() > effectsBefore) {
                effects.remove(effectsBefore);
            }
            unbind();
            for (; index <= last; index++) {
                if (!begun) {
                    begun = true;
                    spent = !(lines.get(index) instanceof Line.Seek);
                    if (lines.get(index) instanceof Line.Seek seek ? begin(seek) : workOut(lines.get(index))) {
                        return true;
                    }
                } else if (!spent && takeNext((Line.Seek) lines.get(index))) {
                    return true;
                }
                begun = false;
                if (lines.get(index) instanceof Line.Seek seek) {
                    turnBack(seek);
                }
            }
            return false;
        }

        private void turnBack(Line.Seek seek) {
            if (ranOut && seek.verb() != Line.Verb.NONE) {
                deadEnds.accept(new DeadEnd(seek.bag(), pattern, DeadEnd.Kind.RAN_OUT));
            } else if (blocked) {
                deadEnds.accept(new DeadEnd(seek.bag(), pattern, DeadEnd.Kind.BLOCKED));
            }
        }

        private boolean begin(Line.Seek seek) {
            work += 1 + effects.size() / EFFECTS_A_UNIT;
            fresh.clear();
            ranOut = false;
            blocked = false;
            Condition[] conditions = new Condition[seek.fields().size()];
            exact = true;
            for (int position = 0; position < conditions.length; position++) {
                Line.Field field = seek.fields().get(position);
                String variable = field.variable();
                Value value = variable == null ? null : bindings.get(variable);
                if (value == null && variable != null) {
                    value = valueNamed(seek, variable);
                    exact &= value != null || !fresh.contains(variable);
                    fresh.add(variable);
                }
                if (value != null && !field.condition().accepts(value)) {
                    return findNothing(seek, NO_FIELDS);
                }
                conditions[position] = value == null ? field.condition() : Condition.equalTo(value);
            }
            pattern = new Pattern(List.of(conditions));
            found = Overlay.find(bags.seek(seek, pattern), seek.bag(), pattern, effects);
            return takeNext(seek);
        }

        private boolean mayChoose(Line.Seek seek, Entry entry) {
            return !seek.is(Line.Verb.GET) || bags.mayTake(seek.bag(), entry);
        }

        private boolean takeNext(Line.Seek seek) {
            while (found.hasNext()) {
                if (++tries > MOST_TRIES) {
                    return false;
                }
                Entry entry = found.next();
                if (mayChoose(seek, entry) && bind(seek, entry.tuple())) {
                    return take(seek, entry);
                }
                unbind();
            }
            ranOut = true;
            return findNothing(seek, pattern);
        }

        private boolean take(Line.Seek seek, Entry entry) {
            if (seek.verb() == Line.Verb.GET) {
                return effects.add(new Effect.Take(seek.bag(), entry));
            }
            if (!seek.verb().binds()) {
                spent = true;
                blocked = true;
                unbind();
                return seek.verb() == Line.Verb.DROP && effects.add(new Effect.Take(seek.bag(), entry));
            }
            // Without a variable to bind, another tuple would leave the later lines just as this one did.
            spent = fresh.isEmpty();
            return effects.add(new Effect.Read(seek.bag(), entry, pattern, seek.underHolds()));
        }

        private boolean findNothing(Line.Seek seek, Pattern sought) {
            spent = true;
            return !seek.verb().binds() && effects.add(new Effect.Absent(seek.bag(), sought, exact, seek.underHolds()));
        }

        private void unbind() {
            for (int place = 0; place < fresh.size(); place++) {
                bindings.remove(fresh.get(place));
            }
        }
    }
}
