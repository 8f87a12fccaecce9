package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.rouse.rules.WeeklySchedule;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/** The marks that rank the exceptions which a plan adds to its schedules after those that people have set before. */
final class ScheduleMarks {
    private static final int CLUSTER_VERSION = 5;

    private ScheduleMarks() {}

    static void put(ShardState state, Plan old, Plan plan) {
        plan.derivations().forEach((bag, derivation) -> {
            if (state.factVersion >= CLUSTER_VERSION
                    && derivation instanceof WeeklySchedule schedule
                    && old.derivations().get(bag) instanceof WeeklySchedule earlier) {
                List<Tuple> marks = schedule.marksAfter(
                        earlier,
                        state.shardBags.entries(bag).stream().map(Entry::tuple).toList());
                long id = Installation.firstId(plan, 0);
                for (Tuple mark : marks) {
                    // A restore may have brought the ids of another cluster's plans.
                    while (requireNonNull(state.shardBags.bag(bag)).get(id) != null) {
                        id--;
                    }
                    state.shardBags.add(bag, new Entry(id, mark));
                }
            }
        });
    }
}
