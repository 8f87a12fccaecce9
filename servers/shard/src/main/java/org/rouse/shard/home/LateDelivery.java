package org.rouse.shard.home;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.rules.Limits;
import org.rouse.shard.leading.ErrorSource;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;

/** The attempts to deliver some ops of one left-out part. */
final class LateDelivery implements TransactionSpec.Owner {
    private static final long FIRST_PAUSE_US = 250_000;
    private static final long AWAITED_PAUSE_US = 1_000_000;
    private static final int MOST_DOUBLINGS = 7;

    private final LeaderContext context;
    private final Home home;
    private final LateCommands commands;
    private final StagedPart part;
    private final List<Op> ops;
    private @Nullable HomeTransaction attempt;
    private int failures;
    private long endedUs = Long.MIN_VALUE / 2;
    private long pauseUs;
    private boolean wasAbsent;
    private boolean wasStopped;

    LateDelivery(Home home, LateCommands commands, StagedPart part, List<Op> ops) {
        context = home.context;
        this.home = home;
        this.commands = commands;
        this.part = part;
        this.ops = ops;
    }

    String device() {
        return part.getBag();
    }

    boolean isRunning() {
        return attempt != null;
    }

    boolean isGoingAhead() {
        return attempt != null && !isStopped() && failures == 0;
    }

    boolean hasFailed() {
        return failures > 0;
    }

    boolean isOwed() {
        return Lists.any(
                context.state().staged().owedBy(part.getStage(), device()),
                op -> op.getEntry().equals(ops.get(0).getEntry()) && LeftOut.isAtThePlaceOf(op, ops.get(0)));
    }

    /** Whether something other than its device keeps it back: an interlock, a refusal, or an internal error. */
    boolean isStopped() {
        Progress hindrance = attempt == null ? null : attempt.hindrance();
        if (hindrance != null) {
            wasStopped = !hindrance.getInterlock().isEmpty();
        }
        return wasStopped || context.quarantine().holds(culprit());
    }

    /** The end of a fault cuts a pause short, and so does a command or a join that waits. */
    void begin() {
        boolean isAbsent = isAbsent();
        boolean isAwaited =
                !isAbsent && !wasStopped && home.participant.returning().isAwaited(device(), endedUs);
        long waitUs = isAwaited ? Math.min(pauseUs, AWAITED_PAUSE_US) : pauseUs;
        if (attempt != null
                || context.quarantine().holds(culprit())
                || (context.steadyUs() < endedUs + waitUs && (isAbsent || !wasAbsent))) {
            return;
        }
        wasAbsent = isAbsent;
        HomeTransaction begun = home.begin(
                new TransactionSpec(
                        new Program(List.of(), LeftOut.lines(ops)),
                        Map.of(),
                        part.getUrgency(),
                        Limits.DEADLINE,
                        context.loop().wallUs(),
                        Decided.newBuilder()
                                .setDecision(Decision.newBuilder().setFollows(part.getStage()))
                                .build(),
                        this),
                null);
        attempt = begun.hasEnded() ? null : begun;
    }

    private boolean isAbsent() {
        return LeftOut.absence(context.state(), device()) != null && !home.participant.asksToJoin(device());
    }

    @Override
    public WorkKind kind() {
        return WorkKind.STAGE;
    }

    @Override
    public ErrorSource.Input culprit() {
        return ErrorSource.stagesOf(part.getStage().getTxn());
    }

    @Override
    public Optional<String> actsFor() {
        return Optional.of(part.getSafetyRule());
    }

    @Override
    public boolean stillWants() {
        return commands.areNext(part, ops);
    }

    @Override
    public void ended(HomeTransaction transaction, @Nullable Decision decision) {
        attempt = null;
        endedUs = context.steadyUs();
        if (decision != null && decision.getOutcome() == Outcome.COMMITTED) {
            commands.order().delivered(part, ops);
            commands.goOn(device());
            return;
        }
        boolean isRefused = decision != null
                && !transaction.reachedDevices()
                && !transaction.wasCancelled()
                && (decision.getReason() == Reason.NOK || decision.getReason() == Reason.INVALID)
                && (!(wasAbsent || isAbsent()) || !decision.getInterlock().isEmpty());
        wasStopped = isRefused;
        boolean failed = !transaction.onlyWaited() && !transaction.wasCancelled();
        pauseUs = failed ? FIRST_PAUSE_US << Math.min(failures++, MOST_DOUBLINGS) : 0;
    }
}
