package org.rouse.site;

import java.util.Map;
import java.util.Set;
import org.rouse.rules.SiteMap;

/** Where a site folder says that its bags are kept. */
record StatedSites(Map<String, Residence> residences, Set<String> storeBags) implements SiteMap {
    @Override
    public String siteOf(String building) {
        return residences.getOrDefault(building, Residence.USUAL).site();
    }

    @Override
    public boolean isStoreBag(String bag) {
        return storeBags.contains(bag);
    }
}
