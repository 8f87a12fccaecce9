package org.rouse.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProofLinesTest {
    private static final String LINES = """
            put b/damper ("open", 1)
            then when rd b/end-a ("open", true) and rd b/end-b ("open", true) within 90s
            put b/fan ("speed", 80)
            then when rd b/air ("flow", > 5) within 30s
            then
            put b/notes ("running")
            else
            put b/fan ("speed", 0)
            then
            put b/damper ("open", 0)
            """;

    @Test
    void aClientsLinesArePrintedAsTheyAreRead() {
        List<Line> lines = RuleText.parseLines(LINES);

        assertThat(lines).extracting(Line::stage).containsExactly(0, 1, 1, 1, 2, 3, 20, 21);
        assertThat(RuleText.print(lines)).isEqualTo(LINES);
    }

    @Test
    void theWayOutIsPartOfARulesDo() {
        Rule rule = RuleText.parseRule("rule r; when; get b/tokens (1); do\n" + LINES + "end");

        assertThat(rule.otherwise()).isNull();
        assertThat(rule.actions()).isEqualTo(RuleText.parseLines(LINES));
        assertThat(RuleText.parseRule(RuleText.print(rule))).isEqualTo(rule);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            then when rd b/s ("p", 1)                                | write it as in: then when rd
            then when b/s ("p", 1) within 5s                         | write it as in: then when rd
            then when get b/s ("p", 1) within 5s                     | write it as in: then when rd
            then when rd b/s ("p", 1) within 5                       | a time with its unit
            then when rd b/s ("p", 1) within 0s                      | longer than zero
            then when rd b/s ("p", 1) within 2h                      | at most 1h
            then when rd b/s ("p", ?x) within 5s                     | a proof has no variables
            then when rd any b/s* ("p", 1) within 5s                 | a proof has no alternatives
            then when rd clock ("hour", 1) within 5s                 | only a device's sensor
            then when rd health ("b/s", "ok") within 5s              | only a device's sensor
            then; rd b/s ("p", 1)                                    | or wait for a sensor with: then when rd
            then; put b/g (1); else; put b/g (2)                     | else
            PROOF; else                                              | no put, hold or release follows this else
            PROOF; else; alarm "no air"                              | raises the alarm unproven by itself
            PROOF; else; set b/g ("state", 1)                        | only put, hold and release can stand in the else
            PROOF; else; put b/g (1); PROOF                          | else has no way out of its own
            PROOF; else; put b/g (1); else; put b/g (2)              | one else can follow a proof
            """)
    void aMistakeIsExplained(String tail, String words) {
        String lines = "put b/f (\"on\", 1)\n" + tail.replace("PROOF", "then when rd b/s (\"p\", 1) within 5s");

        assertThatThrownBy(() -> RuleText.parseLines(lines)).hasMessageContaining(words);
        assertThatThrownBy(() -> RuleText.parseRule("rule r; when; rd b/c (1); do\n" + lines + "\nend"))
                .hasMessageContaining(words);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            when; get b/e (?x); do; if ?x > 1; put b/f (1); PROOF; else; put b/f (2) | could belong to the if or to the proof
            when; get b/e (?x); do; if ?x > 1; put b/f (1); else; put b/f (2); PROOF | else cannot wait for a proof
            every 5s; do; put b/f (1); PROOF                                         | a loop cannot wait for a proof
            when; rd b/e (1); do; PROOF; put b/f (1)                                 | and there is none
            when; rd b/e (1); do; put b/f (1); PROOF where has b/s                   | cannot leave out a proof
            when; rd b/e (1); do; put b/f (1); then; when; rd b/s (1)                | a proof is one line
            """)
    void aRuleThatCannotHaveAProofThereIsToldWhy(String body, String words) {
        String rule = "rule r; " + body.replace("PROOF", "then when rd b/s (\"p\", 1) within 5s") + "\nend";

        assertThatThrownBy(() -> RuleText.parseRule(rule)).hasMessageContaining(words);
    }
}
