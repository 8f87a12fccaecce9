package org.rouse.site;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChangedSettingTest {
    private static final String CHANGE = "set h/cool (\"value\", 20); ";
    private static final String READ = "put h/log (setpoint h/cool); ";

    @Test
    void aReadBelowTheRulesOwnChangeIsAMistakeUnlessTheSiteHasBeenInForce() {
        for (String read : List.of(READ, "rd h/cool (?x); put h/log (?x); ")) {
            SiteFiles files = site(CHANGE + read);

            assertThrows(SiteMistakes.class, () -> SiteLoader.load(files));
            assertTrue(SiteLoader.loadStored(files).warnings().toString().contains("below its own change"));
        }
    }

    @Test
    void aReadAboveTheChangeOrInTheOtherBranchIsFine() {
        for (String actions : List.of(
                READ + CHANGE,
                "set h/cool (\"value\", setpoint h/cool + 1); ",
                "if ?n > 0; " + CHANGE + "else; " + READ)) {
            assertEquals(1, SiteLoader.load(site(actions)).rules().size());
        }
    }

    private static SiteFiles site(String actions) {
        return SiteFiles.of(Map.of(
                "gateways.csv", "gateway\nh/gw\n",
                "devices.csv", "device,gateway,wake_period_s,on_demand\nh/bell,h/gw,1,yes\n",
                "points.csv", "device,point,role,type\nh/bell,press,event,number\n",
                "rules/a.rules",
                        "bag h/log\nsetpoint h/cool holds 24 in 10..28 \"C\"\n"
                                + "rule cool; when; get h/bell (\"press\", ?n); do; " + actions + "end\n"));
    }
}
