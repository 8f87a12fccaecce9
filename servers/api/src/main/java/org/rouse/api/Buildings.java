package org.rouse.api;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.api.Rejection.Kind;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.rules.Names;

/** The buildings that a request is put to. */
final class Buildings {
    private Buildings() {}

    /** A node that has just started may not know the site yet, and must not say that a building is missing. */
    static List<String> all(Coordinator coordinator) {
        List<String> buildings = coordinator.buildings();
        if (buildings.isEmpty()) {
            throw new Rejection(
                    Kind.UNAVAILABLE,
                    coordinator.name() + " knows of no site yet; if there is none, use 'rouse apply'");
        }
        return buildings;
    }

    /** The same, for an answer that would be wrong if it left one out. */
    static List<String> allForSure(Coordinator coordinator) {
        boolean inDoubt = coordinator.mayLackBuildings();
        List<String> buildings = all(coordinator);
        if (inDoubt) {
            throw mayLackSome(coordinator);
        }
        return buildings;
    }

    /** The same, but a site that is alone goes by the buildings that it knows. Its own are among them. */
    static List<String> allKnown(Coordinator coordinator) {
        return isAlone(coordinator) ? all(coordinator) : allForSure(coordinator);
    }

    static boolean isAlone(Coordinator coordinator) {
        return coordinator.isOutOfReach(Directories.CATALOG);
    }

    static Rejection mayLackSome(Coordinator coordinator) {
        return new Rejection(
                Kind.UNAVAILABLE,
                coordinator.name() + " has been out of touch, and may lack the latest site; ask again, or ask another");
    }

    /** Those of the site and of earlier sites, whose shards still have their outcomes and keys. */
    static List<String> pastAndPresent(Coordinator coordinator) {
        return Stream.concat(coordinator.buildings().stream(), coordinator.formerBuildings().stream())
                .distinct()
                .toList();
    }

    /** The same, even beyond a token's scope, since a transaction that reaches into it is recorded where it ran. */
    static List<String> audited(Coordinator coordinator) {
        return pastAndPresent(coordinator instanceof ScopedCluster scoped ? scoped.whole() : coordinator);
    }

    /** The one that is named, which may be a former one, or else all. */
    static List<String> chosen(Coordinator coordinator, @Nullable String only) {
        if (only != null && coordinator instanceof ScopedCluster scoped) {
            scoped.requireSomeOf(only);
        }
        boolean inDoubt = coordinator.mayLackBuildings();
        List<String> all = all(coordinator);
        if (only != null
                && !all.contains(only)
                && !coordinator.formerBuildings().contains(only)) {
            throw inDoubt
                    ? mayLackSome(coordinator)
                    : new Rejection(
                            Kind.NOT_FOUND,
                            "the site has no building " + Names.quoted(only) + Names.suggestion(only, all));
        }
        return only == null ? all : List.of(only);
    }
}
