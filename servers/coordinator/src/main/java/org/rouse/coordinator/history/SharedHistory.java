package org.rouse.coordinator.history;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.rouse.coordinator.proto.HistoryQuery;
import org.rouse.coordinator.proto.Stretch;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.Recall;
import org.rouse.platform.Loop;
import org.rouse.shard.clients.DecisionRun;

/**
 * A building's decisions, as far as any member has them. A decision has the same number on every member, so a page
 * that this one lacks can come from another.
 */
public final class SharedHistory {
    private final DecisionHistory own;
    private final OtherHistories others;
    private final Backfill backfill;

    public SharedHistory(DecisionHistory own, OtherHistories others, Loop loop) {
        this.own = own;
        this.others = others;
        backfill = new Backfill(own, others, loop);
        others.serve(own, backfill::isCopying);
        own.onGap(backfill::schedule);
    }

    /** Whether another member may have decisions that this one has yet to copy. Any thread may ask. */
    public boolean isCopying() {
        return backfill.isCopying();
    }

    /** For a member without a log: its numbers may have been given to other decisions since. */
    public void clear() {
        own.clear();
    }

    /** The number of the newest decision that it has been given. */
    public long cursor() {
        return own.cursor();
    }

    public void add(DecisionRun decisions) {
        own.add(decisions);
    }

    /** Call it before a snapshot. */
    public void write() {
        own.write();
    }

    /** Answers on the loop, with a page of at most {@code mostBytes} unless that is zero or less than one decision. */
    public void recall(Recall recall, int mostBytes, Consumer<Decisions> answer) {
        long before = recall.getBefore() == 0 ? cursor() + 1 : Math.min(recall.getBefore(), cursor() + 1);
        HistoryQuery query = HistoryQuery.newBuilder()
                .setRecall(recall.toBuilder().setBefore(before))
                .setMostBytes(mostBytes)
                .build();
        search(query, stretch -> answer.accept(page(query, stretch)));
    }

    /** Answers on the loop with the first of the decisions between two numbers, in order, or with none if no member has the very first. */
    public void between(long after, long before, Consumer<List<Decision>> answer) {
        HistoryQuery query = HistoryQuery.newBuilder()
                .setRecall(Recall.newBuilder().setBefore(before))
                .setAfter(after)
                .build();
        search(query, stretch -> {
            long next = OtherHistories.gotSomewhere(query, stretch) ? stretch.getReached() : stretch.getNextHeld() + 1;
            if (next > after + 1 && next < before) {
                between(after, next, answer);
            } else {
                List<Decision> found = new ArrayList<>(stretch.getDecisionsList());
                Collections.reverse(found);
                answer.accept(found);
            }
        });
    }

    private void search(HistoryQuery query, Consumer<Stretch> answer) {
        own.search(query, stretch -> {
            if (OtherHistories.gotSomewhere(query, stretch)) {
                answer.accept(stretch);
            } else {
                others.search(query, stretch, found -> answer.accept(found.best()));
            }
        });
    }

    private static Decisions page(HistoryQuery query, Stretch stretch) {
        Decisions.Builder page = Decisions.newBuilder().addAllDecisions(stretch.getDecisionsList());
        if (OtherHistories.gotSomewhere(query, stretch)) {
            return page.setCursor(stretch.getComplete() ? 0 : stretch.getReached())
                    .build();
        }
        long held = stretch.getNextHeld();
        boolean matters = !HistoryWalk.isTooNew(query.getRecall(), stretch.getNextHeldUs());
        return page.setMissed(matters ? stretch.getReached() - 1 - held : 0)
                .setCursor(held == 0 ? 0 : held + 1)
                .build();
    }

    /** Lets the history grow to this size, for the sake of decisions up to this age. */
    public void keep(Duration time, int mostMib) {
        own.keep(time, mostMib);
    }

    /** Gives it the building's steady clock. */
    public void ageBy(LongSupplier steadyUs) {
        own.ageBy(steadyUs);
    }

    /** Whether its size is about to cut that time short, or does. Any thread may ask. */
    public boolean fallsShort() {
        return own.fallsShort();
    }

    /** Deletes some of the oldest. False if there is no more to give up. */
    public boolean giveUpSpace() {
        return own.giveUpSpace();
    }
}
