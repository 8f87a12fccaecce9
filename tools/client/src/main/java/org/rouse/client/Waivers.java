package org.rouse.client;

import java.util.List;

/**
 * The harm that a change of the site may do. It is rejected for any other. A name may be a glob, and {@code *} by itself is all.
 *
 * @param abandonsHolds whether it may leave holds that no rule can end
 * @param disarm the safety rules, or their templates, that may stop working
 * @param dropTuples the bags and devices whose tuples may be lost
 * @param firesAgain whether a rename of devices may make rules fire again for the matches that stand
 */
public record Waivers(boolean abandonsHolds, List<String> disarm, List<String> dropTuples, boolean firesAgain) {
    public Waivers(boolean abandonsHolds, List<String> disarm, List<String> dropTuples) {
        this(abandonsHolds, disarm, dropTuples, false);
    }
}
