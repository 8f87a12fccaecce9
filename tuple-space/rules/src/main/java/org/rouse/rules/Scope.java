package org.rouse.rules;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the lines of one transaction in order, and checks each against what came before it. */
final class Scope {
    private final Set<String> bound = new LinkedHashSet<>();
    private final List<String> loopVariables;
    private final boolean limited;
    private int lines;
    private @Nullable Line previous;

    Scope(List<String> loopVariables) {
        this(loopVariables, true);
    }

    /** Unless it is {@code limited}, the number of lines is for the caller to judge. */
    Scope(List<String> loopVariables, boolean limited) {
        this.loopVariables = loopVariables;
        this.limited = limited;
    }

    void bind(Collection<String> variables) {
        bound.addAll(variables);
    }

    boolean binds(String variable) {
        return bound.contains(variable);
    }

    void forgetBindings() {
        bound.clear();
    }

    void admit(Line line, boolean inWhen, Definitions definitions, int number) {
        if (++lines == Limits.LINES + 1 && limited) {
            throw new SyntaxException(number, "a transaction has at most " + Limits.LINES + " lines");
        }
        String bag = line.bag();
        if (bag != null) {
            checkName(bag, !(line instanceof Line.Seek) || line.is(Line.Verb.RD) || line.is(Line.Verb.OR), number);
            checkBuiltIn(line, bag, number);
        }
        if (line instanceof Line.Put put && !put.owner().isEmpty()) {
            checkName(put.owner(), false, number);
        }
        if (line.is(Line.Verb.OR)) {
            checkAlternative((Line.Seek) line, inWhen, number);
        }
        previous = line;

        if (line instanceof Line.Seek) {
            bind(Variables.boundBy(line));
            return;
        }
        requireBound(line.variables(), definitions, number);
    }

    void requireBound(Set<String> variables, Definitions definitions, int number) {
        for (String variable : variables) {
            if (bound.contains(variable) || definitions.needsNoLine(variable)) {
                continue;
            }
            if (PiBlock.isSupplied(variable)) {
                if (!bound.contains(PiBlock.ELAPSED)) {
                    throw new SyntaxException(
                            number, "pi and elapsed stand only in a loop; give the rule a period, as in: every 30s");
                }
            } else {
                List<String> known = Stream.concat(bound.stream(), definitions.names().stream())
                        .map(name -> "?" + name)
                        .toList();
                throw new SyntaxException(
                        number,
                        "?" + variable + " has no value here, since no earlier rd or get binds it"
                                + Names.suggestion("?" + variable, known));
            }
        }
    }

    /** Checks a name that may hold the variables of the enclosing loops. */
    void checkName(String name, boolean mayBeGlob, int number) {
        String sample = name.length() > Limits.NAME_CHARS
                ? name
                : Placeholders.fill(name, variable -> {
                    if (!loopVariables.contains(variable)) {
                        throw new SyntaxException(
                                number,
                                "no for gives a value to " + Names.quoted("{" + variable + "}")
                                        + Names.suggestion(variable, loopVariables));
                    }
                    return "x";
                });
        if (!mayBeGlob && Glob.isGlob(name)) {
            throw misplacedGlob(name, number);
        }
        String flaw = Names.flaw(sample.replace('*', 'x'));
        if (flaw != null) {
            throw new SyntaxException(number, "the name " + Names.quoted(name) + " " + flaw);
        }
    }

    static SyntaxException misplacedGlob(String name, int number) {
        return new SyntaxException(
                number, Names.quoted(name) + " holds a *, which only put, for, rd any and rd all can expand");
    }

    private static void checkBuiltIn(Line line, String bag, int number) {
        boolean reads = line.is(Line.Verb.RD) || line.is(Line.Verb.OR);
        if (bag.equals(Names.CLOCK) && !reads) {
            throw new SyntaxException(number, "the clock can only be read, with rd");
        }
        if ((bag.equals(Names.HEALTH) || Names.isHealth(bag)) && !reads && !line.is(Line.Verb.NONE)) {
            throw new SyntaxException(number, "health can only be read, with rd or none");
        }
        if (bag.equals(Names.ALARMS) && !(line instanceof Line.Put put && put.write() == Line.Write.PUT)) {
            throw new SyntaxException(number, "alarms cannot be read or taken; a person acknowledges them");
        }
    }

    private void checkAlternative(Line.Seek line, boolean inWhen, int number) {
        if (!inWhen) {
            throw new SyntaxException(number, "rd any and or stand only in the when of a rule");
        }
        boolean followsRd = previous != null
                && (previous.is(Line.Verb.OR)
                        || (previous.is(Line.Verb.RD) && !Glob.isGlob(((Line.Seek) previous).bag())));
        if (!Glob.isGlob(line.bag())
                && !(followsRd && requireNonNull(previous).variables().equals(line.variables()))) {
            throw new SyntaxException(number, "or follows an rd or rd any, and has the same variables as that line");
        }
    }
}
