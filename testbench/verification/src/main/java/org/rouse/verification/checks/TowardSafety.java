package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Interlock;
import org.rouse.rules.Owners;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;

/**
 * While an interlock is broken, only commands toward safety commit. Each value that an output really takes after a commit, as its timed
 * holds end, is set against the value that it would then have had without the commit. A commit is not to blame for what follows an exempt
 * rule's later command.
 */
final class TowardSafety {
    private final History history;
    private final Findings findings;
    private final ReplayedPlant plant;
    private final Interlock interlock;
    private final List<Commit> exempted;

    private TowardSafety(History history, Findings findings, ReplayedPlant plant, Interlock interlock) {
        this.history = history;
        this.findings = findings;
        this.plant = plant;
        this.interlock = interlock;
        exempted = interlock.terms().stream()
                .flatMap(this::outputs)
                .flatMap(TowardSafety::commits)
                .filter(commit -> plant.isExempt(commit, interlock))
                .toList();
    }

    static void check(History history, Findings findings) {
        ReplayedPlant plant = new ReplayedPlant(history);
        for (Interlock interlock : history.scenario().site().interlocks()) {
            if (!interlock.exempt().isEmpty()) {
                TowardSafety check = new TowardSafety(history, findings, plant, interlock);
                interlock.terms().forEach(term -> check.outputs(term).forEach(output -> check.follow(term, output)));
            }
        }
    }

    private void follow(Interlock.Term term, ReplayedOutput output) {
        commits(output)
                .filter(commit -> !plant.isExempt(commit, interlock))
                .filter(commit -> !Owners.TIME_IS_UP.equals(commit.attempt().rule()))
                .forEach(commit -> judge(term, output, commit));
    }

    private void judge(Interlock.Term term, ReplayedOutput output, Commit commit) {
        long blamelessUs = exempted.stream()
                .filter(other -> !history.surelyBefore(other, commit))
                .mapToLong(other -> other.decidedUs() - history.slackUs())
                .min()
                .orElse(Spans.FOREVER_US);
        List<ReplayedOutput.State> states = output.after(commit);
        for (ReplayedOutput.State state : states) {
            DeviceLine line = requireNonNull(state.line());
            if (line.atUs() >= blamelessUs
                    || line.tuple() == null
                    || (line.txn() != null
                            && !line.txn().equals(commit.attempt().txn()))) {
                return;
            }
            Tuple displaced = without(output.before(commit), states.get(0), state);
            if (state.equals(output.at(line.atUs() + history.slackUs()))
                    && isWorse(term, state.value(), displaced)
                    && isBroken(line.atUs())) {
                findings.add(
                        "while the interlock " + interlock.name() + " was broken, a commit gave " + line.device() + " "
                                + state.value() + " in place of " + displaced,
                        commit.attempt(),
                        line);
                return;
            }
        }
    }

    /** The value that the output would have now, had it gone on from {@code before} and not from {@code after}. */
    private static @Nullable Tuple without(
            ReplayedOutput.State before, ReplayedOutput.State after, ReplayedOutput.State now) {
        List<HoldStack.Hold> left = before.holds().stream()
                .filter(hold -> after.has(hold.op())
                        ? now.has(hold.op())
                        : hold.lastsUs() == 0 || hold.appliedUs() + hold.lastsUs() > now.sinceUs() || now.equals(after))
                .toList();
        return new ReplayedOutput.State(null, left, before.base()).value();
    }

    private static boolean isWorse(Interlock.Term term, @Nullable Tuple value, @Nullable Tuple displaced) {
        if (value == null || displaced == null || !ReplayedPlant.meets(term, value) || value.equals(displaced)) {
            return false;
        }
        // Past a bound such as "> 0", a value is further from safety if it is ">" the other too.
        return !ReplayedPlant.meets(term, displaced)
                || (term.condition() instanceof Condition.Compare bound
                        && bound.relation() != Relation.NOT_EQUAL
                        && bound.relation().holds(value.get(1), displaced.get(1)));
    }

    private boolean isBroken(long atUs) {
        return interlock.terms().stream().allMatch(term -> outputs(term)
                .anyMatch(output -> ReplayedPlant.meets(
                        term, output.at(atUs + history.slackUs()).value())));
    }

    private Stream<ReplayedOutput> outputs(Interlock.Term term) {
        return term.devices().stream().map(device -> plant.output(device, term.point()));
    }

    private static Stream<Commit> commits(ReplayedOutput output) {
        return output.writes().stream().map(BagHistory.Use::commit).distinct();
    }
}
