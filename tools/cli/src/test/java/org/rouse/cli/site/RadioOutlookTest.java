package org.rouse.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.site.Site;
import org.rouse.site.SiteDifference;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

class RadioOutlookTest {
    @ParameterizedTest
    @CsvSource({
        "renamed, 5s, fan-*, false",
        "wide, 5s, fan-1, false",
        "wide, 9s, fan-*, false",
        "wide, 2s, fan-*, true",
        "renamed, 5s, *, true"
    })
    void onlyAnEditThatAsksMoreOfTheRadioCanBeRefused(String name, String deadline, String devices, boolean asksMore) {
        Site before = site("wide", "5s", "fan-*");
        Site after = site(name, deadline, devices);
        SiteDifference.Changes edits =
                SiteDifference.of(before, after, List.of()).rules();

        assertThat(RadioOutlook.widened(before, after, edits, Map.of()).contains(name))
                .isEqualTo(asksMore);
    }

    private static Site site(String rule, String deadline, String devices) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nb1/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand\nb1/c/fan-1,b1/gw,5,yes\nb1/c/fan-2,b1/gw,5,yes\nb1/c/pump,b1/gw,5,yes\n",
                "points.csv",
                "device,point,role,type,initial\nb1/c/fan-1,v,actuator,number,0\nb1/c/fan-2,v,actuator,number,0\nb1/c/pump,v,actuator,number,0\n",
                "rules/a.rules",
                "bag b1/jobs\nrule %s; deadline %s; when; get b1/jobs (1); do; put b1/c/%s (\"v\", 1); end\n"
                        .formatted(rule, deadline, devices))));
    }
}
