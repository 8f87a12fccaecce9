package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.rules.RuleText;

class OutputReadsTest {
    private static final String FAR_TIMER =
            "when for 1m; rd h/co2 ('v', 1); rd k/fan ('v', > 0)%s; do; put h/fan ('v', 1)";

    @ParameterizedTest
    @ValueSource(
            strings = {"rd h/fan ('v', 1)", "none h/fan ('v', 1)", "rd all h/fa* ('v', 1)", "rd any h/fa* ('v', 1)"})
    void underHoldsSurvivesExpansionAndPrinting(String line) {
        Site site = SiteLoader.load(files("when; " + line + " under holds; do; put k/fan ('v', 1)"));

        assertThat(RuleText.print(RuleText.parseRule(RuleText.print(site.rules().get(0)))))
                .contains("h/fan (\"v\", 1) under holds");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rd h/co2 ('v', 1)", "rd h/notes (1)", "get h/notes (1)", "rd clock ('hour', 1)"})
    void onlyAnActuatorIsReadUnderHolds(String line) {
        assertThatThrownBy(() -> SiteLoader.load(files("when; " + line + " under holds; do; put h/fan ('v', 1)")))
                .hasMessageContaining("under holds is for a line that reads or commands an actuator");
    }

    @Test
    void aTimerOnAnotherBuildingsOutputIsRefused() {
        assertThatThrownBy(() -> SiteLoader.load(files(FAR_TIMER.formatted(""))))
                .hasMessageContaining("write: rd k/fan (\"v\", > 0) under holds");
        assertThat(SiteLoader.loadStored(files(FAR_TIMER.formatted(""))).rules())
                .hasSize(1);
        assertThat(warnings(FAR_TIMER.formatted(" under holds"))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "when; rd h/fan ('v', ?v > 0)%s; do; hold h/fan ('v', 0) for 5s",
                "priority safety; when; rd h/co2 ('v', 1); do; rd h/fan ('v', ?v > 0)%s; put h/notes (?v)"
            })
    void aRuleThatSeemsToMeanTheBaseValueIsToldWhatToWrite(String rule) {
        assertThat(warnings(rule.formatted("")))
                .singleElement()
                .asString()
                .endsWith("rd h/fan (\"v\", ?v > 0) under holds");
        assertThat(warnings(rule.formatted(" under holds"))).isEmpty();
    }

    private static List<String> warnings(String rule) {
        return SiteLoader.load(files(rule)).warnings().stream()
                .map(Mistake::cause)
                .filter(cause -> cause.contains("under holds"))
                .toList();
    }

    private static SiteFiles files(String rule) {
        return SiteFiles.of(Map.of(
                "gateways.csv", "gateway\ngw\n",
                "devices.csv",
                        "device,gateway,wake_period_s,on_demand\nh/co2,gw,5,yes\nh/fan,gw,5,yes\nk/fan,gw,5,yes\n",
                "points.csv",
                        "device,point,role,type,initial\nh/co2,v,sensor,number,\nh/fan,v,actuator,number,0\nk/fan,v,actuator,number,0\n",
                "rules/one.rules", "bag h/notes\nrule one; " + rule.replace('\'', '"') + "; end\n"));
    }
}
