package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/** A {@code rd} or {@code none} of an actuator is not met while a hold keeps the output at a value against it, unless it says {@code under holds}. */
final class ReadsOfHeldOutputs {
    private final History history;
    private final ReplayedPlant plant;

    ReadsOfHeldOutputs(History history) {
        this.history = history;
        plant = new ReplayedPlant(history);
    }

    static void check(History history, Findings findings) {
        ReadsOfHeldOutputs check = new ReadsOfHeldOutputs(history);
        Sources sources = new Sources(history);
        for (DeviceHistory device : history.devices()) {
            for (CommittedPart part : device.parts()) {
                for (RecordedOp op : part.ops()) {
                    if (op.verb() == RecordedOp.Verb.RD || op.verb() == RecordedOp.Verb.NONE) {
                        check.holdsAgainst(part, op)
                                .filter(hold -> !check.mayReadTheBase(part.commit(), op, sources))
                                .forEach(hold -> findings.add(
                                        op.bag() + " was held at " + hold.tuple() + ", and met a line that reads "
                                                + op.pattern(),
                                        part.commit().attempt()));
                    }
                }
            }
        }
    }

    /** Whether a hold that was decided between two times went against the line, and so may have ended a match. */
    static boolean wasBroken(BagHistory bag, Line.Seek line, long fromUs, long untilUs) {
        return Times.between(bag.uses(), use -> use.commit().decidedUs(), fromUs, untilUs).stream()
                .anyMatch(use -> use.op().verb() == RecordedOp.Verb.HOLD && isAgainst(use.op(), line));
    }

    /** Whether an older hold against the line took the output back between two times, as when the one above it was released. */
    static boolean wasUncovered(BagHistory bag, Line.Seek line, long fromUs, long untilUs) {
        DeviceHistory device = bag.device();
        return device != null
                && Times.between(device.lines(), DeviceLine::atUs, fromUs, untilUs).stream()
                        .filter(act -> act.event() == DeviceLine.Event.ACT)
                        .map(act -> device.claim(act.id()))
                        .anyMatch(hold -> hold != null && hold.verb() == RecordedOp.Verb.HOLD && isAgainst(hold, line));
    }

    /** Whether the device really had a hold against one of these lines between two times. */
    boolean keepsOut(List<Line> lines, long fromUs, long untilUs) {
        for (Line line : lines) {
            DeviceHistory device = history.device(line.bag());
            if (device != null
                    && line instanceof Line.Seek seek
                    && heldOutputs(device)
                            .flatMap(output -> output.between(fromUs, untilUs).stream())
                            .flatMap(state -> state.holds().stream())
                            .anyMatch(hold -> isAgainst(hold.op(), seek))) {
                return true;
            }
        }
        return false;
    }

    /** A transaction that writes the output too may have ended or covered those holds itself. */
    private Stream<RecordedOp> holdsAgainst(CommittedPart part, RecordedOp read) {
        return heldOutputs(part.device())
                .flatMap(output -> output.holdsAt(part.commit()).stream())
                .filter(hold -> part.ops().stream()
                        .noneMatch(own -> own.claim() != null && ReplayedPlant.shareAnOutput(own, hold)))
                .filter(hold -> read.verb() == RecordedOp.Verb.NONE
                        ? history.pattern(read).fits(requireNonNull(hold.tuple()))
                        : ReplayedPlant.shareAnOutput(read, hold)
                                && !history.pattern(read).fits(requireNonNull(hold.tuple())));
    }

    private boolean mayReadTheBase(Commit commit, RecordedOp read, Sources sources) {
        Rule rule = history.rule(commit.attempt().rule());
        Stream<Line> lines = rule != null
                ? rule.lines().stream()
                : sources.of(commit).stream().flatMap(source -> source.lines().stream());
        return (rule == null && commit.attempt().rule() != null)
                || lines.anyMatch(line -> line instanceof Line.Seek seek
                        && seek.underHolds()
                        && seek.bag().equals(read.bag()));
    }

    private Stream<ReplayedOutput> heldOutputs(DeviceHistory device) {
        return device.spec().points().stream()
                .filter(point ->
                        point.role() == Point.Role.ACTUATOR && device.wasClaimed(Tuple.of(Value.of(point.name()))))
                .map(point -> plant.output(device.name(), point.name()));
    }

    private static boolean isAgainst(RecordedOp hold, Line.Seek line) {
        Tuple value = requireNonNull(hold.tuple());
        Pattern pattern = Binding.pattern(line, Map.of());
        return !line.underHolds()
                && line.fields().get(0).condition().accepts(value.get(0))
                && pattern.fits(value) == line.is(Line.Verb.NONE);
    }
}
