package org.rouse.cli.site;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.rouse.rules.Rule;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;

/** The devices of a site that cannot vote, and the rules that name one. */
record UnvotedOutlook(List<String> devices, List<String> rules) {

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
