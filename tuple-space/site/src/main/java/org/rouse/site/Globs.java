package org.rouse.site;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.rouse.rules.Where;

/** Finds the devices and zones that a glob and its {@code where} stand for. */
final class Globs {
    private final Inventory inventory;
    private final NameTree tree;
    private final LabelTests labels;
    private final SiteFindings warnings;

    Globs(Inventory inventory, SiteFindings mistakes, SiteFindings warnings, boolean splitsAtBars) {
        this.inventory = inventory;
        this.tree = inventory.deviceNames().tree();
        this.labels = new LabelTests(inventory, mistakes, warnings, splitsAtBars);
        this.warnings = warnings;
    }

    /** In order of name. Each device that is left out for being out of service gets a warning. */
    List<String> devices(String glob, Where where, String file, int line) {
        Predicate<String> passes = labels.of(where, file, line);
        List<String> found = new ArrayList<>();
        for (String name : tree.names(glob)) {
            SiteDevice device = requireNonNull(inventory.device(name));
            if (!passes.test(name)) {
                continue;
            }
            if (device.outOfService()) {
                warnings.add(file, line, name, () -> name + " is out of service, and is left out here");
            } else {
                found.add(name);
            }
        }
        return found;
    }

    /** A zone passes a {@code where} if one of its devices does, in service or not. */
    List<String> zones(String glob, Where where, String file, int line) {
        Predicate<String> passes = labels.of(where, file, line);
        return tree.zones(glob).stream()
                .filter(zone -> where.tests().isEmpty() || tree.anyBelow(zone, passes))
                .toList();
    }

    /** Whether a device that is in service matches. If only others do, each gets a warning. */
    boolean has(String glob, String file, int line) {
        List<String> names = tree.names(glob);
        if (names.stream()
                .anyMatch(name -> !requireNonNull(inventory.device(name)).outOfService())) {
            return true;
        }
        names.forEach(
                name -> warnings.add(file, line, name, () -> name + " is out of service, and counts as lacking here"));
        return false;
    }

    boolean meetsPresences(Where where, String file, int line) {
        return where.presences().isEmpty()
                || where.presences().stream()
                        .allMatch(presence -> has(presence.glob(), file, line) == presence.wanted());
    }

    /** The column of devices.csv that this stands for. */
    String heading(String written, String file, int line) {
        return labels.heading(written, file, line);
    }

    /** Whether a {@code where} that asks for this value would take a device with this label. */
    boolean labelHas(String label, String value) {
        return labels.has(label, value);
    }

    /** What {@link #devices} has found, and those that it left out for being out of service. */
    List<String> inServiceOrNot(String glob, Where where) {
        return tree.names(glob).stream().filter(labels.again(where)).toList();
    }

    /** Why {@link #devices} found nothing. */
    String noDevice(String glob, Where where) {
        boolean allOut = !inServiceOrNot(glob, where).isEmpty();
        return allOut
                ? "every device of " + glob + " is out of service; put one back, or change the rule"
                : glob + " matches no device" + (where.tests().isEmpty() ? "" : " with these labels");
    }

    PointLabels points() {
        return labels.ofPoints;
    }

    long visits() {
        return tree.visits();
    }
}
