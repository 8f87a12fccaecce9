package org.rouse.coordinator.catalog;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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
        Map<String, List<String>> byBuilding = isFlat(directory)
                ? Map.of()
                : bags.stream().map(StoreBag::name).collect(Collectors.groupingBy(Names::building));
        Directory.Builder next = directory.toBuilder();
        next.getShardsBuilderList().forEach(shard -> shard.clearStoreBags()
                .addAllStoreBags(byBuilding.getOrDefault(shard.getGroup(), List.of()).stream()
                        .map(Hashes::of)
                        .sorted()
                        .toList()));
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
    public long version() {
        return version;
    }

    /** Puts may still be on their way when the last building has left its site, so bags that were known stay so. */
    private static boolean isFlat(Directory directory) {
        return directory.getShardsList().stream()
                .allMatch(shard -> shard.getSite().isEmpty() && shard.getStoreBagsCount() == 0);
    }
}
