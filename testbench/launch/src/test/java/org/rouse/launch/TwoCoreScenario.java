package org.rouse.launch;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** A scenario small enough to run as processes on two cores. */
public final class TwoCoreScenario {
    private TwoCoreScenario() {}

    /** Each press of a button in b1 lights a lamp in b2, and is counted. The presses come every half second. */
    public static Path write(Path folder, int seconds, String... faults) throws IOException {
        StringBuilder stimuli = new StringBuilder("at_ms,device,point,value,expects\n");
        for (int press = 1; press < 2 * seconds; press++) {
            stimuli.append(press * 500 + ",b1/button,pressed," + press + ",call\n");
        }
        Map<String, String> files = Map.of(
                "site/gateways.csv", "gateway,backup\nb1/gw,b2/gw\nb2/gw,b1/gw\n",
                "site/devices.csv",
                        "device,gateway,wake_period_s,on_demand\nb1/button,b1/gw,5,yes\nb2/lamp,b2/gw,5,yes\n",
                "site/points.csv", """
                        device,point,role,type,min,max,initial
                        b1/button,pressed,event,number,,,
                        b2/lamp,call,actuator,number,0,1000,0
                        """,
                "site/rules/call.rules", """
                        bag b1/calls holds ("count", 0)
                        bag b2/notes
                        rule call
                        when
                          get b1/button ("pressed", ?id)
                        do
                          get b1/calls ("count", ?n)
                          put b1/calls ("count", ?n + 1)
                          put b2/lamp ("call", ?id)
                        end
                        """,
                "links.csv", "device,hops,loss\nb1/button,1,0.1\nb2/lamp,2,0.1\n",
                "stimuli.csv", stimuli.toString(),
                "requests.jsonl", """
                        {"at_ms": 1000, "key": "note", "deadline_ms": 5000, "ops": "put b2/notes (1)"}
                        {"at_ms": 1100, "key": "typo", "deadline_ms": 5000, "ops": "put b2/nots (1)"}
                        """,
                "scenario.yaml",
                        "seed: 1\nwarmup: 2s\nduration: " + seconds + "s\nfaults: [" + String.join(", ", faults)
                                + "]\n");
        Files.createDirectories(folder.resolve("site/rules"));
        for (Map.Entry<String, String> file : files.entrySet()) {
            Files.writeString(folder.resolve(file.getKey()), file.getValue());
        }
        return folder;
    }
}
