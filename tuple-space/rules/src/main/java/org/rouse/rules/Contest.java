package org.rouse.rules;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** An output and a priority. Rules that take events and have one in common are <b>rivals</b>, and serve those events in their order. */
public record Contest(Priority priority, String device, Expression point) {
    /** Those of all the rule's courses, since a stop that finds nothing to do outdates a start all the same. */
    public static Set<Contest> of(Rule rule, Predicate<String> isADevice) {
        Set<Contest> contests = new LinkedHashSet<>();
        for (List<Line> course : rule.courses()) {
            for (Line line : course) {
                if (line instanceof Line.Put put && isADevice.test(put.bag())) {
                    contests.add(
                            new Contest(rule.priority(), put.bag(), put.fields().get(0)));
                }
            }
        }
        return contests;
    }
}
