package org.rouse.site;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;

/** Checks the lines that read an actuator, which a hold can keep from being met unless they say {@code under holds}. */
final class OutputReads {
    private final Inventory inventory;
    private final SiteFindings mistakes;
    private final SiteFindings warnings;
    private final List<Watch> watches = new ArrayList<>();

    private record Watch(Rule rule, Line.Seek line, String file, int number) {}

    OutputReads(Inventory inventory, SiteFindings mistakes, SiteFindings warnings) {
        this.inventory = inventory;
        this.mistakes = mistakes;
        this.warnings = warnings;
    }

    void rule(Rule rule, String file, int number) {
        RuleHomes.watchedOutputs(rule, inventory::device)
                .forEach(line -> watches.add(new Watch(rule, line, file, number)));
        List<Line> lines = rule.lines();
        for (int index = 0; index < lines.size(); index++) {
            if (!(lines.get(index) instanceof Line.Seek seek)) {
                continue;
            }
            Point point = point(seek);
            boolean isOutput = point != null && point.role() == Point.Role.ACTUATOR;
            if (seek.underHolds() && !isOutput && (point != null || inventory.device(seek.bag()) == null)) {
                mistakes.add(
                        file,
                        number,
                        "under holds",
                        () -> seek.bag() + ": under holds is for a line that reads or commands an actuator");
            } else if (isOutput && !seek.underHolds()) {
                check(rule, seek, index < rule.when().size(), file, number);
            }
        }
    }

    /** A rule's home can depend on the other rules, so this comes after all of them. */
    void report(RuleHomes homes) {
        for (Watch watch : watches) {
            String bag = watch.line.bag();
            if (!Names.building(bag).equals(homes.of(watch.rule))) {
                mistakes.stricter()
                        .add(
                                watch.file,
                                watch.number,
                                "far output",
                                () -> watch.rule.name()
                                        + (watch.rule.dwell().isZero()
                                                ? " cannot tell early events by "
                                                : " cannot time ")
                                        + bag + ", since it does not see the holds of " + Names.building(bag)
                                        + "; name a bag of that building first, read a sensor, or"
                                        + toReadTheBase(watch.line));
            }
        }
    }

    private void check(Rule rule, Line.Seek seek, boolean isInWhen, String file, int number) {
        if (isInWhen && rule.lines().stream().anyMatch(line -> claims(line, seek))) {
            warnings.add(
                    file,
                    number,
                    "own hold",
                    () -> rule.name() + " holds or releases " + seek.bag() + ", and that hold can end its own match;"
                            + toReadTheBase(seek));
        } else if (rule.priority() == Priority.SAFETY && !seek.variables().isEmpty()) {
            warnings.add(
                    file,
                    number,
                    "any hold",
                    () -> rule.name() + " waits while any hold keeps " + seek.bag() + " at another value;"
                            + toReadTheBase(seek));
        }
    }

    private static String toReadTheBase(Line.Seek seek) {
        return " to read the base value, write: "
                + RuleText.print(List.<Line>of(seek)).strip() + " under holds";
    }

    private static boolean claims(Line line, Line.Seek seek) {
        return line instanceof Line.Put put
                && put.claims()
                && put.bag().equals(seek.bag())
                && String.valueOf(RuleCheck.pointNamedBy(put)).equals(RuleCheck.pointNamedBy(seek));
    }

    private @Nullable Point point(Line.Seek seek) {
        SiteDevice device = inventory.device(seek.bag());
        String name = device == null ? null : RuleCheck.pointNamedBy(seek);
        return device == null || name == null ? null : device.point(name);
    }
}
