package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.home.Transaction;
import org.rouse.shard.proto.Decided;
import org.rouse.tuples.Bag;

/**
 * A rule that takes tuples in one building, each being a match of its own. The next firing starts as soon as the one before is
 * bound and commits after it, so a busy door's badges are taken in order without queueing for the radio. It needs no
 * mark: a match that has fired has lost its tuple.
 */
final class QueueTrigger extends Trigger {
    private static final int MOST_UNDER_WAY = 12;

    private final List<Transaction> underWay = new ArrayList<>();
    /** When the match at the head of the queue first fired, if it is being tried again. */
    private @Nullable Long retriedSinceWallUs;

    /** What its commits have taken in another building, and the copy of that bag still shows. */
    private final List<Effect.Take> gone = new ArrayList<>(0);

    private boolean cancelling;

    QueueTrigger(Firings firings, Rule rule) {
        super(firings, rule);
    }

    @Override
    void follow() {
        gone.removeIf(take -> !isShown(take));
        List<Effect> takes = new ArrayList<>(gone);
        int bound = 0;
        for (; bound < underWay.size(); bound++) {
            List<Effect> own = underWay.get(bound).takes();
            if (own == null) {
                break;
            }
            takes.addAll(own);
        }
        if (match(takes) == null) {
            cancelFrom(bound, MATCH_ENDED);
            // Until the copy shows a commit, it lacks what that put too, which may be the next match.
            if (bound == 0 && gone.isEmpty()) {
                retriedSinceWallUs = null;
                pace.matchEnded();
            }
        } else if (bound == underWay.size() && bound < MOST_UNDER_WAY && mayFire()) {
            long sinceUs = bound == 0 && retriedSinceWallUs != null
                    ? retriedSinceWallUs
                    : tenure.loop().wallUs();
            retriedSinceWallUs = bound == 0 ? Long.valueOf(sinceUs) : retriedSinceWallUs;
            underWay.add(fire(Map.of(), sinceUs, Decided.newBuilder(), bound == 0 ? null : underWay.get(bound - 1)));
        }
    }

    @Override
    void cancel(String why) {
        cancelFrom(0, why);
    }

    @Override
    public void bindingChanged() {
        firings.review(this);
    }

    @Override
    public void ended(Transaction transaction, @Nullable Decision decision) {
        int index = underWay.indexOf(transaction);
        underWay.remove(index);
        if (cancelling) {
            // It is not to blame, so it must not lengthen the rule's pause.
            return;
        }
        if (decision != null && decision.getOutcome() == Outcome.COMMITTED) {
            retriedSinceWallUs = null;
            decision.getOpsList().stream()
                    .filter(op -> op.getVerb() == Verb.GET && taken.contains(op.getBag()))
                    .forEach(op -> gone.add(new Effect.Take(op.getBag(), Protos.entry(op.getEntry()))));
        } else {
            cancelFrom(index, "the firing before it aborted");
        }
        super.ended(transaction, decision);
    }

    private boolean isShown(Effect.Take take) {
        Bag bag = tenure.state().shelves().bag(take.bag());
        return bag != null && bag.get(take.entry().id()) != null;
    }

    private void cancelFrom(int index, String why) {
        cancelling = true;
        while (underWay.size() > index) {
            underWay.get(underWay.size() - 1).cancel(why);
        }
        cancelling = false;
    }
}
