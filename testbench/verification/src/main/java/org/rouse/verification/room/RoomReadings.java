package org.rouse.verification.room;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.scenario.Stimulus;
import org.rouse.site.Point;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/** One device's samples, as steps: what its room really showed, and the part of that which reached its shard. */
final class RoomReadings {
    /** A sample's age travels rounded, and is counted by the device's own crystal. */
    private static final int AGES_PER_BLUR = 40;

    private record Mark(int row, @Nullable Tuple tuple) {}

    private final History history;
    private final DeviceHistory device;
    /** By {@code sample} line. One that was never published is missing. */
    private final IdentityHashMap<DeviceLine, Long> loggedUs = new IdentityHashMap<>();

    private final IdentityHashMap<DeviceLine, Long> idOfSample = new IdentityHashMap<>();

    /** {@code shownUs} tells when a {@code publish} line became readable, or gives {@link Spans#FOREVER_US}. */
    RoomReadings(History history, DeviceHistory device, ToLongFunction<DeviceLine> shownUs) {
        this.history = history;
        this.device = device;
        Map<Mark, DeviceLine> samples = new HashMap<>();
        IdentityHashMap<DeviceLine, DeviceLine> sampleOf = new IdentityHashMap<>();
        List<DeviceLine> published = new ArrayList<>();
        for (DeviceLine line : device.lines()) {
            Mark mark = new Mark(line.row(), line.tuple());
            if (line.event() == DeviceLine.Event.SAMPLE) {
                samples.put(mark, line);
            } else if (line.event() == DeviceLine.Event.PUBLISH && samples.containsKey(mark)) {
                sampleOf.put(line, samples.get(mark));
                idOfSample.putIfAbsent(samples.get(mark), line.id());
                published.add(line);
            } else if (line.event() == DeviceLine.Event.RESTORE) {
                date(published, sampleOf, shownUs, handedOverUs(line, shownUs));
                published.clear();
            }
        }
        date(published, sampleOf, shownUs, Spans.FOREVER_US);
    }

    /** What the room showed, whether or not anybody saw it. A sensor with a deadband shows only what it takes for a reading. */
    List<Step> real(Point point, List<Stimulus> stimuli) {
        if (point.deadband() != null) {
            return steps(point, false, false);
        }
        List<Step> steps = new ArrayList<>();
        steps.add(Step.first(point.initial() == null ? null : List.of(Tuple.point(point.name(), point.initial()))));
        device.samples(point.name()).forEach(sample -> steps.add(step(sample)));
        for (Stimulus stimulus : stimuli) {
            if (stimulus.point().equals(point.name())) {
                DeviceLine unseen = DeviceLine.sample(stimulus.atUs(), device.name(), stimulus.row(), stimulus.tuple());
                steps.add(step(unseen));
            }
        }
        steps.sort(comparingLong(Step::atUs));
        return steps;
    }

    /**
     * What the shard was told in the end. The rest is unknown.
     *
     * @param dated whether the reader needs a sample's time too, which a power cut before its logging loses
     */
    List<Step> witnessed(Point point, boolean dated) {
        return steps(point, true, dated);
    }

    private List<Step> steps(Point point, boolean onlyLogged, boolean dated) {
        List<Step> steps = new ArrayList<>(List.of(Step.first(null)));
        Set<DeviceLine> heldBack =
                point.deadband() == null ? Set.of() : heldBackForGood(point.name(), point.deadband(), !onlyLogged);
        for (DeviceLine line : device.lines()) {
            if (line.event() == DeviceLine.Event.OFF || line.event() == DeviceLine.Event.WIPE) {
                steps.add(new Step(line.atUs(), null, device.name(), 0, Spans.FOREVER_US, line));
            } else if (line.event() == DeviceLine.Event.SAMPLE
                    && DeviceHistory.point(line.tuple()).equals(point.name())) {
                Step step = step(line);
                List<Tuple> before = steps.get(steps.size() - 1).tuples();
                if (loggedUs.containsKey(line) || heldBack.contains(line)) {
                    steps.add(onlyLogged && !wasTold(step, dated) ? step.unknown() : step);
                } else if (step.tuples() == null
                        || (point.deadband() == null && !step.tuples().equals(before))) {
                    steps.add(step.unknown());
                }
            }
        }
        return steps;
    }

