package org.rouse.scenario.generation;

import static org.rouse.scenario.generation.Recipe.need;

import org.rouse.scenario.Scenario;

/**
 * Which rough scenario to generate. One recipe always gives the same one. Wrong values throw {@link
 * IllegalArgumentException}.
 *
 * @param rooms how many rooms take part, over all cells
 * @param seconds how long it runs after the warm-up
 * @param allowanceUa zero for the default
 */
public record RoughRecipe(RoughWorkload workload, int cells, int rooms, int seconds, double allowanceUa, long seed) {
    private static final int MOST_ROOMS = 100_000;

    public RoughRecipe {
        Recipe.needInRange(cells, seconds, allowanceUa);
        need(rooms >= 1 && rooms <= MOST_ROOMS, "--rooms must be from 1 to " + MOST_ROOMS);
        need(seconds >= workload.leastSeconds(), workload + " needs --seconds " + workload.leastSeconds() + " or more");
    }

    public Scenario generate() {
        RoughSite site = new RoughSite(this);
        workload.fill(site);
        return site.scenario();
    }
}
