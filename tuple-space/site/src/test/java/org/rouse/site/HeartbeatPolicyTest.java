package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HeartbeatPolicyTest {
    private static final String PLAIN = "b/smoke,b/gw,5,yes,,,\nb/fan,b/gw,5,yes,,,\nb/lamp,b/gw,5,yes,,,\n";
    private static final String PURGE =
            "rule purge\n priority safety\nwhen\n rd b/smoke (\"v\", 1)\ndo\n put b/fan (\"v\", 1)\nend";

    @Test
    void theDevicesOfASafetyRuleAreWatchedAndNoOthers() {
        assertThat(HeartbeatPolicy.of(site(PLAIN, PURGE)))
                .containsOnlyKeys("b/smoke", "b/fan")
                .containsValue(HeartbeatPolicy.DEPENDED_ON);
    }

    @Test
    void aHealthLineWatchesTheDevicesWhoseSilenceItCouldSee() {
        assertThat(HeartbeatPolicy.of(site(PLAIN, onHealth("rd health (\"b/fan\", != \"ok\")"))))
                .containsOnlyKeys("b/fan");
        assertThat(HeartbeatPolicy.of(site(PLAIN, onHealth("rd b/health (_, \"silent\")"))))
                .hasSize(3);
        assertThat(HeartbeatPolicy.of(site(PLAIN, onHealth("rd b/health (_, \"fault\")"))))
                .isEmpty();
    }

    @Test
    void theColumnSetsAHeartbeatOrTurnsTheDefaultOff() {
        Site site = site("b/smoke,b/gw,5,yes,600,,\nb/fan,b/gw,5,yes,20,,\nb/lamp,b/gw,5,yes,300,,\n", PURGE);

        assertThat(HeartbeatPolicy.of(site))
                .isEqualTo(Map.of("b/fan", Duration.ofSeconds(20), "b/lamp", Duration.ofMinutes(5)));
    }

    @Test
    void aHeartbeatThatWouldKeepTheRadioBusyIsAMistake() {
        assertThatThrownBy(() -> site(PLAIN.replace("b/fan,b/gw,5,yes,", "b/fan,b/gw,5,yes,1"), ""))
                .hasMessageContaining("heartbeat_s", "below 5 seconds");
    }

    @Test
    void aWindowTooShortForAFrameIsAMistakeWhereNoCallCanWakeTheDevice() {
        assertThatThrownBy(() -> site(PLAIN.replace("b/fan,b/gw,5,yes,", "b/fan,b/gw,0.2,no,"), ""))
                .hasMessageContainingAll("wake_period_s", "below 0.3 seconds");
        assertThat(site(PLAIN.replace("b/fan,b/gw,5,", "b/fan,b/gw,0.2,"), "").devices())
                .hasSize(3);
    }

    @Test
    void aDeviceIsMarkedAsOnTheMainsInEitherColumn() {
        Site site = site("b/smoke,b/gw,5,yes,,no,\nb/fan,b/gw,5,yes,,Yes,\nb/lamp,b/gw,5,yes,,,mains\n", "");

        assertThat(site.devices())
                .extracting(SiteDevice::allowanceUa)
                .containsExactly(
                        SiteDevice.DEFAULT_ALLOWANCE_UA, SiteDevice.MAINS_ALLOWANCE_UA, SiteDevice.MAINS_ALLOWANCE_UA);
    }

    @Test
    void aSmallAllowanceGetsOneWarningOfTheLongerWaitForProbes() {
        Site site = site("b/smoke,b/gw,5,yes,,,6\nb/fan,b/gw,5,yes,,,2\nb/lamp,b/gw,5,yes,,,2\n", PURGE);

        assertThat(site.warnings()).singleElement().asString().contains("b/fan", "60 to 240 s");
    }

    private static String onHealth(String line) {
        return "rule r\nwhen\n " + line + "\ndo\n put b/lamp (\"v\", 1)\nend";
    }

    private static Site site(String devices, String rules) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nb/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand,heartbeat_s,mains,allowance_ua\n" + devices,
                "points.csv",
                "device,point,role,type\nb/smoke,v,sensor,number\nb/fan,v,actuator,number\nb/lamp,v,actuator,number\n",
                "rules/a.rules",
                rules)));
    }
}
