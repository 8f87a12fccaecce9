package org.rouse.shard.clients;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.ActionLog;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.recovery.RecoveryOrder;
import org.rouse.shard.state.ShardState;

/**
 * Recognises an order that a client has sent again, because the answer was lost. Obeying it twice would undo whatever was ordered in
 * between. The order's id is logged with its action, in the same entry as its effect. One that had no effect is logged too.
 */
public final class RepeatedOrders {

    private static final int IDLE_VERSION = 7;

    private RepeatedOrders() {}

    /** Holds back the success of an order that has logged no action, until its id is logged. A recovery order names its epoch instead. */
    public static Consumer<ShardReply> remembering(
            ShardRequest request, LeaderContext context, Consumer<ShardReply> reply) {
        long order = request.getOrderId();
        if (order == 0 || request.hasMend()) {
            return reply;
        }
        return answer -> {
            if ((answer.hasExplanation() || answer.hasStatus())
                    && context.state().notes().verbsOf(order).isEmpty()
                    && context.log().latestVersion() >= IDLE_VERSION) {
                context.obey(order, () -> context.recordAction("", "", ActionLog.IDLE, "", ""));
                context.log().afterCommit(() -> reply.accept(answer));
            } else {
                reply.accept(answer);
            }
        };
    }

    /** The answer if the order has been obeyed, and else null. It may be given only once the leader's log is committed. */
    public static @Nullable ShardReply answer(ShardRequest request, ShardState state) {
        List<String> verbs = state.notes().verbsOf(request.getOrderId());
        if (verbs.isEmpty()) {
            return null;
        }
        ShardReply.Builder answer = ShardReply.newBuilder();
        switch (request.getKindCase()) {
            case DISABLE -> {
                String named = request.getDisable().getRule();
                List<String> rules = state.plan().rules().values().stream()
                        .map(Rule::name)
                        .filter(rule -> Names.standsFor(named, rule))
                        .toList();
                answer.getExplanationBuilder().addAllFacts(rules.isEmpty() ? List.of(named) : rules);
            }
            case HAND_BACK ->
                answer.getExplanationBuilder()
                        .addAllFacts(
                                verbs.contains(ActionLog.IDLE)
                                        ? List.of()
                                        : List.of(request.getHandBack().getDevice()));
            case ACKNOWLEDGE, SHELVE ->
                answer.getStatusBuilder().setBuilding(state.plan().source().getBuilding());
            case SERVICE -> answer.getExplanationBuilder();
            case VOUCHED -> {
                return RecoveryOrder.done(state);
            }
            case MEND -> {
                return recovery(request.getMend(), verbs, state);
            }
            default -> {
                return null;
            }
        }
        return answer.build();
    }

    /** A restore begins with a pause that names an epoch. One that has not got as far as its load begins again. */
    private static @Nullable ShardReply recovery(Mend order, List<String> verbs, ShardState state) {
        boolean restored = verbs.contains(RecoveryOrder.RESTORE);
        if (!order.hasPause() || (order.getPause().getEpoch() != 0 && !restored)) {
            return null;
        }
        ShardReply.Builder done = RecoveryOrder.done(state).toBuilder();
        done.getMendedBuilder().setRestoredAlready(restored);
        return done.build();
    }
}
