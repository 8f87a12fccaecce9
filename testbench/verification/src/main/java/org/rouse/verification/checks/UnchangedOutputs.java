package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Expression;
import org.rouse.rules.Fitness;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Outages;
import org.rouse.verification.history.Times;

/** A loop's step leaves out a command that stands, and still commits only where a client's same lines would. */
final class UnchangedOutputs {
    private final History history;
    private final ReplayedPlant plant;

    /** For each device, the commits that read its health. They show what its building knew. */
    private final Map<String, List<BagHistory.Use>> healthReads = new HashMap<>();

    UnchangedOutputs(History history) {
        this.history = history;
        plant = new ReplayedPlant(history);
        for (Commit commit : history.commits()) {
            commit.ops().stream()
                    .filter(op -> op.verb() == RecordedOp.Verb.RD && Names.isHealth(op.bag()))
                    .forEach(op -> healthReads
                            .computeIfAbsent(DeviceHistory.point(op.tuple()), any -> new ArrayList<>())
                            .add(new BagHistory.Use(commit, op)));
        }
    }

    /** What would have stopped a transaction that gave this command and changed something else, or null. */
    @Nullable
    String obstacle(Rule loop, Commit step, String device, Tuple value) {
        RecordedOp command = new RecordedOp(RecordedOp.Verb.PUT, device, value, 0, null, 0);
        if (!plant.outputOf(command).basesBefore(step).contains(value)) {
            return "an earlier commit had put another value";
        }
        if (isKnownToBeUnfit(requireNonNull(history.device(device)), step)) {
            return "the device was known to be unfit";
        }
        return plant.holdAgainst(command, loop.priority(), step)
                .filter(hold -> !isUnderHolds(loop, command))
                .map(hold -> "it was held at " + hold.tuple())
                .or(() -> plant.interlockAgainst(command, step)
                        .map(interlock -> "the interlock " + interlock.name() + " forbade that"))
                .orElse(null);
    }

    /** Whether a waiting stage owed the output another value at some time of the step, which then has to take that one's place. */
    boolean isOwedAnother(Commit step, String device, Tuple value) {
        RecordedOp command = new RecordedOp(RecordedOp.Verb.PUT, device, value, 0, null, 0);
        return history.commits().stream()
                .filter(origin -> (origin.promisedOps() > 0 || origin.leavesOut())
                        && origin.attempt().follows() == null
                        && !history.surelyBefore(step, origin))
                .anyMatch(origin -> origin.attempt().ops().stream()
                        .filter(op ->
                                op.stage() > 0 && ReplayedPlant.shareAPlace(op, command) && !value.equals(op.tuple()))
                        .anyMatch(op -> isOwedAt(origin, op, step.begunUs() - history.slackUs())));
    }

    private boolean isOwedAt(Commit origin, RecordedOp promised, long atUs) {
        BagHistory.Use settler = plant.settler(origin, promised);
        return settler == null || settler.commit().decidedUs() >= atUs;
    }

    /** Either the trouble has lasted too long to be unknown, or a commit read of it and it has gone on ever since. */
    private boolean isKnownToBeUnfit(DeviceHistory device, Commit step) {
        Outages outages = history.outages();
        if (Stream.of(Fitness.OK, Fitness.LOW_BATTERY)
                .noneMatch(fit -> TrueHealth.mayShow(outages, device, fit, step.begunUs(), step.decidedUs()))) {
            return true;
        }
        return healthReads.getOrDefault(device.name(), List.of()).stream()
                .filter(read -> history.surelyBefore(read.commit(), step))
                .reduce((earlier, later) -> later)
                .filter(read -> lastsFrom(read, device, step.decidedUs()))
                .isPresent();
    }

    private boolean lastsFrom(BagHistory.Use read, DeviceHistory device, long untilUs) {
        Fitness shown = Fitness.of(requireNonNull(read.op().tuple()).get(1));
        if (shown == Fitness.OVERRIDE || shown == Fitness.FAULT) {
            // A word that was read in a later spell may be left from an earlier one, with news of that one's end on its
            // way.
            return history.outages().on(device, shown.toString()).spans().stream()
                    .limit(1)
                    .anyMatch(spell -> spell.toUs() > untilUs);
        }
        return shown == Fitness.SILENT
                && history.outages()
                                .unpowered(device)
                                .longestGapUs(read.commit().begunUs() - Times.SECOND_US, untilUs)
                        == 0;
    }

    private static boolean isUnderHolds(Rule loop, RecordedOp command) {
        Expression point =
                new Expression.Literal(requireNonNull(command.tuple()).get(0));
        return loop.actions().stream()
                .anyMatch(line -> line instanceof Line.Put put
                        && put.underHolds()
                        && put.bag().equals(command.bag())
                        && put.fields().get(0).equals(point));
    }
}
