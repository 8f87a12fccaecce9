package org.rouse.shard.control;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Setting;
import org.rouse.rules.WeeklySchedule;
import org.rouse.shard.firing.Cascades;
import org.rouse.shard.home.Home;
import org.rouse.shard.home.HomeTransaction;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.ClockFacts;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Keeps the value of a setpoint or schedule in step with its orders and the clock. Its readers wait meanwhile, so it never pauses. */
final class SettingBag extends DerivedBag {
    private final Setting setting;
    private final Cascades cascades;

    /** The cascade of the firing whose order the value has yet to follow. */
    private @Nullable Integer cascade;

    SettingBag(LeaderContext context, Home home, Cascades cascades, String bag, Priority priority, Setting setting) {
        super(context, home, bag, priority, 0);
        this.setting = setting;
        this.cascades = cascades;
    }

    @Override
    Collection<String> followed() {
        return setting instanceof WeeklySchedule ? List.of(bag, Names.CLOCK) : List.of(bag);
    }

    /** Hours that are over must not open a door, however long its firing has waited. */
    @Override
    void changed(String name) {
        goFirst();
        reviewSoon();
    }

    @Override
    void review() {
        Integer ordered = cascades.takeOf(bag);
        cascade = ordered == null && isBusy() ? cascade : ordered;
        goFirst();
        super.review();
    }

    @Override
    public void ended(HomeTransaction transaction, @Nullable Decision decision) {
        if (cascade != null && decision != null && decision.getOutcome() == Outcome.COMMITTED) {
            cascades.committed(decision, cascade);
        }
        super.ended(transaction, decision);
    }

    @Override
    List<Tuple> wanted(List<Tuple> shown) {
        List<Tuple> needed = setting.tidied(shown);
        Value value = setting.valueAt(
                needed, ClockFacts.shownTime(context.state(), context.loop().wallUs()));
        // Of two orders that differ only in their last field, the newer stays if it counts.
        Map<List<Value>, Tuple> wanted = new LinkedHashMap<>();
        needed.forEach(tuple -> wanted.merge(
                tuple.fields().subList(0, tuple.size() - 1),
                tuple,
                (older, newer) -> setting.heeds(newer) ? newer : older));
        if (value != null) {
            wanted.put(List.of(), Tuple.of(value));
        }
        return List.copyOf(wanted.values());
    }
}
