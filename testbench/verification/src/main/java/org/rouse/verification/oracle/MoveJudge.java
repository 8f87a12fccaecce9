package org.rouse.verification.oracle;

import java.util.List;
import java.util.Objects;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;
import org.rouse.verification.oracle.Plant.Move;

/**
 * An output takes only values that the model has had since the decision that moved it, and a minute of calm brings it to the model's.
 * What a device does by itself, as it boots or a hold lapses, is judged only by the second.
 */
final class MoveJudge {
    /** A welcome is kept for a second, and a radio may take as long to carry it. */
    private static final long WELCOME_LASTS_US = 2 * Times.SECOND_US;

    private static final long AGREES_WITHIN_US = 60 * Times.SECOND_US;

    private final History history;
    private final Model model;
    private final Plant plant;
    private final Breaches breaches;

    MoveJudge(History history, Model model, Plant plant, Breaches breaches) {
        this.history = history;
        this.model = model;
        this.plant = plant;
        this.breaches = breaches;
    }

    void judge() {
        for (PlantOutput output : model.outputs()) {
            plant.moves(output).forEach(this::judge);
            judgeEnd(output);
        }
    }

    private void judge(Move move) {
        if (move.part() == null && !move.isBySnapshot()) {
            return;
        }
        List<Standing> since = move.part() != null
                ? model.since(move.output(), move.part(), move.atUs())
                : model.during(move.output(), move.atUs() - WELCOME_LASTS_US, move.atUs());
        if (since.stream().noneMatch(standing -> standing.mayShow(move.value()) || passesThrough(standing, move))) {
            breaches.add(
                    Oracle.Law.MOVES_ONCE,
                    move.output() + " moved to " + move.value() + (move.isBySnapshot() ? " by a snapshot" : "")
                            + ", and its committed value was " + since.get(0).lastingValue(),
                    move.line(),
                    move.part() == null ? move.line() : move.part().attempt());
        }
    }

    /** The manual's limit: of two left-out holds of one priority, the older shows for a moment. */
    private static boolean passesThrough(Standing standing, Move move) {
        Command top = standing.lastingHold();
        return top != null
                && top.isLeftOut()
                && move.part() != null
                && standing.holds().stream()
                        .anyMatch(older -> older.isLeftOut()
                                && older.priority() == top.priority()
                                && older.origin().equals(move.part().origin())
                                && older.value().equals(move.value()));
    }

    private void judgeEnd(PlantOutput output) {
        long calmUs = history.endUs() - AGREES_WITHIN_US;
        Standing last = model.last(output);
        Tuple position = plant.position(output, history.endUs());
        boolean mayBeHeld = last.holds().stream()
                .anyMatch(hold -> hold.isTimed()
                        && hold.value().equals(position)
                        && hold.commit().decidedUs()
                                        + Objects.requireNonNull(hold.op().claim())
                                                .lastsUs()
                                > calmUs);
        if (last.sinceUs() < calmUs
                && last.cause() != null
                && !plant.away(plant.device(output)).touches(calmUs, history.endUs())
                && !Objects.equals(position, last.lastingValue())
                && !mayBeHeld) {
            breaches.add(
                    Oracle.Law.MOVES_ONCE,
                    output + " stayed at " + position + ", and its committed value was " + last.lastingValue(),
                    last.cause().commit().attempt());
        }
    }
}
