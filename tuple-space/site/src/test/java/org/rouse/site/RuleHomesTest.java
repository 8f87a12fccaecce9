package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule runs with its counter, unless it could then not see what it must judge. The checks go by where it really runs. */
class RuleHomesTest {
    private static final String COUNTS = " get b/count (?n); put b/count (?n + 1); end; ";
    private static final String START = "rule start; when; get a/switch ('v', 1); do; put a/pump ('v', 1);";
    private static final String FAR_FAN =
            "rule light; discard early events; when; get a/switch ('v', _); rd b/fan ('v', > 0)%s; do; put a/pump ('v', 1); end";
    private static final String DISCARDS_TWICE =
            "rule near; discard early events; when; get a/lasting ('v', %s); rd a/level ('v', 1); do; put a/pump ('v', 1); end; "
                    + "rule far; discard early events; when; rd b/level ('v', 1); get a/lasting ('v', 2); do; put b/fan ('v', 1); end";

    @Test
    void aRuleRunsWithItsCounter() {
        assertThat(homes(START + COUNTS)).containsExactly("b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/switch", "a/lasting"})
    void itStaysWithARival(String button) {
        assertThat(homes(START + COUNTS + stop(button) + " end")).containsExactly("a", "a");
    }

    @Test
    void rivalsThatCountInOneBuildingMoveTogether() {
        assertThat(homes(START + COUNTS + stop("a/switch") + COUNTS)).containsExactly("b", "b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"discard early events; when; get a/switch ('v', _);", "when for 5s;"})
    void itStaysWithAnOutputWhosePastItJudges(String when) {
        assertThat(homes("rule watch; " + when + " rd a/fan ('v', 1); do; put a/pump ('v', 1);" + COUNTS))
                .containsExactly("a");
    }

    @Test
    void itStaysWithItsInterlock() {
        assertThat(homes(START + COUNTS + "\nnever dry\n a/pump ('v', > 0)\n a/fan ('v', > 5)\nend"))
                .containsExactly("a");
    }

    @Test
    void aRuleThatMovesIsWarnedOfTheSensorThatItLocksFromThere() {
        String rules = "rule trip; priority safety; when; rd a/level ('v', 9); do; put a/fan ('v', 0); end; "
                + "rule count; when; rd a/level ('v', 1); do;" + COUNTS;

        assertThat(SmallSite.warnings(SiteLoader.load(files(rules))))
                .anyMatch(warning -> warning.contains("count runs in b and locks a/level"));
    }

    @Test
    void earlyEventsCannotBeToldByAFarOutput() {
        assertThatThrownBy(() -> SiteLoader.load(files(FAR_FAN.formatted(""))))
                .hasMessageContaining("light cannot tell early events by b/fan");
        assertThat(homes(FAR_FAN.formatted(" under holds"))).containsExactly("a");
        assertThat(SmallSite.warnings(SiteLoader.loadStored(files(FAR_FAN.formatted("")))))
                .anyMatch(warning -> warning.contains("cannot tell early events"));
    }

    @Test
    void twoBuildingsMayNotDiscardOneEventThatNeverExpires() {
        assertThatThrownBy(() -> SiteLoader.load(files(DISCARDS_TWICE.formatted("_"))))
                .hasMessageContaining("both discard early events of a/lasting");
        assertThat(homes(DISCARDS_TWICE.formatted("1"))).hasSize(2);
        assertThat(homes(DISCARDS_TWICE.formatted("_").replace("lasting", "switch")))
                .hasSize(2);
    }

    @Test
    void twoBuildingsButtonsAreServedWhereTheirOutputIs() {
        assertThat(homes(START + " end; " + stop("b/switch") + " end")).containsExactly("a", "a");
    }

    @Test
    void twoButtonsThatKeepTwoHomesArePointedOut() {
        String rules = START + " end; " + stop("b/switch") + " put b/fan ('v', 0); end";

        assertThat(SmallSite.warnings(SiteLoader.load(files(rules))))
                .anyMatch(warning -> warning.contains("can reach a/pump in the wrong order"));
    }

    private static String stop(String button) {
        return "rule stop; when; get " + button + " ('v', 0); do; put a/pump ('v', 0);";
    }

    private static List<String> homes(String rules) {
        Site site = SiteLoader.load(files(rules));
        return site.rules().stream().map(new RuleHomes(site)::of).toList();
    }

    private static SiteFiles files(String rules) {
        return SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\na/gw\nb/gw\n",
                "devices.csv",
                """
                device,gateway,wake_period_s,on_demand
                a/switch,a/gw,5,yes
                a/lasting,a/gw,5,yes
                a/level,a/gw,5,yes
                a/pump,a/gw,5,yes
                a/fan,a/gw,5,yes
                b/switch,b/gw,5,yes
                b/level,b/gw,5,yes
                b/fan,b/gw,5,yes
                """,
                "points.csv",
                """
                device,point,role,type,initial,expires_s
                a/switch,v,event,number,,
                a/lasting,v,event,number,,never
                a/level,v,sensor,number,,
                a/pump,v,actuator,number,0,
                a/fan,v,actuator,number,0,
                b/switch,v,event,number,,
                b/level,v,sensor,number,,
                b/fan,v,actuator,number,0,
                """,
                "rules/pump.rules",
                "bag b/count holds (0)\n" + rules.replace('\'', '"') + "\n"));
    }
}
