package org.rouse.rules;

import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.grammar.RuleLexer;
import org.rouse.rules.grammar.RuleParser;
import org.rouse.tuples.Value;

/**
 * Tests on the labels of a device, all of which must hold. A label that a device lacks counts as empty.
 *
 * @param pointHeading unless empty, its line's first field is no point's name, but that point's value of this label
 */
public record Where(List<Label> tests, List<Presence> presences, String pointHeading) {
    public static final Where ANYWHERE = new Where(List.of(), List.of(), "");

    /** {@code heading = "text"}, or {@code !=}. With {@code ofAPoint} it is {@code has point}, or else {@code lacks point}. */
    public record Label(String heading, boolean equal, String text, boolean ofAPoint) {}

    /** {@code has GLOB} or {@code lacks GLOB}, which keeps or leaves out a whole line, or a turn of a loop. */
    public record Presence(String glob, boolean wanted) {}

    static Where of(RuleParser.@Nullable WhereContext written) {
        return written == null
                ? ANYWHERE
                : new Where(
                        written.labelled().stream()
                                .filter(test -> test.PRESENCE() == null)
                                .map(Where::label)
                                .toList(),
                        written.labelled().stream()
                                .filter(test -> test.PRESENCE() != null)
                                .map(test -> new Presence(
                                        Spelling.composed(test.getText().replaceFirst("^[a-z]+[\\h\uFEFF]+", "")),
                                        test.getText().startsWith("has")))
                                .toList(),
                        "");
    }

    private static Label label(RuleParser.LabelledContext test) {
        boolean isEqual = test.RELATION().getText().equals("=");
        if (test.POINT_TEST() == null) {
            return new Label(text(test.heading), isEqual, text(test.text), false);
        }
        if (!isEqual) {
            throw new SyntaxException(
                    test.getStart().getLine(), "a point's label is tested with =; for the opposite, write lacks point");
        }
        return new Label(text(test.heading), test.getText().startsWith("has"), text(test.text), true);
    }

    /** The same for a line, which may name its point by a label. */
    Where on(ParserRuleContext line) {
        TerminalNode open = line.getToken(RuleLexer.OPEN, 0);
        RuleParser.PatternContext pattern = line.getRuleContext(RuleParser.PatternContext.class, 0);
        Token start = pattern != null ? pattern.getStart() : open == null ? null : open.getSymbol();
        return start == null || !Statements.opensAtALabel(start)
                ? this
                : new Where(tests, presences, start.getText().replaceAll("\\W", ""));
    }

    private static String text(Token token) {
        return token.getType() == RuleLexer.STRING ? ((Value.Text) Literals.value(token)).text() : token.getText();
    }

    void checkOn(@Nullable String bag, int number) {
        if (!tests.isEmpty() && (bag == null || !Glob.isGlob(bag))) {
            throw new SyntaxException(number, "where chooses among the devices of a glob, and this line has no *");
        }
    }
}
