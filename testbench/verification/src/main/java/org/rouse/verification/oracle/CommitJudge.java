package org.rouse.verification.oracle;

import java.util.List;
import java.util.stream.Stream;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;

/** In the model each read of an output is met, no hold leaves a commit half applied, and no latch is passed. */
final class CommitJudge {
    private final History history;
    private final Asked asked;
    private final Model model;
    private final Breaches breaches;

    CommitJudge(History history, Asked asked, Model model, Breaches breaches) {
        this.history = history;
        this.asked = asked;
        this.model = model;
        this.breaches = breaches;
    }

    void judge() {
        for (Commit commit : history.commits()) {
            judgeReads(commit);
            List<Command> commands = model.commandsOf(commit);
            for (Command command : commands) {
                if ((command.isPut() || command.isHold()) && isLastWord(command, commands)) {
                    judgeMask(command);
                    judgeLatches(command);
                }
            }
        }
    }

    /** A read below a command sees that command, so only those above the device's first are judged. */
    private void judgeReads(Commit commit) {
        for (RecordedOp read : commit.ops()) {
            if (read.writes()
                    || commit.ops().stream()
                            .takeWhile(op -> !op.equals(read))
                            .anyMatch(op -> op.writes() && op.bag().equals(read.bag()))) {
                continue;
            }
            Pattern pattern = history.pattern(read);
            PlantOutput output =
                    read.tuple() != null ? PlantOutput.of(read) : new PlantOutput(read.bag(), firstWord(pattern));
            if (model.outputs().contains(output)) {
                Standing standing = model.before(output, commit);
                boolean isUnderHolds =
                        asked.says(commit, read.bag(), line -> line instanceof Line.Seek seek && seek.underHolds());
                Stream.of(standing.base(), isUnderHolds ? standing.base() : standing.lastingValue())
                        .filter(value -> value != null && !meets(read, pattern, value))
                        .findFirst()
                        .ifPresent(value -> breaches.add(
                                Oracle.Law.COUNTS_FROM_COMMIT,
                                "a read of " + output + " passed, and " + value + " was committed",
                                commit.attempt()));
            }
        }
    }

    private static String firstWord(Pattern pattern) {
        return !pattern.conditions().isEmpty() && pattern.conditions().get(0).only() instanceof Value.Text word
                ? word.text()
                : "";
    }

    private static boolean meets(RecordedOp read, Pattern pattern, Tuple value) {
        return pattern.fits(value) == (read.verb() == RecordedOp.Verb.RD);
    }

    /** An absent device vetoes nothing, so a command that is left out may go beneath a hold. */
    private void judgeMask(Command command) {
        Commit commit = command.commit();
        Standing standing = model.after(command.output(), commit);
        Command top = standing.lastingHold();
        if (top != null
                && !command.isLeftOut()
                && !top.value().equals(command.value())
                && (command.isPut() || top.priority().compareTo(command.priority()) < 0)
                && !top.origin().equals(command.origin())
                && changesAnythingElse(command)
                && !asked.says(commit, command.op().bag(), line -> line instanceof Line.Put put && put.underHolds())) {
            breaches.add(
                    Oracle.Law.COUNTS_FROM_COMMIT,
                    command.output() + " was commanded to " + command.value()
                            + " along with other changes, and a committed hold kept it at " + top.value(),
                    top.commit().attempt(),
                    commit.attempt());
        }
    }

    private boolean changesAnythingElse(Command command) {
        return asked.lines(command.commit()).stream().anyMatch(line -> line.stage() > 0)
                || command.origin().attempt().ops().stream()
                        .anyMatch(op -> op.writes()
                                && op.verb() != RecordedOp.Verb.GET
                                && !PlantOutput.of(op).equals(command.output()));
    }

    private void judgeLatches(Command command) {
        for (Command latch : model.before(command.output(), command.commit()).latches()) {
            if (command.priority() != Priority.SAFETY
                    && !latch.value().equals(command.value())
                    && !asked.names(command.commit(), latch)) {
                breaches.add(
                        command.commit().stage() > 0 ? Oracle.Law.JUDGED_IN_ITS_TURN : Oracle.Law.COUNTS_FROM_COMMIT,
                        command.output() + " was commanded to " + command.value() + " past its latch",
                        latch.commit().attempt(),
                        command.commit().attempt());
            }
        }
    }

    private static boolean isLastWord(Command command, List<Command> commands) {
        return commands.stream()
                .skip(commands.indexOf(command) + 1L)
                .noneMatch(later -> later.output().equals(command.output())
                        && (command.isPut() ? later.isPut() : later.sharesItsClaimWith(command)));
    }
}
