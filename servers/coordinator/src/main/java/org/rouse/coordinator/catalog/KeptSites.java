package org.rouse.coordinator.catalog;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;
import org.rouse.rules.Names;
import org.rouse.rules.SiteMap;
import org.rouse.shard.state.Hashes;
import org.rouse.site.StoreBag;

/** Where one version of the directory says that bags are kept. */
public final class KeptSites implements SiteMap {
    private final Map<String, Placement> shards;
    private final long version;

    private KeptSites(Directory directory) {
        version = directory.getSiteVersion();
        shards = directory.getShardsList().stream().collect(Collectors.toMap(Placement::getGroup, shard -> shard));
    }

    public static SiteMap of(Directory directory) {
        return new KeptSites(directory);
    }

    /** With null they stay as they are. */
    static Directory withStoreBags(Directory directory, @Nullable List<StoreBag> bags) {
        if (bags == null) {
            return directory;
        }
        Map<String, List<StoreBag>> byBuilding = isFlat(directory)
                ? Map.of()
                : bags.stream().collect(Collectors.groupingBy(bag -> Names.building(bag.name())));
        Directory.Builder next = directory.toBuilder();
        for (Placement.Builder shard : next.getShardsBuilderList()) {
            List<StoreBag> own = byBuilding.getOrDefault(shard.getGroup(), List.of());
            shard.clearStoreBags().addAllStoreBags(hashes(own.stream())).clearDerivedBags();
            shard.addAllDerivedBags(hashes(own.stream().filter(bag -> bag.derivation() != null)));
        }
        return next.build();
    }

    @Override
    public @Nullable String siteOf(String building) {
        Placement shard = shards.get(building);
        return shard == null ? null : shard.getSite();
    }

    @Override
    public boolean isStoreBag(String bag) {
        Placement shard = shards.getOrDefault(Names.building(bag), Placement.getDefaultInstance());
        return Collections.binarySearch(shard.getStoreBagsList(), Hashes.of(bag)) >= 0;
    }

    @Override
    public boolean isDerived(String bag) {
        Placement shard = shards.getOrDefault(Names.building(bag), Placement.getDefaultInstance());
        return Collections.binarySearch(shard.getDerivedBagsList(), Hashes.of(bag)) >= 0;
    }

    @Override
    public long version() {
        return version;
    }

    private static List<Long> hashes(Stream<StoreBag> bags) {
        return bags.map(bag -> Hashes.of(bag.name())).sorted().toList();
    }

    /** Puts may still be on their way when the last building has left its site, so bags that were known stay so. */
    private static boolean isFlat(Directory directory) {
        return directory.getShardsList().stream()
                .allMatch(shard -> shard.getSite().isEmpty() && shard.getStoreBagsCount() == 0);
    }
}
