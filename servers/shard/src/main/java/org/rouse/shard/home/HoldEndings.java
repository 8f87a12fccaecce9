package org.rouse.shard.home;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Expression;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.rules.Owners;
import org.rouse.shard.leading.ErrorSource;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.Value;

/**
 * Starts the time of a long hold that came with a snapshot, and releases each when it is up. The device has mostly ended it and said
 * so already, but one that lost power has not. The release goes ahead of new work, and is tried until it commits or the hold
 * is replaced. An {@linkplain org.rouse.shard.state.OrphanHolds abandoned} hold whose owner is done is released in the same way,
 * and so is one that a {@linkplain LeftOut left-out} {@code safety} put has ended.
 */
public final class HoldEndings {
    private static final long LOOK_EVERY_US = 500_000;
    /** A power cut adds the time since the last entry to every hold that is being timed. */
    private static final long LONGEST_SILENCE_US = 200_000;

    private static final int MOST_DOUBLINGS = 9;

    private final LeaderContext context;
    private final Home home;
    private final Map<Op, Ending> endings = new HashMap<>();
    private long nextLookUs;
    private boolean timing;

    public HoldEndings(LeaderContext context, Home home) {
        this.context = context;
        this.home = home;
    }

    public void tick() {
        look();
        context.ticker().briskIf(timing || !endings.isEmpty());
    }

    private void look() {
        long nowUs = context.steadyUs();
        if (timing) {
            context.log().endSilenceOf(LONGEST_SILENCE_US);
        }
        if (nowUs < nextLookUs || context.halted() != null) {
            return;
        }
        nextLookUs = nowUs + LOOK_EVERY_US;
        timing = false;
        Set<Op> due = new HashSet<>();
        for (DeviceState device : context.state().roll()) {
            for (Holding hold : device.holds()) {
                timing |= !ActuatorHolds.isBrief(hold) && ActuatorHolds.isTimed(hold);
                long endsUs = ActuatorHolds.endsUs(hold, nowUs);
                if (ActuatorHolds.isTimed(hold) && endsUs > nowUs) {
                    context.log().keepTimeUntil(nowUs + 4 * LOOK_EVERY_US);
                }
                nextLookUs = endsUs > nowUs ? Math.min(nextLookUs, endsUs) : nextLookUs;
                if (hold.getUndated() && device.hasTaken(hold)) {
                    context.log().recordLazily(ActuatorHolds.start(hold, nowUs));
                } else if (isToBeReleasedNow(hold) || (!ActuatorHolds.isBrief(hold) && endsUs <= nowUs)) {
                    due.add(hold.getOp());
                    endings.computeIfAbsent(hold.getOp(), op -> new Ending(op, ActuatorHolds.point(hold)))
                            .tryIfDue(device);
                }
            }
        }
        endings.keySet().retainAll(due);
        home.participant
                .returning()
                .noteUnreleased(endings.values().stream()
                        .filter(Ending::isForbidden)
                        .map(ending -> List.of(ending.hold.getBag(), ending.point))
                        .collect(Collectors.toSet()));
    }

    /** The puts and holds that are owed come first, or the release would uncover a value that has been replaced. */
    private boolean isToBeReleasedNow(Holding hold) {
        return hold.getOp().getToBeReleased()
                && LeftOut.owedTo(context.state(), hold.getOp().getBag(), ActuatorHolds.point(hold)).stream()
                        .allMatch(op -> op.getVerb() == Verb.RELEASE || op.getBeneathCount() > 0);
    }

    private final class Ending implements TransactionSpec.Owner {
        private final Op hold;
        private final String point;
        private @Nullable HomeTransaction attempt;
        private boolean wasForbidden;
        private int failures;
        private long notBeforeUs = Long.MIN_VALUE;
        private long sampleAtLastTry;
        private boolean wasAskedToJoin;

        Ending(Op hold, String point) {
            this.hold = hold;
            this.point = point;
        }

        /** News from the device, such as a boot, a request to join or the end of an override, cuts the pause short. */
        void tryIfDue(DeviceState device) {
            if ((attempt != null && !attempt.hasEnded())
                    || context.quarantine().holds(culprit())
                    || (context.steadyUs() < notBeforeUs
                            && device.loggedSample() == sampleAtLastTry
                            && (wasAskedToJoin || !home.participant.asksToJoin(hold.getBag())))) {
                return;
            }
            sampleAtLastTry = device.loggedSample();
            wasAskedToJoin = home.participant.asksToJoin(hold.getBag());
            List<Expression> fields = List.of(new Expression.Literal(Value.of(point)));
            Line release = new Line.Put(Line.Write.RELEASE, hold.getBag(), fields, Duration.ZERO, 0, hold.getOwner());
            Decided cause = Decided.newBuilder()
                    .setDecision(Decision.newBuilder().setRule(Owners.TIME_IS_UP))
                    .build();
            attempt = home.begin(
                    new TransactionSpec(
                            new Program(List.of(), List.of(release)),
                            Map.of(),
                            hold.getPriority(),
                            Limits.DEADLINE,
                            context.loop().wallUs(),
                            cause,
                            this),
                    null);
        }

        /** Whether an interlock was the last thing to stop the release of a hold that has been ended. */
        boolean isForbidden() {
            Progress hindrance = attempt == null ? null : attempt.hindrance();
            wasForbidden =
                    hindrance == null ? wasForbidden : !hindrance.getInterlock().isEmpty();
            return wasForbidden && hold.getToBeReleased();
        }

        @Override
        public ErrorSource.Input culprit() {
            return ErrorSource.holdsOn(hold.getBag());
        }

        @Override
        public WorkKind kind() {
            return WorkKind.END_OF_HOLD;
        }

        /** The owner may have held the output afresh meanwhile. If the device has just ended the hold, the release does no harm. */
        @Override
        public boolean stillWants() {
            return context.state().device(hold.getBag()).holds().stream()
                    .map(Holding::getOp)
                    .noneMatch(now -> Ops.replaces(hold, now) && !now.equals(hold));
        }

        @Override
        public void ended(HomeTransaction transaction, @Nullable Decision decision) {
            int doublings = transaction.onlyWaited() ? 0 : Math.min(failures++, MOST_DOUBLINGS);
            notBeforeUs = context.steadyUs() + (LOOK_EVERY_US << doublings);
        }
    }
}
