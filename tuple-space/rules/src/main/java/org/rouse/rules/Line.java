package org.rouse.rules;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** One line of a rule or of a client's transaction, with templates and globs expanded. */
public sealed interface Line {
    /** The bag that it names. An {@code if} names none. */
    @Nullable
    String bag();

    /** Every variable that it mentions, in the order of first mention. */
    Set<String> variables();

    /** The same line on another bag. An {@code if} stays as it is. */
    Line on(String otherBag);

    /** How often {@code then} stands above it. The {@code else} of a proof counts on from {@link Proofs#WAY_OUT}. */
    default int stage() {
        return 0;
    }

    /** What it works out. */
    default List<Expression> expressions() {
        return this instanceof If test
                ? List.of(test.left(), test.right())
                : this instanceof Put put ? put.fields() : List.of();
    }

    default Line withExpressions(UnaryOperator<Expression> change) {
        if (this instanceof If test) {
            return new If(change.apply(test.left()), test.relation(), change.apply(test.right()), test.orUnordered());
        }
        return this instanceof Put put
                ? put.withFields(put.fields().stream().map(change).toList())
                : this;
    }

    /** Whether it is a command that ends in {@code if able}. */
    default boolean ifAble() {
        return false;
    }

    default boolean is(Verb verb) {
        return this instanceof Seek seek && seek.verb() == verb;
    }

    /**
     * A line that looks for a tuple. An {@code rd} whose bag is a glob is {@code rd all}.
     *
     * @param underHolds whether it asks only about an actuator's base value, whatever holds keep the output
     */
    record Seek(Verb verb, String bag, List<Field> fields, boolean underHolds) implements Line {
        public Seek {
            fields = List.copyOf(fields);
        }

        public Seek(Verb verb, String bag, List<Field> fields) {
            this(verb, bag, fields, false);
        }

        /** What the line looks for, be it by itself or as a proof. */
        public static @Nullable Seek of(Line line) {
            return line instanceof Seek seek ? seek : line instanceof Proof proof ? proof.read() : null;
        }

        public Seek withFields(List<Field> otherFields) {
            return new Seek(verb, bag, otherFields, underHolds);
        }

        @Override
        public Set<String> variables() {
            Set<String> names = new LinkedHashSet<>();
            for (Field field : fields) {
                if (field.variable() != null) {
                    names.add(field.variable());
                }
            }
            return names;
        }

        @Override
        public Seek on(String otherBag) {
            return new Seek(verb, otherBag, fields, underHolds);
        }

        public Seek as(Verb otherVerb) {
            return new Seek(otherVerb, bag, fields, underHolds);
        }
    }

    /**
     * A line that gives a bag a tuple. That of a {@code release} is the point alone.
     *
     * @param lasts the time of a timed {@code hold}, or zero
     * @param stage how often {@code then} stands above it
     * @param owner whose hold it makes or ends; empty for a {@code put}, and where no {@code as} has been written or implied
     * @param underHolds whether its transaction may commit while a hold keeps its output at another value
     * @param ifAble whether its transaction may commit without its device, and owe it the command
     */
    record Put(
            Write write,
            String bag,
            List<Expression> fields,
            Duration lasts,
            int stage,
            String owner,
            boolean underHolds,
            boolean ifAble)
            implements Line {
        public Put {
            fields = List.copyOf(fields);
        }

        public Put(String bag, List<Expression> fields) {
            this(Write.PUT, bag, fields, Duration.ZERO, 0, "");
        }

        public Put(Write write, String bag, List<Expression> fields, Duration lasts, int stage, String owner) {
            this(write, bag, fields, lasts, stage, owner, false, false);
        }

        public Put underHolds(boolean may) {
            return new Put(write, bag, fields, lasts, stage, owner, may, ifAble);
        }

        public Put ifAble(boolean may) {
            return new Put(write, bag, fields, lasts, stage, owner, underHolds, may);
        }

        public Put inStage(int otherStage) {
            return new Put(write, bag, fields, lasts, otherStage, owner, underHolds, ifAble);
        }

        public Put withFields(List<Expression> otherFields) {
            return new Put(write, bag, otherFields, lasts, stage, owner, underHolds, ifAble);
        }

        public Put as(String otherOwner) {
            return new Put(write, bag, fields, lasts, stage, otherOwner, underHolds, ifAble);
        }

        /** Whether it is a {@code hold} or a {@code release}. */
        public boolean claims() {
            return write != Write.PUT;
        }

        @Override
        public Set<String> variables() {
            return Expression.variablesOf(fields);
        }

        @Override
        public Put on(String otherBag) {
            return new Put(write, otherBag, fields, lasts, stage, owner, underHolds, ifAble);
        }
    }

    /**
     * A sensor's reading for which a stage waits: {@code then when rd BAG (…) within 30s}. Its transaction does not read it. The stage's
     * follow-up does.
     */
    record Proof(Seek read, int stage, Duration within) implements Line {
        @Override
        public String bag() {
            return read.bag();
        }

        @Override
        public Set<String> variables() {
            return Set.of();
        }

        @Override
        public Proof on(String otherBag) {
            return reading(read.on(otherBag));
        }

        public Proof reading(Seek otherRead) {
            return new Proof(otherRead, stage, within);
        }
    }

    /**
     * An {@code if} line.
     *
     * @param orUnordered whether it also holds if a side is not a number. That is so only in the {@link #negation} of an
     *     ordering, and its text does not show it.
     */
    record If(Expression left, Relation relation, Expression right, boolean orUnordered) implements Line {
        public If(Expression left, Relation relation, Expression right) {
            this(left, relation, right, false);
        }

        /** Throws as {@link Expression#evaluate} does. */
        public boolean holds(Map<String, Value> bindings) {
            Value one = left.evaluate(bindings);
            Value other = right.evaluate(bindings);
            return orUnordered ? !relation.opposite().holds(one, other) : relation.holds(one, other);
        }

        /** The line that holds just where this one does not. */
        public If negation() {
            return new If(left, relation.opposite(), right, relation.orders() && !orUnordered);
        }

        @Override
        public @Nullable String bag() {
            return null;
        }

        @Override
        public Set<String> variables() {
            return Expression.variablesOf(List.of(left, right));
        }

        @Override
        public If on(String otherBag) {
            return this;
        }
    }

    /** A field of a pattern: a condition, and the variable (without its question mark) that names the value. */
    record Field(@Nullable String variable, Condition condition) {}

    /** What a {@link Put} does with its tuple. */
    enum Write {
        PUT,
        HOLD,
        RELEASE;

        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** What a {@link Seek} does about the tuple that fits. */
    enum Verb {
        RD,
        GET,
        NONE,
        /** Stands in for the {@code rd} above it where that cannot be met. With a glob it is {@code rd any}. */
        OR,
        /** A {@code get} if some tuple fits, and a {@code none} if not. It is the first half of {@code set}. */
        DROP;

        /** Whether the variables that such a line introduces outlast it. */
        public boolean binds() {
            return this != NONE && this != DROP;
        }
    }
}
