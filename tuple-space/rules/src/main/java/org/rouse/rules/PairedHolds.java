package org.rouse.rules;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds timed holds on several devices in one stage. They start together, but a power cut ends one alone, and its partner cannot know.
 * So a transaction has them only if it says {@code may end apart}.
 */
public final class PairedHolds {
    /** The cluster version that brought the words. */
    public static final int CLUSTER_VERSION = 6;

    private PairedHolds() {}

    /** Why the rule needs the words, or null. */
    public static @Nullable String objection(Rule rule) {
        String inActions = objection(rule.actions());
        List<Line> otherwise = rule.otherwise();
        return inActions != null || otherwise == null ? inActions : objection(otherwise);
    }

    /** The same for one transaction's lines, in which a glob counts as several devices. */
    public static @Nullable String objection(List<Line> lines) {
        Line.Put first = null;
        for (Line line : lines) {
            if (line instanceof Line.Put hold && !hold.lasts().isZero()) {
                first = first != null && first.stage() == hold.stage() ? first : hold;
                if (Glob.isGlob(hold.bag())) {
                    return advice(hold.bag());
                }
                if (!first.bag().equals(hold.bag())) {
                    return advice(first.bag() + " and " + hold.bag());
                }
            }
        }
        return null;
    }

    private static String advice(String devices) {
        return "the timed holds of " + devices
                + " can end apart, since a device that loses power cannot tell the others."
                + " If one output must not run without another, put that other, write then, and time only the one."
                + " Otherwise accept it by writing 'may end apart' first";
    }
}
