package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Prepared;
import org.rouse.shard.state.OperatorNotes;

/**
 * The latest writes to watched bags, in the order of their decisions. The share of another building's commit is applied when its word
 * comes, which may be after commits that were decided later. These are what must be undone to see the bags as they were in between.
 *
 * <p>A building's own writes are kept while an older share is prepared. Those of a copy are kept for a while, since its feed does not tell of that.
 */
final class RecentWrites {
    private static final int MOST_A_BAG = 64;
    private static final long COPIES_KEPT_US = 10_000_000;

    private final LeaderContext context;
    private final long startUs;
    private final Map<String, History> byBag = new HashMap<>();
    private Order feedOrder = Order.LAST;

    /** Where a commit belongs among the earlier changes of its bag. */
    enum Order {
        LAST,
        BY_DATE,
        /** At some time since its share was prepared. */
        SINCE,
        UNKNOWN
    }

    /** A commit's writes to one bag, which may belong before some that came sooner. By {@link Order#SINCE} its time is the earliest. */
    record Late(String bag, long atUs, long cameUs, List<Effect> writes, Order order) {}

    private record Write(long atUs, long cameUs, Effect effect) {}

    private static final class History {
        final List<Write> writes = new ArrayList<>(0);

        /** The bag may have had other writes until this time. */
        long forgottenUs = LineHistory.EVER_US;

        void forgetOldest() {
            forgottenUs = Math.max(forgottenUs, writes.remove(0).atUs);
        }
    }

    RecentWrites(LeaderContext context) {
        this.context = context;
        startUs = context.steadyUs();
        for (String bag : context.state().prepared().isEmpty()
                ? List.<String>of()
                : context.plan().stores()) {
            OperatorNotes.Change last = context.state().notes().lastChange(bag);
            if (last != null) {
                historyOf(bag).forgottenUs = last.steadyUs();
            }
        }
    }

    void nextFeedGoes(Order order) {
        feedOrder = order;
    }

    /**
     * Takes in what the fact that is being applied has written. Null unless that may belong before earlier changes.
     *
     * @param isInUse whether a rule has yet to follow an earlier late commit
     */
    @Nullable
    Late note(String bag, List<Effect> writes, boolean isInUse) {
        long nowUs = context.steadyUs();
        boolean isCopy = context.plan().imports(bag);
        Long decidedUs = isCopy ? context.log().asOfUs() : context.log().shareDecidedUs();
        long atUs = decidedUs != null ? decidedUs : nowUs;
        Long sinceUs = isCopy ? null : context.log().undatedShareSinceUs();
        Order order =
                isCopy ? feedOrder : sinceUs != null ? Order.SINCE : decidedUs != null ? Order.BY_DATE : Order.LAST;
        if (order == Order.LAST && !isInUse) {
            forgetOld(bag);
            if (!isCopy && context.state().prepared().isEmpty()) {
                return null;
            }
        }
        History history = historyOf(bag);
        int place = history.writes.size();
        if (order != Order.BY_DATE && place > 0) {
            atUs = Math.max(atUs, history.writes.get(place - 1).atUs);
        }
        while (place > 0 && history.writes.get(place - 1).atUs > atUs) {
            place--;
        }
        for (Effect write : writes) {
            history.writes.add(place++, new Write(atUs, nowUs, write));
        }
        while (history.writes.size() > MOST_A_BAG) {
            history.forgetOldest();
        }
        return order == Order.LAST
                ? null
                : new Late(bag, sinceUs != null ? sinceUs : atUs, atUs, List.copyOf(writes), order);
    }

    /** Whether all the writes to the bag after this time are known. */
    boolean reachBack(String bag, long toUs) {
        History history = byBag.get(bag);
        return (history == null || history.forgottenUs <= toUs)
                && (startUs <= toUs || !context.plan().imports(bag));
    }

    /** The dates of the bag's writes after this time. */
    List<Long> timesAfter(String bag, long afterUs) {
        return writesTo(bag).stream()
                .map(Write::atUs)
                .filter(atUs -> atUs > afterUs)
                .toList();
    }

    /** The bags without the writes after this time. */
    Bags asAt(long atUs, List<String> bags, Bags now) {
        List<Effect> undone = new ArrayList<>();
        for (String bag : bags) {
            List<Effect.Put> restored = new ArrayList<>();
            for (Write write : writesTo(bag)) {
                if (write.atUs > atUs && write.effect instanceof Effect.Take take) {
                    restored.add(new Effect.Put(bag, take.entry(), false));
                } else if (write.atUs > atUs && write.effect instanceof Effect.Put put) {
                    undone.add(new Effect.Take(bag, put.entry()));
                }
            }
            undone.addAll(restored);
        }
        return (bag, pattern) -> Overlay.find(now.find(bag, pattern), bag, pattern, undone);
    }

    /** The date of the bag's oldest write that a late commit may still precede, or {@link Long#MAX_VALUE}. */
    long oldestUs(String bag) {
        for (Write write : writesTo(bag)) {
            if (mayBePreceded(bag, write)) {
                return write.atUs;
            }
        }
        return Long.MAX_VALUE;
    }

    private void forgetOld(String bag) {
        History history = byBag.get(bag);
        while (history != null && !history.writes.isEmpty() && !mayBePreceded(bag, history.writes.get(0))) {
            history.forgetOldest();
        }
    }

    private boolean mayBePreceded(String bag, Write write) {
        if (context.plan().imports(bag)) {
            return context.steadyUs() - write.cameUs < COPIES_KEPT_US;
        }
        Iterator<Prepared> oldestFirst = context.state().prepared().iterator();
        return oldestFirst.hasNext() && oldestFirst.next().getSteadyUs() <= write.atUs;
    }

    private List<Write> writesTo(String bag) {
        History history = byBag.isEmpty() ? null : byBag.get(bag);
        return history == null ? List.of() : history.writes;
    }

    private History historyOf(String bag) {
        return byBag.computeIfAbsent(bag, any -> new History());
    }
}
