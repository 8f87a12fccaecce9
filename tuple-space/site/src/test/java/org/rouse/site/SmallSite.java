package org.rouse.site;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A small site whose files a test changes one at a time. */
final class SmallSite {
    static final Map<String, String> FILES = Map.of(
            "site.yaml", "time_zone: Europe/Berlin\n",
            "gateways.csv", "gateway\ngw\n",
            "devices.csv", """
            device,gateway,wake_period_s,on_demand,kind,floor
            h/lab/temp,gw,5,yes,,3
            h/lab/button,gw,5,yes,,3
            h/lab/damper-a,gw,5,yes,exhaust,3
            h/lab/damper-b,gw,5,yes,exhaust,3
            h/lab/damper-c,gw,5,yes,supply,4
            """,
            "points.csv", """
            device,point,role,type,min,max,initial
            h/lab/temp,celsius,sensor,number,-40,85,
            h/lab/temp,occupied,sensor,boolean,,,
            h/lab/button,pressed,event,number,,,
            h/lab/damper-a,position,actuator,number,0,100,0
            h/lab/damper-b,position,actuator,number,0,100,0
            h/lab/damper-c,position,actuator,number,0,100,0
            """);

    private SmallSite() {}

    /** With these rules, and each pair of texts replaced in every file. */
    static SiteFiles files(String rules, String... replacements) {
        Map<String, String> files = new HashMap<>(FILES);
        files.put("rules/a.rules", "bag h/state\n" + rules);
        for (int index = 0; index < replacements.length; index += 2) {
            String from = replacements[index];
            String to = replacements[index + 1];
            files.replaceAll((name, text) -> text.replace(from, to));
        }
        return SiteFiles.of(files);
    }

    static List<String> warnings(Site site) {
        return site.warnings().stream().map(Mistake::toString).toList();
    }
}