    /**
     * The readings behind a lock that the device lost, or kept to the end. It sends them all the same, so only the deadband tells which they are.
     *
     * @param withDisplaced whether to add those for which it had no room behind the lock. Each has left a number that was never published
     */
    private Set<DeviceLine> heldBackForGood(String point, BigDecimal deadband, boolean withDisplaced) {
        Set<DeviceLine> heldBack = new HashSet<>();
        Set<Long> locks = new HashSet<>();
        List<DeviceLine> waiting = new ArrayList<>();
        Value reading = null;
        long lastId = 0;
        for (DeviceLine line : device.lines()) {
            switch (line.event()) {
                case LOCK, OFFER -> locks.add(line.number());
                case UNLOCK, RETRACT -> locks.remove(line.number());
                case WIPE, RESTORE -> {
                    heldBack.addAll(locks.isEmpty() ? List.of() : waiting);
                    locks.clear();
                    waiting.clear();
                }
                case SAMPLE -> {
                    if (!DeviceHistory.point(line.tuple()).equals(point)) {
                        continue;
                    }
                    Value value = requireNonNull(line.tuple()).get(1);
                    if (device.isBroken(line)) {
                        reading = null;
                    } else if (loggedUs.containsKey(line)) {
                        long id = requireNonNull(idOfSample.get(line));
                        if (withDisplaced
                                && !waiting.isEmpty()
                                && device.unpublishedBetween(lastId, id) >= waiting.size()) {
                            heldBack.addAll(waiting);
                        }
                        lastId = id;
                        waiting.clear();
                        reading = value;
                    } else if (reading == null || !reading.isWithin(deadband, value)) {
                        waiting.add(line);
                        reading = value;
                    }
                }
                default -> {}
            }
        }
        heldBack.addAll(locks.isEmpty() ? List.of() : waiting);
        return heldBack;
    }

    private boolean wasTold(Step step, boolean dated) {
        return step.loggedUs() < Spans.FOREVER_US
                && !(dated && history.outages().unpowered(device).touches(step.atUs() + 1, step.loggedUs()))
                && !history.outages().on(device, "mismatch").touches(-Spans.FOREVER_US, step.loggedUs());
    }

    private Step step(DeviceLine sample) {
        long atUs = loggedUs.getOrDefault(sample, Spans.FOREVER_US);
        long ageUs = atUs == Spans.FOREVER_US ? 0 : Math.max(0, atUs - sample.atUs());
        return new Step(
                sample.atUs(),
                device.isBroken(sample) ? null : List.of(requireNonNull(sample.tuple())),
                device.name(),
                Times.SECOND_US / 2 + ageUs / AGES_PER_BLUR + history.slackUs(),
                atUs,
                sample);
    }

    /** A shard logs a device's samples in the order of their numbers, so one that it showed vouches for those before it. */
    private void date(
            List<DeviceLine> published,
            Map<DeviceLine, DeviceLine> sampleOf,
            ToLongFunction<DeviceLine> shownUs,
            long lastUs) {
        published.sort(comparingLong(line -> DeviceTupleIds.sampleNumber(line.id())));
        long atUs = lastUs;
        for (int index = published.size() - 1; index >= 0; index--) {
            atUs = Math.min(atUs, shownUs.applyAsLong(published.get(index)));
            loggedUs.merge(sampleOf.get(published.get(index)), atUs, Math::min);
        }
    }

    /** A device that joins again at the end of a pause first tells what it has kept. Any other join loses that. */
    private long handedOverUs(DeviceLine restore, ToLongFunction<DeviceLine> shownUs) {
        if (device.interrupted() || !history.outages().ofPauses().touches(-Spans.FOREVER_US, restore.atUs())) {
            return Spans.FOREVER_US;
        }
        return device.lines().stream()
                .filter(line -> line.event() == DeviceLine.Event.PUBLISH && line.atUs() >= restore.atUs())
                .mapToLong(shownUs)
                .min()
                .orElse(Spans.FOREVER_US);
    }
}
