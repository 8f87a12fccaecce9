package org.rouse.rules;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.grammar.RuleLexer;
import org.rouse.rules.grammar.RuleParser;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** Turns the parse tree of one line into a {@link Line}, and refuses what can be seen to be wrong from it alone. */
final class LineReader {
    private final int number;
    private final Definitions definitions;
    private final ExpressionReader values;
    private boolean onClock;

    LineReader(ParserRuleContext line) {
        this(line, new Definitions(null));
    }

    LineReader(ParserRuleContext line, Definitions definitions) {
        number = line.getStart().getLine();
        this.definitions = definitions;
        values = new ExpressionReader(number, definitions);
    }

    /** A {@code set} is two lines, a {@code let} is none, and anything else is one. */
    List<Line> lines(RuleParser.LineContext line, Scope scope) {
        if (line instanceof RuleParser.LetLineContext let) {
            values.define(let, scope);
            return List.of();
        }
        if (!(line instanceof RuleParser.SetLineContext set)) {
            return List.of(line(line));
        }
        List<Expression> fields = values.all(fewEnough(set.value()));
        List<Line.Field> old = new ArrayList<>();
        for (Expression key : fields.subList(0, fields.size() - 1)) {
            if (key instanceof Expression.Literal literal) {
                old.add(new Line.Field(null, Condition.equalTo(literal.value())));
            } else if (key instanceof Expression.Variable variable) {
                old.add(new Line.Field(variable.name(), Condition.ANY));
            } else {
                throw new SyntaxException(
                        number, "only the last field of set can be worked out; the others name what it replaces");
            }
        }
        old.add(new Line.Field(null, Condition.ANY));
        String bag = set.NAME().getText();
        return List.of(new Line.Seek(Line.Verb.DROP, bag, old), new Line.Put(bag, fields));
    }

    /** What a {@code then} waits for, if anything. It begins the next stage. */
    List<Line> proofs(RuleParser.ThenLineContext then, Stages stages, boolean strict) {
        int stage = stages.then(number, strict, then.WHEN() != null);
        List<Line> proofs = new ArrayList<>();
        for (RuleParser.ProofContext proof : then.proof()) {
            Duration within = Durations.parse(then.duration().getStart(), "the time for a proof", Limits.PROOF);
            Line.Seek read = seek(Line.Verb.RD, proof.bag, proof.pattern(), false);
            if (within.isZero()) {
                throw new SyntaxException(number, "the time for a proof is longer than zero");
            } else if (read.is(Line.Verb.OR)) {
                throw new SyntaxException(number, "a proof has no alternatives; name one sensor, or write rd all");
            } else if (!read.variables().isEmpty()) {
                throw new SyntaxException(number, "a proof has no variables; test it against a constant, as in > 50");
            } else if (Names.belongsToNoBuilding(read.bag()) || Names.isHealth(read.bag())) {
                throw new SyntaxException(number, Proofs.notASensor(read.bag()));
            }
            proofs.add(new Line.Proof(read, stage, within));
        }
        return proofs;
    }

    private Line line(RuleParser.LineContext line) {
        if (line instanceof RuleParser.SeekLineContext seek) {
            Line.Verb verb = Line.Verb.valueOf(seek.verb.getText().toUpperCase(Locale.ROOT));
            if (isIfAble(seek.ending())) {
                throw new SyntaxException(
                        number,
                        "if able is for put, hold and release; to do without a sensor, write rd any or an or line");
            }
            return seek(verb, seek.bag, seek.pattern(), isUnderHolds(seek.ending()));
        }
        if (line instanceof RuleParser.PutLineContext put) {
            return new Line.Put(put.NAME().getText().intern(), values.all(fewEnough(put.value())))
                    .underHolds(isUnderHolds(put.ending()))
                    .ifAble(isIfAble(put.ending()));
        }
        if (line instanceof RuleParser.HoldLineContext hold) {
            if (hold.duration() != null && isIfAble(hold.ending())) {
                throw new SyntaxException(
                        number,
                        "a timed hold cannot wait for its device to return; leave out if able, or leave out for and end the hold with a release");
            }
            return new Line.Put(
                    Line.Write.HOLD,
                    hold.NAME().getText(),
                    values.all(hold.value()),
                    lasts(hold.duration()),
                    0,
                    owner(hold.owner()),
                    isUnderHolds(hold.ending()),
                    isIfAble(hold.ending()));
        }
        if (line instanceof RuleParser.ReleaseLineContext release) {
            return new Line.Put(
                    Line.Write.RELEASE,
                    release.NAME().getText(),
                    List.of(values.one(release.value())),
                    Duration.ZERO,
                    0,
                    owner(release.owner()),
                    false,
                    release.IF_ABLE() != null);
        }
        if (line instanceof RuleParser.AlarmLineContext alarm) {
            return alarm(alarm.told());
        }
        return values.ifLine(((RuleParser.IfLineContext) line).value());
    }

