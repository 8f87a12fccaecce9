package org.rouse.shard.control;

import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Priority;
import org.rouse.rules.matching.AggregateTally;
import org.rouse.shard.home.Home;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Follows the readings and the health of an aggregate's devices, one change at a time. */
final class AggregateBag extends DerivedBag {
    /** A wide glob would otherwise add a commit to the history for each reading. */
    private static final long SPACING_US = 100_000;

    private final Aggregate aggregate;
    private final AggregateTally tally;
    private final Pattern reading;

    AggregateBag(LeaderContext context, Home home, String bag, Priority priority, Aggregate aggregate) {
        super(context, home, bag, priority, priority == Priority.SAFETY ? 0 : SPACING_US);
        this.aggregate = aggregate;
        tally = new AggregateTally(aggregate);
        reading = new Pattern(List.of(Condition.equalTo(Value.of(aggregate.point())), Condition.ANY));
        aggregate.devices().forEach(this::count);
    }

    @Override
    Collection<String> followed() {
        return Stream.concat(Stream.of(bag), aggregate.devices().stream()).toList();
    }

    @Override
    void changed(String name) {
        if (name.equals(bag) || count(name)) {
            reviewSoon();
        }
    }

    @Override
    List<Tuple> wanted(List<Tuple> shown) {
        return tally.tuples();
    }

    private boolean count(String device) {
        Iterator<Entry> found = context.state().shardBags().find(device, reading);
        return tally.update(
                device,
                found.hasNext() && isTrusted(device) ? found.next().tuple().get(1) : null);
    }
}
