package org.rouse.rules;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.tuples.Value;

/** Conditions, {@code let} and {@code sqrt}, against a model that works out each value while it writes its text. */
class ValuesTest {
    private SplittableRandom random = new SplittableRandom(0);
    private final List<Drawn<Long>> named = new ArrayList<>();

    private record Drawn<T>(String text, T value) {}

    @Test
    void randomLetsAndConditionsComeToWhatTheModelSaysAsWrittenAndAsPrinted() {
        for (int seed = 0; seed < 5_000; seed++) {
            random = new SplittableRandom(seed);
            named.clear();
            named.add(new Drawn<>("?v", 3L));
            StringBuilder text = new StringBuilder();
            for (String name : List.of("?a", "?b")) {
                Drawn<Long> let = number(1);
                text.append("let " + name + " = " + let.text + "\n");
                named.add(new Drawn<>(name, let.value));
            }
            Drawn<Boolean> condition = either(0);
            String lines = text + "if " + condition.text;
            List<Line> parsed;
            try {
                parsed = RuleText.parseLines(lines, Set.of("v"));
            } catch (SyntaxException tooLong) {
                assertThat(tooLong).hasMessageContaining("each let counted as often as it is used");
                continue;
            }
            Line.If test = (Line.If) parsed.get(0);
            Line.If denial = (Line.If) RuleText.parseLines(RuleText.print(List.of(test.negation())), Set.of("v"))
                    .get(0);
            assertThat(RuleText.parseLines(RuleText.print(parsed), Set.of("v")))
                    .as(lines)
                    .isEqualTo(parsed);
            assertThat(test.holds(Map.of("v", Value.of(3)))).as(lines).isEqualTo(condition.value);
            assertThat(denial.holds(Map.of("v", Value.of(3)))).as(lines).isNotEqualTo(condition.value);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            sqrt(2) => 1.414213562373095049
            4005 * sqrt(0.25) => 2002.5
            if 0 = 0 then 7 else 1 / 0 => 7
            1 > 2 and 1 / 0 > 1 => false
            if "a" = "b" then "x" else if true then "y" else "z" => "y"
            """)
    void onlyWhatIsNeededIsWorkedOut(String value, String result) {
        assertThat(RuleText.parseLines("put b (" + value + ")")
                        .get(0)
                        .expressions()
                        .get(0)
                        .evaluate(Map.of()))
                .hasToString(result);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "let",
                "not",
                "pi",
                "every",
                "elapsed",
                "has",
                "lacks",
                "setpoint",
                "schedule",
                "count",
                "of",
                "label",
                "watch",
                "only",
                "default",
                "sqrt"
            })
    void aNewWordIsStillAGoodName(String word) {
        String text = """
                bag W/W for W in W where W = W and W != W holds ("W")
                rule W for device W in W; when; rd W (?W); or W (?W); do; hold W ("W", ?W) as W; end
                never W; W ("W", 1); W/b ("W", 1); exempt W; end
                """.replace("W", word);

        assertThat(RuleFile.parse(text).mistakes()).isEmpty();
        assertThat(RuleFile.parse(text).rules()).singleElement().matches(rule -> !rule.needsVersion4());
    }

    @Test
    void letsThatDoubleEachOtherAreRefusedBeforeTheyGrow() {
        String lets = IntStream.range(0, 60)
                .mapToObj(n -> "let ?v%d = ?v%d + ?v%d\n".formatted(n + 1, n, n))
                .collect(joining());

        assertThatThrownBy(() -> RuleText.parseLines(lets, Set.of("v0"))).hasMessageContaining("at most 128 operators");
        assertThatThrownBy(() -> RuleText.parseLines(lets.replaceAll("= (\\S+) .*", "= abs($1)"), Set.of("v0")))
                .hasMessageContaining("32 deep");
        assertThatThrownBy(() -> RuleText.parseLines("alarm " + "if true then 1 else ".repeat(10_000) + "2"))
                .hasMessageContaining("32 deep");
    }

    private Drawn<Long> number(int depth) {
        long constant = random.nextInt(-3, 6);
        if (depth == 0) {
            return random.nextBoolean()
                    ? named.get(random.nextInt(named.size()))
                    : new Drawn<>("" + constant, constant);
        }
        Drawn<Long> one = number(depth - 1);
        Drawn<Long> other = number(depth - 1);
        Drawn<Boolean> condition = test(0);
        return switch (random.nextInt(3)) {
            case 0 -> new Drawn<>(one.text + " - " + other.text + " * " + constant, one.value - other.value * constant);
            case 1 -> new Drawn<>("sqrt(" + one.text + " * " + one.text + ")", Math.abs(one.value));
            default ->
                new Drawn<>(
                        "if " + condition.text + " then\n" + one.text + " else " + other.text,
                        condition.value ? one.value : other.value);
        };
    }

    private Drawn<Boolean> either(int depth) {
        Drawn<Boolean> one = both(depth);
        Drawn<Boolean> other = both(depth);
        return random.nextBoolean() ? one : new Drawn<>(one.text + " or\n" + other.text, one.value || other.value);
    }

    private Drawn<Boolean> both(int depth) {
        Drawn<Boolean> one = test(depth);
        Drawn<Boolean> other = test(depth);
        return random.nextBoolean() ? one : new Drawn<>(one.text + " and " + other.text, one.value && other.value);
    }

    private Drawn<Boolean> test(int depth) {
        Drawn<Long> one = number(0);
        Drawn<Long> other = number(0);
        Drawn<Boolean> test = random.nextBoolean()
                ? new Drawn<>(one.text + " < " + other.text, one.value < other.value)
                : new Drawn<>(one.text + " != " + other.text, !one.value.equals(other.value));
        if (depth < 2 && random.nextInt(4) == 0) {
            Drawn<Boolean> inner = either(depth + 1);
            test = new Drawn<>("(" + inner.text + ")", inner.value);
        }
        return random.nextInt(4) == 0 ? new Drawn<>("not " + test.text, !test.value) : test;
    }
}
