package org.rouse.api;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.Coordinator;
import org.rouse.site.ListedPoint;
import org.rouse.site.SiteFiles;

/** The units of the site's points. They are labels, which no shard has, so each version's points.csv is read once, when somebody looks. */
final class PointUnits {
    private final Coordinator coordinator;
    private long version;
    private @Nullable CompletableFuture<Lookup> latest;

    record Lookup(Map<String, Map<String, String>> byDevice) {
        static final Lookup UNKNOWN = new Lookup(Map.of());

        String unit(String device, String point) {
            return byDevice.getOrDefault(device, Map.of()).getOrDefault(point, "");
        }
    }

    PointUnits(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** It never fails and waits only briefly, so that a building can be run while the catalog is out of reach. */
    synchronized CompletableFuture<Lookup> lookUp() {
        if (latest == null || latest.isCompletedExceptionally() || version != coordinator.siteVersion()) {
            version = coordinator.siteVersion();
            latest = coordinator.source(version).thenApplyAsync(PointUnits::read);
        }
        return latest.exceptionally(failure -> Lookup.UNKNOWN)
                .completeOnTimeout(Lookup.UNKNOWN, InspectionRoutes.PATIENCE_MS, TimeUnit.MILLISECONDS);
    }

    private static Lookup read(SiteFiles site) {
        Map<String, Map<String, String>> byDevice = new HashMap<>();
        ListedPoint.readEach(site.files().getOrDefault(SiteFiles.POINTS, ""), listed -> {
            String unit = listed.unit();
            if (!unit.isEmpty()) {
                byDevice.computeIfAbsent(listed.device(), device -> new HashMap<>(2))
                        .put(listed.point().name().intern(), unit.intern());
            }
        });
        Map<Map<String, String>, Map<String, String>> models = new HashMap<>();
        byDevice.replaceAll((device, units) -> models.computeIfAbsent(units, Map::copyOf));
        return new Lookup(byDevice);
    }
}
