package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeftStandingTest {
    private static final String VALVE = "hold h/valve (\"v\", 1) for 10s; ";

    @ParameterizedTest
    @ValueSource(strings = {"put h/pump (\"v\", 1)", "hold h/pump (\"v\", 1)"})
    void aCommandWithNoTimeBesideATimedHoldIsPointedOut(String command) {
        assertThat(warnings(VALVE + command))
                .singleElement()
                .asString()
                .contains("dose leaves v of h/pump standing after its hold on v of h/valve");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "hold h/pump (\"v\", 1) for 5s",
                "put h/valve (\"v\", 0)",
                "then; put h/pump (\"v\", 1)",
                "put h/pump (\"count\", 1)"
            })
    void anotherTimedHoldALaterStageOrASlotIsNot(String line) {
        assertThat(warnings(VALVE + line)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {VALVE + "hold h/pump (\"v\", 1) for 5s", "hold h/* (\"v\", 1) for 5s where moves = yes"})
    void timedHoldsOnTwoDevicesNeedTheWordsUnlessTheSiteIsStored(String actions) {
        assertThatThrownBy(() -> SiteLoader.load(files("", actions)))
                .hasMessageContaining("writing 'may end apart' first");
        assertThat(SiteLoader.loadStored(files("", actions)).warnings())
                .anyMatch(warning -> warning.cause().contains("can end apart"));
        assertThat(SiteLoader.load(files("may end apart; ", actions)).rules()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"then; hold h/pump (\"v\", 1) for 5s", "hold h/valve (\"v\", 2) for 5s as other"})
    void timedHoldsInTwoStagesOrOnOneDeviceDoNot(String line) {
        assertThat(SiteLoader.load(files("", VALVE + line)).rules()).hasSize(1);
    }

    private static List<String> warnings(String actions) {
        return SiteLoader.load(files("may end apart; ", actions)).warnings().stream()
                .map(Mistake::cause)
                .filter(cause -> cause.contains("standing"))
                .toList();
    }

    private static SiteFiles files(String options, String actions) {
        return SiteFiles.of(Map.of(
                "gateways.csv", "gateway\ngw\n",
                "devices.csv",
                        "device,gateway,wake_period_s,on_demand,moves\nh/level,gw,5,yes,no\nh/valve,gw,5,yes,yes\nh/pump,gw,5,yes,yes\n",
                "points.csv",
                        "device,point,role,type,initial\nh/level,v,sensor,number,\nh/valve,v,actuator,number,0\nh/pump,v,actuator,number,0\nh/pump,count,slot,number,\n",
                "rules/dose.rules",
                        "rule dose; " + options + "when; rd h/level (\"v\", 1); do; " + actions + "; end\n"));
    }
}
