package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;

class RuleWordsCheckTest {
    private static final String WHEN = "rule r;when;get b1/a/door (\"badge\", ?id);";

    @Test
    void globsLabelsAndShorthandsExpandToTextThatReadsBackTheSame() {
        Site site = load("""
    bag b1/set
    rule r for zone in */* where "Air side" = exhaust, device fan in {zone}/fan-* where floor != 2
      at most every 90s
    when
      rd any */*/fan-* ("speed", > 0) where floor = 1
      or clock ("hour", in 22..5)
      get b1/a/door ("badge", ?id)
      rd health ("{fan}", "ok")
    do
      rd all b1/a/fan-* ("speed", < 90)
      if ?id > 0
      set b1/set (?id, 1 + 1)
    else
      alarm "refused", ?id
    end
    """);

        Rule rule = site.rules().get(0);
        assertThat(site.rules()).hasSize(1);
        assertThat(RuleText.print(rule)).isEqualTo("""
    rule r:b1/a/fan-1
      priority normal
      deadline 5s
      at most every 90s
    when
      rd b1/a/fan-1 ("speed", > 0)
      or b1/b/fan-1 ("speed", > 0)
      or clock ("hour", in 22..5)
      get b1/a/door ("badge", ?id)
      rd b1/health ("b1/a/fan-1", "ok")
    do
      rd b1/a/fan-1 ("speed", < 90)
      rd b1/a/fan-2 ("speed", < 90)
      if ?id > 0
      drop b1/set (?id, _)
      put b1/set (?id, 1 + 1)
    else
      alarm "refused", ?id
    end
    """);
        assertThat(RuleText.parseRule(RuleText.print(rule))).isEqualTo(rule);
        assertThat(site.warnings())
                .extracting(Mistake::toString)
                .contains("rules/a.rules:10: b1/a/fan-3 is out of service, and is left out here");
    }

    @Test
    void aBagMayStillBeCalledAny() {
        assertThat(load("bag any\nrule r;when;get any (1);do;end")
                        .rules()
                        .get(0)
                        .when())
                .extracting(Line::bag)
                .containsExactly("any");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
    do;rd any b1/*/fan-* ("speed", 1);end                  | only in the when of a rule
    get any b1/*/door ("badge", _);do;end                  | between rd and a name with a *
    rd all b1/a/fan-1 ("speed", 1);do;end                  | between rd and a name with a *
    or b1/a/fan-1 ("speed", 1);do;end                      | or follows an rd
    rd b1/a/fan-1 ("speed", ?x);or b1/a/fan-2 ("speed", 1);do;end | the same variables
    rd any b1/a/*-3 ("speed", 1);do;end                    | every device of b1/a/*-3 is out of service
    do;put b1/*/fan-* ("speed", 1) where flor != 1;end     | no label column 'flor'; did you mean floor?
    do;put b1/*/fan-* ("speed", 1) where floor = 9;end     | matches no device with these labels
    do;put b1/a/fan-1 ("speed", 1) where floor = 1;end     | this line has no *
    do;put b1/*/fan-* ("speed", 1) where floor > 1;end     | expected
    do;set b1/a/fan-1 ("speed", 1);end                     | a put already replaces
    do;set b1/a/fan-1 (?id + 1, 1);end                     | only the last field of set
    alarm "early";do;end                                   | alarm cannot stand in when
    do;get alarms (_);end                                  | a person acknowledges them
    do;else;end                                            | an if in do
    do;alarm "a";if ?id > 1;else;end                       | each if above the first put
    do;if ?id > 1;rd b1/a/fan-1 ("speed", ?s);if ?s > 1;else;alarm ?s;end | ?s has no value here
    rd b1/a/fan-1 ("speed", in 9..1);do;end                | this range is empty
    rd health ("b1/a/fan-9", "ok");do;end                  | there is no device 'b1/a/fan-9'
    rd health ("b1/a/fan-1", "dead");do;end                | is not one of ok, low-battery
    rd health (?d, "silent");do;end                        | BUILDING/health
    rd b9/health (?d, "silent");do;end                     | only of devices in b9
    do;put b1/health ("b1/a/fan-1", "ok");end              | health can only be read
    do;end;bag b1/health                                   | is built in
    do;end;rule s for f in b1/a/fan-*;when;rd {f} ("speed", 1);do;end | write: for device f in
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
    device,gateway,wake_period_s,on_demand,Out of service,floor,Air side
    b1/a/door,gw,5,yes,,1,
    b1/a/fan-1,gw,5,yes,no,1,exhaust
    b1/a/fan-2,gw,5,yes,,2,
    b1/a/fan-3,gw,5,yes,yes,1,
    b1/b/fan-1,gw,5,yes,,1,supply
    """, "points.csv", """
    device,point,role,type
    b1/a/door,badge,event,number
    b1/a/fan-1,speed,actuator,number
    b1/a/fan-2,speed,actuator,number
    b1/a/fan-3,speed,actuator,number
    b1/b/fan-1,speed,actuator,number
    """, "rules/a.rules", rules)));
    }
}
