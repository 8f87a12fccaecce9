package org.rouse.cli.site;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.rouse.cli.terminal.Exit;
import org.rouse.rules.Rule;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;

/** The devices of a site that cannot vote, and the rules that name one. */
record UnvotedOutlook(List<String> devices, List<String> rules) {
    static final int CLUSTER_VERSION = 4;

    void requirePossibleAt(int clusterVersion) {
        if (!devices.isEmpty() && clusterVersion < CLUSTER_VERSION) {
            throw Exit.badInput(devices.get(0) + " is reached over MQTT, which needs cluster version " + CLUSTER_VERSION
                    + ", and the cluster is at " + clusterVersion + "; finish the upgrade first");
        }
    }

    static UnvotedOutlook of(Site site) {
        Set<String> devices = site.devices().stream()
                .filter(SiteDevice::cannotVote)
                .map(SiteDevice::name)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        return new UnvotedOutlook(
                List.copyOf(devices),
                devices.isEmpty()
                        ? List.of()
                        : site.rules().stream()
                                .filter(rule -> rule.lines().stream().anyMatch(line -> devices.contains(line.bag())))
                                .map(Rule::name)
                                .toList());
    }
}
