package org.rouse.coordinator.catalog;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.StoredPlan;

/**
 * Brings each shard up to its plan. A new leader first asks which version a shard has, so that a change of the catalog's
 * leader sends no plans. A shard that does not answer is asked again at the next {@link #push}.
 */
final class Installer {
    private final CatalogState state;
    private final CatalogHost host;
    private final Map<String, Answer> installed = new HashMap<>();
    private final Set<String> asking = new HashSet<>();
    private boolean stopped;

    /** It holds while that term's leader does: the next may have been forced, and lack the plan. */
    private record Answer(long version, long term) {}

    Installer(CatalogState state, CatalogHost host) {
        this.state = state;
        this.host = host;
    }

    void stop() {
        stopped = true;
    }

    void push() {
        for (StoredPlan plan : state.plans()) {
            String building = plan.getBuilding();
            if (installed(building) < plan.getVersion() && asking.add(building)) {
                ask(plan.toBuilder().clearPlan().build(), plan);
            }
        }
    }

    /** Whether no shard still lacks a plan of this version of the site or an earlier one. */
    boolean hasInstalled(long siteVersion) {
        return state.plans().stream()
                .allMatch(plan -> installed(plan.getBuilding()) >= Math.min(siteVersion, plan.getVersion()));
    }

    private void ask(StoredPlan sent, StoredPlan plan) {
        long term = host.leaderTerm(plan.getBuilding());
        host.call(
                plan.getBuilding(),
                Question.newBuilder().setInstall(sent).build(),
                result -> answered(sent, plan, term, result));
    }

    private void answered(StoredPlan sent, StoredPlan plan, long term, Result result) {
        if (result.hasInstalled()) {
            installed.put(plan.getBuilding(), new Answer(result.getInstalled(), term));
            if (!stopped
                    && result.getInstalled() < plan.getVersion()
                    && sent.getPlan().isEmpty()) {
                ask(plan, plan);
                return;
            }
        }
        asking.remove(plan.getBuilding());
    }

    private long installed(String building) {
        Answer last = installed.get(building);
        return last != null && last.term == host.leaderTerm(building) ? last.version : 0;
    }
}
