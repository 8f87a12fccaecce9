package org.rouse.coordinator.plans;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.shard.state.Derivations;
import org.rouse.shard.state.InterlockIndex;
import org.rouse.site.Site;
import org.rouse.site.StoreBag;

/** The site as its shards run it. An earlier release may have compiled their plans, and read the same files differently. */
public final class RunningSite {
    private RunningSite() {}

    /** {@code read} is what this release makes of the files in force. */
    public static Site of(Site read, List<StoredPlan> stored) {
        List<BuildingPlan> plans = stored.stream().map(Compression::plan).toList();
        Map<String, Rule> rules = new HashMap<>();
        read.rules().forEach(rule -> rules.put(RuleText.print(rule), rule));
        Map<StoreBagSpec, StoreBag> bags = new HashMap<>();
        read.bags().forEach(bag -> bags.put(PlanCompiler.spec(bag), bag));
        return read.withRules(
                plans.stream()
                        .flatMap(plan -> plan.getBagsList().stream())
                        .map(bag -> bags.computeIfAbsent(bag, RunningSite::read))
                        .toList(),
                plans.stream()
                        .flatMap(plan -> plan.getRulesList().stream())
                        .map(text -> rules.computeIfAbsent(text, RuleText::parseRule))
                        .toList(),
                plans.stream()
                        .flatMap(plan -> InterlockIndex.read(plan).stream())
                        .toList());
    }

    private static StoreBag read(StoreBagSpec bag) {
        return new StoreBag(
                bag.getName(),
                bag.getHoldsList().stream().map(Protos::tuple).toList(),
                bag.hasDerivation() ? Derivations.read(bag.getDerivation()) : null);
    }
}
