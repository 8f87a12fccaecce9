package org.rouse.simulation.wired;

import static org.rouse.simulation.wired.OutputJudge.seconds;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.rouse.simulation.wired.PlantHistory.Awaited;
import org.rouse.simulation.wired.PlantHistory.Part;
import org.rouse.simulation.wired.PlantHistory.PointName;
import org.rouse.simulation.wired.PlantHistory.Showing;
import org.rouse.simulation.wired.PlantHistory.Trouble;

/** Judges a whole history: each output by {@link OutputJudge}, and here what is said of each device. */
final class PlantJudge {
    /** How long the health of a device may lag that of its cell, by docs/guide/health.md. */
    private static final long CELL_NEWS_US = 20_000_000;

    /** How soon a breaker lets a rule try again, by docs/guide/batteries.md. */
    private static final long TRIED_AGAIN_US = 10_000_000;

    private static final long RADIO_VOTE_US = 500_000;

    private final PlantHistory history;
    private final String device;
    private final Calm calm;
    private final long voteUs;
    private final List<Showing> showings;
    private final List<String> findings;

    private PlantJudge(PlantHistory history, String device, long writeUs, List<String> findings) {
        this.history = history;
        this.device = device;
        this.findings = findings;
        voteUs = writeUs + RADIO_VOTE_US;
        calm = new Calm(history, device, writeUs);
        showings = history.showings.stream()
                .filter(showing -> showing.device().equals(device))
                .toList();
    }

    static List<String> findings(PlantHistory history) {
        List<String> findings = new ArrayList<>();
        Map<String, Long> writesUs = new TreeMap<>();
        for (PlantHistory.Output output : history.outputs) {
            findings.addAll(OutputJudge.findings(history, output));
            writesUs.put(output.name().device(), output.writeUs());
        }
        writesUs.forEach((device, writeUs) -> {
            PlantJudge judge = new PlantJudge(history, device, writeUs, findings);
            judge.readingsAreItsOwn();
            judge.anOverrideHasACause();
            judge.aSoundDeviceIsServed();
            judge.everyPartEnds();
        });
        return findings;
    }

    private void readingsAreItsOwn() {
        for (Showing showing : showings) {
            for (Map.Entry<String, Double> tuple : showing.tuples().entrySet()) {
                Set<Double> had = history.sensed.get(new PointName(device, tuple.getKey()));
                if (had != null && had.stream().noneMatch(value -> Math.abs(value - tuple.getValue()) < 1e-3)) {
                    find("own-readings", showing.atUs(), "showed " + tuple + ", which that sensor never had");
                    return;
                }
            }
        }
    }

    private void anOverrideHasACause() {
        long soundUs = -1;
        for (Showing showing : showings) {
            long sinceUs = soundUs;
            if (showing.health().equals("ok") && calm.isWholeAt(showing.atUs())) {
                soundUs = showing.atUs();
            } else if (showing.health().equals("override")
                    && history.troubles.stream()
                            .noneMatch(trouble ->
                                    trouble.touches(device, sinceUs, showing.atUs()) && mayLookLikeAPerson(trouble))
                    && !mayBeInDoubt(sinceUs, showing.atUs())) {
                find("no-false-override", showing.atUs(), "showed override, and nobody had touched it");
                return;
            }
        }
    }

    private boolean mayBeInDoubt(long fromUs, long toUs) {
        return history.deathsUs.stream()
                .filter(diedUs -> diedUs > fromUs && diedUs <= toUs)
                .anyMatch(diedUs -> history.outputs.stream()
                        .filter(output -> output.name().device().equals(device))
                        .anyMatch(output -> OutputJudge.mayBeInDoubt(history, output, diedUs)));
    }

    /** A gateway that was itself away may have missed the signal of a restart. */
    private boolean mayLookLikeAPerson(Trouble trouble) {
        return switch (trouble.kind()) {
            case INTERFERENCE, WIPE -> true;
            case OUTAGE, HUNG_DISK -> false;
            case SIGNALLED_RESTART ->
                history.troubles.stream()
                        .anyMatch(other -> !other.equals(trouble)
                                && other.touches(
                                        device, trouble.fromUs() - calm.boundUs(), trouble.toUs() + calm.boundUs()));
        };
    }

    private void aSoundDeviceIsServed() {
        history.unreached.stream()
                .filter(abort -> abort.device().equals(device)
                        && calm.isWholeAt(abort.begunUs())
                        && calm.isWholeAt(abort.atUs())
                        && !wasJustAsked(abort)
                        && !repeatsALateVote(abort))
                .findFirst()
                .ifPresent(
                        abort -> find("sound-is-served", abort.atUs(), "was called unreachable, and nothing ailed it"));
        showings.stream()
                .filter(showing -> !showing.health().equals("ok") && calm.isWholeAt(showing.atUs()))
                .filter(showing -> !showing.health().equals("unreachable")
                        || calm.isWholeAt(showing.atUs() - (CELL_NEWS_US - Calm.ACTION_US)))
                .findFirst()
                .ifPresent(showing -> find(
                        "sound-is-served", showing.atUs(), "showed " + showing.health() + ", and nothing ailed it"));
    }

    /** A transaction that has waited for a hold or a lock until nearly its deadline blames the device that it has only just asked. */
    private boolean wasJustAsked(PlantHistory.Unreached abort) {
        return abort.awaited() == Awaited.VOTE
                && LongStream.concat(
                                history.moves.stream().mapToLong(PlantHistory.Move::atUs),
                                history.commands.stream().mapToLong(PlantHistory.Command::proposedUs))
                        .anyMatch(atUs -> Math.abs(atUs - abort.atUs()) <= voteUs);
    }

    /** An attempt that a breaker holds back is recorded with the cause of its rule's failed round. That round is judged by itself. */
    private boolean repeatsALateVote(PlantHistory.Unreached abort) {
        return abort.awaited() == Awaited.BREAKER
                && !abort.rule().isEmpty()
                && history.unreached.stream()
                        .anyMatch(failed -> failed.awaited() == Awaited.VOTE
                                && failed.device().equals(device)
                                && failed.rule().equals(abort.rule())
                                && failed.atUs() < abort.atUs()
                                && abort.atUs() - failed.atUs() <= TRIED_AGAIN_US);
    }

    private void everyPartEnds() {
        boolean isLastTroubleOver = history.troubles.stream()
                .noneMatch(trouble -> trouble.touches(device, history.endUs - calm.boundUs(), history.endUs));
        if (isLastTroubleOver && !calm.isWholeAt(history.endUs)) {
            find("hand-back", history.endUs, "was still overridden, long after the operator had asked for it back");
        }
        for (PlantHistory.Command command : history.commands) {
            Part part = command.part();
            if (part.device().equals(device)
                    && calm.isWholeAt(history.endUs)
                    && command.proposedUs() < history.endUs - calm.boundUs()
                    && !history.appliedUs.containsKey(part)
                    && !history.dropped.contains(part)) {
                find("every-part-ends", history.endUs, "had not been shown to apply " + part.txn());
                return;
            }
        }
    }

    private void find(String check, long atUs, String what) {
        findings.add(check + ": at " + seconds(atUs) + ", " + device + " " + what);
    }
}
