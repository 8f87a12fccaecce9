package org.rouse.shard.control;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Setting;
import org.rouse.rules.WeeklySchedule;
import org.rouse.shard.home.Home;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.ClockFacts;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Keeps the value of a setpoint or schedule in step with its orders and the clock. */
final class SettingBag extends DerivedBag {
    /** Rules that set each other off through a setting are slowed to this, since no cascade is counted through one. */
    private static final long SPACING_US = 1_000_000;

    private final Setting setting;

    SettingBag(LeaderContext context, Home home, String bag, Priority priority, Setting setting) {
        super(context, home, bag, priority, SPACING_US);
        this.setting = setting;
    }

    @Override
    Collection<String> followed() {
        return setting instanceof WeeklySchedule ? List.of(bag, Names.CLOCK) : List.of(bag);
    }

    /** Hours that are over must not open a door, however long its firing has waited. */
    @Override
    void changed(String name) {
        if (name.equals(Names.CLOCK)) {
            goFirst();
        }
        reviewSoon();
    }

    @Override
    List<Tuple> wanted(List<Tuple> shown) {
        Value value = setting.valueAt(
                shown, ClockFacts.shownTime(context.state(), context.loop().wallUs()));
        // Of two orders that differ only in their last field, the newer stays if it is sound.
        Map<List<Value>, Tuple> wanted = new LinkedHashMap<>();
        shown.forEach(tuple -> wanted.merge(
                tuple.fields().subList(0, tuple.size() - 1),
                tuple,
                (older, newer) -> setting.objectionTo(newer) == null ? newer : older));
        if (value != null) {
            wanted.put(List.of(), Tuple.of(value));
        }
        return List.copyOf(wanted.values());
    }
}
