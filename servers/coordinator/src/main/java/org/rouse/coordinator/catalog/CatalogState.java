package org.rouse.coordinator.catalog;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.rouse.coordinator.proto.CatalogFact;
import org.rouse.coordinator.proto.CatalogSnapshot;
import org.rouse.coordinator.proto.CellEntry;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.coordinator.proto.StoredSite;
import org.rouse.messages.ActionLog;
import org.rouse.messages.proto.Action;
import org.rouse.messages.proto.Actions;
import org.rouse.messages.proto.Recall;

/** What the catalog's members agree on. A fact carries its whole result, so applying it decides nothing. */
final class CatalogState {
    static final int KEPT_VERSIONS = 50;
    private static final long KEPT_SOURCE_BYTES = 32L << 20;
    private static final int KEPT_REQUESTS = 256;

    private final Deque<StoredSite> sites = new ArrayDeque<>();
    private final SortedMap<String, StoredPlan> plans = new TreeMap<>();
    private final Deque<Long> requests = new ArrayDeque<>();
    private final ActionLog actions = new ActionLog();
    private Directory directory;
    private List<CellEntry> book = List.of();

    CatalogState(Directory founding) {
        directory = founding;
    }

    CatalogState(CatalogSnapshot snapshot) {
        directory = snapshot.getDirectory();
        book = snapshot.getCellsList();
        sites.addAll(snapshot.getSitesList());
        snapshot.getPlansList().forEach(plan -> plans.put(plan.getBuilding(), plan));
        requests.addAll(snapshot.getRequestsList());
        actions.restore(snapshot.getActions());
    }

    void apply(CatalogFact fact) {
        directory = fact.getDirectory();
        if (fact.getRequest() != 0) {
            requests.add(fact.getRequest());
            if (requests.size() > KEPT_REQUESTS) {
                requests.remove();
            }
        }
        if (fact.hasAction()) {
            actions.add(fact.getAction());
        }
        if (fact.hasSite()) {
            book = fact.getSite().getCellsList();
            fact.getSite().getPlansList().forEach(plan -> plans.put(plan.getBuilding(), plan));
            sites.add(fact.getSite().getSite());
            while (sites.size() > KEPT_VERSIONS || (sites.size() > 2 && sourceBytes() > KEPT_SOURCE_BYTES)) {
                sites.remove();
            }
        }
    }

    CatalogSnapshot snapshot() {
        return CatalogSnapshot.newBuilder()
                .setFormat(ClusterVersions.of(directory))
                .setDirectory(directory)
                .addAllSites(sites)
                .addAllPlans(plans.values())
                .addAllCells(book)
                .addAllRequests(requests)
                .setActions(actions.image())
                .build();
    }

    Directory directory() {
        return directory;
    }

    List<StoredSite> sites() {
        return List.copyOf(sites);
    }

    List<StoredPlan> plans() {
        return List.copyOf(plans.values());
    }

    List<CellEntry> book() {
        return book;
    }

    Actions actions(Recall recall) {
        return actions.select(recall);
    }

    List<Action> undoings() {
        return actions.undoings();
    }

    /** Zero if there has been none. */
    long lastActionUs() {
        Actions last = actions(Recall.newBuilder().setLimit(1).build());
        return last.getActionsCount() == 0 ? 0 : last.getActions(0).getAtUs();
    }

    /** Whether no token has this name, and the audit trail shows why. */
    boolean hasRevoked(String token) {
        return directory.getTokensList().stream()
                        .noneMatch(kept -> kept.getName().equals(token))
                && actions
                        .select(Recall.newBuilder()
                                .setName("revoke-token")
                                .setLimit(ActionLog.KEPT)
                                .build())
                        .getActionsList()
                        .stream()
                        .anyMatch(action -> action.getSubject().equals(token));
    }

    boolean hasServed(long request) {
        return requests.contains(request);
    }

    private long sourceBytes() {
        return sites.stream().mapToLong(site -> site.getSource().size()).sum();
    }
}
