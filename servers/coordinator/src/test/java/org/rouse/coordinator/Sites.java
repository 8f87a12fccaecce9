package org.rouse.coordinator;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.rouse.site.SiteFiles;

/** Small sites for tests. */
public final class Sites {
    private Sites() {}

    /** Buildings b1, b2 and so on, each with a gateway, a lamp and the bag {@code notes}. b2's gateway backs up b1's. */
    public static SiteFiles of(int buildings, String moreRules) {
        return of(
                rows(buildings, "b#/gw,").replace("b1/gw,", buildings > 1 ? "b1/gw,b2/gw" : "b1/gw,"),
                rows(buildings, "b#/lamp,b#/gw,10,yes"),
                rows(buildings, "b#/lamp,level,actuator,number,0,100,0"),
                "bag {b}/notes for b in *\n" + moreRules);
    }

    public static SiteFiles of(String gateways, String devices, String points, String rules) {
        return SiteFiles.of(Map.of(
                "gateways.csv", "gateway,backup\n" + gateways,
                "devices.csv", "device,gateway,wake_period_s,on_demand\n" + devices,
                "points.csv", "device,point,role,type,min,max,initial\n" + points,
                "rules/all.rules", rules));
    }

    /** With these rows of buildings.csv. */
    public static SiteFiles kept(SiteFiles site, String buildings) {
        Map<String, String> files = new HashMap<>(site.files());
        files.put(SiteFiles.BUILDINGS, "building,site,replicas\n" + buildings);
        return SiteFiles.of(files);
    }

    private static String rows(int count, String row) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(number -> row.replace("#", Integer.toString(number)) + "\n")
                .collect(Collectors.joining());
    }
}
