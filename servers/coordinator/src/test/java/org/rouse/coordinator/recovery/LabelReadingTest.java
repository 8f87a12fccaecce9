package org.rouse.coordinator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.plans.PlanCompiler;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

class LabelReadingTest {
    @Test
    void theFilesAreMarkedOnlyIfTheBuildingsRunTheOldReading() {
        SiteFiles files = SiteFiles.of(Map.of(
                SiteFiles.GATEWAYS,
                "gateway\nh/gw\n",
                SiteFiles.DEVICES,
                "device,gateway,wake_period_s,on_demand,feeds\nh/a,h/gw,1,yes,x\nh/b,h/gw,1,yes,x|y\n",
                SiteFiles.POINTS,
                "device,point,role,type\nh/a,v,actuator,number\nh/b,v,actuator,number\n",
                "rules/a.rules",
                "bag h/go\nrule r; when; rd h/go (1); do; put h/* (\"v\", 1) where feeds = \"x\"; end\n"));

        for (SiteFiles run : List.of(files, files.withOldLabels())) {
            var compiled = PlanCompiler.compile(SiteLoader.loadStored(run), 1, List.of(), List.of(), List.of());
            assertThat(LabelReading.asRun(files, compiled.changedPlans())).isEqualTo(run);
        }
    }
}
