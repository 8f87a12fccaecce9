package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;

class PlantWordsTest {
    private static final String WHEN = "bag b1/log;rule r;priority manual;when;get b1/door (\"badge\", ?id);";

    @Test
    void holdsAndStagesExpandToTextThatReadsBackTheSame() {
        Rule rule = load(WHEN.replace("when;", "may end apart;when;")
                        + "do;hold b1/fan-* (\"speed\", ?id + 1) for 90000ms;then release b1/fan-1 (\"speed\");end")
                .rules()
                .get(0);

        assertThat(RuleText.print(rule.actions())).isEqualTo("""
                hold b1/fan-1 ("speed", ?id + 1) for 90s as r
                hold b1/fan-2 ("speed", ?id + 1) for 90s as r
                then
                release b1/fan-1 ("speed") as r
                """);
        assertThat(RuleText.parseRule(RuleText.print(rule))).isEqualTo(rule);
    }

    @Test
    void underHoldsIsKeptOnEachLineOfAGlobAndReadsBackTheSame() {
        Rule rule = load(WHEN
                        + "do;put b1/fan-* (\"speed\", 1) under holds;then;hold b1/fan-1 (\"speed\", 2) for 5s under holds;end")
                .rules()
                .get(0);

        assertThat(RuleText.print(rule.actions())).isEqualTo("""
                put b1/fan-1 ("speed", 1) under holds
                put b1/fan-2 ("speed", 1) under holds
                then
                hold b1/fan-1 ("speed", 2) for 5s as r under holds
                """);
        assertThat(RuleText.parseRule(RuleText.print(rule))).isEqualTo(rule);
    }

    @Test
    void ifAbleIsKeptOnEachLineOfAGlobAndReadsBackTheSame() {
        Rule rule = load(WHEN
                        + "do;hold b1/fan-* (\"speed\", 1) if able under holds;then;release b1/fan-1 (\"speed\") as r if able;end")
                .rules()
                .get(0);

        assertThat(RuleText.print(rule.actions())).isEqualTo("""
                hold b1/fan-1 ("speed", 1) as r under holds if able
                hold b1/fan-2 ("speed", 1) as r under holds if able
                then
                release b1/fan-1 ("speed") as r if able
                """);
        assertThat(RuleText.parseRule(RuleText.print(rule))).isEqualTo(rule);
    }

    @Test
    void aPointThatTwoPrioritiesPutIsListedAndOneThatIsHeldIsNot() {
        String rules = WHEN + "do;put b1/fan-1 (\"speed\", 1);hold b1/fan-2 (\"speed\", 1);end\n"
                + "rule s;when;rd b1/fan-2 (\"speed\", 1);do;put b1/fan-* (\"speed\", 2);end";

        assertThat(load(rules).warnings())
                .extracting(Mistake::cause)
                .singleElement()
                .asString()
                .startsWith("speed of b1/fan-1 is put by r (manual) and by s (normal)")
                .doesNotContain("more like it");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            hold b1/fan-1 ("speed", 1);do;end              | hold cannot stand in when
            do;put b1/log (1) under holds;end              | is for a line that commands an actuator
            do;put b1/log (1) if able;end                  | if able is for an actuator
            do;rd b1/fan-1 ("speed", 1) if able;end        | write rd any or an or line
            do;hold b1/fan-1 ("speed", 1) for 5s if able;end | a timed hold cannot wait
            do;put b1/fan-1 ("speed", 1) able;end          | 0) if able
            do;put b1/fan-1 ("speed", 1) under hold;end    | expected 'holds'
            do;hold b1/log ("speed", 1);end                | this is not a device
            do;hold b1/door ("badge", 1);end               | are for actuators
            do;hold b1/door ("latch", 1);end               | give latch an initial value
            do;hold b1/fan-1 ("speed", "fast");end         | number
            do;hold b1/fan-1 ("speed", 1) for 0s;end       | at least 1ms
            do;hold b1/fan-1 ("speed", 1) for 8d;end       | 7d
            do;release b1/fan-1 ("speed", 1);end           | release names only the point
            do;release b1/fan-1 ("sped");end               | there is no point
            then;do;end                                    | between two lines of do
            do;then;put b1/log (1);end                     | there is none
            do;put b1/log (1);then;end                     | follows this then
            do;put b1/log (1);then;rd b1/log (1);end       | only put, hold and release
            do;put b1/log (1);then;set b1/log (1, 2);end   | only put, hold and release
            do;put b1/log (1);then;alarm "late";end        | only put, hold and release
            """)
    void aMisuseIsRefusedWithItsCause(String rest, String cause) {
        assertThatThrownBy(() -> load(WHEN + rest))
                .isInstanceOfSatisfying(SiteMistakes.class, refusal -> assertThat(refusal.mistakes())
                        .extracting(Mistake::cause)
                        .anyMatch(told -> told.contains(cause)));
    }

    private static Site load(String rules) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv", "gateway\ngw\n", "devices.csv", """
                device,gateway,wake_period_s,on_demand
                b1/door,gw,5,yes
                b1/fan-1,gw,5,yes
                b1/fan-2,gw,5,yes
                """, "points.csv", """
                device,point,role,type,initial
                b1/door,badge,event,number,
                b1/door,latch,actuator,number,
                b1/fan-1,speed,actuator,number,0
                b1/fan-2,speed,actuator,number,0
                """, "rules/a.rules", rules)));
    }
}
