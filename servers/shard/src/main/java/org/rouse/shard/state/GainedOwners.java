package org.rouse.shard.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.rules.Owners;
import org.rouse.rules.RuleText;

/**
 * Release 0.1.0 wrote a rule's holds and releases without owners. The same rule has them now, and so another text. It keeps its
 * match all the same: if it fired again, its {@code release} would end a hold that somebody has made since.
 */
public final class GainedOwners {
    private GainedOwners() {}

    /** As {@link #idsByFormer(BuildingPlan)}, if some rule of the new plan is one of the old with its owners written out. */
    static Map<Long, Long> idsByFormer(BuildingPlan old, BuildingPlan plan) {
        List<String> ownerless =
                old.getRulesList().stream().filter(GainedOwners::lacksAnOwner).toList();
        Map<Long, Long> ids = ownerless.isEmpty() ? Map.of() : idsByFormer(plan);
        return ownerless.stream().map(Hashes::of).anyMatch(ids::containsKey) ? ids : Map.of();
    }

    /** The ids of the plan's rules that have owners, by the ids that they had without. */
    static Map<Long, Long> idsByFormer(BuildingPlan plan) {
        Map<Long, Long> ids = new HashMap<>();
        for (String text : plan.getRulesList()) {
            if (text.contains(" as ")) {
                String former = RuleText.print(Owners.removedFrom(RuleText.parseRule(text)));
                if (!former.equals(text)) {
                    ids.put(Hashes.of(former), Hashes.of(text));
                }
            }
        }
        return ids;
    }

    /** It errs towards yes, and only saves parsing. */
    private static boolean lacksAnOwner(String text) {
        return text.lines()
                .anyMatch(line -> (line.startsWith("  hold ") || line.startsWith("  release "))
                        && !line.substring(line.lastIndexOf(')')).contains(" as "));
    }
}
