package org.rouse.cli.watching;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Device;
import org.rouse.client.Status;

/** How far an upgrade has come, in a few lines of the status. */
final class Versions {
    private static final int NAMES_SHOWN = 5;

    private Versions() {}

    static String of(Status status) {
        Map<String, String> gateways = new TreeMap<>();
        Map<String, Integer> speakers = new TreeMap<>();
        for (Status.Building building : status.buildings()) {
            requireNonNullElse(building.radioVersions(), Map.<String, Integer>of())
                    .forEach((version, count) -> speakers.merge(version, count, Integer::sum));
            gateways.putAll(requireNonNullElse(building.gatewayReleases(), Map.of()));
        }
        Map<String, List<String>> byRelease = gateways.entrySet().stream()
                .collect(groupingBy(Map.Entry::getValue, TreeMap::new, mapping(Map.Entry::getKey, toList())));
        return "Cluster version " + status.clusterVersion() + "."
                + byRelease.entrySet().stream()
                        .map(release -> "\nRelease " + release.getKey() + " on "
                                + told(release.getValue(), byRelease.size() > 1) + ".")
                        .collect(joining())
                + speakers.entrySet().stream()
                        .map(version -> "\nRadio protocol " + version.getKey() + " on "
                                + Terminal.count(version.getValue(), "device") + ".")
                        .collect(joining());
    }

    static String ofEach(List<Device> devices) {
        Columns rows = new Columns("device", "cell", "health", "hardware id", "radio protocol");
        for (Device device : devices) {
            rows.add(
                    device.name(),
                    device.cell(),
                    device.health(),
                    requireNonNullElse(device.hardwareId(), "wired"),
                    device.radioVersion() == 0 ? "" : device.radioVersion());
        }
        return rows.toString();
    }

    private static String told(List<String> gateways, boolean differ) {
        return differ && gateways.size() <= NAMES_SHOWN
                ? String.join(", ", gateways)
                : Terminal.count(gateways.size(), "gateway");
    }
}
