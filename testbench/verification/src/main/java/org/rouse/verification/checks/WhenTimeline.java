package org.rouse.verification.checks;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.rules.matching.Bags;
import org.rouse.tuples.Entry;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Life;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * The readings and store bags that one rule's {@code when} names, in the order in which they were logged. The changes of
 * one bag keep their order on the way to the rule's shard. Those of two bags do so only if they are a margin apart.
 */
final class WhenTimeline {
    /**
     * One sample, or what one commit did to one bag.
     *
     * @param earliestUs the rule cannot have heard of it before this
     */
    record Step(String bag, long atUs, long earliestUs, RecordLine line) {}

    /** A tuple, and the steps that brought it and took it away. */
    private record Stay(Entry entry, long fromUs, long untilUs) {}

    private final long marginUs;
    private final Map<String, List<Stay>> stays = new LinkedHashMap<>();
    private final List<Step> steps = new ArrayList<>();

    WhenTimeline(long marginUs) {
        this.marginUs = marginUs;
    }

    void addStoreBag(BagHistory bag) {
        List<Stay> all = staysIn(bag.name());
        for (Life life : bag.lives()) {
            all.add(new Stay(
                    new Entry(all.size(), life.tuple()),
                    step(bag, life.putter(), -Spans.FOREVER_US),
                    step(bag, life.remover(), Spans.FOREVER_US)));
        }
    }

    /** Returns false if the record does not say when one of its readings was logged. */
    boolean addSensor(History history, DeviceHistory device, String point, ToLongFunction<DeviceLine> loggedUs) {
        List<DeviceLine> readings = device.publishes(point);
        for (int index = 0; index < readings.size(); index++) {
            DeviceLine reading = readings.get(index);
            long atUs = loggedUs.applyAsLong(reading);
            long nextUs =
                    index + 1 < readings.size() ? loggedUs.applyAsLong(readings.get(index + 1)) : Spans.FOREVER_US;
            if (atUs == Spans.FOREVER_US) {
                return false;
            }
            staysIn(device.name())
                    .add(new Stay(new Entry(reading.id(), requireNonNull(reading.tuple())), atUs, nextUs));
            steps.add(new Step(device.name(), atUs, history.takenUs(reading), reading));
        }
        return true;
    }

    /** The steps after which the rule surely saw the bags as {@link #at} has them, in order. */
    List<Step> settledSteps() {
        steps.sort(comparingLong(Step::atUs));
        List<Step> settled = new ArrayList<>();
        for (int index = 0; index < steps.size(); index++) {
            if (nothingCrosses(index)) {
                settled.add(steps.get(index));
            }
        }
        return settled;
    }

    /** The steps between these times. */
    List<Step> within(long fromUs, long untilUs) {
        return steps.stream()
                .filter(step -> step.atUs >= fromUs && step.atUs <= untilUs)
                .toList();
    }

    /** Whether the step is a sample from before another bag's change that the shard had already. It may end a match that never was. */
    boolean cameLate(Step step) {
        return step.line instanceof DeviceLine
                && steps.stream()
                        .anyMatch(other -> other.atUs <= step.atUs + marginUs
                                && !other.bag.equals(step.bag)
                                && (other.line instanceof DeviceLine ? other.earliestUs : other.atUs)
                                        > step.earliestUs + Times.SECOND_US / 2);
    }

    boolean isSteady(long fromUs, long untilUs) {
        return within(fromUs - marginUs, untilUs + marginUs).isEmpty();
    }

    Bags at(long atUs) {
        return (bag, pattern) -> stays.getOrDefault(bag, List.of()).stream()
                .filter(stay -> stay.fromUs <= atUs && atUs < stay.untilUs && pattern.fits(stay.entry.tuple()))
                .map(Stay::entry)
                .iterator();
    }

    /** Whether every step up to this one reaches the rule before every later one. */
    private boolean nothingCrosses(int last) {
        long atUs = steps.get(last).atUs;
        for (int later = last + 1; later < steps.size() && steps.get(later).atUs - marginUs <= atUs; later++) {
            Step next = steps.get(later);
            for (int sooner = last; sooner >= 0 && next.atUs - marginUs <= steps.get(sooner).atUs; sooner--) {
                if (next.atUs == atUs || !next.bag.equals(steps.get(sooner).bag)) {
                    return false;
                }
            }
        }
        return true;
    }

    private long step(BagHistory bag, @Nullable Commit commit, long elseUs) {
        if (commit == null) {
            return elseUs;
        }
        steps.add(new Step(bag.name(), commit.decidedUs(), commit.begunUs(), commit.attempt()));
        return commit.decidedUs();
    }

    private List<Stay> staysIn(String bag) {
        return stays.computeIfAbsent(bag, first -> new ArrayList<>());
    }
}
