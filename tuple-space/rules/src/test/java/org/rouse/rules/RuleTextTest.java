package org.rouse.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class RuleTextTest {
    // Installed rules are known by this text. If this test fails, an upgrade restarts every match.
    static final String CANONICAL = """
            rule admit:b01/c01/door-1
              priority safety
              deadline 1500ms
            when for 10m
              rd clock ("hour", in -1..18.5)
              get b01/reader ("a\\"b\\\\c\\n", ?id, _, != true, ?t > 20, ?u = "x", -3)
              none b02/bans (?id)
            do
              if min(?id, 2) <= -?t
              put b01/census ("count", (?id + 1) * 2 - (3 - ?t) / abs(round(-0.5)))
            end
            """;

    @Test
    void looseTextPrintsInTheOneCanonicalWay() {
        Rule rule = RuleText.parseRule("""
                # A comment.
                rule admit:b01/c01/door-1   # another
                 deadline 1.5s
                 priority safety
                when for 600s
                 rd   clock("hour",in -1.0 .. 18.50)
                 get b01/reader ("a\\"b\\\\c\\n", ?id, _,
                     !=true, ?t>020, ?u="x", = -3.0)
                 none b02/bans (?id)
                do
                 if min(?id,2)<=-(?t); put b01/census ("count", ((?id+1)*2)-(3-?t)/abs(round(-(0.5))))
                end""".replace("\n", "\r\n"));
        assertThat(RuleText.print(rule)).isEqualTo(CANONICAL);
        assertThat(RuleText.parseRule(CANONICAL)).isEqualTo(rule);
        assertThat(rule.home()).isEqualTo("b01");
        assertThat(rule.when().get(1).variables()).containsExactly("id", "t", "u");
    }

    @Test
    void aRuleWithoutOptionsIsNormalAndHasFiveSeconds() {
        Rule rule = RuleText.parseRule("rule end when get 1a/end (_) do end");
        assertThat(List.of(rule.name(), rule.home(), rule.priority(), rule.deadline(), rule.dwell()))
                .containsExactly("end", "1a", Priority.NORMAL, Duration.ofSeconds(5), Duration.ZERO);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0.1 + 0.2                | 0.3
            1 + 2 * 3 - 4 / 8        | 6.5
            10 - 3 - 2               | 5
            ?n-1                     | 6
            2 / 3                    | 0.666666666666666667
            0.000000001 * 0.0000000001 | 0
            round(2.5) + round(2.49) | 5
            round(-2.5)              | -3
            min(3, ?n, -1) * max(2, 1.5) | -2
            abs(-?n)*min(1,2)/1      | 7
            """)
    void arithmeticIsDecimal(String expression, String result) {
        assertThat(evaluate(expression)).hasToString(result);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1 / (?n - 7)", "?s + 1", "99999999999999999999 + 1", "10000000000 * 10000000000"})
    void arithmeticWithNoAnswerThrows(String expression) {
        assertThatThrownBy(() -> evaluate(expression)).isInstanceOf(ArithmeticException.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            gte b/x (1)                   | did you mean get?
            rd b/x (1                     | expected ',' or ')', but found the end of the line
            rd b/x ("ppm)                 | no closing quote
            rd b/x (ppm)                  | a string needs double quotes
            rd b/x (“ppm”)                | straight double quotes
            rd b/x (True)                 | did you mean true?
            rd b/x (> ?count)             | only an if line can compare with a variable
            rd b/x (> "a")                | > needs numbers
            rd b/x (in 5..1)              | lower end first
            rd b/x ("\\q")                | backslash
            rd (1)                        | expected a name
            rd b//x (1)                   | empty part
            rd b/../x (1)                 | starts with '.'
            rd b/r€m (1)                  | U+20AC
            rd b/* (1)                    | only put, for, rd any and rd all
            rd {lab}/x (1)                | no for gives a value
            get clock ("hour", _)         | only be read
            put b/x (?cuont)              | did you mean ?count?
            none b/x (?v); put b/x (?v)   | ?v has no value here
            put b/x (abs(1, 2))           | abs takes one number
            put b/x (true + 1)            | + needs numbers
            put b/x (123456789012345678901) | at most 20 digits
            if 1 == 1                     | but found '='
            end                           | expected rd, get, put, none or if
            """)
    void aWrongLineIsRefusedWithItsNumberAndCause(String line, String cause) {
        assertThatThrownBy(() -> RuleText.parseLines("rd b/ok (?count)\n\n" + line + "\nrd b/ok (1)"))
                .isInstanceOf(SyntaxException.class)
                .hasMessageStartingWith("line 3: ")
                .hasMessageContaining(cause);
    }

    @Test
    void textAtALimitIsReadAndTextPastItIsRefused() {
        assertLimit("rd b/x (1)\n".repeat(Limits.LINES), "rd b/x (1)\n".repeat(Limits.LINES + 1), "2000 lines");
        assertLimit(put("1,".repeat(31) + 1), put("1,".repeat(32) + 1), "32 fields");
        assertLimit(put('"' + "é".repeat(2048) + '"'), put('"' + "é".repeat(2049) + '"'), "4096 bytes");
        assertLimit(put("(".repeat(30) + 1 + ")".repeat(30)), put("(".repeat(100_000)), "32 deep");
        assertLimit(put("-".repeat(30) + 1), put("-".repeat(100_000) + 1), "32 deep");
        assertLimit(put("1+".repeat(128) + 1), put("1+".repeat(100_000) + 1), "128 operators");
        assertLimit(put("0." + "1".repeat(18)), put("0." + "1".repeat(200_000)), "18 after");
        assertLimit(put("\"\uD83D\uDE00\""), put("\"\uD83D\""), "Unicode");
        assertLimit(put("1"), put("1") + " ".repeat(Limits.TEXT_CHARS), "characters");
        assertLimit(put("1"), "# nothing", "at least one");
    }

    @Test
    void aClientsGlobIsLeftForTheShardButAStoredRuleHasNone() {
        assertThat(RuleText.parseLines("put b/*/damper-* (1)").get(0).bag()).isEqualTo("b/*/damper-*");
        assertThatThrownBy(() -> RuleText.parseRule("rule r when rd b/x (1) do put b/* (1) end"))
                .hasMessageContaining("part of a site");
    }

    @Test
    void aPatternAloneFitsTuples() {
        assertThat(RuleText.parsePattern(" (\"ppm\", ?v > 1000)\n").fits(Tuple.point("ppm", Value.of(1001))))
                .isTrue();
        assertThatThrownBy(() -> RuleText.parsePattern("(?a, ?a)")).hasMessageContaining("twice");
        assertThatThrownBy(() -> RuleText.parsePattern("(1) (2)")).hasMessageContaining("nothing after");
    }

    @Test
    void everyMistakeOfAFileIsFoundOnceAndBlamesNoOtherLine() {
        RuleFile file = RuleFile.parse("""
                rule a fro lab in */lab-*
                when
                  rd {lab}/x (1)
                do
                end
                rule b
                  deadline 26s
                  priority urgent
                when for 10
                  get b/x ("n", ?n
                do
                  put b/x ("n", ?n + ?m)
                end
                rule c
                when
                  rd clock ("hour", 3)
                do
                end
                rule d
                when
                  rd b/x (1)
                  put b/x (2)
                  put b/x (3)
                end
                put b/x (1)
                put b/x (2)
                rule e
                when
                  rd b/x (1)
                do
                """);
        assertThat(file.mistakes())
                .extracting(SyntaxException::line)
                .containsExactly(1, 7, 8, 9, 10, 12, 14, 22, 25, 27);
    }

    private static void assertLimit(String allowed, String refused, String cause) {
        assertThat(RuleText.parseLines(allowed)).isNotEmpty();
        assertThatThrownBy(() -> RuleText.parseLines(refused))
                .isInstanceOf(SyntaxException.class)
                .hasMessageContaining(cause);
    }

    private static String put(String fields) {
        return "put b/x (" + fields + ")";
    }

    private static Value evaluate(String expression) {
        Line.Put put = (Line.Put)
                RuleText.parseLines(put(expression), Set.of("n", "s")).get(0);
        return put.fields().get(0).evaluate(Map.of("n", Value.of(7), "s", Value.of("seven")));
    }
}
