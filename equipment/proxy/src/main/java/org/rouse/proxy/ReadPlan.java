package org.rouse.proxy;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.proxy.Equipment.Point;

/** The batches in which a piece of equipment is read, and when each last was. Requests are numbered from 1, which orders them exactly. */
final class ReadPlan {

    private static final long LONG_AGO = Long.MIN_VALUE / 2;
    /** If its actuators take more requests than this, a part waits only for readings of its own. */
    private static final int MOST_GUARD_BATCHES = 4;
    /** How long the gateway may sit between a reading and the write that rests on it. */
    private static final long FRESH_US = 100_000;

    private final Equipment equipment;
    private final Port port;
    private final List<Batch> batches = new ArrayList<>();
    private final Map<Integer, Batch> byPoint = new HashMap<>();
    private final List<Integer> signals;
    private List<Integer> guards = List.of();
    private Set<Integer> alwaysPolled = Set.of();

    /** The time that requests have taken. */
    private long askingUs;
    /** The time that answers to readings have taken, up to the time-out for each. A slow bus is watched all the same. */
    private long readingUs;

    /** The points that one request reads. */
    static final class Batch {
        final List<Integer> points;
        long askedUs = LONG_AGO;
        /** It is to be read by a later request than this. */
        long wantedAfter;

        /** The equipment has told of a change since it was last asked for. */
        boolean hasChanged;
        /** The equipment tells of every point's changes, and another batch shows that it is there. */
        boolean isFollowed;

        /** In a row. */
        int busyReplies;

        long answeredIn;
        long readIn;
        long readSinceUs = LONG_AGO;

        @Nullable
        String refusal;

        private long readAtIdleUs = LONG_AGO;
        private long readAtUnwatchedUs = LONG_AGO;

        private Batch(List<Integer> points) {
            this.points = points;
        }
    }

    ReadPlan(Equipment equipment, Port port, List<Integer> signals) {
        this.equipment = equipment;
        this.port = port;
        this.signals = signals;
        List<Integer> readable = equipment.where(Point::isReadable);
        (readable.isEmpty() ? List.of(readable) : port.batches(readable)).forEach(this::add);
        chooseGuards();
    }

    List<Batch> batches() {
        return batches;
    }

    /** The points that are read before any vote or write, since they show whether somebody else has the equipment. */
    List<Integer> guards() {
        return guards;
    }

    void alwaysPoll(Collection<Integer> points) {
        alwaysPolled = Set.copyOf(points);
    }

    Batch of(int point) {
        return requireNonNull(byPoint.get(point), "a write-only point is in no batch");
    }

    /** What is read to vouch for these points. It is never nothing, since the equipment has to answer. */
    List<Batch> vouchingFor(Collection<Integer> points) {
        List<Batch> needed = Stream.concat(guards.stream(), points.stream())
                .filter(byPoint::containsKey)
                .map(this::of)
                .distinct()
                .toList();
        return needed.isEmpty() ? List.of(batches.get(0)) : needed;
    }

    Optional<Batch> first(Predicate<Batch> test) {
        return batches.stream().filter(test).findFirst();
    }

    boolean isFresh(int point, long afterRequest, long nowUs) {
        return of(point).readIn > afterRequest && nowUs - askingUs - of(point).readAtIdleUs <= FRESH_US;
    }

    /** A clock that stands while readings are answered. */
    long unwatchedUs(long nowUs) {
        return nowUs - readingUs;
    }

    void requestEnded(long tookUs, boolean isAnsweredReading) {
        askingUs += tookUs;
        readingUs += isAnsweredReading ? Math.min(tookUs, port.timeoutUs()) : 0;
    }

    /** Notes a reading, and gives when the one before it was taken, on the clock of {@link #unwatchedUs}. */
    long read(Batch batch, long request, long nowUs) {
        long beforeUs = batch.readIn == 0 ? unwatchedUs(nowUs) : batch.readAtUnwatchedUs;
        batch.answeredIn = request;
        batch.readIn = request;
        batch.refusal = null;
        batch.readAtIdleUs = nowUs - askingUs;
        batch.readAtUnwatchedUs = unwatchedUs(nowUs);
        if (batch.equals(batches.get(0))) {
            batches.subList(1, batches.size()).forEach(other -> noteWhetherFollowed(other, nowUs));
        }
        return beforeUs;
    }

    /** A sensor that cannot be read must not keep a hold from ending, so it is parted from the actuators that it shares a batch with. */
    void refused(Batch batch, long request, String why) {
        Map<Boolean, List<Integer>> byNeed =
                batch.points.stream().collect(Collectors.partitioningBy(this::isNeededToWrite));
        if (byNeed.values().stream().anyMatch(List::isEmpty)) {
            batch.answeredIn = request;
            batch.refusal = why;
            return;
        }
        divide(batch, List.of(requireNonNull(byNeed.get(true)), requireNonNull(byNeed.get(false))), request);
    }

    /** Replaces a batch by those that the port makes of each group of its points. */
    void divide(Batch batch, List<List<Integer>> groups, long request) {
        batches.remove(batch);
        for (List<Integer> group : groups) {
            for (List<Integer> points : port.batches(group)) {
                Batch part = add(points);
                part.wantedAfter = request;
                part.readIn = batch.readIn;
                part.readAtUnwatchedUs = batch.readAtUnwatchedUs;
            }
        }
        batches.get(0).isFollowed = false;
    }

    /** Once the batches have become smaller, the actuators may take too many of them. */
    void chooseGuards() {
        List<Integer> actuators = equipment.where(point -> point.isActuator() && point.isReadable());
        boolean areFew = actuators.stream().map(this::of).distinct().count() <= MOST_GUARD_BATCHES;
        guards = Stream.concat(signals.stream(), areFew ? actuators.stream() : Stream.of())
                .toList();
    }

    /** A batch counts as watched for as long as it is followed and the equipment answers. */
    private void noteWhetherFollowed(Batch batch, long nowUs) {
        if (batch.isFollowed) {
            batch.readAtUnwatchedUs = unwatchedUs(nowUs);
        }
        batch.isFollowed = batch.refusal == null
                && batch.points.stream().allMatch(point -> port.isFollowed(point) && !alwaysPolled.contains(point));
    }

    boolean isNeededToWrite(int point) {
        return equipment.point(point).isActuator() || equipment.point(point).signal() != Equipment.Signal.NONE;
    }

    private Batch add(List<Integer> points) {
        Batch batch = new Batch(points);
        batches.add(batch);
        points.forEach(point -> byPoint.put(point, batch));
        return batch;
    }
}