    private Line alarm(List<RuleParser.ToldContext> written) {
        List<Expression> fields = values.all(
                fewEnough(written.stream().map(RuleParser.ToldContext::value).toList()));
        for (int place = 0; place < fields.size(); place++) {
            if (written.get(place).sort != null) {
                definitions.declare(fields.get(place), written.get(place).sort.getType() == RuleLexer.MEASURED, number);
            }
        }
        return new Line.Put(Names.ALARMS, fields);
    }

    private static boolean isUnderHolds(RuleParser.@Nullable EndingContext ending) {
        return ending != null && ending.under() != null;
    }

    private static boolean isIfAble(RuleParser.@Nullable EndingContext ending) {
        return ending != null && ending.IF_ABLE() != null;
    }

    private static String owner(RuleParser.@Nullable OwnerContext written) {
        return written == null ? "" : written.NAME().getText();
    }

    private Duration lasts(RuleParser.@Nullable DurationContext written) {
        Duration lasts = written == null ? Duration.ZERO : Durations.parse(written.getStart(), "a hold", Limits.HOLD);
        if (written != null && lasts.toMillis() == 0) {
            throw new SyntaxException(number, "a hold lasts at least 1ms; leave out for to keep it until its release");
        }
        return lasts;
    }

    private Line.Seek seek(Line.Verb verb, Token name, RuleParser.PatternContext pattern, boolean underHolds) {
        boolean quantified = name.getType() != RuleLexer.NAME;
        String bag = quantified
                ? name.getText().substring(3).replace('\u00A0', ' ').strip()
                : name.getText().intern();
        if (quantified && (verb != Line.Verb.RD || !Glob.isGlob(bag))) {
            throw new SyntaxException(number, "any and all stand between rd and a name with a * in it");
        }
        if (!quantified && Glob.isGlob(bag)) {
            throw Scope.misplacedGlob(bag, number);
        }
        if (underHolds && (verb == Line.Verb.GET || verb == Line.Verb.DROP)) {
            throw new SyntaxException(number, "under holds is for a line that reads or commands an actuator");
        }
        onClock = bag.equals(Names.CLOCK);
        List<Line.Field> fields = fields(pattern);
        return new Line.Seek(
                name.getType() == RuleLexer.ANY_OF ? Line.Verb.OR : verb,
                bag.equals(Names.HEALTH) ? healthOf(fields.get(0)) : bag,
                fields,
                underHolds);
    }

    /** The share of the bag {@code health} that has the device, whose name may still hold placeholders. */
    private String healthOf(Line.Field device) {
        if (device.condition().only() instanceof Value.Text name) {
            return Names.health(Names.building(name.text()));
        }
        throw new SyntaxException(
                number,
                "write health (\"DEVICE\", state), or for any device of a building BUILDING/health (?device, state)");
    }

    List<Line.Field> fields(RuleParser.PatternContext pattern) {
        List<Line.Field> fields = new ArrayList<>();
        for (RuleParser.FieldContext field : fewEnough(pattern.field())) {
            String variable = field.VARIABLE() == null ? null : values.patternVariable(field.getStart());
            Condition condition =
                    field.literal() != null ? Condition.equalTo(Literals.value(field.literal())) : test(field.test());
            fields.add(new Line.Field(variable, condition));
        }
        return fields;
    }

    <T> List<T> fewEnough(List<T> fields) {
        if (fields.size() > Limits.FIELDS) {
            throw new SyntaxException(number, "a tuple has at most " + Limits.FIELDS + " fields");
        }
        return fields;
    }

    private Condition test(RuleParser.@Nullable TestContext test) {
        if (test == null) {
            return Condition.ANY;
        }
        if (test.IN() != null) {
            BigDecimal low = Literals.number(test.number(0));
            BigDecimal high = Literals.number(test.number(1));
            if (low.compareTo(high) > 0 && !onClock) {
                throw new SyntaxException(number, "this range is empty; write its lower end first");
            }
            return new Condition.Within(low, high);
        }
        Relation relation = ExpressionReader.relation(test.RELATION().getText());
        Value operand = Literals.value(test.literal());
        if (relation.orders()) {
            values.requireNumber(new Expression.Literal(operand), relation);
        }
        return new Condition.Compare(relation, operand);
    }
}
