package org.rouse.verification.oracle;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;
import org.rouse.verification.oracle.Plant.Move;

/**
 * A left-out command moves its output only once the outputs of its commit's earlier stages have stood at their committed values, unless
 * their devices are truly still away. In a circle the lower, and then the older, commit gives way.
 */
final class OrderJudge {
    /** The manual gives a device 4 s to answer, or four wake periods more. An answer may be as old again when it is used. */
    private static final long ASKED_FOR_US = 4 * Times.SECOND_US;

    private static final int ASKED_FOR_PERIODS = 4;

    private final Model model;
    private final Plant plant;
    private final Breaches breaches;
    private final Map<PlantOutput, List<Command>> leftOut = new HashMap<>();

    OrderJudge(History history, Model model, Plant plant, Breaches breaches) {
        this.model = model;
        this.plant = plant;
        this.breaches = breaches;
        history.commits().stream()
                .flatMap(commit -> model.commandsOf(commit).stream())
                .filter(Command::isLeftOut)
                .forEach(command -> leftOut.computeIfAbsent(command.output(), any -> new ArrayList<>())
                        .add(command));
    }

    void judge() {
        for (PlantOutput output : model.outputs()) {
            for (Move move : plant.moves(output)) {
                Command late = lateCommandOf(move);
                if (late != null && !wasDueAnyway(move, late)) {
                    judge(move, late);
                }
            }
        }
    }

    private @Nullable Command lateCommandOf(Move move) {
        Commit part = move.part();
        if (part != null && part.isDelivery()) {
            return part.origin().followUps().stream()
                    .filter(followUp -> followUp.writtenStage() == part.writtenStage())
                    .flatMap(followUp -> model.commandsOf(followUp).stream())
                    .filter(command -> command.isLeftOut() && command.output().equals(move.output()))
                    .findFirst()
                    .orElse(null);
        }
        Standing standing =
                model.during(move.output(), move.atUs(), move.atUs()).get(0);
        Command keeper = standing.lastingHold() == null ? standing.put() : standing.lastingHold();
        return move.isBySnapshot()
                        && keeper != null
                        && keeper.isLeftOut()
                        && keeper.value().equals(move.value())
                        && isBehind(keeper, move.atUs() - 1)
                ? keeper
                : null;
    }

    /** Steps that move nothing never wait. Such a move is to the value that the output had before, as when a wipe has ended a hold. */
    private boolean wasDueAnyway(Move move, Command late) {
        Standing before = model.before(move.output(), late.commit());
        return move.value().equals(before.lastingValue()) && plant.hasShown(move.output(), before, move.atUs() - 1);
    }

    private void judge(Move move, Command late) {
        for (Command earlier : model.commandsAbove(late.commit())) {
            boolean isInTheSnapshot = move.isBySnapshot()
                    && earlier.output().device().equals(move.output().device());
            if (!earlier.output().equals(move.output())
                    && !isInTheSnapshot
                    && isBehind(earlier, move.atUs())
                    && !isStillAway(plant.device(earlier.output()), move)
                    && !leadsBackTo(late, earlier.output(), move.atUs() - 1)) {
                breaches.add(
                        Oracle.Law.RETURNS_IN_ORDER,
                        move.output() + " moved to " + move.value() + " before " + earlier.output()
                                + " of an earlier stage, whose device was there",
                        move.line(),
                        late.origin().attempt());
            }
        }
    }

    /** Whether its output has yet to stand at any value that was committed with it or after it. */
    private boolean isBehind(Command command, long atUs) {
        Standing own = model.after(command.output(), command.commit());
        return !plant.hasShown(command.output(), own, atUs)
                && model.since(command.output(), command.commit(), atUs).stream()
                        .filter(standing -> standing.index() > own.index())
                        .noneMatch(standing -> plant.hasShown(command.output(), standing, atUs));
    }

    /** Whether it was away for some of the time in which it can have been asked, which begins once the mover is back. */
    private boolean isStillAway(DeviceHistory device, Move move) {
        long decidedUs = move.part() == null ? move.atUs() : move.part().decidedUs();
        long askedUs = decidedUs
                - 2
                        * (ASKED_FOR_US
                                + ASKED_FOR_PERIODS * Times.micros(device.spec().wakePeriod()));
        for (var away : plant.away(plant.device(move.output())).spans()) {
            askedUs = away.toUs() <= decidedUs ? Math.max(askedUs, away.toUs() + 1) : askedUs;
        }
        return plant.away(device).touches(askedUs, move.atUs()) || plant.wasBlank(device, askedUs, move.atUs());
    }

    /** Whether the output waits in its turn for the late command's, through commits that are no lower, and then no older. */
    private boolean leadsBackTo(Command late, PlantOutput first, long atUs) {
        Set<PlantOutput> seen = new HashSet<>(Set.of(first));
        Deque<PlantOutput> open = new ArrayDeque<>(seen);
        while (!open.isEmpty()) {
            for (Command waiting : leftOut.getOrDefault(open.remove(), List.of())) {
                if (waiting.commit().decidedUs() <= atUs && !givesWay(waiting, late) && isBehind(waiting, atUs)) {
                    model.commandsAbove(waiting.commit()).stream()
                            .map(Command::output)
                            .filter(seen::add)
                            .forEach(open::add);
                }
            }
        }
        return seen.contains(late.output());
    }

    private static boolean givesWay(Command one, Command other) {
        return one.priority() == other.priority()
                ? one.origin().index() < other.origin().index()
                : one.priority().compareTo(other.priority()) > 0;
    }
}
