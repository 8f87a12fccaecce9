package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.rules.EarlyEvents;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;

class EarlyEventOptionsTest {
    private static final String PRESS = "get a/panel ('v', _)";
    private static final String GUARDED = PRESS + "; rd a/smoke ('v', 0)";

    @ParameterizedTest
    @ValueSource(strings = {"priority safety", "resets stop"})
    void aRuleThatGuardsOrResetsMustSayWhichItMeans(String option) {
        assertThatThrownBy(() -> SiteLoader.load(files(option, GUARDED)))
                .hasMessageContaining("reset may get an event from a/panel before its other lines are met")
                .hasMessageContaining("'discard early events'")
                .hasMessageContaining("'keep early events'");
    }

    @Test
    void aStoredSiteDiscardsAndIsToldTheLineToWrite() {
        Site site = SiteLoader.loadStored(files("priority safety", GUARDED));

        assertThat(site.rules().get(0).discardsEarlyEvents()).isTrue();
        assertThat(site.warnings()).anyMatch(warning -> warning.cause().contains("write 'discard early events'"));
    }

    @ParameterizedTest
    @ValueSource(strings = {PRESS, "get a/panel ('v', ?n); if ?n > 1", "rd a/panel ('v', _); rd a/smoke ('v', 0)"})
    void aRuleWhoseEventWaitsForNoLineNeedNot(String when) {
        assertThat(SiteLoader.load(files("priority safety", when)).rules()).hasSize(2);
    }

    @Test
    void anyOtherRuleKeepsThemUnlessItSaysOtherwise() {
        assertThat(first("priority manual").discardsEarlyEvents()).isFalse();
        assertThat(first("discard  early events").discardsEarlyEvents()).isTrue();
        assertThat(first("priority safety; keep early events").discardsEarlyEvents())
                .isFalse();
    }

    @Test
    void theOptionIsPartOfTheRulesText() {
        assertThat(RuleText.parseRule(RuleText.print(first("keep early events")))
                        .earlyEvents())
                .isEqualTo(EarlyEvents.KEEP);
    }

    @Test
    void mistakesInItSayWhatToWrite() {
        assertThatThrownBy(() -> first("discard early")).hasMessageContaining("as in: discard early events");
        assertThatThrownBy(() -> first("keep events")).hasMessageContaining("as in: keep early events");
        assertThatThrownBy(() -> first("keep early events; discard early events"))
                .hasMessageContaining("a rule has one line on early events, before its when");
        assertThatThrownBy(() -> SiteLoader.load(files("discard early events", "rd a/smoke ('v', 0)")))
                .hasMessageContaining("reset has no get of a device's event in its when");
    }

    private static Rule first(String options) {
        return SiteLoader.load(files(options, GUARDED)).rules().get(0);
    }

    private static SiteFiles files(String options, String when) {
        String rules = "rule reset; " + options + "; when; " + when + "; do; put a/fan ('v', 1); end; "
                + "rule stop; priority safety; when; rd a/smoke ('v', 1); do; put a/fan ('v', 0); end";
        return SiteFiles.of(Map.of(
                SiteFiles.GATEWAYS,
                "gateway\na/gw\n",
                SiteFiles.DEVICES,
                "device,gateway,wake_period_s,on_demand\na/panel,a/gw,5,yes\na/smoke,a/gw,5,yes\na/fan,a/gw,5,yes\n",
                SiteFiles.POINTS,
                "device,point,role,type,initial\na/panel,v,event,number,\na/smoke,v,sensor,number,0\na/fan,v,actuator,number,0\n",
                "rules/a.rules",
                rules.replace('\'', '"')));
    }
}
