package org.rouse.scenario;

import java.util.List;
import java.util.Map;
import org.rouse.rules.Glob;
import org.rouse.rules.Names;
import org.rouse.rules.WeeklySchedule;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteFiles;

/**
 * A site and what happens to it. Coordinators and gateways may be given only the site.
 *
 * @param siteFiles the text that {@code site} was loaded from
 * @param links by device name, for every device; iterate the site's devices for an order
 * @param stimuli in time order
 * @param requests in time order
 */
public record Scenario(
        SiteFiles siteFiles,
        Site site,
        Settings settings,
        Map<String, Link> links,
        List<Stimulus> stimuli,
        List<Request> requests) {

    public Link link(String device) {
        Link link = links.get(device);
        if (link == null) {
            throw new IllegalArgumentException("the scenario has no link for " + device);
        }
        return link;
    }

    /** The devices that a name or glob matches, in the site's order. */
    public List<SiteDevice> devices(String glob) {
        return matching(site, glob);
    }

    /** Whether a rule, a schedule or a request may read the bag {@code clock}. */
    public boolean readsClock() {
        return requests.stream().anyMatch(request -> request.ops().contains(Names.CLOCK))
                || site.bags().stream().anyMatch(bag -> bag.derivation() instanceof WeeklySchedule)
                || site.rules().stream()
                        .flatMap(rule -> rule.lines().stream())
                        .anyMatch(line -> Names.CLOCK.equals(line.bag()));
    }

    public Scenario withSettings(Settings newSettings) {
        return new Scenario(siteFiles, site, newSettings, links, stimuli, requests);
    }

    static List<SiteDevice> matching(Site site, String glob) {
        Glob pattern = new Glob(glob);
        return site.devices().stream()
                .filter(device -> pattern.matches(device.name()))
                .toList();
    }
}
