package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeadRulesTest {
    private static final String PRESS = "get h/lab/button (\"pressed\", _)";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    when;rd clock ("hour", 24)                                  | never shows
    when;rd clock ("minute", 7.5)                               | never shows
    when;rd clock ("weekday", 0)                                | never shows
    when;rd clock ("hour", >= 22);rd clock ("hour", < 6)        | in 22..5
    when;rd clock ("hour", ?h);if ?h > 23                       | never shows
    when;rd clock ("month", 2);rd clock ("day", 30)             | never shows
    when;rd clock ("monthday", 1301);or clock ("month", 13)     | never shows
    when;rd clock ("date", "2027-12-25");rd clock ("weekday", 1)| never shows
    when for 2h;rd clock ("hour", 6)                            | lasts 1h
    when for 1m;rd clock ("minute", 30)                         | lasts 1m
    when for 3d;rd clock ("weekday", in 6..7)                   | lasts 2d
    """)
    void aTimeThatNeverComesIsAMistakeAndInAStoredSiteAWarning(String when, String cause) {
        SiteFiles files = SmallSite.files(rule("r", when));

        assertThatThrownBy(() -> SiteLoader.load(files))
                .hasMessageContainingAll("rules/a.rules:2: r can never fire", cause);
        assertThat(SmallSite.warnings(SiteLoader.loadStored(files)))
                .singleElement()
                .asString()
                .contains(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    when;rd h/lab/temp ("celsius", > 100)                                      | from -40 up to 85
    when;rd h/lab/temp ("celsius", > 25);rd h/lab/temp ("celsius", < 18)       | and h/lab/temp ("celsius", < 18)
    when;rd h/lab/temp ("celsius", ?t > 25);if ?t <= 25                        | no value
    when;rd h/lab/temp ("celsius", > 25);none h/lab/temp ("celsius", > 20)     | none h/lab/temp
    when;rd h/lab/temp ("occupied", true);rd h/lab/temp ("occupied", != true)  | no value
    when;rd any h/lab/damper-* ("position", > 100)                             | no value
    when;rd health ("h/lab/temp", "ok");rd health ("h/lab/temp", "fault")      | no value
    when;rd h/state ("on");none h/state (_)                                    | a none line rules out
    when for 2m;get h/lab/button ("pressed", _)                                | expires after 1m
    """)
    void linesThatCannotAllBeMetAreNamedAndRefusedInASafetyRule(String when, String cause) {
        assertThat(warnings(rule("r", when))).singleElement().asString().contains("r can never fire", cause);
        assertThatThrownBy(() -> warnings(rule("r", "priority safety;" + when))).hasMessageContaining(cause);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "when for 7h;rd clock (\"hour\", in 22..5)",
                "when;rd clock (\"hour\", >= 22);or clock (\"hour\", < 6)",
                "when;rd clock (\"monthday\", 229);rd clock (\"weekday\", 7);rd clock (\"minute\", 0)",
                "when;rd clock (\"year\", > 2100)",
                "when;rd clock (\"hour\", 24);or h/lab/temp (\"occupied\", true)",
                "when;rd h/lab/temp (\"celsius\", > 20);rd h/lab/temp (\"celsius\", < 20.001)",
                "when;rd h/lab/temp (\"celsius\", >= 85)",
                "when;none h/lab/temp (\"celsius\", _)",
                "when;get h/lab/button (\"pressed\", 1);get h/lab/button (\"pressed\", 2)",
                "when;get h/state (\"on\");none h/state (\"on\")"
            })
    void aRuleThatCanFireIsLeftAlone(String when) {
        assertThat(warnings(rule("r", when))).isEmpty();
    }

    @Test
    void aClockWithNoTimeZoneIsPointedOut() {
        SiteFiles files = SmallSite.files(rule("r", "when;rd clock (\"hour\", 6)"), "time_zone: Europe/Berlin", "");

        assertThat(SmallSite.warnings(SiteLoader.load(files)))
                .singleElement()
                .asString()
                .contains("shows UTC");
    }

    @ParameterizedTest
    @ValueSource(strings = {PRESS, "rd h/lab/button (\"pressed\", 1)", PRESS + ";rd h/lab/temp (\"celsius\", > 20)"})
    void rulesThatOneEventSetsOffAreBothNamed(String second) {
        assertThat(warnings(rule("lights", "when;" + PRESS) + rule("fan", "when;" + second)))
                .singleElement()
                .asString()
                .contains("fan and lights both want the event pressed of h/lab/button");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    rd h/lab/temp ("occupied", true)  | rd h/lab/temp ("occupied", false)
    rd clock ("hour", in 22..5)       | rd clock ("hour", in 6..21)
    rd h/state ("on")                 | none h/state ("on")
    get h/state ("mode", "on")        | get h/state ("mode", "off")
    """)
    void rulesThatExcludeEachOtherMayShareAnEvent(String first, String second) {
        assertThat(warnings(rule("a", "when;" + PRESS + ";" + first) + rule("b", "when;" + PRESS + ";" + second)))
                .isEmpty();
    }

    @Test
    void rulesMayWantDifferentValuesOfAnEvent() {
        assertThat(warnings(
                        rule("a", "when;" + PRESS.replace("_", "1")) + rule("b", "when;" + PRESS.replace("_", "> 1"))))
                .isEmpty();
    }

    private static String rule(String name, String when) {
        return "rule " + name + ";" + when + ";do;alarm \"it fired\";put h/state (1, 2, 3);end\n";
    }

    private static List<String> warnings(String rules) {
        return SmallSite.warnings(SiteLoader.load(SmallSite.files(rules)));
    }
}
