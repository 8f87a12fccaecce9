package org.rouse.simulation.wired;

import static org.rouse.simulation.wired.PlantHistory.NEVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.rouse.simulation.wired.PlantHistory.Command;
import org.rouse.simulation.wired.PlantHistory.Move;
import org.rouse.simulation.wired.PlantHistory.Output;
import org.rouse.simulation.wired.PlantHistory.Showing;
import org.rouse.simulation.wired.PlantHistory.Takeover;
import org.rouse.simulation.wired.PlantHistory.Trouble;
import org.rouse.simulation.wired.PlantHistory.Write;

/** Judges what one output did against the commits. It knows nothing of how a gateway works. A finding begins with its check's name. */
final class OutputJudge {
    private static final double SAME = 1e-3;
    private static final long LOOK_EVERY_US = 250_000;
    private static final int MOST_NEEDLESS_WRITES = 2;
    /** An operator's order that is on its way may cover a takeover that begins meanwhile. */
    private static final long ORDER_TRAVELS_US = 5_000_000;
    /** A reading of a drive takes several requests, and a write may have been decided before the last. */
    private static final long NOTICE_US = 500_000;

    private final PlantHistory history;
    private final Output output;
    private final String device;
    private final Calm calm;
    private final Commanded commanded;
    private final List<Move> moves;
    private final List<String> findings = new ArrayList<>();

    private OutputJudge(PlantHistory history, Output output) {
        this.history = history;
        this.output = output;
        device = output.name().device();
        calm = new Calm(history, device, output.writeUs());
        commanded = new Commanded(history, output, calm);
        moves = history.moves.stream()
                .filter(move -> move.output().equals(output.name()))
                .toList();
    }

    static List<String> findings(PlantHistory history, Output output) {
        OutputJudge judge = new OutputJudge(history, output);
        judge.onlyCommittedValuesAreWritten();
        judge.appliedMeansTaken();
        judge.itSettlesInTime();
        judge.aTakeoverIsLeftAlone();
        judge.anUnsavedStartIsNotMadeAgain();
        judge.aValueThatStandsIsNotWrittenAgain();
        judge.peopleAreShownWhereItStands();
        return judge.findings;
    }

    /** Whether a gateway that died then may have been sending the output a start, which it would wait with. */
    static boolean mayBeInDoubt(PlantHistory history, Output output, long diedUs) {
        Boolean isReadable = history.waiting.get(output.name());
        if (isReadable == null) {
            return false;
        }
        OutputJudge judge = new OutputJudge(history, output);
        double stands = judge.standsAt(diedUs);
        boolean wasJustWritten = judge.moves.stream()
                .anyMatch(move -> move.write() != null && move.atUs() > diedUs - NOTICE_US && move.atUs() <= diedUs);
        return (!isReadable || stands == 0)
                && judge.commanded.allowed(judge.appliedBefore(diedUs), diedUs).stream()
                        .anyMatch(value -> value != 0
                                && (Math.abs(value - stands) > SAME || wasJustWritten || judge.isOwedAt(diedUs)));
    }

    static String seconds(long us) {
        return String.format(Locale.ROOT, "%.3f s", us / 1e6);
    }

    private void onlyCommittedValuesAreWritten() {
        for (Move move : moves) {
            Write write = move.write();
            if (write != null) {
                Set<Double> allowed = commanded.allowed(appliedBefore(write.sentUs()), write.sentUs());
                if (!isAmong(write.value(), allowed, SAME)) {
                    find(
                            "only-committed",
                            write.sentUs(),
                            "was written " + write.value() + ", and not one of " + allowed);
                }
            }
        }
    }

    private void appliedMeansTaken() {
        for (Command command : commanded.commands()) {
            long appliedUs = commanded.appliedUs(command);
            if (appliedUs == NEVER || history.dropped.contains(command.part())) {
                continue;
            }
            int done = commanded.countThrough(other -> other.txn().equals(command.txn()));
            if (commanded.movesNothing(command)
                    && moves.stream().anyMatch(move -> move.write() == null && move.atUs() <= appliedUs)) {
                // Such a line needs no reading, and so cannot know what a person or a restart has just done.
                continue;
            }
            List<Long> moments = new ArrayList<>(List.of(command.proposedUs(), appliedUs));
            moves.stream()
                    .filter(move -> move.atUs() > command.proposedUs() && move.atUs() <= appliedUs)
                    .forEach(move -> moments.addAll(List.of(move.atUs() - 1, move.atUs())));
            if (moments.stream().noneMatch(atUs -> standsAmong(atUs, commanded.allowed(done, atUs, command::equals)))) {
                find(
                        "applied-means-taken",
                        appliedUs,
                        "stood at " + standsAt(appliedUs) + " as " + command.txn() + " was shown applied");
            }
        }
    }

    private void itSettlesInTime() {
        for (long atUs = history.endUs; atUs >= 0; atUs -= LOOK_EVERY_US) {
            if (!calm.isAtButForTheDisk(atUs)) {
                continue;
            }
            long dueUs = calm.isWholeAt(atUs) ? atUs - calm.boundUs() : -1;
            int done = Math.max(appliedBefore(atUs), commanded.countThrough(command -> command.proposedUs() < dueUs));
            Set<Double> allowed = commanded.allowed(done, atUs);
            if (!standsAmong(atUs, allowed)) {
                find("settles", atUs, "still stood at " + standsAt(atUs) + ", and not at one of " + allowed);
                return;
            }
        }
    }

