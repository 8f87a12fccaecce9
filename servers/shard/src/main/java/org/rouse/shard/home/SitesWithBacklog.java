package org.rouse.shard.home;

import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.SiteMap;

/**
 * The sites just after a move has brought buildings together. While parcels still wait for one of the {@code neighbours}, new puts
 * for it join them, since a put that was bound there would pass them.
 */
record SitesWithBacklog(SiteMap sites, Set<String> neighbours) implements SiteMap {
    static SiteMap of(SiteMap sites, String home, Set<String> owed) {
        if (owed.isEmpty()) {
            return sites;
        }
        Set<String> neighbours = owed.stream()
                .filter(building -> Objects.equals(sites.siteOf(building), sites.siteOf(home)))
                .collect(Collectors.toSet());
        return neighbours.isEmpty() ? sites : new SitesWithBacklog(sites, neighbours);
    }

    @Override
    public @Nullable String siteOf(String building) {
        return sites.siteOf(building);
    }

    @Override
    public boolean isStoreBag(String bag) {
        return sites.isStoreBag(bag);
    }

    @Override
    public boolean isSentFrom(String home, Line line) {
        return sites.isSentFrom(home, line)
                || (line instanceof Line.Put put && neighbours.contains(Names.building(put.bag())) && canBeSent(put));
    }
}
