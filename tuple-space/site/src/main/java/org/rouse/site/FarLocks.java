package org.rouse.site;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;

/**
 * Finds the sensors that a {@code safety} rule of their own building reads, and that a rule of another building can lock. If that other
 * building loses its majority during a commit, the lock lasts until it is back, and hides the sensor's readings from the {@code safety} rule.
 */
final class FarLocks {
    private final Inventory inventory;
    private final List<Placed> readers = new ArrayList<>();

    private record Placed(Rule rule, String file, int line) {}

    private record FarRead(String device, String rule, String home, String file, int line) {}

    FarLocks(Inventory inventory) {
        this.inventory = inventory;
    }

    /** A loop wakes no sensor, and a rule that only watches locks nothing. */
    void rule(Rule rule, String file, int number) {
        if (Names.home(rule.lines()) != null && !rule.isLoop() && !rule.watchOnly()) {
            readers.add(new Placed(rule, file, number));
        }
    }

    void report(RuleHomes homes, SiteFindings warnings) {
        Map<String, String> safetyReaders = new HashMap<>();
        List<FarRead> farReads = new ArrayList<>();
        for (Placed placed : readers) {
            Rule rule = placed.rule;
            String home = homes.of(rule);
            for (Line line : rule.lines()) {
                String device = line.bag();
                if (device == null || !readsASensor(line, device)) {
                    continue;
                }
                if (!Names.building(device).equals(home)) {
                    farReads.add(new FarRead(device, rule.name(), home, placed.file, placed.line));
                } else if (rule.priority() == Priority.SAFETY) {
                    safetyReaders.putIfAbsent(device, rule.name());
                }
            }
        }
        for (FarRead read : farReads.stream().distinct().toList()) {
            String reader = safetyReaders.get(read.device);
            if (reader != null) {
                warnings.add(
                        read.file,
                        read.line,
                        "far-lock",
                        () -> read.rule + " runs in " + read.home + " and locks " + read.device
                                + ", which the safety rule " + reader
                                + " reads. If " + read.home + " loses its majority during a commit, " + reader
                                + " sees no new reading until it is back. Have a rule of " + Names.building(read.device)
                                + " put the reading in a store bag, and read that instead");
            }
        }
    }

    private boolean readsASensor(Line line, String bag) {
        SiteDevice device = inventory.device(bag);
        if (device == null || !(line instanceof Line.Seek)) {
            return false;
        }
        String name = RuleCheck.pointNamedBy(line);
        return device.points().stream()
                .anyMatch(point -> point.role() == Point.Role.SENSOR && (name == null || name.equals(point.name())));
    }
}
