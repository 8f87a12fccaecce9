package org.rouse.proxy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.rouse.proxy.Actuator.Changed;
import org.rouse.proxy.Actuator.Command;
import org.rouse.proxy.Actuator.Owed;
import org.rouse.proxy.Actuator.Taken;

/**
 * Chooses the next request that brings a piece of equipment to what is wanted. It keeps nothing, and knows no protocol.
 *
 * <ol>
 *   <li>Nothing is written while any output is overridden, or without a fresh reading that would have shown it to be. Only a stop gets
 *       past an override that is merely presumed.
 *   <li>A part's lines are written in their order, each once the one before shows, the disk says that it may, and a lease allows it.
 *   <li>The end of a timed hold waits for no line and no disk. The files have the value under the hold, so a restart knows it.
 *   <li>An output that another writer outranks is written, which moves nothing. Its line does not show, so later lines wait, but for those that
 *       outrank every other writer themselves.
 *   <li>A part is applied when readings that follow its last write show all of it.
 * </ol>
 */
final class Reconciler {
    /** A join may owe thousands of lines, and looking back at them all before each would take their square. */
    private static final int MOST_EARLIER_LINES = 16;

    private Reconciler() {}

    /**
     * All that the choice rests on.
     *
     * @param unsettled the outputs that do not stand as wanted, by point
     * @param lines the points of the open part, in their order
     */
    record Situation(
            Equipment equipment,
            Map<Integer, Actuator> unsettled,
            List<Integer> lines,
            Sight sight,
            Permits permits,
            long nowUs) {}

    /**
     * What has been read.
     *
     * @param signals the points that show a restart or local control
     * @param guards those, and the actuators that are looked at before any write
     * @param isFresh whether a point's reading is new enough to write on
     * @param isReadBack whether it was taken after the last write
     * @param isOutOfHand whether the equipment says that the output does not follow Rouse
     * @param overtakes whether the point's line goes before every other writer
     * @param signalledIn the oldest request among the last readings of the signals
     */
    record Sight(
            List<Integer> signals,
            List<Integer> guards,
            IntPredicate isFresh,
            IntPredicate isReadBack,
            IntPredicate isOutOfHand,
            IntPredicate overtakes,
            long signalledIn) {}

    /** Whether a line may be written now, and whether the end of a hold may. */
    record Permits(boolean lines, boolean endsOfHolds) {}

    /** What to do next. */
    sealed interface Step {}

    record Read(List<Integer> points) implements Step {}

    record Write(int point, Command command) implements Step {}

    /** All the lines stand together. */
    record Confirm() implements Step {}

    /** Only routine readings are due before then. */
    record Wait(long untilUs) implements Step {}

    static Step next(Situation now) {
        List<Changed> overrides = now.unsettled.values().stream()
                .map(Actuator::state)
                .filter(Changed.class::isInstance)
                .map(Changed.class::cast)
                .toList();
        if (overrides.stream().anyMatch(changed -> changed.request() > now.sight.signalledIn)) {
            return new Read(now.sight.signals);
        }
        if (!now.lines.isEmpty()
                && now.lines.stream()
                        .noneMatch(point -> now.unsettled.containsKey(point) || now.sight.isOutOfHand.test(point))) {
            return read(now, Stream.concat(now.lines.stream(), now.sight.signals.stream()), now.sight.isReadBack)
                    .orElseGet(Confirm::new);
        }
        List<Write> writes = permitted(now).stream()
                .filter(write -> overrides.stream()
                        .allMatch(changed -> changed.cause() == Actuator.Cause.PRESUMED
                                && write.command.isStop()
                                && !write.command.endsHold()))
                .toList();
        Optional<Write> due = writes.stream()
                .filter(write -> owed(now, write).retryUs() <= now.nowUs)
                .min(Comparator.comparingLong(write -> owed(now, write).retryUs()));
        if (due.isPresent()) {
            return read(now, lookedAtBefore(now, due.get()), now.sight.isFresh).orElse(due.get());
        }
        Stream<Integer> taken = now.unsettled.entrySet().stream()
                .filter(each -> each.getValue().state() instanceof Taken)
                .map(Map.Entry::getKey);
        return read(now, taken, now.sight.isReadBack)
                .orElseGet(() -> new Wait(writes.stream()
                        .mapToLong(write -> owed(now, write).retryUs())
                        .min()
                        .orElse(Long.MAX_VALUE)));
    }

