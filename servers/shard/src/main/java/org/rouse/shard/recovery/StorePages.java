package org.rouse.shard.recovery;

import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Cut;
import org.rouse.messages.proto.CutImage;
import org.rouse.messages.proto.KeyAnswer;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Mended;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.StorePage;
import org.rouse.shard.clients.Replies;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Mending;
import org.rouse.shard.state.BuildingMoment;

/**
 * Hands a building to a backup, and takes its store bags from a restore, in pages.
 *
 * <pre>
 * ready --the order, or a batch from a shard that has taken its moment--> moment taken --image--> pages are fetched
 * </pre>
 *
 * <p>So no moment has anything that follows from what another shard did after its own. A step that finds the one before it
 * undone, as after a failover, gives no ticket.
 */
public final class StorePages {
    private static final long KEPT_IDLE_US = 30_000_000;

    private final LeaderContext context;
    private final ShardSender peers;
    private final Supplier<List<Iterator<Decided>>> answers;
    private final Predicate<String> knowsKey;
    private @Nullable Taken taken;
    private @Nullable FrozenStores frozen;
    private long readyTicket;
    private long ticket;
    private long askedUs;

    private record Taken(BuildingMoment moment, List<Iterator<Decided>> answers, long planVersion) {}

    public StorePages(
            LeaderContext context,
            ShardSender peers,
            Supplier<List<Iterator<Decided>>> answers,
            Predicate<String> knowsKey) {
        this.knowsKey = knowsKey;
        this.context = context;
        this.peers = peers;
        this.answers = answers;
    }

    void tick() {
        if (context.steadyUs() - askedUs > KEPT_IDLE_US) {
            frozen = null;
            endCut();
        }
    }

    /** Gives the ticket for a cut, in place of any earlier backup's. */
    long ready() {
        endCut();
        readyTicket = context.uniqueId();
        askedUs = context.steadyUs();
        return readyTicket;
    }

    /** Takes this building's moment, if it is ready for this cut and has yet to. */
    public void cut(Cut cut) {
        if (taken == null && isReadyFor(cut)) {
            taken = now();
            askedUs = context.steadyUs();
            peers.mark(cut);
        }
    }

    void cut(Cut cut, Mended.Builder answer) {
        cut(cut);
        if (taken != null && isReadyFor(cut)) {
            answer.setTicket(readyTicket);
            taken.moment.deliveries().forEach(delivery -> answer.addCommittedBuilder()
                    .setBuilding(delivery.getBuilding())
                    .setToken(delivery.getToken()));
        }
    }

    /** Every shard has taken its moment by now. */
    void freeze(CutImage order, Mended.Builder answer) {
        if (taken != null && order.getTicket() == readyTicket) {
            freeze(taken, Set.copyOf(order.getCommittedList()), answer);
            endCut();
        }
    }

    /** For a building that has left the site, where no other shard has a branch. */
    void freezeNow(Mended.Builder answer) {
        freeze(now(), Set.of(), answer);
    }

    private boolean isReadyFor(Cut cut) {
        return readyTicket != 0 && cut.getTicketsOrDefault(context.building(), 0) == readyTicket;
    }

    private void endCut() {
        readyTicket = 0;
        taken = null;
        peers.mark(null);
    }

    private Taken now() {
        return new Taken(
                new BuildingMoment(context.state(), context.term(), context.steadyUs()),
                answers.get(),
                context.plan().source().getVersion());
    }

    /** Gives the building's image, and keeps its store bags in place of any earlier backup's. */
    private void freeze(Taken then, Set<Long> committed, Mended.Builder answer) {
        BuildingMoment.Saved saved = then.moment.save(committed, context::uniqueId);
        frozen = new FrozenStores(
                context.building(), saved, then.answers, context.state().unapplied());
        ticket = context.uniqueId();
        askedUs = context.steadyUs();
        answer.setImage(saved.image())
                .setTicket(ticket)
                .setAgeUs(context.steadyUs())
                .setPlanVersion(then.planVersion);
    }

    /** Null if the page is in the answer. */
    @Nullable
    ShardReply fetch(Mend.Fetch wanted, Mended.Builder answer) {
        StorePage page = frozen != null && wanted.getTicket() == ticket ? frozen.page(wanted.getNumber()) : null;
        if (page == null || page.getNumber() != wanted.getNumber()) {
            return Replies.unavailable(
                    "another backup, or a failover, disturbed the backup of " + context.building() + "; ask again");
        }
        askedUs = context.steadyUs();
        answer.setPage(page);
        return null;
    }

    /** Null if the page, or the word that pages are owed, is in the log. */
    @Nullable
    ShardReply load(Mend order) {
        ShardReply refusal = RecoveryOrder.refusal(
                order, context.building(), context.state(), context.loop().wallUs());
        if (refusal == null) {
            context.log()
                    .record(Fact.newBuilder()
                            .setMending(Mending.newBuilder()
                                    .setSteadyUs(context.steadyUs())
                                    .setEmptiesClock(order.getOweLoad()
                                            && context.plan().rules().isEmpty())
                                    .setOrder(order.hasLoadPage() ? withPendingSettled(order) : order)));
        }
        return refusal;
    }

    /** A shard that has the key follows its parts itself. For any other, what became of them was lost with the log. */
    private Mend withPendingSettled(Mend order) {
        Mend.Builder settled = order.toBuilder();
        for (KeyAnswer.Builder answer : settled.getLoadPageBuilder().getAnswersBuilderList()) {
            if (answer.getPendingCount() > 0
                    && !knowsKey.test(answer.getDecision().getKey())) {
                answer.addAllDropped(answer.getPendingList());
            }
            answer.clearPending();
        }
        return settled.build();
    }
}
