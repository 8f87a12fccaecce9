package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.Overlay;
import org.rouse.site.Point;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;

/**
 * The tuples that were queued for a rule when a {@code safety} command superseded it. They stay in their bags and are owed no firing:
 * events for good, and other tuples until the match ends.
 */
final class SupersededTuples {
    /** What one {@code get} line could take. */
    private record Queued(String bag, Pattern pattern, Set<Entry> entries, boolean ofEvents) {}

    private final History history;
    private final Rule rule;
    private final World world;
    private List<Queued> queues = List.of();
    private boolean matchEnded;

    SupersededTuples(History history, Rule rule, World world) {
        this.history = history;
        this.rule = rule;
        this.world = world;
    }

    void supersedeAllQueued() {
        List<Queued> all = new ArrayList<>();
        for (Line line : rule.when()) {
            if (line instanceof Line.Seek get && get.verb() == Line.Verb.GET) {
                all.add(queuedFor(get));
            }
        }
        // A token beside events serves the next event.
        List<Queued> events = all.stream().filter(Queued::ofEvents).toList();
        queues = events.isEmpty() ? all : events;
        matchEnded = false;
    }

    void matchEnded() {
        matchEnded = true;
    }

    /** The shard may never have heard that the match ended. */
    void doubtItsEnd() {
        matchEnded = false;
    }

    /** The bags without what the rule passes over. Without events, a newer tuple for any one line makes a new match. */
    Bags remaining() {
        List<Queued> standing = queues.stream().filter(this::stands).toList();
        if (standing.isEmpty()) {
            return world;
        }
        return standing.stream()
                .filter(queue -> !queue.ofEvents())
                .map(queue -> without(List.of(queue)))
                .filter(bags -> Matcher.solve(rule.when(), Map.of(), bags) instanceof Matcher.Solution)
                .findFirst()
                .orElseGet(() -> without(standing));
    }

    private Queued queuedFor(Line.Seek get) {
        Pattern pattern = Binding.pattern(get, Map.of());
        Set<Entry> entries = new HashSet<>();
        world.find(get.bag(), pattern).forEachRemaining(entries::add);
        DeviceHistory device = history.device(get.bag());
        boolean ofEvents =
                device != null && entries.stream().anyMatch(entry -> device.role(entry.tuple()) == Point.Role.EVENT);
        return new Queued(get.bag(), pattern, entries, ofEvents);
    }

    private boolean stands(Queued queue) {
        return (queue.ofEvents() || !matchEnded)
                && Overlay.only(world.find(queue.bag(), queue.pattern()), queue.entries()::contains)
                        .hasNext();
    }

    private Bags without(List<Queued> hidden) {
        return new Bags() {
            @Override
            public Iterator<Entry> find(String bag, Pattern pattern) {
                return Overlay.only(world.find(bag, pattern), entry -> hidden.stream()
                        .noneMatch(queue ->
                                queue.bag().equals(bag) && queue.entries().contains(entry)));
            }

            @Override
            public Effect.Put put(String bag, Tuple tuple, List<Effect> earlier) {
                return world.put(bag, tuple, earlier);
            }
        };
    }
}
