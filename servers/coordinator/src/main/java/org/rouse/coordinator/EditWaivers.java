package org.rouse.coordinator;

import java.util.List;
import org.rouse.rules.Glob;
import org.rouse.rules.Spelling;

/**
 * The harm that the author of an edit accepts. The catalog refuses an edit that would do any other. A name may be a glob, and
 * {@code *} by itself stands for every name.
 *
 * @param abandonsHolds whether holds may be left that no rule can end, and pending parts be cut off
 * @param disarm the safety rules, or their templates, that may stop working
 * @param dropTuples the bags and devices whose tuples may be lost
 * @param firesAgain whether a rename of devices may make rules fire again for the matches that stand
 */
public record EditWaivers(boolean abandonsHolds, List<String> disarm, List<String> dropTuples, boolean firesAgain) {
    private static final String ANY = "*";

    public static final EditWaivers NONE = new EditWaivers(false, List.of(), List.of());
    public static final EditWaivers ALL = new EditWaivers(true, List.of(ANY), List.of(ANY), true);

    public EditWaivers(boolean abandonsHolds, List<String> disarm, List<String> dropTuples) {
        this(abandonsHolds, disarm, dropTuples, false);
    }

    public boolean mayDisarm(String rule) {
        int colon = rule.indexOf(':');
        return names(disarm, rule) || (colon > 0 && names(disarm, rule.substring(0, colon)));
    }

    public boolean mayDropTuplesOf(String bag) {
        return names(dropTuples, bag);
    }

    private static boolean names(List<String> given, String name) {
        return given.stream()
                .map(Spelling::composed)
                .anyMatch(each ->
                        each.equals(ANY) || each.equals(name) || (Glob.isGlob(each) && new Glob(each).matches(name)));
    }
}
