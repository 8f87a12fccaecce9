package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.rules.Rule;

/** events-of-two-homes-are-not-ordered: a switch in building a starts and stops a pump. */
class EventHomesTest {
    private static final String STOP = "rule stop; when; get a/switch ('v', 0); do; put a/pump ('v', 0); end; ";
    private static final String FAR = "rule start; when; rd b/level ('v', > 0); get a/switch ('v', 1); do; ";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "put a/pump ('v', 1)",
                "hold a/pump ('v', 1) for 5s",
                "put a/fan ('v', 1); then; put a/pump ('v', 1)"
            })
    void rivalsWithTwoHomesAreRefusedWithTheLineToWrite(String actions) {
        for (String rules : new String[] {STOP + FAR + actions + "; end", FAR + actions + "; end; " + STOP}) {
            assertThatThrownBy(() -> SiteLoader.load(files(rules)))
                    .hasMessageContaining("start runs in b and stop in a")
                    .hasMessageContaining("the first line of start's when: get a/switch (\"v\", 1)")
                    .hasMessageNotContaining("stop's when");
        }
    }

    @Test
    void thatLineGivesThemOneHome() {
        String start = "rule start; when; get a/switch ('v', 1); rd b/level ('v', > 0); do; put a/pump ('v', 1); end";

        assertThat(SiteLoader.load(files(STOP + start)).rules())
                .extracting(Rule::home)
                .containsExactly("a", "a");
    }

    @Test
    void aStoredSiteIsWarned() {
        assertThat(SiteLoader.loadStored(files(STOP + FAR + "put a/pump ('v', 1); end"))
                        .warnings())
                .anyMatch(warning -> warning.cause().contains("out of order"));
    }

    @Test
    void aLineThatNamesNoPointTakesEventsToo() {
        String start = "rule start; when; rd b/level ('v', > 0); get a/switch (_, 1); do; put a/pump ('v', 1); end";

        assertThatThrownBy(() -> SiteLoader.load(files(STOP + start))).hasMessageContaining("out of order");
    }

    @Test
    void rivalsForTwoBuildingsEventsAreNotToldToSwapHomes() {
        String rules = "rule stop; when; get a/switch ('v', 0); get b/switch ('v', 0); do; put a/pump ('v', 0); end; "
                + "rule start; when; get b/switch ('v', 1); get a/switch ('v', 1); do; put a/pump ('v', 1); end";

        assertThatThrownBy(() -> SiteLoader.load(files(rules)))
                .hasMessageContaining("start's when: get a/switch")
                .hasMessageNotContaining("stop's when");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                FAR + "put a/fan ('v', 1); end",
                "rule start; priority manual; when; rd b/level ('v', > 0); get a/switch ('v', 1); do; put a/pump ('v', 1); end",
                "rule start; when; get b/switch ('v', 1); do; put a/pump ('v', 1); end"
            })
    void anotherOutputPriorityOrDeviceMayHaveAnotherHome(String start) {
        assertThat(SiteLoader.load(files(STOP + start)).rules()).hasSize(2);
    }

    private static SiteFiles files(String rules) {
        return SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\na/gw\nb/gw\n",
                "devices.csv",
                """
                device,gateway,wake_period_s,on_demand
                a/switch,a/gw,5,yes
                a/pump,a/gw,5,yes
                a/fan,a/gw,5,yes
                b/switch,b/gw,5,yes
                b/level,b/gw,5,yes
                """,
                "points.csv",
                """
                device,point,role,type,initial
                a/switch,v,event,number,
                a/pump,v,actuator,number,0
                a/fan,v,actuator,number,0
                b/switch,v,event,number,
                b/level,v,sensor,number,
                """,
                "rules/pump.rules",
                rules.replace('\'', '"') + "\n"));
    }
}
