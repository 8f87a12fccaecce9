package org.rouse.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.site.StagedRules;

class BuildingBoundsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            rule r; when; rd a/mode (1); do; put */ahu ("speed", N); end                       | a | does to b/ahu
            rule r; when; rd a/mode (1); do; put */ahu ("speed", N); end                       | b | would leave out
            rule r; when; rd a/mode (N); do; put b/ahu ("speed", 1); end                       | a | does to b/ahu
            rule r; when; rd a/mode (N); do; get b/mode (1); end                               | a | does to b/mode
            rule r for x in *; when; rd a/mode (1); do; put {x}/ahu ("speed", N); end          | a | does to b/ahu
            rule r; when; rd b/mode (1); do; put b/ahu ("speed", setpoint a/top); end; setpoint a/top holds N in 0..99 "%" | a | does to b/ahu
            rule r for x in *; when; rd {x}/mode (1); do; put {x}/ahu ("speed", N); end        | a | null
            rule r; when; rd a/mode (1); rd b/mode (1); do; put a/ahu ("speed", N); end        | a | null
            rule r; watch only; when; rd a/mode (1); do; put */ahu ("speed", N); end           | a | null
            """)
    void anEditOfOneBuildingChangesWhatIsWrittenThereAndNowhereElse(String rules, String building, String objection) {
        SiteFiles inForce = files(rules.replace("N", "40"));
        SiteFiles edited = files(rules.replace("N", "0"));
        Site staged = SiteLoader.load(StagedRules.of(inForce, 1, edited, building));

        assertThat(String.valueOf(
                        BuildingBounds.objection(SiteLoader.load(inForce), staged, SiteLoader.load(edited), building)))
                .contains(objection);
    }

    static SiteFiles files(String rules) {
        return SiteFiles.of(Map.of(
                "gateways.csv", "gateway\na/gw\nb/gw\n",
                "devices.csv", "device,gateway,wake_period_s,on_demand\na/ahu,a/gw,1,yes\nb/ahu,b/gw,1,yes\n",
                "points.csv",
                        "device,point,role,type,initial\na/ahu,speed,actuator,number,0\na/ahu,to,actuator,string,x\nb/ahu,speed,actuator,number,0\n",
                "rules/a.rules", "bag {x}/mode for x in * holds (1)\n" + rules));
    }
}
