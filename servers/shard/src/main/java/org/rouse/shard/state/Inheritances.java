package org.rouse.shard.state;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.HeldUp;
import org.rouse.messages.proto.Inheritance;
import org.rouse.messages.proto.RuleProgress;
import org.rouse.rules.Derivation;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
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

    static void moveRules(ShardState state, Inheritance inheritance, Plan next) {
        move(state.marks, inheritance, (mark, heir) -> mark.toBuilder()
                .setRule(heir.getTo())
                .build());
        move(state.moments, inheritance, (moment, heir) -> moment.toBuilder()
                .setRule(heir.getTo())
                .build());
        move(state.cascades, inheritance, (cascade, heir) -> cascade.toBuilder()
                .setRule(heir.getTo())
                .build());
        move(state.rests, inheritance, (sinceUs, heir) -> sinceUs);
        move(state.heldUp, inheritance, (held, heir) -> {
            List<String> bags = taken(state.plan, heir.getFrom());
            List<String> newBags = taken(next, heir.getTo());
            HeldUp.Builder moved = held.toBuilder().setRule(heir.getTo());
            Stream.concat(moved.getWaitingBuilderList().stream(), moved.getSupersededBuilderList().stream())
                    .filter(queue -> bags.contains(queue.getBag()) && newBags.size() == bags.size())
                    .forEach(queue -> queue.setBag(newBags.get(bags.indexOf(queue.getBag()))));
            moved.getEventDatesBuilderList().stream()
                    .filter(event -> bags.contains(event.getBag()) && newBags.size() == bags.size())
                    .forEach(event -> event.setBag(newBags.get(bags.indexOf(event.getBag()))));
            return moved.build();
        });
        if (inheritance.getRulesCount() > 0) {
            Set<Long> untouched = new HashSet<>(next.rules().keySet());
            untouched.removeAll(rulesIn(inheritance));
            state.pasts.keepOnly(untouched);
        }
        followArrivals(state, inheritance, next);
        renameSafetyRules(state, inheritance);
        // The leader dates them in the same entry.
        inheritance.getArrivalsList().stream()
                .filter(RuleProgress::hasRestedForUs)
                .forEach(arrival -> state.rests.put(arrival.getRule(), ShardState.UNDATED));
    }

    /** A rule that takes a tuple cannot repeat a firing. */
    private static void followArrivals(ShardState state, Inheritance inheritance, Plan next) {
        List<Long> renamed = inheritance.getRulesList().stream()
                .filter(heir -> state.arrivedRules.contains(heir.getFrom()))
                .map(Inheritance.OfRule::getTo)
                .toList();
        state.arrivedRules.removeAll(rulesIn(inheritance));
        state.arrivedRules.addAll(renamed);
        for (RuleProgress arrival : state.factVersion >= 6 ? inheritance.getArrivalsList() : List.<RuleProgress>of()) {
            Rule rule = next.rules().get(arrival.getRule());
            if (rule != null
                    && rule.priority() == Priority.SAFETY
                    && rule.firesOnMatches()
                    && !Lists.any(rule.when(), line -> line.is(Line.Verb.GET))) {
                state.arrivedRules.add(arrival.getRule());
            }
        }
    }

    /** Interlocks exempt, and other rules reset, a {@code safety} rule's work under the name that the rule has now. */
    private static void renameSafetyRules(ShardState state, Inheritance inheritance) {
        Map<String, String> newNames = new HashMap<>();
        inheritance.getSafetyRulesList().forEach(rule -> newNames.put(rule.getFrom(), rule.getTo()));
        UnaryOperator<String> newName = rule -> newNames.getOrDefault(rule, rule);
        state.staged.renameSafetyRules(newName);
        for (DeviceState device : state.devices.values()) {
            device.safetyCommands = device.safetyCommands.stream()
                    .map(latch -> latch.toBuilder()
                            .setRule(newName.apply(latch.getRule()))
                            .build())
                    .toList();
        }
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

    private static <T> void move(
            Map<Long, T> byRule, Inheritance inheritance, BiFunction<T, Inheritance.OfRule, T> renamed) {
        Map<Long, T> moved = new LinkedHashMap<>();
        for (Inheritance.OfRule heir : inheritance.getRulesList()) {
            T known = byRule.get(heir.getFrom());
            if (known != null) {
                moved.put(heir.getTo(), renamed.apply(known, heir));
            }
        }
        byRule.keySet().removeAll(rulesIn(inheritance));
        byRule.putAll(moved);
    }

    private static List<String> taken(Plan plan, long rule) {
        return Stream.ofNullable(plan.rules().get(rule))
                .flatMap(found -> found.when().stream())
                .filter(line -> line.is(Line.Verb.GET))
                .map(line -> ((Line.Seek) line).bag())
                .toList();
    }
}
