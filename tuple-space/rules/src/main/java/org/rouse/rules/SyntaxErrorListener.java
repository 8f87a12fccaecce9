package org.rouse.rules;

import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.RuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.IntervalSet;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.grammar.RuleLexer;
import org.rouse.rules.grammar.RuleParser;

/** Says in a rule author's words what the parser wanted and what it found. */
final class SyntaxErrorListener {
    private static final List<String> KEYWORDS = List.of(
            "rd",
            "get",
            "put",
            "none",
            "if",
            "set",
            "drop",
            "hold",
            "release",
            "as",
            "then",
            "within",
            "alarm",
            "measured",
            "named",
            "or",
            "else",
            "where",
            "rule",
            "never",
            "bag",
            "priority",
            "deadline",
            "when",
            "do",
            "end",
            "for",
            "in",
            "holds",
            "under",
            "true",
            "false",
            "min",
            "max",
            "abs",
            "round",
            "sqrt",
            "let",
            "and",
            "not",
            "every",
            "elapsed",
            "setpoint",
            "schedule",
            "quorum",
            "default");

    /** The first words of what may follow a command's tuple. */
    private static final List<String> ENDINGS = List.of("if", "under", "as", "for");

    private SyntaxErrorListener() {}

    static SyntaxException explain(RecognitionException failure) {
        Token found = failure.getOffendingToken();
        if (found.getType() == RuleLexer.UNCLOSED) {
            return new SyntaxException(found.getLine(), "a string has no closing quote");
        }
        if (failure.getCtx() instanceof RuleParser.ReleaseLineContext && found.getType() == RuleLexer.COMMA) {
            return new SyntaxException(
                    found.getLine(), "release names only the point, as in: release DEVICE (\"speed\")");
        }
        if (failure.getCtx().getParent() instanceof RuleParser.OutputStatementContext
                && failure.getExpectedTokens().contains(RuleLexer.OPEN)) {
            return InterlockDraft.strayLine(found.getLine());
        }
        if (found.getType() == RuleLexer.LABEL && ENDINGS.contains(found.getText())) {
            return new SyntaxException(
                    found.getLine(),
                    shown(found) + " cannot stand here, since where comes last on its line; write it as in:"
                            + " hold b1/*/damper (\"position\", 0) as smoke if able where kind = \"supply\"");
        }
        String form = form(failure.getCtx(), found);
        if (form != null) {
            return new SyntaxException(found.getLine(), shown(found) + " cannot stand here; write it as in: " + form);
        }
        int rule = failure.getCtx().getRuleIndex();
        return new SyntaxException(
                found.getLine(),
                "expected " + wanted(rule, failure.getExpectedTokens()) + ", but found " + shown(found)
                        + hint(rule, found));
    }

    static SyntaxException afterDeclaration(Token found) {
        return new SyntaxException(
                found.getLine(),
                "a name has no spaces, and " + shown(found) + " cannot follow one"
                        + Names.suggestion(found.getText(), KEYWORDS));
    }

    private static @Nullable String form(RuleContext context, Token found) {
        if (context instanceof RuleParser.SetpointStatementContext) {
            return "setpoint b1/cooling holds 24 in 22..28 \"°C\"";
        }
        if (context instanceof RuleParser.ScheduleStatementContext) {
            return "schedule b1/hours holds \"mon-fri 06:30-18:30\" except \"12-25\"";
        }
        if (context instanceof RuleParser.ThenLineContext || context instanceof RuleParser.ProofContext) {
            return Proofs.EXAMPLE;
        }
        if (context instanceof RuleParser.TuningContext) {
            return PiBlock.EXAMPLE;
        }
        return switch (found.getType() == RuleLexer.WORD ? found.getText() : "") {
            case "every" -> "every 30s";
            case "able" -> "put b1/lab/damper (\"position\", 0) if able";
            case "discard", "early", "events" -> EarlyEvents.DISCARD.line();
            case "keep" -> EarlyEvents.KEEP.line();
            case "watch" -> "watch only";
            case "label" -> "label of {zone}/box (\"design flow\")";
            case "avg", "sum", "count", "of" -> "avg of b1/*/stat (\"temp\")";
            default -> null;
        };
    }

    private static String wanted(int rule, IntervalSet expected) {
        if (expected.contains(RuleLexer.ANY_OF)) {
            return described(RuleLexer.NAME);
        }
        if (expected.contains(RuleLexer.DURATION)) {
            return described(RuleLexer.DURATION);
        }
        if (expected.size() == 1) {
            return described(expected.getMinElement());
        }
        return switch (rule) {
            case RuleParser.RULE_statement -> "a line that starts with a word such as rule, bag, rd, get or put";
            case RuleParser.RULE_line -> "rd, get, put, none or if";
            case RuleParser.RULE_field -> "a value, _, a ?variable or a test such as > 1000";
            case RuleParser.RULE_literal -> "a number, a \"string\", true or false";
            case RuleParser.RULE_number -> "a number";
            case RuleParser.RULE_loop -> "in, as in: for lab in */lab-*";
            case RuleParser.RULE_labelled, RuleParser.RULE_where -> "a test of a label, such as kind = \"exhaust\"";
            default -> "a value, a ?variable or an expression";
        };
    }

    private static String described(int token) {
        return switch (token) {
            case RuleLexer.NAME -> "a name";
            case RuleLexer.CLOSE -> "',' or ')'";
            case RuleLexer.WORD -> "safety, manual, normal or comfort";
            case RuleLexer.DURATION -> "a time with its unit, such as 500ms, 5s or 10m";
            case RuleLexer.RELATION -> "one of = != < <= > >=";
            case RuleLexer.NUMBER -> "a number";
            default -> RuleLexer.VOCABULARY.getDisplayName(token);
        };
    }

    private static String shown(Token token) {
        return token.getType() == Token.EOF || token.getType() == RuleLexer.NEWLINE
                ? "the end of the line"
                : Names.quoted(token.getText());
    }

    private static String hint(int rule, Token found) {
        String text = found.getText();
        if (found.getType() == RuleLexer.VARIABLE
                && (rule == RuleParser.RULE_literal || rule == RuleParser.RULE_number)) {
            return "; only an if line can compare with a variable";
        }
        if (found.getType() == RuleLexer.UNKNOWN && "'\u2018\u2019\u201C\u201D\u201E".contains(text)) {
            return "; strings go in straight double quotes";
        }
        if (found.getType() != RuleLexer.WORD && found.getType() != RuleLexer.NAME) {
            return "";
        }
        boolean wantsValue = rule != RuleParser.RULE_statement && rule != RuleParser.RULE_line;
        if (wantsValue && found.getType() == RuleLexer.WORD && !KEYWORDS.contains(text.toLowerCase(Locale.ROOT))) {
            return "; a string needs double quotes, and a variable starts with ?";
        }
        return KEYWORDS.contains(text) ? "; " + text + " cannot stand here" : Names.suggestion(text, KEYWORDS);
    }
}
