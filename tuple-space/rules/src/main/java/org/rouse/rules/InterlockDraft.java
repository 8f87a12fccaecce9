package org.rouse.rules;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.grammar.RuleLexer;
import org.rouse.rules.grammar.RuleParser;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/** An interlock between its {@code never} and its {@code end}. One with a mistake is left out whole, since fewer lines would forbid more. */
final class InterlockDraft {
    private final int start;
    private final List<RuleFile.OutputLine> outputs = new ArrayList<>();
    private final List<RuleFile.RuleChoice> choices = new ArrayList<>();
    private String name = "";
    private List<RuleFile.Loop> loops = List.of();
    private @Nullable Scope scope;
    private boolean mistaken;

    InterlockDraft(int start) {
        this.start = start;
    }

    static SyntaxException strayLine(int number) {
        return new SyntaxException(
                number,
                "a line of an interlock is an output with no verb, as in: b1/pump (\"speed\", > 0); or it starts with exempt, binds or end");
    }

    int start() {
        return start;
    }

    void mistaken() {
        mistaken = true;
    }

    void name(String interlockName, List<RuleFile.Loop> itsLoops, Scope loopScope) {
        name = interlockName;
        loops = itsLoops;
        scope = loopScope;
    }

    void add(RuleParser.OutputStatementContext line) {
        int number = line.getStart().getLine();
        String written = line.OUTPUT().getText().replace('\u00A0', ' ').replace('\t', ' ');
        String device = written.substring(written.lastIndexOf(' ') + 1);
        if (Glob.isGlob(device) == device.equals(written)) {
            throw new SyntaxException(
                    number,
                    Glob.isGlob(device)
                            ? "write any before this name if one of its devices is enough, or all if it takes every one"
                            : "any and all stand before a name with a * in it");
        }
        checkName(device, true, number);
        Where where = Where.of(line.where()).on(line);
        if (!where.pointHeading().isEmpty() && written.startsWith("any ")) {
            throw new SyntaxException(number, "after any, name the point itself, and not its label");
        }
        where.checkOn(device, number);
        List<Line.Field> fields = new LineReader(line).fields(line.pattern());
        if (fields.size() != 2
                || !(fields.get(0).condition().only() instanceof Value.Text point)
                || fields.get(1).condition() instanceof Condition.Any
                || fields.stream().anyMatch(field -> field.variable() != null)) {
            throw new SyntaxException(
                    number, "write the point's name and a value or a test, with no variable, as in: (\"speed\", > 0)");
        }
        if (!where.presences().isEmpty()) {
            throw new SyntaxException(
                    number, "leaving a line out would make an interlock forbid more; write has or lacks after its for");
        }
        outputs.add(new RuleFile.OutputLine(
                number,
                device,
                written.startsWith("any "),
                where,
                point.text(),
                fields.get(1).condition()));
    }

    void add(RuleParser.ChoiceStatementContext line) {
        Token word = line.getStart();
        for (TerminalNode rule : line.NAME()) {
            checkName(rule.getText(), false, word.getLine());
            choices.add(new RuleFile.RuleChoice(word.getLine(), rule.getText(), word.getType() == RuleLexer.EXEMPT));
        }
    }

    Optional<RuleFile.InterlockTemplate> end() {
        if (!mistaken && outputs.isEmpty()) {
            throw new SyntaxException(
                    start,
                    "this interlock names no output; give it a line for each, such as: b1/pump (\"speed\", > 0)");
        }
        return mistaken
                ? Optional.empty()
                : Optional.of(
                        new RuleFile.InterlockTemplate(start, name, loops, List.copyOf(outputs), List.copyOf(choices)));
    }

    private void checkName(String written, boolean mayBeGlob, int number) {
        if (scope != null) {
            scope.checkName(written, mayBeGlob, number);
        }
    }
}
