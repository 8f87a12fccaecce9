package org.rouse.site;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.rouse.rules.Names;
import org.rouse.rules.Where;

/** Finds the devices and zones that a glob and its {@code where} stand for. */
final class Globs {
    private final Inventory inventory;
    private final NameTree tree;
    private final Findings mistakes;
    private final Findings warnings;

    Globs(Inventory inventory, Findings mistakes, Findings warnings) {
        this.inventory = inventory;
        this.tree = inventory.deviceNames().tree();
        this.mistakes = mistakes;
        this.warnings = warnings;
    }

    /** In order of name. Each device that is left out for being out of service gets a warning. */
    List<String> devices(String glob, Where where, String file, int line) {
        checkHeadings(where, file, line);
        List<String> found = new ArrayList<>();
        for (String name : tree.names(glob)) {
            Device device = requireNonNull(inventory.device(name));
            if (!where.accepts(device.labels())) {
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
        checkHeadings(where, file, line);
        return tree.zones(glob).stream()
                .filter(zone -> where.tests().isEmpty()
                        || tree.anyBelow(
                                zone,
                                name -> where.accepts(
                                        requireNonNull(inventory.device(name)).labels())))
                .toList();
    }

    /** Why {@link #devices} found nothing. */
    String noDevice(String glob, Where where) {
        boolean allOut = tree.names(glob).stream()
                .anyMatch(name ->
                        where.accepts(requireNonNull(inventory.device(name)).labels()));
        return allOut
                ? "every device of " + glob + " is out of service; put one back, or change the rule"
                : glob + " matches no device" + (where.tests().isEmpty() ? "" : " with these labels");
    }

    long visits() {
        return tree.visits();
    }

    // With !=, a misspelt heading would quietly select every device.
    private void checkHeadings(Where where, String file, int line) {
        for (Where.Label test : where.tests()) {
            if (!inventory.labelHeadings().contains(test.heading())) {
                mistakes.add(
                        file,
                        line,
                        test.heading(),
                        () -> SiteFiles.DEVICES + " has no label column " + Names.quoted(test.heading())
                                + Names.suggestion(test.heading(), inventory.labelHeadings()));
            }
        }
    }
}
