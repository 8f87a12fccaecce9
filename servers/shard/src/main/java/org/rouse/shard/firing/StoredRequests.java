package org.rouse.shard.firing;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.HeldUp;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.RequestLines;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.QueuedTuples;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;

/** The stored tuples that wait for a rule as events do, each from its own date. A rule that takes an event has none: that is its request. */
final class StoredRequests {
    private final LeaderContext context;
    private final Rule rule;
    private final Predicate<String> mayBeADevice;
    private final @Nullable RequestLines lines;

    StoredRequests(LeaderContext context, Rule rule, Predicate<String> mayBeADevice) {
        this.context = context;
        this.rule = rule;
        this.mayBeADevice = mayBeADevice;
        lines = rule.priority() != Priority.SAFETY && Lists.any(rule.when(), line -> line.is(Line.Verb.GET))
                ? new RequestLines(rule)
                : null;
    }

    List<Line.Seek> lines() {
        return lines == null || Lists.any(rule.when(), this::takesOwnEvents) ? List.of() : lines.given(mayBeADevice);
    }

    boolean areIn(String bag) {
        return Lists.any(lines(), line -> line.bag().equals(bag));
    }

    boolean include(String bag, Entry entry) {
        return !DeviceTupleIds.isSampled(entry.id())
                && Lists.any(
                        lines(),
                        line -> line.bag().equals(bag)
                                && HeldMatches.patternOf(line).fits(entry.tuple()));
    }

    boolean fill(HeldUp.Queue queue) {
        return !QueuedTuples.isOfEvents(queue)
                && Lists.any(
                        lines(),
                        line -> line.bag().equals(queue.getBag())
                                && Protos.data(HeldMatches.patternOf(line)).equals(queue.getPatternList()));
    }

    List<Effect.Take> takenBy(Matcher.@Nullable Solution match) {
        return match == null || lines().isEmpty()
                ? List.of()
                : match.effects().stream()
                        .filter(effect -> effect instanceof Effect.Take take && include(take.bag(), take.entry()))
                        .map(Effect.Take.class::cast)
                        .toList();
    }

    /** Another building's events are known only once one has come. */
    private boolean takesOwnEvents(Line line) {
        if (!(line instanceof Line.Seek get) || !get.is(Line.Verb.GET)) {
            return false;
        }
        DeviceSpec device = context.plan().devices().get(get.bag());
        return device != null
                && Lists.any(
                        device.getPointsList(),
                        point -> point.getRole() == PointSpec.Role.EVENT
                                && get.fields().get(0).condition().accepts(Value.of(point.getName())));
    }
}
