package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Inheritance;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Rule;
import org.rouse.shard.proto.StateImage;

/**
 * What rules have taken in other buildings, for as long as the copies of those bags still show it. A new leader would
 * otherwise see such an event as a match, and then its going as a miss.
 */
public final class TakenAbroad {
    /** Each has only a rule's name and one {@code get}. */
    private final List<Decision> takes = new ArrayList<>();

    public List<Op> by(String rule) {
        return takes.stream()
                .filter(take -> take.getRule().equals(rule))
                .map(take -> take.getOps(0))
                .toList();
    }

    void note(Decision commit, ShardState state) {
        for (Op op : commit.getOpsList()) {
            if (op.getVerb() == Verb.GET && commit.hasRule() && !state.plan.owns(op.getBag()) && isShown(op, state)) {
                takes.add(Decision.newBuilder()
                        .setRule(commit.getRule())
                        .addOps(op)
                        .build());
            }
        }
    }

    /** A renamed rule has taken what it took under its old name. */
    void followPlan(Plan old, Plan next, Inheritance inheritance) {
        Map<String, String> newNames = new HashMap<>();
        for (var rule : inheritance.getRulesList()) {
            Rule from = old.rules().get(rule.getFrom());
            Rule to = next.rules().get(rule.getTo());
            if (from != null && to != null) {
                newNames.put(from.name(), to.name());
            }
        }
        takes.replaceAll(take -> take.toBuilder()
                .setRule(newNames.getOrDefault(take.getRule(), take.getRule()))
                .build());
    }

    void forgetUnshown(ShardState state) {
        takes.removeIf(take -> !isShown(take.getOps(0), state));
    }

    void writeTo(StateImage.Builder image) {
        image.addAllTakenAbroad(takes);
    }

    void readFrom(StateImage image) {
        takes.addAll(image.getTakenAbroadList());
    }

    private static boolean isShown(Op take, ShardState state) {
        var copy = state.shardBags.bag(take.getBag());
        return state.copies.isUnfinished(take.getBag())
                || (copy != null && copy.get(take.getEntry().getId()) != null);
    }
}
