package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.rules.RuleText;

/** Two labs share a fan. A single quote stands for a double one. */
class LatchedOutputsTest {
    private static final String PURGE =
            "rule purge for lab in h/lab-*; priority safety; when; rd {lab}/co2 ('v', > 1000); do; put %s ('v', 80); end\n";
    private static final String OWN = PURGE.formatted("{lab}/damper");
    private static final String SETTLE = "rule settle for lab in h/lab-*; %s when; %s; do; put %s ('v', 10); end\n";
    private static final String CLEAR = "rd {lab}/co2 ('v', < 800)";
    private static final String QUIET = "rule quiet; when; rd h/lab-1/co2 ('v', 5); do; %s; end\n";

    @ParameterizedTest
    @ValueSource(strings = {"put h/lab-1/damper ('v', 1)", "hold h/lab-1/damper ('v', 1) for 5s"})
    void aRuleThatNoRuleWouldFreeIsToldTheLineToWrite(String command) {
        assertThat(warnings(OWN + QUIET.formatted(command)))
                .singleElement()
                .asString()
                .contains("purge:h/lab-1 latches v of h/lab-1/damper, and quiet then waits")
                .endsWith("resets purge");
    }

    @Test
    void aRuleThatPutsTheSameValueOrWaitsForAnothersResetIsFine() {
        assertThat(warnings(OWN + QUIET.formatted("put h/lab-1/damper ('v', 80)")))
                .isEmpty();
        assertThat(warnings(OWN
                        + QUIET.formatted("put h/lab-1/damper ('v', 1)")
                        + SETTLE.formatted("resets purge;", CLEAR, "{lab}/damper")))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "rd {lab}/co2 ('v', <= 1000)           | true",
                "rd {lab}/co2 ('v', in 0..900)         | true",
                "none {lab}/co2 ('v', > 900)           | true",
                "rd {lab}/co2 ('v', ?x); if ?x < 500   | true",
                "rd {lab}/co2 ('v', < 1001)            | false",
                "rd {lab}/co2 ('v', _)                 | false",
                "none {lab}/co2 ('v', > 1100)          | false",
                "rd {lab}/damper ('v', 80)             | false"
            })
    void aResetNeedsALineThatRulesTheCauseOut(String guard, boolean isGuarded) {
        List<String> warnings = warnings(OWN + SETTLE.formatted("resets purge;", guard, "{lab}/damper"));

        assertThat(warnings)
                .hasSize(isGuarded ? 0 : 1)
                .allMatch(text -> text.contains("none h/lab-1/co2 (\"v\", > 1000)"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "rd any h/lab-*/co2 ('v', > 1000)          | none h/lab-1/co2 ('v', > 1000)          | none h/lab-2/co2 ('v', > 1000)",
                "rd any h/lab-*/co2 ('v', > 1000)          | rd any h/lab-*/co2 ('v', < 800)         | none h/lab-1/co2 ('v', > 1000); none h/lab-2/co2 ('v', > 1000)",
                "rd h/lab-1/co2 ('v', > 1000)              | rd any h/lab-*/co2 ('v', < 800)         | none h/lab-1/co2 ('v', > 1000)",
                "rd h/lab-1/co2 ('v', > 1000)              | rd h/lab-1/co2 ('v', ?x); if ?x < 2000  | none h/lab-1/co2 ('v', > 1000)",
                "rd h/lab-1/co2 ('v', ?p); if ?p > 200     | none h/lab-1/co2 ('v', _)               | none h/lab-1/co2 ('v', > 200)",
                "rd h/lab-1/co2 ('v', ?p); if ?p > 200     | rd h/lab-1/co2 ('v', < 300)             | none h/lab-1/co2 ('v', > 200)"
            })
    void aGuardThatLeavesSomeCauseIsToldWhatToAdd(String cause, String guard, String advice) {
        String rules = "rule purge; priority safety; when; " + cause + "; do; put h/fan ('v', 80); end\n"
                + "rule settle; resets purge; when; %s; do; put h/fan ('v', 10); end\n";

        assertThat(warnings(rules.formatted(guard))).singleElement().asString().endsWith(advice.replace('\'', '"'));
        assertThat(warnings(rules.formatted(guard + "; " + advice))).isEmpty();
    }

    @Test
    void anAggregateIsGuardedByAnIfOnTheSame() {
        String rules = """
                rule purge; priority safety; when; let ?m = max of h/lab-*/co2 ('v'); if ?m > 1000; do; put h/fan ('v', 80); end
                rule settle; resets purge; when; let ?m = max of h/lab-*/co2 ('v'); if ?m < %d; do; put h/fan ('v', 10); end
                """;

        assertThat(warnings(rules.formatted(2000)))
                .singleElement()
                .asString()
                .contains("the same aggregate")
                .doesNotContain("_max");
        assertThat(warnings(rules.formatted(800))).isEmpty();
    }

    @Test
    void onASharedOutputOneLabsReadingGuardsOnlyItsOwnLatch() {
        String shared = PURGE.formatted("h/fan");

        assertThat(warnings(shared + SETTLE.formatted("resets purge;", CLEAR, "h/fan")))
                .singleElement()
                .asString()
                .contains("settle:h/lab-2 can reset v of h/fan while purge:h/lab-1 still has its cause");
        assertThat(warnings(shared + SETTLE.formatted("resets purge:{lab};", CLEAR, "h/fan")))
                .singleElement()
                .asString()
                .contains("then waits");
        assertThat(
                        warnings(
                                shared
                                        + "rule settle; resets purge; when; rd all h/lab-*/co2 ('v', < 800); do; put h/fan ('v', 10); end"))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "resets prge;                   | which is no safety rule",
                "resets settle;                 | which is no safety rule",
                "resets purge:{room};           | no for gives a value",
                "priority safety; resets purge; | no latch stops a safety rule"
            })
    void aWrongNameIsAMistake(String option, String cause) {
        assertThatThrownBy(() -> site(OWN + SETTLE.formatted(option, CLEAR, "{lab}/damper")))
                .hasMessageContaining(cause);
    }

    @Test
    void theNamesAreFilledInAndSurvivePrinting() {
        var settle = site(OWN + SETTLE.formatted("resets purge:{lab}, purge; resets purge;", CLEAR, "{lab}/damper"))
                .rules()
                .get(2);

        assertThat(settle.resets()).containsExactly("purge", "purge:h/lab-1");
        assertThat(RuleText.parseRule(RuleText.print(settle))).isEqualTo(settle);
    }

    private static List<String> warnings(String rules) {
        return site(rules).warnings().stream().map(Mistake::cause).toList();
    }

    private static Site site(String rules) {
        StringBuilder devices = new StringBuilder("device,gateway,wake_period_s,on_demand\n");
        StringBuilder points = new StringBuilder("device,point,role,type,initial\n");
        for (String name : List.of("h/fan", "h/lab-1/co2", "h/lab-1/damper", "h/lab-2/co2", "h/lab-2/damper")) {
            devices.append(name + ",gw,5,yes\n");
            points.append(name + (name.endsWith("co2") ? ",v,sensor,number,\n" : ",v,actuator,number,0\n"));
        }
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv", "gateway\ngw\n",
                "devices.csv", devices.toString(),
                "points.csv", points.toString(),
                "rules/labs.rules", rules.replace('\'', '"'))));
    }
}
