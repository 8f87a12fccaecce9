package org.rouse.shard.control;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Derivation;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.Setting;
import org.rouse.shard.firing.BagFeeds;
import org.rouse.shard.firing.Blockage;
import org.rouse.shard.firing.Firings;
import org.rouse.shard.home.Home;
import org.rouse.shard.leading.ErrorSource;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.tuples.Tuple;

/** A building's {@link Control}s, indexed by the bags that they follow. None has logged state but the tuples of its store bag. */
public final class Controls {
    /** How the record of a rule that only watches begins, where it would have fired. */
    public static final String WOULD_HAVE_COMMITTED = "it would have committed: ";

    static final String WOULD_HAVE_WAITED = "it would have been held up: ";

    private final LeaderContext context;
    private final Home home;
    private final Firings firings;
    private final BagFeeds feeds;
    private final Map<String, List<Control>> following = new HashMap<>();

    private final Map<String, DerivedBag> derived = new HashMap<>();

    /** By all that they were made from, so that one outlasts an apply that leaves it as it was. */
    private Map<List<Object>, Control> controls = new LinkedHashMap<>();

    private final PriorityQueue<ControlLoop> loops = new PriorityQueue<>(Comparator.comparingLong(ControlLoop::dueUs));

    public Controls(LeaderContext context, Home home, Firings firings, BagFeeds feeds) {
        this.context = context;
        this.home = home;
        this.firings = firings;
        this.feeds = feeds;
    }

    /** Finds the aggregates that the last leader left behind their readings, before any rule looks at them. */
    public void inherit() {
        Map<String, Priority> priorities = priorities();
        context.plan().derivations().forEach((bag, derivation) -> {
            if (derivation instanceof Aggregate aggregate) {
                new AggregateBag(
                                context,
                                home,
                                bag,
                                priorities.getOrDefault(bag, Priority.NORMAL),
                                aggregate,
                                new Views())
                        .retire();
            }
        });
    }

    public void followPlan() {
        context.aggregateLags().clear();
        Map<List<Object>, Control> former = controls;
        controls = new LinkedHashMap<>();
        BiConsumer<List<Object>, Supplier<Control>> keep =
                (key, maker) -> controls.put(key, Objects.requireNonNullElseGet(former.remove(key), maker));
        Map<String, String> loopBags = new HashMap<>();
        Map<String, Priority> readers = priorities();
        context.plan().derivations().forEach((bag, derivation) -> {
            Priority priority = readers.getOrDefault(bag, Priority.NORMAL);
            if (derivation instanceof Aggregate aggregate) {
                // A plan may give a name to another device, and tells of no change in its bag. So this counts afresh.
                AggregateBag counted = new AggregateBag(context, home, bag, priority, aggregate, new Views());
                counted.feedLags();
                controls.put(List.of(bag), counted);
            } else if (derivation instanceof Setting setting) {
                keep.accept(
                        List.of(bag, setting, priority),
                        () -> new SettingBag(context, home, firings.cascades(), bag, priority, setting));
            } else {
                loopBags.put(((Derivation.LoopState) derivation).rule(), bag);
            }
        });
        context.plan().rules().forEach((id, rule) -> {
            if (!rule.firesOnMatches() && !context.quarantine().holds(ErrorSource.rule(rule.name(), id))) {
                keep.accept(
                        List.of(id),
                        () -> rule.isLoop()
                                ? new ControlLoop(
                                        context, home, feeds, id, rule, requireNonNull(loopBags.get(rule.name())))
                                : new WatchingRule(context, home, id, rule));
            }
        });
        former.values().forEach(Control::retire);
        following.clear();
        derived.clear();
        loops.clear();
        for (Control control : controls.values()) {
            control.followed().forEach(bag -> following
                    .computeIfAbsent(bag, any -> new ArrayList<>(1))
                    .add(control));
            if (control instanceof ControlLoop loop) {
                loop.followPlan();
                loops.add(loop);
            } else if (control instanceof DerivedBag each) {
                derived.put(each.bag, each);
            }
        }
        reviewAll();
    }

    /** Some rules may have been disabled or enabled. */
    public void reviewAll() {
        controls.values().forEach(Control::reviewSoon);
    }

    /** Also for a device whose health has changed. */
    public void bagChanged(String bag) {
        if (!following.isEmpty()) {
            following.getOrDefault(bag, List.of()).forEach(control -> control.changed(bag));
        }
    }

    private final class Views implements AggregateBag.Listener {
        @Override
        public void moved(String aggregate, List<Tuple> tuples) {
            firings.aggregateMoved(aggregate, tuples);
        }

        @Override
        public void viewChanged(String aggregate) {
            firings.bagChanged(aggregate);
            feeds.bagChanged(aggregate);
            following.getOrDefault(aggregate, List.of()).forEach(Control::reviewSoon);
        }
    }

    /** Of the loops that are due. */
    public List<Blockage> blockages() {
        return controls.values().stream()
                .flatMap(control -> Stream.ofNullable(control instanceof ControlLoop loop ? loop.blockage() : null))
                .toList();
    }

    public void tick() {
        while (!loops.isEmpty() && loops.element().dueUs() <= context.steadyUs()) {
            ControlLoop loop = loops.remove();
            if (loop.rule.lines().stream()
                    .map(line -> derived.get(line.bag()))
                    .anyMatch(bag -> bag != null && bag.isOutdated())) {
                loop.putOff();
            } else {
                loop.beginTurn();
            }
            loops.add(loop);
        }
        if (!loops.isEmpty()) {
            context.ticker().within(loops.element().dueUs() - context.steadyUs());
        }
    }

    /** For each derived bag, that of its most urgent reader. */
    private Map<String, Priority> priorities() {
        Map<String, Priority> priorities = new HashMap<>();
        for (Rule rule : context.plan().derivations().isEmpty()
                ? List.<Rule>of()
                : context.plan().rules().values()) {
            for (Line line : rule.lines()) {
                if (line instanceof Line.Seek seek
                        && context.plan().derivations().containsKey(seek.bag())) {
                    priorities.merge(
                            seek.bag(), rule.priority(), BinaryOperator.minBy(Comparator.<Priority>naturalOrder()));
                }
            }
        }
        return priorities;
    }
}
