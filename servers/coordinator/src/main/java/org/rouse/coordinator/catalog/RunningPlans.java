package org.rouse.coordinator.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.rouse.coordinator.peers.LeaderCaller;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.StoredPlan;

/**
 * Asks every shard for the plan that it runs. After the catalog has been forced, only they know the addresses, units and keepers that
 * the lost versions of the site gave out, and the next version must start from those.
 */
final class RunningPlans {
    private final List<StoredPlan> known;
    private final Consumer<List<StoredPlan>> found;
    private final Consumer<Result> refusal;
    private final Map<String, Result> answers = new HashMap<>();

    private RunningPlans(List<StoredPlan> known, Consumer<List<StoredPlan>> found, Consumer<Result> refusal) {
        this.known = known;
        this.found = found;
        this.refusal = refusal;
    }

    /** Gives for each known plan the newer of it and its shard's. */
    static void ask(
            CatalogHost host, List<StoredPlan> known, Consumer<List<StoredPlan>> found, Consumer<Result> refusal) {
        RunningPlans survey = new RunningPlans(known, found, refusal);
        Question question = Question.newBuilder().setRunningPlan(true).build();
        for (StoredPlan plan : known) {
            host.call(plan.getBuilding(), question, answer -> {
                survey.answers.put(plan.getBuilding(), answer);
                survey.finishIfAllAnswered();
            });
        }
        if (known.isEmpty()) {
            found.accept(known);
        }
    }

    /** Goes on only if no shard runs a plan that the catalog lacks. */
    static void whenKnown(CatalogHost host, CatalogState state, Runnable next, Consumer<Result> refusal) {
        List<StoredPlan> logged = state.plans();
        Consumer<List<StoredPlan>> compare = plans -> plans.stream()
                .filter(plan -> !logged.contains(plan))
                .findFirst()
                .ifPresentOrElse(
                        newer -> refusal.accept(
                                CatalogLeader.mistakes(List.of("the catalog was forced, and " + newer.getBuilding()
                                        + " runs newer files than it has, so it cannot tell what is in force; apply the newest files first."
                                        + " Its own last files are those of the version before the forcing"))),
                        next);
        ask(host, CatalogEpochs.plansOfAllShards(state), compare, refusal);
    }

    private void finishIfAllAnswered() {
        if (answers.size() < known.size()) {
            return;
        }
        List<StoredPlan> newest = new ArrayList<>();
        for (StoredPlan plan : known) {
            Result answer = answers.getOrDefault(plan.getBuilding(), Result.getDefaultInstance());
            if (!answer.hasRunningPlan()) {
                refusal.accept(LeaderCaller.unavailable("the catalog was forced, and only " + plan.getBuilding()
                        + " can tell which devices it has; give it a leader that runs this release, and ask again"));
                return;
            }
            newest.add(answer.getRunningPlan().getVersion() > plan.getVersion() ? answer.getRunningPlan() : plan);
        }
        found.accept(newest);
    }
}
