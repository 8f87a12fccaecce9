package org.rouse.shard.home;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.HeldUp;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.rules.Owners;
import org.rouse.rules.Resets;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.SupersededTuples;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;

/** Takes superseded events off their devices, one commit for each. Those of a release before 0.5.0 wait until the upgrade is over. */
public final class SupersededEvents implements TransactionSpec.Owner {
    private static final long RETRY_AFTER_US = 30_000_000;

    private final LeaderContext context;
    private final Home home;
    private @Nullable HomeTransaction taking;
    private Effect.@Nullable Take wanted;
    private long notBeforeUs = Long.MIN_VALUE;

    public SupersededEvents(LeaderContext context, Home home) {
        this.context = context;
        this.home = home;
    }

    public void tick() {
        if ((taking != null && !taking.hasEnded())
                || context.clusterVersion() < Resets.CLUSTER_VERSION
                || context.halted() != null) {
            return;
        }
        for (HeldUp held : List.copyOf(context.state().heldUp())) {
            if (held.getSupersededList().stream().allMatch(SupersededTuples::isOfEvents)
                    && held.getSupersededList().stream().allMatch(this::isGone)) {
                context.log()
                        .recordLazily(
                                Fact.newBuilder().setHeldUp(HeldUp.newBuilder().setRule(held.getRule())));
            }
            for (HeldUp.Queue queue : held.getSupersededList()) {
                Entry event = SupersededTuples.isOfEvents(queue) && !queue.getLeftToOthers() ? unspent(queue) : null;
                if (event != null && context.steadyUs() >= notBeforeUs) {
                    take(new Effect.Take(queue.getBag(), event));
                    return;
                }
            }
        }
    }

    /** A copy of another building's bag that has yet to come proves nothing. */
    private boolean isGone(HeldUp.Queue queue) {
        String bag = queue.getBag();
        return context.state().shardBags().bag(bag) == null
                ? !context.plan().imports(bag)
                : !context.state().copies().isUnfinished(bag) && !events(queue).hasNext();
    }

    /** The copy of another building's bag may still show the one that was taken last. */
    private @Nullable Entry unspent(HeldUp.Queue queue) {
        Iterator<Entry> events = events(queue);
        Entry first = events.hasNext() ? events.next() : null;
        return first != null && notBeforeUs == Long.MIN_VALUE && new Effect.Take(queue.getBag(), first).equals(wanted)
                ? null
                : first;
    }

    private Iterator<Entry> events(HeldUp.Queue queue) {
        SupersededTuples superseded = new SupersededTuples(List.of(queue));
        return Overlay.only(
                context.state().shardBags().find(queue.getBag(), Protos.pattern(queue.getPatternList())),
                entry -> superseded.contain(queue.getBag(), entry));
    }

    private void take(Effect.Take event) {
        List<Line.Field> fields = event.entry().tuple().fields().stream()
                .map(value -> new Line.Field(null, Condition.equalTo(value)))
                .toList();
        wanted = event;
        taking = home.begin(
                new TransactionSpec(
                        new Program(List.of(new Line.Seek(Line.Verb.GET, event.bag(), fields)), List.of())
                                .acrossSites(true),
                        Map.of(),
                        Urgency.NORMAL,
                        Limits.DEADLINE,
                        context.loop().wallUs(),
                        Decided.newBuilder()
                                .setDecision(Decision.newBuilder().setRule(Owners.EVENT_GIVEN_UP))
                                .build(),
                        this),
                null);
    }

    /** If the event has expired meanwhile, the line may have bound a newer one that looks the same. */
    @Override
    public boolean stillWants() {
        return taking != null && wanted != null && List.of(wanted).equals(taking.takes());
    }

    @Override
    public WorkKind kind() {
        return WorkKind.FIRING;
    }

    @Override
    public void ended(HomeTransaction transaction, @Nullable Decision decision) {
        boolean isTaken = decision != null && decision.getOutcome() == Outcome.COMMITTED;
        notBeforeUs = isTaken ? Long.MIN_VALUE : context.steadyUs() + RETRY_AFTER_US;
    }
}
