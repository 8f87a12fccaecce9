package org.rouse.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;

/** A lab in one building and a lamp in another. CO2 rises at 2 s and 42 s, and falls at 22 s. */
public final class Scenarios {
    private Scenarios() {}

    public static Scenario lab(Path folder, String moreSettings, String moreRules) throws IOException {
        Files.createDirectories(folder.resolve("site/rules"));
        Files.writeString(folder.resolve("site/gateways.csv"), """
                gateway,backup
                b1/gw,b2/gw
                b2/gw,b1/gw
                """);
        Files.writeString(folder.resolve("site/devices.csv"), """
                device,gateway,wake_period_s,on_demand
                b1/co2,b1/gw,5,yes
                b1/damper,b1/gw,5,yes
                b1/fan,b1/gw,10,yes
                b2/lamp,b2/gw,5,yes
                """);
        Files.writeString(folder.resolve("site/points.csv"), """
                device,point,role,type,min,max,initial
                b1/co2,ppm,sensor,number,0,10000,900
                b1/damper,position,actuator,number,0,100,20
                b1/fan,speed,actuator,number,0,100,30
                b2/lamp,level,actuator,number,0,100,0
                """);
        Files.writeString(folder.resolve("site/rules/lab.rules"), """
                bag b1/purges holds ("count", 0)
                bag b2/notes
                rule purge
                when
                  rd b1/co2 ("ppm", > 1000)
                do
                  get b1/purges ("count", ?n)
                  put b1/purges ("count", ?n + 1)
                  put b1/damper ("position", 100)
                  put b1/fan ("speed", 80)
                  put b2/lamp ("level", ?n + 1)
                end
                rule settle
                when
                  rd b1/co2 ("ppm", < 800)
                do
                  put b1/damper ("position", 20)
                  put b1/fan ("speed", 30)
                end
                """ + moreRules);
        Files.writeString(folder.resolve("links.csv"), """
                device,hops,loss
                b1/co2,1,0.1
                b1/damper,2,0.2
                b1/fan,3,0.1
                b2/lamp,1,0.05
                """);
        Files.writeString(folder.resolve("stimuli.csv"), """
                at_ms,device,point,value,expects
                2000,b1/co2,ppm,1500,purge
                22000,b1/co2,ppm,600,settle
                42000,b1/co2,ppm,1600,purge
                """);
        Files.writeString(folder.resolve("requests.jsonl"), """
                {"at_ms": 2050, "key": "note", "deadline_ms": 5000, "ops": "put b2/notes (\\"hello\\")"}
                {"at_ms": 30000, "key": "missing", "deadline_ms": 500, "ops": "get b2/notes (\\"nothing\\")"}
                {"at_ms": 31000, "key": "garbled", "deadline_ms": 500, "ops": "fetch it"}
                """);
        Files.writeString(folder.resolve("scenario.yaml"), "seed: 1\nwarmup: 1s\nduration: 45s\n" + moreSettings);
        return ScenarioFolder.load(folder);
    }
}
