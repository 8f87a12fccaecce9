package org.rouse.rules;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import org.antlr.v4.runtime.Token;
import org.rouse.rules.grammar.RuleLexer;
import org.rouse.rules.grammar.RuleParser;
import org.rouse.tuples.Value;

/** Turns tokens into values, within {@link Limits}. */
final class Literals {
    private static final int MOST_NUMBER_CHARS = 100;

    private Literals() {}

    static Value value(RuleParser.LiteralContext literal) {
        return literal.number() != null ? Value.of(number(literal.number())) : value(literal.getStart());
    }

    static Value value(Token token) {
        return switch (token.getType()) {
            case RuleLexer.STRING -> Value.of(string(token));
            case RuleLexer.TRUTH -> Value.of(token.getText().equals("true"));
            default -> Value.of(number(token));
        };
    }

    static BigDecimal number(RuleParser.NumberContext number) {
        BigDecimal magnitude = number(number.getStop());
        return number.MINUS() == null ? magnitude : magnitude.negate();
    }

    /** A number in its shortest form, so that 1.0 and 1 print alike. */
    private static BigDecimal number(Token token) {
        String text = token.getText();
        BigDecimal number = text.length() > MOST_NUMBER_CHARS ? null : new BigDecimal(text);
        if (number == null || !Limits.allows(number)) {
            throw new SyntaxException(
                    token.getLine(),
                    "a number has at most " + Limits.WHOLE_DIGITS + " digits before its point and "
                            + Limits.FRACTION_DIGITS + " after it");
        }
        return new Value.Decimal(number).number();
    }

    private static String string(Token token) {
        String quoted = token.getText();
        StringBuilder text = new StringBuilder(quoted.length());
        boolean hasSurrogate = false;
        for (int i = 1; i < quoted.length() - 1; i++) {
            char c = quoted.charAt(i);
            hasSurrogate |= Character.isSurrogate(c);
            text.append(c == '\\' ? unescaped(quoted.charAt(++i), token) : c);
        }
        String string = text.toString();
        if (!Limits.fitsIn(string, Limits.STRING_BYTES)) {
            throw new SyntaxException(token.getLine(), "a string has at most " + Limits.STRING_BYTES + " bytes");
        }
        // Half a surrogate pair would be stored as '?', so replicas would hold another string than their leader.
        if (hasSurrogate && !StandardCharsets.UTF_8.newEncoder().canEncode(string)) {
            throw new SyntaxException(token.getLine(), "a string is not valid Unicode");
        }
        return string;
    }

    private static char unescaped(char escape, Token token) {
        return switch (escape) {
            case '\\', '"' -> escape;
            case 'n' -> '\n';
            case 't' -> '\t';
            default ->
                throw new SyntaxException(
                        token.getLine(),
                        "a backslash in a string starts one of \\\\ \\\" \\n \\t; write \\\\ for itself");
        };
    }
}
