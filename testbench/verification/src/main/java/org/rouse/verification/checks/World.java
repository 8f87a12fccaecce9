package org.rouse.verification.checks;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.IntStream;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Overlay;
import org.rouse.site.Point;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Life;
import org.rouse.verification.history.Times;

/** The bags that rules name, as commits and devices' own lines leave them while a history is played forward. */
final class World implements Bags {
    private static final int SLOT_TUPLES = 64;

    /**
     * What one step did to one bag.
     *
     * @param seenWhole false if the shard may have seen the next change first, and so no gap between the two
     */
    record Change(String bag, List<Tuple> removed, List<Tuple> added, boolean seenWhole) {}

    private record Expiry(long atUs, String device, long id) {}

    private final History history;
    private final Map<String, ReplayedBag> shardBags = new HashMap<>();
    private final PriorityQueue<Expiry> expiries = new PriorityQueue<>(comparingLong(Expiry::atUs));
    private List<Tuple> clock;

    World(History history) {
        this.history = history;
        this.clock = ExpectedClock.at(history.scenario(), 0);
        for (Rule rule : history.scenario().site().rules()) {
            for (Line line : rule.lines()) {
                BagHistory bag = line.bag() == null ? null : history.bag(line.bag());
                if (bag != null && !isOnlyCommanded(bag, line)) {
                    shardBags.computeIfAbsent(bag.name(), name -> new ReplayedBag(bag));
                }
            }
        }
    }

    @Override
    public Iterator<Entry> find(String bag, Pattern pattern) {
        ReplayedBag replayedBag = shardBags.get(bag);
        if (replayedBag != null) {
            return replayedBag.find(pattern);
        }
        return IntStream.range(0, clock.size())
                .mapToObj(index -> new Entry(index, clock.get(index)))
                .filter(entry -> pattern.fits(entry.tuple()))
                .iterator();
    }

    @Override
    public Effect.Put put(String bag, Tuple tuple, List<Effect> earlier) {
        DeviceHistory device = history.device(bag);
        boolean replaces = device != null && device.role(tuple) == Point.Role.ACTUATOR;
        return new Effect.Put(bag, new Entry(Long.MIN_VALUE + earlier.size(), tuple), replaces);
    }

    Bags without(Set<Effect.Take> hidden) {
        return new Bags() {
            @Override
            public Iterator<Entry> find(String bag, Pattern pattern) {
                return Overlay.only(
                        World.this.find(bag, pattern), entry -> !hidden.contains(new Effect.Take(bag, entry)));
            }

            @Override
            public Effect.Put put(String bag, Tuple tuple, List<Effect> earlier) {
                return World.this.put(bag, tuple, earlier);
            }
        };
    }

    /** Whether a device would accept this, even after as many other puts as one part can have. */
    boolean accepts(Effect.Put put) {
        DeviceHistory device = history.device(put.bag());
        if (device == null) {
            return true;
        }
        Tuple tuple = put.entry().tuple();
        Point point = device.spec().point(DeviceHistory.point(tuple));
        ReplayedBag replayedBag = shardBags.get(put.bag());
        return point != null
                && tuple.size() == 2
                && point.objectionTo(tuple.get(1)) == null
                && (replayedBag == null ? 0 : replayedBag.at(point.name()).size()) + Limits.DEVICE_LINES <= SLOT_TUPLES;
    }

    List<Change> apply(Commit commit) {
        List<Change> changes = new ArrayList<>();
        for (RecordedOp op : commit.ops()) {
            ReplayedBag replayedBag = op.writes() && op.claim() == null ? shardBags.get(op.bag()) : null;
            if (replayedBag != null) {
                Life life = requireNonNull(history.bag(op.bag())).life(op);
                // A tuple that is put and taken in one transaction sets off nothing.
                boolean lasts = life == null || !Objects.equals(life.putter(), life.remover());
                List<Tuple> removed = replayedBag.apply(op);
                List<Tuple> added = op.verb() == RecordedOp.Verb.PUT ? List.of(requireNonNull(op.tuple())) : List.of();
                boolean local = life != null && Names.building(op.bag()).equals(commit.home());
                changes.add(new Change(op.bag(), removed, added, lasts && local));
            }
        }
        return changes;
    }

    List<Change> apply(DeviceLine line) {
        ReplayedBag replayedBag = shardBags.get(line.device());
        if (replayedBag == null) {
            return List.of();
        }
        DeviceHistory device = requireNonNull(history.device(line.device()));
        return switch (line.event()) {
            case PUBLISH -> publish(replayedBag, device, line);
            case EXPIRE -> List.of(new Change(line.device(), replayedBag.remove(line.id()), List.of(), false));
            case OFF, WIPE -> dropEvents(replayedBag, device, line.event() == DeviceLine.Event.WIPE);
            case RESTORE ->
                Mismatches.hadCauseToJoin(history, device, line) ? dropEvents(replayedBag, device, true) : List.of();
            default -> List.of();
        };
    }

    /** Moves the clock, and drops the events that the shard may count as expired. */
    List<Change> advance(long nowUs) {
        List<Change> changes = new ArrayList<>();
        while (!expiries.isEmpty() && expiries.element().atUs() <= nowUs) {
            Expiry due = expiries.remove();
            List<Tuple> removed = requireNonNull(shardBags.get(due.device())).remove(due.id());
            if (!removed.isEmpty()) {
                changes.add(new Change(due.device(), removed, List.of(), false));
            }
        }
        List<Tuple> before = clock;
        clock = ExpectedClock.at(history.scenario(), nowUs);
        for (int index = 0; index < clock.size(); index++) {
            if (!before.get(index).equals(clock.get(index))) {
                changes.add(new Change(Names.CLOCK, List.of(before.get(index)), List.of(clock.get(index)), true));
            }
        }
        return changes;
    }

    /** Most ops are commands that no rule reads back, and following them would only cost time. */
    private static boolean isOnlyCommanded(BagHistory bag, Line line) {
        return line instanceof Line.Put
                && bag.device() != null
                && bag.device().spec().points().stream().noneMatch(point -> point.role() == Point.Role.SLOT);
    }

    private List<Change> publish(ReplayedBag replayedBag, DeviceHistory device, DeviceLine line) {
        Point point = device.spec().point(DeviceHistory.point(line.tuple()));
        if (point != null && point.expiry() != null) {
            expiries.add(new Expiry(history.takenUs(line) + Times.micros(point.expiry()), line.device(), line.id()));
        }
        boolean isReading = point != null && point.role() == Point.Role.SENSOR;
        return List.of(
                new Change(line.device(), replayedBag.publish(line), List.of(requireNonNull(line.tuple())), isReading));
    }

    /** After a power cut nobody knows an event's age, so the shard may expire it at any time. */
    private static List<Change> dropEvents(ReplayedBag replayedBag, DeviceHistory device, boolean all) {
        List<Tuple> removed = new ArrayList<>();
        for (Point point : device.spec().points()) {
            if (point.role() == Point.Role.EVENT && (all || point.expiry() != null)) {
                replayedBag.at(point.name()).forEach(entry -> removed.addAll(replayedBag.remove(entry.id())));
            }
        }
        return List.of(new Change(device.name(), removed, List.of(), false));
    }
}
