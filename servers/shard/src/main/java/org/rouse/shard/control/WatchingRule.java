package org.rouse.shard.control;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.Overlay;
import org.rouse.rules.matching.UsedValues;
import org.rouse.shard.firing.HeldOutputs;
import org.rouse.shard.firing.HoldLapses;
import org.rouse.shard.home.Home;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Disabled;
import org.rouse.shard.state.CompiledLines;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Value;

/** Follows the matches of a rule with {@code watch only}, and records what each would have done. It locks nothing and wakes nobody. */
final class WatchingRule extends LoggedRule {
    /** With so many tuples left where it would have taken them, it waits for another rule to take some. */
    private static final int MOST_LEFT_LYING = 256;

    private final List<Effect> leftLying = new ArrayList<>();
    private final UsedValues used;
    private final HoldLapses lapses;
    private Loop.Timer timer = () -> {};
    private @Nullable Long matchSinceUs;
    private @Nullable Map<String, Value> recordedWith;
    private @Nullable String recordedWait;
    private long restsUntilUs = Long.MIN_VALUE;

    WatchingRule(LeaderContext context, Home home, long id, Rule rule) {
        super(context, home, id, rule);
        used = new UsedValues(rule);
        lapses = new HoldLapses(context, new CompiledLines(rule.when()), any -> reviewSoon());
    }

    /** A firing that waits for a tuple would go on when that comes. */
    @Override
    Collection<String> followed() {
        return bagsOf(rule.lines());
    }

    @Override
    void retire() {
        super.retire();
        timer.cancel();
    }

    @Override
    void review() {
        timer.cancel();
        lapses.watch();
        leftLying.removeIf(take -> !isInItsBag((Effect.Take) take));
        if (!(Matcher.solve(rule.when(), Map.of(), after(leftLying)) instanceof Matcher.Solution match)) {
            endMatch();
            leftLying.addAll(rule.discardsEarlyEvents() ? waitingEvents() : List.of());
            return;
        }
        long nowUs = context.steadyUs();
        matchSinceUs = matchSinceUs != null ? matchSinceUs : Long.valueOf(nowUs);
        Map<String, Value> values = match.bindings();
        Disabled disabled = context.state().notes().disabled(rule.name(), nowUs);
        if (disabled != null) {
            timer = context.agenda().after(disabled.getUntilSteadyUs() - nowUs, this::reviewSoon);
        }
        if ((recordedWith != null
                        && used.areSame(recordedWith, values, context.plan().letInputs(rule)))
                || !mayAct()
                || leftLying.size() >= MOST_LEFT_LYING) {
            return;
        }
        long dueUs = Math.max(matchSinceUs + rule.dwell().toNanos() / 1000, restsUntilUs);
        if (dueUs > nowUs) {
            timer = context.agenda().after(dueUs - nowUs, this::reviewSoon);
        } else if (wouldCommit(match)) {
            recordedWith = values;
            restsUntilUs = nowUs + rule.rest().toNanos() / 1000;
            if (leftLying.addAll(match.effects().stream()
                    .filter(Effect.Take.class::isInstance)
                    .toList())) {
                endMatch();
                reviewSoon();
            }
        }
    }

    private boolean wouldCommit(Matcher.Solution match) {
        Bags bags = after(
                Stream.concat(leftLying.stream(), match.effects().stream()).toList());
        for (List<Line> course : rule.courses()) {
            if (Matcher.solve(course, match.bindings(), bags) instanceof Matcher.Solution solution) {
                recordWatched(Controls.WOULD_HAVE_COMMITTED + deeds(course, solution.bindings()));
                return true;
            }
        }
        String wait = obstacle(rule.actions(), Matcher.solve(rule.actions(), match.bindings(), bags));
        if (!wait.equals(recordedWait)) {
            recordedWait = wait;
            recordWatched(Controls.WOULD_HAVE_WAITED + wait);
        }
        return false;
    }

    private List<Effect> waitingEvents() {
        List<Effect> events = new ArrayList<>(0);
        for (Line line : rule.when()) {
            if (line.is(Line.Verb.GET)
                    && Matcher.solve(List.of(line), Map.of(), after(leftLying)) instanceof Matcher.Solution found
                    && found.effects().get(0) instanceof Effect.Take take
                    && DeviceTupleIds.isSampled(take.entry().id())) {
                events.add(take);
            }
        }
        return events;
    }

    private void endMatch() {
        matchSinceUs = null;
        recordedWith = null;
        recordedWait = null;
    }

    private Bags after(List<Effect> effects) {
        return new HeldOutputs(
                context, (bag, pattern) -> Overlay.find(logged().find(bag, pattern), bag, pattern, effects));
    }

    private boolean isInItsBag(Effect.Take take) {
        IndexedBag bag = context.state().shardBags().bag(take.bag());
        return bag != null && bag.get(take.entry().id()) != null;
    }
}
