package org.rouse.rules;

import java.util.List;
import java.util.function.Predicate;

/** Tells the transactions that a hold could leave half applied, and that therefore wait for it, from lone commands. */
public final class TiedLines {
    /** The cluster version that brought it. An older leader can neither read {@code under holds} nor log a release that has no line. */
    public static final int CLUSTER_VERSION = 4;

    private TiedLines() {}

    /**
     * Whether the lines change more than one thing, or one thing in several stages. Taking the event that set the rule off does not
     * count, and all lines on one output count as one.
     */
    public static boolean ties(List<Line> when, List<Line> actions, Predicate<Line.Seek> takesAnEvent) {
        for (Line line : when) {
            if (line instanceof Line.Seek seek && seek.verb() == Line.Verb.GET && !takesAnEvent.test(seek)) {
                return true;
            }
        }
        Line.Put first = null;
        for (Line line : actions) {
            if (line.is(Line.Verb.GET) || line.is(Line.Verb.DROP) || line.stage() > 0) {
                return true;
            }
            if (line instanceof Line.Put put) {
                if (first != null && !isToSamePlace(first, put)) {
                    return true;
                }
                first = put;
            }
        }
        return false;
    }

    /** Whether any line says {@code under holds}. */
    public static boolean isWaivedIn(List<Line> lines) {
        return lines.stream().anyMatch(line -> line instanceof Line.Put put && put.underHolds());
    }

    /** Whether a line reads {@code under holds}, which no coordinator before cluster version 6 can parse. */
    public static boolean readsUnderHolds(List<Line> lines) {
        return lines.stream().anyMatch(line -> line instanceof Line.Seek seek && seek.underHolds());
    }

    private static boolean isToSamePlace(Line.Put one, Line.Put other) {
        return one.bag().equals(other.bag())
                && one.fields().get(0).equals(other.fields().get(0));
    }
}
