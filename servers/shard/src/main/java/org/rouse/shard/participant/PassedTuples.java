package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Value;

/**
 * Finds the undecided takes in store bags without which a branch might have chosen other tuples. What it chose is the oldest only
 * if those commit, so it rests on them.
 */
final class PassedTuples {
    private static final int FURTHEST_LOOK_FOR_LIKE_TUPLES = 256;

    private final LeaderContext context;
    private final BagClaims claims;

    PassedTuples(LeaderContext context, BagClaims claims) {
        this.context = context;
        this.claims = claims;
    }

    /** {@code effects} has one for each of the branch's unbound lines but an {@code if}. */
    Set<BagClaim> holders(Branch branch, List<Effect> effects) {
        Set<BagClaim> holders = new LinkedHashSet<>();
        if (!Lists.any(
                branch.unbound.lines(),
                line -> line instanceof Line.Seek seek && !claims.on(seek.bag()).isEmpty())) {
            return holders;
        }
        Set<String> chosen = new HashSet<>();
        Iterator<Effect> each = effects.iterator();
        for (Line line : branch.unbound.lines()) {
            Effect effect = line instanceof Line.If ? null : each.next();
            if (effect != null && line instanceof Line.Seek seek && !(effect instanceof Effect.Absent)) {
                if (!claims.on(seek.bag()).isEmpty() && context.plan().stores().contains(seek.bag())) {
                    addUncovered(passedBy(branch, seek, Ops.entry(effect), chosen), holders);
                }
                chosen.addAll(seek.variables());
            }
        }
        return holders;
    }

    /** The claims whose tuples the line has passed over, in their order. {@code chosen} has the variables of the lines above. */
    private List<BagClaim> passedBy(Branch branch, Line.Seek seek, Entry found, Set<String> chosen) {
        Map<String, Value> given = Bindings.read(branch.request.getBindingsList());
        Pattern pattern = new Pattern(seek.fields().stream()
                .map(field -> {
                    Value value = field.variable() == null ? null : given.get(field.variable());
                    return value == null ? field.condition() : Condition.equalTo(value);
                })
                .toList());
        Map<Long, BagClaim> held = new LinkedHashMap<>();
        List<Effect> puts = new ArrayList<>();
        for (BagClaim claim : claims.on(seek.bag())) {
            for (Effect effect : claim.effects) {
                if (effect instanceof Effect.Put) {
                    puts.add(effect);
                } else if (effect instanceof Effect.Take take
                        && claim.branch != branch
                        && pattern.fits(take.entry().tuple())) {
                    held.put(take.entry().id(), claim);
                }
            }
        }
        // In a join even a newer tuple may have been what an older choice of a line above needed.
        boolean joins = seek.variables().stream().anyMatch(name -> chosen.contains(name) && !given.containsKey(name));
        if (!joins && !held.isEmpty()) {
            Set<Long> older = new HashSet<>();
            Iterator<Entry> fitting = find(seek.bag(), pattern, puts);
            while (fitting.hasNext() && older.size() < held.size()) {
                long id = fitting.next().id();
                if (id == found.id()) {
                    break;
                } else if (held.containsKey(id)) {
                    older.add(id);
                }
            }
            held.keySet().retainAll(older);
            if (!held.isEmpty() && areAllAlike(seek.bag(), older, found, puts)) {
                return List.of();
            }
        }
        return List.copyOf(held.values());
    }

    /**
     * Whether all tuples are equal, from the first that is held up to the one found. Then it makes no difference which of
     * them a line takes.
     */
    private boolean areAllAlike(String bag, Set<Long> held, Entry found, List<Effect> puts) {
        Iterator<Entry> all =
                find(bag, new Pattern(Collections.nCopies(found.tuple().size(), Condition.ANY)), puts);
        boolean begun = false;
        for (int looked = 0; looked < FURTHEST_LOOK_FOR_LIKE_TUPLES && all.hasNext(); looked++) {
            Entry entry = all.next();
            begun |= held.contains(entry.id());
            if (entry.id() == found.id() || (begun && !entry.tuple().equals(found.tuple()))) {
                return entry.id() == found.id();
            }
        }
        return false;
    }

    private Iterator<Entry> find(String bag, Pattern pattern, List<Effect> puts) {
        return Overlay.find(context.state().shardBags().find(bag, pattern), bag, pattern, puts);
    }

    /** Leaves out those that a later one rests on, so that a crowd on one queue forms a chain and not a web. */
    private static void addUncovered(List<BagClaim> passed, Set<BagClaim> holders) {
        Set<Branch> covered = new HashSet<>();
        for (int index = passed.size() - 1; index >= 0; index--) {
            BagClaim claim = passed.get(index);
            if (!covered.contains(claim.branch)) {
                holders.add(claim);
            }
            covered.addAll(claim.branch.restsOn);
        }
    }
}
