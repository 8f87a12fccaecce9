package org.rouse.shard.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Inheritance;
import org.rouse.rules.Derivation;
import org.rouse.tuples.Entry;

/** Moves what a shard knows of the rules and derived bags that a new plan calls by other names. The catalog has said which they are. */
public final class Inheritances {
    private Inheritances() {}

    /** Empty unless the plan's is meant for a shard that comes from this version. */
    public static Inheritance of(BuildingPlan plan, long fromVersion) {
        return plan.getInheritance().getFromVersion() == fromVersion
                ? plan.getInheritance()
                : Inheritance.getDefaultInstance();
    }

    /** The rules that give or take a match. One that only gives starts afresh, since its text now means other hardware. */
    public static Set<Long> rulesIn(Inheritance inheritance) {
        return inheritance.getRulesList().stream()
                .flatMap(rule -> Stream.of(rule.getFrom(), rule.getTo()))
                .collect(Collectors.toSet());
    }

    /** Interlocks exempt, and other rules reset, a {@code safety} rule's work under the name that the rule has now. */
    static void renameSafetyRules(ShardState state, Inheritance inheritance) {
        Map<String, String> newNames = new HashMap<>();
        inheritance.getSafetyRulesList().forEach(rule -> newNames.put(rule.getFrom(), rule.getTo()));
        UnaryOperator<String> newName = rule -> newNames.getOrDefault(rule, rule);
        state.staged.renameSafetyRules(newName);
        state.devices.values().forEach(device -> device.changeOutputs(output -> output.withRulesRenamed(newName)));
    }

    /** The tuples that each heir among the bags is to start with. Call it while the bags are still those of the old plan. */
    static Map<String, List<Entry>> tuples(ShardState state, Inheritance inheritance, Plan next) {
        Map<String, List<Entry>> tuples = new HashMap<>();
        for (Inheritance.OfBag bag : inheritance.getBagsList()) {
            List<Entry> entries = List.copyOf(state.shardBags.entries(bag.getFrom()));
            // A queue's ids tell which of its tuples are older than a safety command.
            tuples.put(
                    bag.getTo(),
                    state.plan.derivations().containsKey(bag.getFrom())
                            ? Installation.firstEntries(
                                    next, entries.stream().map(Entry::tuple).toList())
                            : entries);
        }
        // A loop that gives its name to another keeps its integral. An aggregate that stays is counted again anyway.
        inheritance.getBagsList().stream()
                .map(Inheritance.OfBag::getFrom)
                .filter(bag -> state.plan.derivations().get(bag) instanceof Derivation.LoopState)
                .forEach(bag -> tuples.putIfAbsent(bag, List.of()));
        return tuples;
    }
}
