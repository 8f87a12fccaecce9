package org.rouse.rules;

import java.util.List;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.grammar.RuleLexer;
import org.rouse.rules.grammar.RuleParser;
import org.rouse.tuples.Value;

/** Tests on the labels of a device, all of which must hold. A label that a device lacks counts as empty. */
public record Where(List<Label> tests) {
    public static final Where ANYWHERE = new Where(List.of());

    /** {@code heading = "text"}, or {@code !=}. */
    public record Label(String heading, boolean equal, String text) {}

    static Where of(RuleParser.@Nullable WhereContext written) {
        return written == null
                ? ANYWHERE
                : new Where(written.labelled().stream()
                        .map(test -> new Label(
                                text(test.heading), test.RELATION().getText().equals("="), text(test.text)))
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