    /** Whether all is written that can be, and the rest waits for another writer to let go. */
    static boolean isStalled(Situation now) {
        return now.lines.stream()
                        .filter(point -> holdsUpLaterLines(now, point))
                        .findFirst()
                        .filter(point -> !now.unsettled.containsKey(point))
                        .isPresent()
                && now.lines.stream().noneMatch(now.sight.overtakes::test);
    }

    /** The ends of holds come first, and the newest first among them, so that a pump stops before its valve closes. */
    private static List<Write> permitted(Situation now) {
        List<Write> writes = new ArrayList<>();
        if (now.permits.endsOfHolds) {
            now.unsettled.keySet().forEach(point -> writeAt(now, point)
                    .filter(write -> write.command.endsHold())
                    .ifPresent(writes::add));
            writes.sort(Comparator.comparingLong((Write write) -> tupleInForce(now, write.point))
                    .reversed());
        }
        if (now.permits.lines) {
            now.lines.stream()
                    .filter(point -> holdsUpLaterLines(now, point))
                    .findFirst()
                    .flatMap(point -> writeAt(now, point))
                    .or(() -> now.lines.stream()
                            .filter(now.sight.overtakes::test)
                            .findFirst()
                            .flatMap(point -> writeAt(now, point)))
                    .ifPresent(writes::add);
        }
        return writes;
    }

    /** Feedback may follow only once a later line has started the equipment, so it is not waited for. */
    private static boolean holdsUpLaterLines(Situation now, int point) {
        if (now.sight.isOutOfHand.test(point)) {
            return true;
        }
        Actuator output = now.unsettled.get(point);
        if (output == null || output.wanted() == null || output.wanted().endsHold()) {
            return false;
        }
        return !(output.state() instanceof Taken && now.equipment.point(point).reading() == Equipment.Reading.FEEDBACK);
    }

    /** A line rests on those before it: a pump is not started behind a valve that somebody has closed. */
    private static Stream<Integer> lookedAtBefore(Situation now, Write write) {
        int place = write.command.endsHold() ? 0 : now.lines.indexOf(write.point);
        Stream<Integer> earlier = now.lines.subList(Math.max(0, place - MOST_EARLIER_LINES), place).stream();
        return Stream.of(now.sight.guards.stream(), earlier, Stream.of(write.point))
                .flatMap(points -> points);
    }

    private static Optional<Step> read(Situation now, Stream<Integer> points, IntPredicate isRead) {
        List<Integer> unread = points.filter(point -> now.equipment.point(point).isReadable() && !isRead.test(point))
                .toList();
        return unread.isEmpty() ? Optional.empty() : Optional.of(new Read(unread));
    }

    private static Optional<Write> writeAt(Situation now, int point) {
        return Optional.ofNullable(now.unsettled.get(point))
                .filter(output -> output.state() instanceof Owed)
                .map(Actuator::wanted)
                .map(command -> new Write(point, command));
    }

    private static Owed owed(Situation now, Write write) {
        return (Owed) now.unsettled.getOrDefault(write.point, Actuator.UNKNOWN).state();
    }

    private static long tupleInForce(Situation now, int point) {
        Actuator.Stood stood =
                now.unsettled.getOrDefault(point, Actuator.UNKNOWN).stood();
        return stood == null ? Long.MAX_VALUE : stood.command().tuple();
    }
}
