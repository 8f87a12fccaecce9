package org.rouse.coordinator.catalog;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.plans.PlanChange;
import org.rouse.coordinator.plans.PlannedRule;
import org.rouse.coordinator.plans.RuleSuccessors;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.proto.Inheritance;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.RenameNotice;
import org.rouse.messages.proto.RuleProgress;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;

/** Before a change of the site is logged, writes into its plans what their rules take over. A rule that changes its home is asked after in the old one. */
final class MatchCarrier {
    private final CatalogHost host;
    private final Consumer<Result> refusal;
    private final Map<String, PlanChange> changes = new HashMap<>();
    private final Map<String, Inheritance.Builder> inheritances;

    /** The heirs of the rules that move, by their old homes and ids. */
    private final NavigableMap<String, Map<Long, PlannedRule>> unasked = new TreeMap<>();

    MatchCarrier(
            CatalogHost host,
            List<PlanChange> changes,
            RuleSuccessors successors,
            int clusterVersion,
            Consumer<Result> refusal) {
        this.host = host;
        this.refusal = refusal;
        changes.forEach(change -> this.changes.put(change.after().getBuilding(), change));

        inheritances = successors.inheritances(clusterVersion);
        successors.same().forEach((rule, heir) -> {
            if (!rule.home().equals(heir.home())) {
                unasked.computeIfAbsent(rule.home(), any -> new LinkedHashMap<>())
                        .put(rule.id(), heir);
            }
        });
    }

    /** The version that each building must have installed, if its rules are to find their forebears. */
    Map<String, Long> awaitedVersions() {
        Map<String, Long> versions = new TreeMap<>();
        inheritances
                .keySet()
                .forEach(building ->
                        versions.put(building, change(building).before().getVersion()));
        unasked.keySet()
                .forEach(building ->
                        versions.put(building, change(building).before().getVersion()));
        return versions;
    }

    /** An old home first logs that it stops the rules, so what it then says of them is final. */
    void collect(RenameNotice notice, Runnable done) {
        Map.Entry<String, Map<Long, PlannedRule>> home = unasked.pollFirstEntry();
        if (home == null) {
            done.run();
            return;
        }
        Map<Long, PlannedRule> heirs = home.getValue();
        ShardRequest.Builder stop =
                ShardRequest.newBuilder().setRenameNotice(notice.toBuilder().addAllLeaving(heirs.keySet()));
        ShardRequest.Builder look = ShardRequest.newBuilder()
                .setInspect(Inspect.newBuilder().setView(Inspect.View.PROGRESS).addAllProgressOf(heirs.keySet()));
        ask(
                home.getKey(),
                stop,
                ShardReply::hasExplanation,
                stopped -> ask(home.getKey(), look, ShardReply::hasInspection, found -> {
                    found.getInspection()
                            .getProgress()
                            .getRulesList()
                            .forEach(progress -> carry(progress, requireNonNull(heirs.get(progress.getRule()))));
                    collect(notice, done);
                }));
    }

    private void carry(RuleProgress progress, PlannedRule heir) {
        inheritances
                .computeIfAbsent(heir.home(), any -> Inheritance.newBuilder())
                .addArrivals(progress.toBuilder().setRule(heir.id()));
    }

    private void ask(
            String home, ShardRequest.Builder request, Predicate<ShardReply> isAnswer, Consumer<ShardReply> then) {
        host.call(home, Question.newBuilder().setShard(request).build(), result -> {
            if (isAnswer.test(result.getShard())) {
                then.accept(result.getShard());
            } else {
                refusal.accept(CatalogLeader.unanswered(
                        host, home, home + " has no leader to hand over the matches of the rules that leave it"));
            }
        });
    }

    StoredPlan withInheritance(StoredPlan plan) {
        Inheritance.Builder inheritance = inheritances.get(plan.getBuilding());
        PlanChange change = change(plan.getBuilding());
        return inheritance == null
                ? plan
                : Compression.pack(change.after().toBuilder()
                        .setInheritance(
                                inheritance.setFromVersion(change.before().getVersion()))
                        .build());
    }

    private PlanChange change(String building) {
        return requireNonNull(changes.get(building));
    }
}
