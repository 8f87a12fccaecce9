package org.rouse.shard.home;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.shard.participant.Bindings;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Binding;
import org.rouse.tuples.Value;

/** What a round's variables stand for so far. */
final class RoundValues {
    private List<Binding> bound;

    /** The bound values, with those that rehearsals have added. Only further rehearsals build on these. */
    private List<Binding> rehearsed;

    RoundValues(Map<String, Value> given) {
        bound = Bindings.write(given);
        rehearsed = bound;
    }

    List<Binding> bound() {
        return bound;
    }

    List<Binding> toBindWith(Advance.Goal goal) {
        return goal == Advance.Goal.REHEARSE ? rehearsed : bound;
    }

    void stepDone(Advance.Goal goal, List<Binding> found) {
        if (goal != Advance.Goal.REHEARSE) {
            bound = found;
        }
        rehearsed = found;
    }

    /** Takes the values that sensors have vouched for. True if any differs from what was bound. */
    boolean adopt(List<Binding> pinned) {
        Map<String, Value> vouched = new LinkedHashMap<>(Bindings.read(bound));
        if (vouched.entrySet().containsAll(Bindings.read(pinned).entrySet())) {
            return false;
        }
        vouched.putAll(Bindings.read(pinned));
        bound = Bindings.write(vouched);
        return true;
    }
}
