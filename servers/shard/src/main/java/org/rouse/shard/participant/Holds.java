package org.rouse.shard.participant;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Prepared;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;

/** The holds on each bag, oldest first, and the bags as they will be if all of those commit. */
final class Holds implements Bags {
    private final Tenure tenure;
    private final Map<String, List<Hold>> byBag = new HashMap<>();
    /** Numbers are given out at binding, before the log has them. An entry goes once the log has caught up. */
    private final Map<String, Long> nextNumbers = new HashMap<>();

    Holds(Tenure tenure) {
        this.tenure = tenure;
    }

    List<Hold> on(String bag) {
        return byBag.getOrDefault(bag, List.of());
    }

    @Nullable
    Hold numbered(String device, long number) {
        for (Hold hold : on(device)) {
            if (hold.number == number) {
                return hold;
            }
        }
        return null;
    }

    void add(Branch branch, Effect effect) {
        add(branch, effect, tenure.plan().devices().containsKey(effect.bag()) ? nextNumber(effect.bag()) : 0);
    }

    /** The number is used only if the branch has no hold in that bag yet. */
    private void add(Branch branch, Effect effect, long number) {
        String bag = effect.bag();
        Hold hold = branch.holds.get(bag);
        if (hold == null) {
            hold = new Hold(branch, bag, tenure.plan().devices().get(bag), number);
            hold.boundWallUs = tenure.loop().wallUs();
            branch.holds.put(bag, hold);
            byBag.computeIfAbsent(bag, any -> new ArrayList<>(2)).add(hold);
            if (number > 0) {
                nextNumbers.merge(bag, number + 1, Math::max);
            }
        }
        hold.add(effect);
    }

    /** The branch that an earlier leader prepared, with all that it holds. */
    Branch inherit(Prepared prepared) {
        Branch branch = new Branch(
                prepared.getTxn(),
                prepared.getRound(),
                prepared.getToken(),
                prepared.getRankUs(),
                prepared.getUrgency());
        for (Op op : prepared.getOpsList()) {
            Effect effect = Ops.effect(op, tenure.plan());
            DeviceSpec device = tenure.plan().devices().get(op.getBag());
            if (device == null || DeviceLines.point(device, effect) >= 0) {
                add(branch, effect, op.getNumber());
            }
        }
        for (Hold hold : branch.holds.values()) {
            hold.sealed = true;
            hold.asked = 0;
            hold.answered = 0;
        }
        branch.prepared = true;
        return branch;
    }

    void remove(Hold hold) {
        List<Hold> holds = requireNonNull(byBag.get(hold.bag));
        holds.remove(hold);
        if (holds.isEmpty()) {
            byBag.remove(hold.bag);
            if (hold.device != null && hold.sealed) {
                nextNumbers.remove(hold.bag, hold.number + 1);
            }
        }
    }

    /** The lowest of the device's numbers that is not over. It is true of the log once what is proposed commits. */
    long floor(String device) {
        DeviceState state = tenure.state().device(device);
        long floor =
                state.pending().isEmpty() ? state.nextNumber() : state.pending().firstKey();
        for (Hold hold : on(device)) {
            floor = Math.min(floor, hold.number);
        }
        return floor;
    }

    @Override
    public Iterator<Entry> find(String bag, Pattern pattern) {
        Iterator<Entry> found = tenure.state().shelves().find(bag, pattern);
        List<Hold> holds = byBag.get(bag);
        if (holds == null) {
            return found;
        }
        List<Effect> effects = new ArrayList<>();
        holds.forEach(hold -> effects.addAll(hold.effects));
        return Overlay.find(found, bag, pattern, effects);
    }

    @Override
    public Effect.Put put(String bag, Tuple tuple, List<Effect> earlier) {
        if (!tenure.plan().devices().containsKey(bag)) {
            return new Effect.Put(bag, new Entry(tenure.uniqueId(), tuple), false);
        }
        // Only the branch that is binding can have an unsealed hold here.
        Hold own = null;
        for (Hold hold : on(bag)) {
            own = hold.sealed ? own : hold;
        }
        int index = own == null ? 0 : own.effects.size();
        for (Effect effect : earlier) {
            index += effect.bag().equals(bag) ? 1 : 0;
        }
        long id = DeviceTupleIds.put(own == null ? nextNumber(bag) : own.number, index);
        return new Effect.Put(bag, new Entry(id, tuple), tenure.plan().role(bag, tuple) == PointSpec.Role.ACTUATOR);
    }

    long nextNumber(String device) {
        return Math.max(
                nextNumbers.getOrDefault(device, 0L),
                tenure.state().device(device).nextNumber());
    }
}
