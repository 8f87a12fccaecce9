package org.rouse.shard.control;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Priority;
import org.rouse.rules.matching.AggregateTally;
import org.rouse.shard.home.Home;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Lags;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.ResumedSensors;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Follows the readings and the health of an aggregate's devices, one change at a time. After a resumption it has no value until each
 * has been heard again or has failed, since a total of those that happen to have joined is as wrong as one of old readings.
 */
final class AggregateBag extends DerivedBag {
    /** A wide glob would otherwise add a commit to the history for each reading. */
    private static final long SPACING_US = 100_000;

    /** The longest that a {@code safety} rule waits for sensors to join after a restore. Those that have not are left out. */
    private static final long SAFETY_WAITS_US = 15_000_000;

    /** A device tells of all its readings just after it has joined. */
    private static final long READINGS_FOLLOW_WITHIN_US = 15_000_000;

    private final Set<String> awaited = new HashSet<>();

    /** Those whose old readings do not count, though they may no longer be awaited. */
    private final Set<String> outdated = new HashSet<>();

    /** Those that have a reading which does not count. */
    private final Set<String> unseen = new HashSet<>();

    private final boolean followsARestore;
    private final Aggregate aggregate;
    private final AggregateTally tally;
    private final Pattern reading;

    private final Listener listener;

    /** The lags that this leader has last given to the feed. */
    private List<Lags.Due> fed;

    /** The last change of a reading that its latest value was worked out from. */
    private long workedOutUpTo;

    private long workedOutUs = Long.MIN_VALUE;

    /** Hears of what the bag does not show. */
    interface Listener {
        /** Rules may see another value, though the bag has not changed. */
        void viewChanged(String bag);

        /** A reading gives these tuples. The bag never shows them if the next reading comes first. */
        void moved(String bag, List<Tuple> tuples);
    }

    AggregateBag(
            LeaderContext context, Home home, String bag, Priority priority, Aggregate aggregate, Listener listener) {
        super(context, home, bag, priority, isPressing(context, bag, priority) ? 0 : SPACING_US);
        this.aggregate = aggregate;
        this.listener = listener;
        fed = context.state().lags().of(bag).getDuesList();
        tally = new AggregateTally(aggregate);
        reading = new Pattern(List.of(Condition.equalTo(Value.of(aggregate.point())), Condition.ANY));
        // A safety rule would take the lack of a value for the end of its match.
        boolean isPressing = isPressing(context, bag, priority);
        aggregate.devices().stream()
                .filter(device -> ResumedSensors.isAwaited(context.state(), device, aggregate.point()))
                .filter(device -> !isPressing || ResumedSensors.isRestored(context.state(), device))
                .forEach(outdated::add);
        awaited.addAll(outdated);
        followsARestore = awaited.stream().anyMatch(device -> ResumedSensors.isRestored(context.state(), device));
        if (isPressing && !awaited.isEmpty()) {
            giveUpAfter(SAFETY_WAITS_US, aggregate.devices());
        }
        aggregate.devices().forEach(this::count);
        if (!change().isEmpty()) {
            // Nobody knows which readings the bag lacks.
            List<Tuple> due = wanted(tuples(bag));
            aggregate.devices().forEach(device -> context.aggregateLags().note(bag, device, due, Long.MIN_VALUE));
        }
    }

    @Override
    Collection<String> followed() {
        return Stream.concat(Stream.of(bag), aggregate.devices().stream()).toList();
    }

    @Override
    void changed(String name) {
        if (name.equals(bag)) {
            catchUp();
            reviewSoon();
        } else if (count(name)) {
            List<Tuple> due = wanted(tuples(bag));
            context.aggregateLags().note(bag, name, due, context.steadyUs());
            listener.moved(bag, due);
            feedLags();
            reviewSoon();
        }
    }

    @Override
    void workedOut(boolean isShown) {
        workedOutUpTo = context.aggregateLags().lastChange();
        workedOutUs = context.steadyUs();
        if (isShown) {
            if (context.aggregateLags().hides(bag, tuples(bag))) {
                listener.viewChanged(bag);
            }
            catchUp();
        }
    }

    private void catchUp() {
        if (context.aggregateLags().shown(bag, workedOutUpTo, workedOutUs)) {
            context.wakeups().signal(bag);
            feedLags();
        }
    }

    /** Logs the lags for other buildings' rules, ahead of any feed. Those that can make no difference to a rule are left out. */
    void feedLags() {
        if (!context.plan().exported().contains(bag)
                || context.clusterVersion() < 6
                || (fed.isEmpty() && !isBusy() && !context.aggregateLags().hides(bag, tuples(bag)))) {
            return;
        }
        Lags lags = context.aggregateLags().toFeed(bag);
        if (!lags.getDuesList().equals(fed)) {
            fed = lags.getDuesList();
            Lags.Builder dated = lags.toBuilder()
                    .setWithCursor(context.state().shardBags().feed().cursor());
            context.agenda().match(() -> context.log().record(Fact.newBuilder().setLagging(dated)));
        }
    }

    @Override
    List<Tuple> wanted(List<Tuple> shown) {
        List<Tuple> tuples = new ArrayList<>(tally.tuples());
        tuples.removeIf(tuple -> tuple.size() == 1 && !awaited.isEmpty());
        if (Lists.any(tuples, tuple -> tuple.size() == 1) || (awaited.isEmpty() && !lacksOnlyTheUnseen())) {
            return tuples;
        }
        if (shown.contains(Aggregate.AFTER_A_RESTORE) || (followsARestore && !awaited.isEmpty())) {
            tuples.add(Aggregate.AFTER_A_RESTORE);
        } else {
            tuples.add(awaited.isEmpty() ? Aggregate.AFTER_A_FAILURE : Aggregate.AFTER_A_PAUSE);
        }
        return tuples;
    }

    private boolean lacksOnlyTheUnseen() {
        return tally.counted() < aggregate.quorum() && tally.counted() + unseen.size() >= aggregate.quorum();
    }

    /** The plan does not say whether another building's reader is for safety. */
    private static boolean isPressing(LeaderContext context, String bag, Priority priority) {
        return priority == Priority.SAFETY || context.plan().exported().contains(bag);
    }

    private boolean count(String device) {
        if (!outdated.isEmpty() && !ResumedSensors.isOutdated(context.state(), device, aggregate.point())) {
            outdated.remove(device);
        }
        boolean isSettled = (!outdated.contains(device) || !isTrusted(device)) && awaited.remove(device);
        if (awaited.contains(device) && context.state().device(device).loggedSample() > 0) {
            giveUpAfter(READINGS_FOLLOW_WITHIN_US, List.of(device));
        }
        Iterator<Entry> found = context.state().shardBags().find(device, reading);
        boolean counts = found.hasNext() && isTrusted(device) && !outdated.contains(device);
        boolean isNews = (found.hasNext() && !counts) ? unseen.add(device) : unseen.remove(device);
        return tally.update(device, counts ? found.next().tuple().get(1) : null) || isSettled || isNews;
    }

    private void giveUpAfter(long us, List<String> devices) {
        context.agenda().after(us, () -> {
            devices.forEach(awaited::remove);
            reviewSoon();
        });
    }
}
