package org.rouse.shard.editing;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.Explanation;
import org.rouse.messages.proto.RenameNotice;
import org.rouse.messages.proto.ShardReply;
import org.rouse.shard.ShardHost;
import org.rouse.shard.firing.MovingRules;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;

/**
 * Refuses to disable or enable a rule while an edit is renaming it. The catalog carries the orders to the new names once, just after its
 * notice, and a later one would stay with the old name.
 *
 * <p>A notice ends when its version is installed or the catalog withdraws it, or else once the catalog has plainly lost the edit.
 */
public final class RenameGuard {
    private static final long ABANDONED_AFTER_US = Duration.ofMinutes(10).toMillis() * 1_000;

    private static final long ASK_EVERY_US = 1_000_000;

    private final LeaderContext context;
    private final ShardHost host;
    private final PlanSwitch planSwitch;
    private long askedUs = Long.MIN_VALUE / 2;

    private final Set<Long> lost = ConcurrentHashMap.newKeySet();

    public RenameGuard(LeaderContext context, ShardHost host, PlanSwitch planSwitch) {
        this.host = host;
        this.context = context;
        this.planSwitch = planSwitch;
    }

    public void notice(RenameNotice notice, Consumer<ShardReply> reply) {
        record(RenameNotice.newBuilder()
                .setEdit(notice.getEdit())
                .setVersion(notice.getVersion())
                .addAllRules(notice.getRulesList())
                .addAllLeaving(notice.getLeavingList())
                .setInstalled(notice.getInstalled())
                .setSinceSteadyUs(context.steadyUs())
                .setUntilSteadyUs(context.steadyUs() + ABANDONED_AFTER_US));
        answer(ShardReply.newBuilder().setExplanation(Explanation.getDefaultInstance()), reply);
    }

    /** Asks after each edit for which a rule has stopped, and withdraws the notice of one that is lost. */
    public void tick(Runnable review) {
        List<RenameNotice> stops = MovingRules.notices(context);
        context.ticker().briskIf(!stops.isEmpty());
        if (stops.isEmpty() || context.steadyUs() - askedUs < ASK_EVERY_US) {
            return;
        }
        askedUs = context.steadyUs();
        for (RenameNotice stop : stops) {
            if (lost.remove(stop.getEdit())) {
                record(RenameNotice.newBuilder().setEdit(stop.getEdit()));
            } else {
                host.ifEditIsLost(stop.getEdit(), context.plan().source(), () -> lost.add(stop.getEdit()));
            }
        }
        review.run();
    }

    /** Answers the order itself if it must be refused, and otherwise runs {@code obey}. */
    public void screen(Disable order, Consumer<ShardReply> reply, Runnable obey) {
        String rule = order.getRule();
        if (order.getCarried()
                || context.state().notes().renameNotices().stream()
                        .noneMatch(notice ->
                                stands(notice) && notice.getRulesList().contains(rule))) {
            obey.run();
            return;
        }
        String meanwhile =
                rule.contains(":") ? ", or give it to all of " + rule.substring(0, rule.indexOf(':')) + " now" : "";
        answer(
                ShardReply.newBuilder()
                        .setMistake(rule
                                + " is being renamed or moved by an edit of the site; give the order again once that is"
                                + " applied, under the name that the rule has then" + meanwhile),
                reply);
    }

    private boolean stands(RenameNotice notice) {
        return notice.getVersion() > context.plan().source().getVersion()
                && (context.steadyUs() < notice.getUntilSteadyUs() || planSwitch.isWaiting());
    }

    private void record(RenameNotice.Builder notice) {
        context.log().record(Fact.newBuilder().setRenameNotice(notice));
    }

    private void answer(ShardReply.Builder answer, Consumer<ShardReply> reply) {
        context.log().afterBarrier(() -> reply.accept(answer.build()));
    }
}
