package org.rouse.cli.site;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.rouse.messages.Figures;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteDifference;

/**
 * The most that a loop can cost the battery that it strains most. It wakes no sensor, and an actuator only when its value changes.
 *
 * @param ofAllowance that current as a share of the device's allowance
 */
record LoopCost(String rule, String device, double microamps, double ofAllowance) {
    /** For the loops that are new or changed, dearest first. */
    static List<LoopCost> of(Site site, SiteDifference difference) {
        Set<String> names = new HashSet<>(difference.rules().added());
        names.addAll(difference.rules().changed());
        Comparator<LoopCost> dearestFirst =
                Comparator.comparingDouble(LoopCost::ofAllowance).reversed();
        return site.rules().stream()
                .filter(rule -> rule.isLoop() && !rule.watchOnly() && names.contains(rule.name()))
                .flatMap(loop -> costs(site, loop).min(dearestFirst).stream())
                .sorted(dearestFirst)
                .toList();
    }

    private static Stream<LoopCost> costs(Site site, Rule loop) {
        double microamps = Figures.PART_UC * 1000.0 / loop.period().toMillis();
        return site
                .devicesOf(loop.withLines(
                        List.of(),
                        loop.actions().stream()
                                .filter(Line.Put.class::isInstance)
                                .toList(),
                        null))
                .stream()
                .filter(device -> device.allowanceUa() < SiteDevice.MAINS_ALLOWANCE_UA)
                .map(device -> new LoopCost(loop.name(), device.name(), microamps, microamps / device.allowanceUa()));
    }

    String sentence() {
        return String.format(
                Locale.ROOT,
                "%s: %.2f µA at %s, %.0f%% of its allowance%s",
                rule,
                microamps,
                device,
                Math.ceil(100 * ofAllowance),
                ofAllowance > 1 ? ", so it may be held back; lengthen its every, or round its outputs" : "");
    }
}
