package org.rouse.site;

import java.time.Duration;
import java.util.stream.Stream;
import org.rouse.rules.AlarmText;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/**
 * Finds a device's number in an alarm that may as well name a zone as measure a freezer. The next zone must call people and the next reading must not,
 * so the site has to say which it is.
 */
final class UnclearNumbers {
    private UnclearNumbers() {}

    static Stream<String> in(Rule rule, Inventory inventory) {
        if (rule.when().stream().anyMatch(line -> line.is(Line.Verb.GET))) {
            return Stream.empty();
        }
        return rule.lines().stream()
                .flatMap(line -> line instanceof Line.Seek seek
                                && seek.fields().size() == 2
                                && isUnclear(seek.fields().get(1), rule)
                                && readsABareNumber(seek, inventory)
                        ? Stream.of(advice("?" + seek.fields().get(1).variable()))
                        : Stream.empty());
    }

    private static boolean isUnclear(Line.Field field, Rule rule) {
        String name = field.variable();
        if (name == null) {
            return false;
        }
        Expression variable = new Expression.Variable(name);
        return rule.lines().stream()
                        .anyMatch(line -> Names.ALARMS.equals(line.bag())
                                && line.expressions().contains(variable))
                && (AlarmText.mayAskForAName(field.condition())
                        || (field.condition().equals(Condition.ANY)
                                && rule.lines().stream()
                                        .anyMatch(line -> line instanceof Line.If test
                                                && test.left().equals(variable)
                                                && test.right() instanceof Expression.Literal bound
                                                && AlarmText.mayAskForAName(
                                                        new Condition.Compare(test.relation(), bound.value())))));
    }

    private static boolean readsABareNumber(Line.Seek line, Inventory inventory) {
        SiteDevice device = inventory.device(line.bag());
        Point point = device != null && line.fields().get(0).condition().only() instanceof Value.Text name
                ? device.point(name.text())
                : null;
        return point != null
                && (point.role() == Point.Role.SENSOR || point.role() == Point.Role.ACTUATOR)
                && point.deadband() == null
                && new ListedPoint(line.bag(), point, Duration.ZERO).unit().isEmpty();
    }

    private static String advice(String variable) {
        return "it is unclear whether another " + variable
                + " is another alarm; if it names something, such as a zone, test it only with " + variable
                + " != 0, and if it measures, give its point a unit in " + SiteFiles.POINTS;
    }
}
