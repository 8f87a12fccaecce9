package org.rouse.cli.site;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.TiedLines;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.tuples.Value;

/**
 * The rules of a site that act otherwise when an output is held. A template is named once, for all its rules.
 *
 * @param waiting those that do not commit while a hold would mask one of their commands
 * @param ending those whose {@code safety} puts end lower holds
 * @param leavingOut those that go ahead without an absent device
 */
record HoldOutlook(List<String> waiting, List<String> ending, List<String> leavingOut) {
    static HoldOutlook of(Site site) {
        return new HoldOutlook(
                names(site, rule -> rule.courses().stream().anyMatch(course -> mayWait(site, rule, course))),
                names(
                        site,
                        rule -> rule.priority() == Priority.SAFETY
                                && rule.lines().stream()
                                        .anyMatch(line ->
                                                line instanceof Line.Put put && !put.claims() && canBeHeld(site, put))),
                names(site, rule -> AbleLines.areIn(rule.lines())));
    }

    private static List<String> names(Site site, Predicate<Rule> chosen) {
        return site.rules().stream()
                .filter(rule -> !rule.watchOnly())
                .filter(chosen)
                .map(rule -> rule.name().split(":", 2)[0])
                .distinct()
                .toList();
    }

    /** Nothing outranks a new {@code safety} hold. */
    private static boolean mayWait(Site site, Rule rule, List<Line> course) {
        return (rule.isLoop()
                        || TiedLines.ties(rule.when(), course, take -> {
                            Point point = point(
                                    site,
                                    take.bag(),
                                    take.fields().get(0).condition().only());
                            return point != null && point.role() == Point.Role.EVENT;
                        }))
                && course.stream()
                        .anyMatch(line -> line instanceof Line.Put put
                                && !put.underHolds()
                                && (!put.claims()
                                        || (put.write() == Line.Write.HOLD && rule.priority() != Priority.SAFETY))
                                && canBeHeld(site, put));
    }

    private static boolean canBeHeld(Site site, Line.Put put) {
        Point point =
                point(site, put.bag(), put.fields().get(0) instanceof Expression.Literal name ? name.value() : null);
        return point != null && point.role() == Point.Role.ACTUATOR && point.initial() != null;
    }

    private static @Nullable Point point(Site site, String bag, @Nullable Value name) {
        SiteDevice device = site.device(bag);
        return device != null && name instanceof Value.Text text ? device.point(text.text()) : null;
    }
}
