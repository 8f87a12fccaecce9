package org.rouse.rules;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Value;

class RuleTextFuzzTest {
    private static final int MUTANTS = Integer.getInteger("mutants", 20_000);
    private static final List<String> SCRAPS = List.of(
            "rule ",
            "bag ",
            " for ",
            " in ",
            " holds ",
            "when",
            "do",
            "end",
            "rd ",
            "put ",
            "if ",
            "(",
            ")",
            ",",
            "\"",
            "\\",
            "\n",
            "\r",
            " ",
            "#",
            ";",
            "..",
            ".",
            "-",
            "*",
            "/",
            "{x}",
            "{",
            "?",
            "?id",
            "_",
            "0",
            "9999999999",
            "ms",
            "min(",
            "=",
            "\0",
            "\uD83D",
            "\uFFFF",
            "é",
            "clock",
            "deadline ",
            "priority ");

    @Test
    void mutatedRulesAreRefusedOrSurviveARoundTrip() {
        fuzz(RuleTextTest.CANONICAL, text -> {
            Rule rule = RuleText.parseRule(text);
            assertThat(RuleText.parseRule(RuleText.print(rule))).isEqualTo(rule);
        });
    }

    @Test
    void mutatedLinesAreRefusedOrSurviveARoundTrip() {
        fuzz("get b/c (\"count\", ?id in 1..9)\nif ?id < 5\nput b/* (\"count\", -?id * (2 - 1))\n", text -> {
            List<Line> lines = RuleText.parseLines(text);
            assertThat(RuleText.parseLines(RuleText.print(lines))).isEqualTo(lines);
        });
    }

    @Test
    void mutatedTemplatesNeverCrashTheReader() {
        fuzz(
                "bag {x}/t for y in *, x in {y}/l-* holds (1), (\"a\")\nrule r for x in * when rd {x}/t (_) do end",
                text -> {
                    List<SyntaxException> mistakes = RuleFile.parse(text).mistakes();
                    if (!mistakes.isEmpty()) {
                        throw mistakes.get(0);
                    }
                });
    }

    @Property(tries = 2000, seed = "1")
    void anyExpressionAndStringSurviveARoundTrip(@ForAll long seed, @ForAll String text) {
        List<Line> lines = List.of(
                new Line.Put("b/x", List.of(expression(new Random(seed), 5), new Expression.Literal(Value.of(text)))));
        assertThat(RuleText.parseLines(RuleText.print(lines), Set.of("v"))).isEqualTo(lines);
    }

    private static void fuzz(String original, Consumer<String> reader) {
        Random random = new Random(1);
        int accepted = 0;
        for (int i = 0; i < MUTANTS; i++) {
            String text = mutated(original, random);
            try {
                reader.accept(text);
                accepted++;
            } catch (SyntaxException refusal) {
                assertThat(refusal.line()).as(text).isBetween(1, text.split("\n", -1).length);
            } catch (RuntimeException | AssertionError failure) {
                throw new AssertionError("mutant " + i + ":\n" + text, failure);
            }
        }
        assertThat(accepted).isBetween(MUTANTS / 100, MUTANTS / 2);
    }

    private static String mutated(String original, Random random) {
        StringBuilder text = new StringBuilder(original);
        for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
            int at = random.nextInt(text.length());
            text.replace(
                    at, at + random.nextInt(5), random.nextBoolean() ? "" : SCRAPS.get(random.nextInt(SCRAPS.size())));
        }
        return text.toString();
    }

    private static Expression expression(Random random, int depth) {
        if (depth == 0 || random.nextInt(5) == 0) {
            return random.nextBoolean()
                    ? new Expression.Variable("v")
                    : new Expression.Literal(
                            Value.of(BigDecimal.valueOf(random.nextInt(-999, 999), random.nextInt(4))));
        }
        Operator operator = operator(random, false);
        Expression first = expression(random, depth - 1);
        return switch (operator) {
            case NEGATE ->
                first instanceof Expression.Literal ? first : new Expression.Operation(operator, List.of(first));
            case CHOOSE ->
                new Expression.Operation(
                        Operator.CHOOSE, List.of(condition(random, depth / 2), first, expression(random, depth / 2)));
            case ABS, ROUND, SQRT -> new Expression.Operation(operator, List.of(first));
            default -> new Expression.Operation(operator, List.of(first, expression(random, depth - 1)));
        };
    }

    private static Expression condition(Random random, int depth) {
        Operator operator = operator(random, true);
        if (depth == 0) {
            return new Expression.Variable("v");
        }
        return new Expression.Operation(
                operator,
                Stream.generate(() ->
                                operator.isLogical() ? condition(random, depth - 1) : expression(random, depth - 1))
                        .limit(operator == Operator.NOT ? 1 : 2)
                        .toList());
    }

    private static Operator operator(Random random, boolean givesTruth) {
        List<Operator> fitting = Stream.of(Operator.values())
                .filter(each -> each != Operator.PI && each.givesTruth() == givesTruth)
                .toList();
        return fitting.get(random.nextInt(fitting.size()));
    }
}
