package org.rouse.simulation.plant;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.site.SiteFiles;

/** Applies new versions of the site amid the traffic. Each has its rules in another order and a bag more, so the checks need not know. */
final class PlantEdits {
    /** Lower seeds are known by the bugs that they found, and keep their meaning. */
    private static final long FIRST_SEED = 400_000_000;

    private PlantEdits() {}

    /** Call at time 0. Amid the faults any edit may fail. */
    @SuppressWarnings("FutureReturnValueIgnored")
    static void begin(SimulatedCampus campus, long seed, SiteFiles site) {
        Dice dice = new Dice(Long.rotateLeft(seed, 29));
        for (int count = seed < FIRST_SEED ? 0 : dice.pick(List.of(0, 2, 6)); count > 0; count--) {
            List<String> lines = new ArrayList<>(
                    site.files().getOrDefault(PlantSite.RULES, "").lines().toList());
            lines.add("bag " + dice.pick(PlantSite.BUILDINGS) + "/spare-" + count);
            SortedMap<String, String> files = new TreeMap<>(site.files());
            files.put(PlantSite.RULES, String.join("\n", dice.pick(lines, lines.size())) + "\n");
            campus.loop()
                    .after(dice.between(1_000, PlantTraffic.SPAN_MS) * 1000L, () -> campus.apply(new SiteFiles(files)));
        }
    }
}
