package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.LongStream;
import org.rouse.record.Attempt;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Derivation;
import org.rouse.rules.Setting;
import org.rouse.site.StoreBag;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/** A setpoint or schedule takes only sound orders, and shows what those and the time come to. {@link SettingReaders} judges its readers. */
final class TrueSettings {
    private static final long LOOK_EVERY_US = 10 * Times.SECOND_US;

    private TrueSettings() {}

    static void check(History history, Findings findings) {
        new SettingReaders(history).check(findings);
        for (StoreBag bag : history.scenario().site().bags()) {
            if (bag.derivation() instanceof Setting setting) {
                List<BagState> states = BagState.allOf(history, bag);
                for (BagState state : states) {
                    Attempt attempt = state.attempt();
                    if (attempt != null
                            && attempt.follows() == null
                            && attempt.ops().stream().anyMatch(op -> isUnsound(op, attempt, bag, setting))) {
                        findings.add(bag.name() + " took an order that it should have refused", attempt);
                    }
                }
                lookAtIntervals(history, bag, setting, states, findings);
            }
        }
    }

    private static boolean isUnsound(RecordedOp op, Attempt attempt, StoreBag bag, Setting setting) {
        return op.verb() == RecordedOp.Verb.PUT
                && op.bag().equals(bag.name())
                && !Derivation.AUTHOR.equals(attempt.rule())
                && setting.objectionTo(requireNonNull(op.tuple())) != null;
    }

    private static void lookAtIntervals(
            History history, StoreBag bag, Setting setting, List<BagState> states, Findings findings) {
        Spans disturbed = history.outages().disturbing(FaultLine.Target.COORDINATOR);
        for (long atUs = BagState.LONGEST_LAG_US; atUs < history.closingUs(); atUs += LOOK_EVERY_US) {
            long fromUs = atUs - BagState.LONGEST_LAG_US;
            List<BagState> recent = states.subList(
                    Times.countUpTo(states, BagState::sinceUs, fromUs) - 1,
                    Times.countUpTo(states, BagState::sinceUs, atUs));
            BagState shown = recent.get(recent.size() - 1);
            boolean isRight = LongStream.of(fromUs, atUs + LOOK_EVERY_US)
                    .mapToObj(us -> ExpectedClock.timeAt(history.scenario(), us))
                    .anyMatch(time -> recent.stream().anyMatch(state -> shown.values()
                            .equals(List.of(requireNonNull(setting.valueAt(state.tuples(), time))))));
            if (!isRight && !disturbed.touches(fromUs, atUs)) {
                findings.add(
                        bag.name() + " held " + shown.tuples() + " at " + Times.text(atUs)
                                + ", whose value does not follow",
                        shown.attempt());
                return;
            }
        }
    }
}
