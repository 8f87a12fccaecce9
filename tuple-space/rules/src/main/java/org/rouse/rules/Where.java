package org.rouse.rules;

import java.util.List;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.grammar.RuleLexer;
import org.rouse.rules.grammar.RuleParser;
import org.rouse.tuples.Value;

/** Tests on the labels of a device, all of which must hold. A label that a device lacks counts as empty. */
public record Where(List<Label> tests, List<Presence> presences) {
    public static final Where ANYWHERE = new Where(List.of(), List.of());

    /** {@code heading = "text"}, or {@code !=}. */
    public record Label(String heading, boolean equal, String text) {}

    /** {@code has GLOB} or {@code lacks GLOB}, which keeps or leaves out a whole line, or a turn of a loop. */
    public record Presence(String glob, boolean wanted) {}

    static Where of(RuleParser.@Nullable WhereContext written) {
        return written == null
                ? ANYWHERE
                : new Where(
                        written.labelled().stream()
                                .filter(test -> test.PRESENCE() == null)
                                .map(test -> new Label(
                                        text(test.heading),
                                        test.RELATION().getText().equals("="),
                                        text(test.text)))
                                .toList(),
                        written.labelled().stream()
                                .filter(test -> test.PRESENCE() != null)
                                .map(test -> new Presence(
                                        Spelling.composed(test.getText().replaceFirst("^[a-z]+[\\h\uFEFF]+", "")),
                                        test.getText().startsWith("has")))
                                .toList());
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
