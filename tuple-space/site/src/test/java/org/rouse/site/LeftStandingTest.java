package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;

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

    private static List<String> warnings(String actions) {
        Site site = SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv", "gateway\ngw\n",
                "devices.csv",
                        "device,gateway,wake_period_s,on_demand\nh/level,gw,5,yes\nh/valve,gw,5,yes\nh/pump,gw,5,yes\n",
                "points.csv",
                        "device,point,role,type,initial\nh/level,v,sensor,number,\nh/valve,v,actuator,number,0\nh/pump,v,actuator,number,0\nh/pump,count,slot,number,\n",
                "rules/dose.rules", "rule dose; when; rd h/level (\"v\", 1); do; " + actions + "; end\n")));
        return site.warnings().stream()
                .map(Mistake::cause)
                .filter(cause -> cause.contains("standing"))
                .toList();
    }
}
