package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Reason;
import org.rouse.rules.AbleLines;
import org.rouse.rules.Fitness;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.ShardState;
import org.rouse.shard.state.StagedParts;

/** Leaves a device out of a branch if it is absent and all its lines say {@code if able}. Its commands are claimed, but it is not asked. */
final class AbleCommands {
    private AbleCommands() {}

    /** The step's effects, with those on such devices left out. A device that an earlier step has claimed stays in or out. */
    static List<Effect> leaveOut(LeaderContext context, Reachability reach, Branch branch, List<Effect> asked) {
        ShardState state = context.state();
        boolean takesAWord = !state.serviceMarks().isEmpty() && takesAnOperatorsWord(branch);
        Predicate<Effect> isAble = effect -> effect.ifAble() || (takesAWord && isWaived(state, effect));
        if (!Lists.any(asked, isAble)) {
            return asked;
        }
        Set<String> needed = new HashSet<>();
        asked.stream().filter(isAble.negate()).forEach(effect -> needed.add(effect.bag()));
        List<Effect> step = new ArrayList<>(asked);
        step.replaceAll(effect -> {
            BagClaim claim = branch.claims.get(effect.bag());
            Fitness absence = claim != null ? claim.leftOut : LeftOut.absence(state, effect.bag());
            if (absence == null && !needed.contains(effect.bag())) {
                reach.awaitFirstJoin(effect.bag());
            }
            if (absence == null || needed.contains(effect.bag())) {
                return effect;
            }
            // A later stage keeps its own words, since the operator's may have ended by its turn.
            boolean keepsItsWords =
                    effect instanceof Effect.Later && context.clusterVersion() >= StagedParts.JUDGED_IN_TURN_VERSION;
            return Effect.Later.leftOut(effect.ifAble() || keepsItsWords ? effect : able(effect), absence);
        });
        return step;
    }

    /** A loop cannot say {@code if able}, and what has been left out once needs its device. */
    private static boolean takesAnOperatorsWord(Branch branch) {
        return branch.follows != null
                ? !AbleLines.isOwed(branch.follows.getNumber())
                : branch.kind == WorkKind.FIRING || branch.kind == WorkKind.REQUEST;
    }

    /** Whether an operator has said that rules go without the device, and this is a command that could say so itself. */
    private static boolean isWaived(ShardState state, Effect effect) {
        Effect write = effect.eventual();
        return state.serviceMarks().leavesOut(effect.bag())
                && (write instanceof Effect.Put
                        || (write instanceof Effect.Hold hold && hold.lasts().isZero()))
                && state.plan().lasts(effect.bag(), Ops.entry(effect).tuple().get(0));
    }

    private static Effect able(Effect command) {
        if (command instanceof Effect.Later later) {
            return later.with(able(later.write()));
        }
        return command instanceof Effect.Hold hold
                ? new Effect.Hold(hold.bag(), hold.entry(), hold.lasts(), hold.owner(), hold.underHolds(), true, null)
                : ((Effect.Put) command).ifAble(true);
    }

    /** Why the effect cannot say {@code if able}, or needs a device that an earlier step has left out; or null. */
    static @Nullable Progress objection(ShardState state, Branch branch, Effect effect) {
        if (effect.ifAble()
                && !state.plan().lasts(effect.bag(), Ops.entry(effect).tuple().get(0))) {
            return branch.failed(Reason.INVALID, effect.bag(), AbleLines.ONLY_LASTING);
        }
        BagClaim claim = branch.leavesOut && effect.leftOut() == null ? branch.claims.get(effect.bag()) : null;
        return claim == null || claim.leftOut == null
                ? null
                : branch.stop(
                        Progress.Status.UNREADY,
                        Reason.UNREACHABLE,
                        effect.bag(),
                        "its health is " + claim.leftOut + ", and not all of its lines say if able");
    }
}
