package org.rouse.shard.control;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.rules.Derivation;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.shard.home.Home;
import org.rouse.shard.home.HomeTransaction;
import org.rouse.shard.leading.ErrorSource;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/** Keeps a bag showing what follows from other bags. A change waits for the transactions that have read the old value, and the changes that come meanwhile go together. */
abstract sealed class DerivedBag extends Control permits AggregateBag, SettingBag {
    private static final long PAUSE_AFTER_ABORT_US = 1_000_000;

    /** So many changes may come at once. Others keep their spacing. */
    private static final int BURST = 32;

    final String bag;

    private final Priority priority;
    private final long spacingUs;
    private long spentUntilUs = Long.MIN_VALUE / 2;
    private boolean isWaiting;

    /** What the bag held when its latest change was worked out. */
    private List<Entry> basis = List.of();

    /** Whether its next change ranks before all readers. The first does, since an outage, a pause or an edit may have outdated the value. */
    private boolean goesFirst = true;

    DerivedBag(LeaderContext context, Home home, String bag, Priority priority, long spacingUs) {
        super(context, home);
        this.bag = bag;
        this.priority = priority;
        this.spacingUs = spacingUs;
    }

    /** All that the bag should hold, given what it does. */
    abstract List<Tuple> wanted(List<Tuple> shown);

    /** Hears that {@link #wanted} is what the bag holds, or else what its next change gives it. */
    void workedOut(boolean isShown) {}

    @Override
    public final boolean ranksFirst() {
        return goesFirst;
    }

    final void goFirst() {
        goesFirst = true;
    }

    /** Whether it shows a value that nobody may act on any more. */
    final boolean isOutdated() {
        return goesFirst && mayChange() && !change().isEmpty();
    }

    @Override
    void review() {
        if (isBusy() && !stillWants()) {
            cancel("the bag changed before the decision");
        }
        if (isBusy() || isWaiting || !mayChange()) {
            return;
        }
        List<Line> lines = change();
        goesFirst &= !lines.isEmpty();
        workedOut(lines.isEmpty());
        if (!lines.isEmpty()) {
            basis = List.copyOf(context.state().shardBags().entries(bag));
            begin(Derivation.AUTHOR, lines, priority, Limits.DEADLINE);
        }
    }

    /** Its lines name tuples by their values, so they could take a newer order for the equal one that they mean. */
    @Override
    public final boolean stillWants() {
        return basis.equals(context.state().shardBags().entries(bag));
    }

    private boolean mayChange() {
        return !context.isPaused() && !context.quarantine().holds(culprit());
    }

    final List<Line> change() {
        List<Tuple> shown = tuples(bag);
        List<Tuple> missing = new ArrayList<>(wanted(shown));
        List<Line> lines = new ArrayList<>();
        for (Tuple tuple : shown) {
            if (!missing.remove(tuple)) {
                lines.add(seek(Line.Verb.GET, bag, tuple));
            }
        }
        missing.forEach(tuple -> lines.add(put(bag, tuple)));
        return lines;
    }

    @Override
    public final ErrorSource.Input culprit() {
        return ErrorSource.derived(bag);
    }

    @Override
    public void ended(HomeTransaction transaction, @Nullable Decision decision) {
        super.ended(transaction, decision);
        spentUntilUs = Math.max(spentUntilUs, context.steadyUs() - BURST * spacingUs) + spacingUs;
        boolean committed = decision != null && decision.getOutcome() == Outcome.COMMITTED;
        goesFirst &= !committed;
        long pauseUs = committed || !stillWants() ? spentUntilUs - context.steadyUs() : PAUSE_AFTER_ABORT_US;
        isWaiting = pauseUs > 0;
        if (isWaiting) {
            context.agenda().after(pauseUs, () -> {
                isWaiting = false;
                reviewSoon();
            });
        } else {
            reviewSoon();
        }
    }
}