    private void aTakeoverIsLeftAlone() {
        for (Takeover takeover : history.takeovers) {
            if (!takeover.device().equals(device)
                    || !(takeover.point() == null
                            || takeover.point().equals(output.name().point()))
                    || precedesTheInitialValue(takeover)) {
                continue;
            }
            long endUs = history.handBacks.stream()
                    .filter(back -> back.device().equals(device) && back.atUs() > takeover.beganUs() - ORDER_TRAVELS_US)
                    .mapToLong(PlantHistory.HandBack::atUs)
                    .min()
                    .orElse(NEVER);
            for (Move move : moves) {
                Write write = move.write();
                if (write == null || move.atUs() < takeover.beganUs()) {
                    continue;
                }
                if (write.sentUs() > takeover.seenUs() + NOTICE_US && write.sentUs() < endUs) {
                    find(
                            "override-is-left-alone",
                            write.sentUs(),
                            "was written, though the gateway had read at " + seconds(takeover.seenUs())
                                    + " that a person had taken it over");
                } else if (takeover.point() != null) {
                    // The write crossed the person's change, so nothing is left of that.
                    break;
                }
            }
        }
    }

    /** Another command that is open may rightly give the same value. */
    private void anUnsavedStartIsNotMadeAgain() {
        for (Move start : history.unsavedStarts) {
            moves.stream()
                    .filter(move ->
                            start.output().equals(output.name()) && move.write() != null && move.atUs() > start.atUs())
                    .findFirst()
                    .filter(next -> next.stands() == start.stands()
                            && commanded.commands().stream()
                                            .filter(command -> command.proposedUs() < next.atUs()
                                                    && commanded.appliedUs(command) > start.atUs())
                                            .count()
                                    <= (commanded.commands().stream()
                                                    .anyMatch(command -> isOpenAt(command, start.atUs()))
                                            ? 1
                                            : 0)
                            && history.handBacks.stream()
                                    .noneMatch(back -> back.device().equals(device)
                                            && back.atUs() > start.atUs() - ORDER_TRAVELS_US
                                            && back.atUs() <= next.atUs()))
                    .ifPresent(next -> find(
                            "started-once", next.atUs(), "was written " + next.stands() + " again, with no hand-back"));
        }
    }

    private boolean isOwedAt(long atUs) {
        return commanded.commands().stream().anyMatch(command -> isOpenAt(command, atUs));
    }

    private boolean isOpenAt(Command command, long atUs) {
        return command.proposedUs() <= atUs && commanded.appliedUs(command) > atUs;
    }

    /** A device that joins for the first time is written its initial values, whatever it stands at. */
    private boolean precedesTheInitialValue(Takeover takeover) {
        return takeover.point() != null
                && moves.stream().noneMatch(move -> move.write() != null && move.atUs() <= takeover.beganUs());
    }

    private void aValueThatStandsIsNotWrittenAgain() {
        int needless = 0;
        for (int index = 1; index < moves.size(); index++) {
            Move before = moves.get(index - 1);
            Move move = moves.get(index);
            boolean isNeedless = before.write() != null
                    && move.write() != null
                    && before.stands() == move.stands()
                    && calm.isWholeAt(move.atUs())
                    && commanded.commands().stream()
                            .noneMatch(command -> command.proposedUs() <= move.atUs()
                                    && command.proposedUs() > before.atUs() - output.writeUs());
            needless = isNeedless ? needless + 1 : 0;
            if (needless == MOST_NEEDLESS_WRITES + 1) {
                find(
                        "written-once",
                        move.atUs(),
                        "was written " + move.stands() + " again and again, while that stood");
            }
        }
    }

    private void peopleAreShownWhereItStands() {
        for (Showing showing : history.showings) {
            Double shown = showing.standing().get(output.name().point());
            long sinceUs = showing.atUs() - calm.boundUs();
            boolean isAtRest = moves.stream().noneMatch(move -> move.atUs() > sinceUs && move.atUs() <= showing.atUs())
                    && history.troubles.stream()
                            .noneMatch(trouble -> trouble.kind() != Trouble.Kind.HUNG_DISK
                                    && trouble.touches(device, sinceUs, showing.atUs()));
            if (showing.device().equals(device)
                    && shown != null
                    && isAtRest
                    && Math.abs(shown - standsAt(showing.atUs())) > SAME) {
                find(
                        "shown-as-it-stands",
                        showing.atUs(),
                        "was shown at " + shown + ", and stood at " + standsAt(showing.atUs()));
                return;
            }
        }
    }

    private int appliedBefore(long atUs) {
        return commanded.countThrough(command -> commanded.appliedUs(command) < atUs);
    }

    private boolean standsAmong(long atUs, Set<Double> values) {
        return isAmong(standsAt(atUs), values, output.slack() + SAME);
    }

    private double standsAt(long atUs) {
        double stands = 0;
        for (Move move : moves) {
            stands = move.atUs() <= atUs ? move.stands() : stands;
        }
        return stands;
    }

    private static boolean isAmong(double value, Set<Double> values, double slack) {
        return values.stream().anyMatch(other -> Math.abs(other - value) <= slack);
    }

    private void find(String check, long atUs, String what) {
        findings.add(check + ": at " + seconds(atUs) + ", " + output.name() + " " + what);
    }
}
