package org.rouse.shard.participant;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.IndexedBag;

/**
 * Searches the bags for a branch, and keeps long searches from taking the leader's time away from everybody else.
 *
 * <p>A short search runs at once. Long ones take turns, with a pause after each. Lines that seek in one bag only, and
 * have found nothing there, are searched again only once a tuple has arrived that would meet them.
 */
final class Searches {
    private static final int SHORT_TUPLES = 1_000;

    /** A pause lasts as long as its search did. This counts where the clock says less, as a virtual one does. */
    private static final long LEAST_NS_A_TUPLE = 250;

    private static final int LONGER_PAUSE_AFTER_A_REPEAT = 4;

    /** Whoever still waits has looked again by then. */
    private static final long FORGOTTEN_AFTER_US = 1_000_000;

    private static final int MOST_ARRIVALS = 4_096;

    private final LeaderContext context;
    private final BagClaims claims;
    private final Map<TxnId, Seeker> seekers = new HashMap<>();
    private final Deque<TxnId> line = new ArrayDeque<>();

    /** The latest tuples to come into store bags, or come back, while anybody waited. */
    private final Deque<Effect.Put> arrivals = new ArrayDeque<>();

    private long arrived;
    private boolean pausing;

    /** What came of asking for a search. */
    sealed interface Finding {}

    record Searched(Matcher.Result result, DeadEnds deadEnds) implements Finding {}

    record PutOff(String bag, String why) implements Finding {}

    /** A transaction whose search is known to be long. */
    private static final class Seeker {
        final BranchQuery question;
        final String bag;
        long seenUs;
        boolean inLine;

        /** What its last whole search found, and how many arrivals have been ruled out since. */
        Matcher.@Nullable Unmet unmet;

        long ruledOut;

        Seeker(BranchQuery question, String bag) {
            this.question = question;
            this.bag = bag;
        }
    }

    Searches(LeaderContext context, BagClaims claims) {
        this.context = context;
        this.claims = claims;
    }

    Finding solve(Branch branch) {
        BranchQuery question = BranchQuery.of(branch, context);
        Seeker seeker = seekers.isEmpty() ? null : seekers.get(branch.txn);
        if (seeker == null || !seeker.question.equals(question)) {
            BoundedBags bags = new BoundedBags(claims.seenBy(branch), context.indexer(), SHORT_TUPLES);
            Finding finding = search(question, bags);
            if (bags.cutShort == null) {
                return finding;
            }
            boolean inLine = seeker != null && seeker.inLine;
            seeker = new Seeker(question, bags.cutShort);
            seeker.inLine = inLine;
            seekers.put(branch.txn, seeker);
        }
        seeker.seenUs = context.steadyUs();
        return searchLong(branch, seeker);
    }

    boolean isLong(Branch branch) {
        return seekers.containsKey(branch.txn);
    }

    /** The claim has committed or been let go. */
    void resolved(BagClaim claim, boolean commit) {
        for (Effect effect : seekers.isEmpty() || claim.device != null ? List.<Effect>of() : claim.effects) {
            if (commit ? effect instanceof Effect.Put : effect instanceof Effect.Take) {
                arrivals.add(new Effect.Put(claim.bag, Ops.entry(effect), false));
                arrived++;
                if (arrivals.size() > MOST_ARRIVALS) {
                    arrivals.remove();
                }
            }
        }
    }

    /** The transaction will not look again. */
    void forget(TxnId txn) {
        Seeker seeker = seekers.isEmpty() ? null : seekers.remove(txn);
        if (seeker != null && seeker.inLine) {
            line.remove(txn);
            callNext();
        }
        if (seekers.isEmpty()) {
            arrivals.clear();
        }
    }

    /** Another shard's transaction ends unheard. */
    void tick() {
        if (seekers.isEmpty()) {
            return;
        }
        seekers.entrySet().stream()
                .filter(seeker -> context.steadyUs() - seeker.getValue().seenUs > FORGOTTEN_AFTER_US)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(this::forget);
    }

    private Finding searchLong(Branch branch, Seeker seeker) {
        Matcher.Unmet before = seeker.unmet;
        List<Effect.Put> news = before == null ? null : newsFor(branch, seeker);
        if (before != null && news != null && !couldMeet(seeker.question, news)) {
            seeker.ruledOut = arrived;
            leaveLine(branch.txn, seeker);
            return new Searched(before, new DeadEnds());
        }
        if (!takesTurn(branch, seeker, news != null)) {
            return new PutOff(
                    seeker.bag, "it waited behind other long searches of large bags; make the patterns narrower");
        }
        long startedUs = context.steadyUs();
        BoundedBags bags = new BoundedBags(claims.seenBy(branch), context.indexer(), Integer.MAX_VALUE);
        Finding finding = search(seeker.question, bags);
        seeker.unmet = finding instanceof Searched done && done.result() instanceof Matcher.Unmet unmet ? unmet : null;
        seeker.ruledOut = arrived;
        long tookUs = Math.max(context.steadyUs() - startedUs, bags.tuples * LEAST_NS_A_TUPLE / 1_000);
        pause(tookUs * (before != null && seeker.unmet != null ? LONGER_PAUSE_AFTER_A_REPEAT : 1));
        leaveLine(branch.txn, seeker);
        return finding;
    }

    private Finding search(BranchQuery question, BoundedBags bags) {
        DeadEnds deadEnds = new DeadEnds();
        Matcher.Result result = question.solve(bags, deadEnds);
        return bags.unindexed == null
                ? new Searched(result, deadEnds)
                : new PutOff(bags.unindexed, "the bag is being indexed for this pattern");
    }

    /** The only tuples that could change what the search found, or null if anything could. */
    private @Nullable List<Effect.Put> newsFor(Branch branch, Seeker seeker) {
        List<Line> seeks = seeker.question.lines().stream()
                .filter(Line.Seek.class::isInstance)
                .toList();
        IndexedBag bag = context.state().shardBags().bag(seeker.bag);
        if (bag == null
                || seeks.size() > 1
                || seeker.question.skip() > 0
                || !((Line.Seek) seeks.get(0)).verb().binds()
                || !context.plan().stores().contains(seeker.bag)
                || branch.claims.containsKey(seeker.bag)
                || arrived - seeker.ruledOut > arrivals.size()) {
            return null;
        }
        List<Effect.Put> news = new ArrayList<>();
        Iterator<Effect.Put> newestFirst = arrivals.descendingIterator();
        for (long left = arrived - seeker.ruledOut; left > 0; left--) {
            Effect.Put arrival = newestFirst.next();
            if (arrival.bag().equals(seeker.bag) && bag.get(arrival.entry().id()) != null) {
                news.add(arrival);
            }
        }
        return news;
    }

    private static boolean couldMeet(BranchQuery question, List<Effect.Put> news) {
        Bags onlyNews = (bag, pattern) -> news.stream()
                .map(Effect.Put::entry)
                .filter(entry -> pattern.fits(entry.tuple()))
                .iterator();
        return !news.isEmpty()
                && !(Matcher.solve(question.lines(), question.given(), onlyNews) instanceof Matcher.Unmet);
    }

    /** One whose tuple has come goes to the head of the line. */
    private boolean takesTurn(Branch branch, Seeker seeker, boolean hopeful) {
        branch.searchesLong |=
                branch.urgency == Urgency.SAFETY || (!pausing && (line.isEmpty() || branch.txn.equals(line.peek())));
        if (!branch.searchesLong && !seeker.inLine) {
            seeker.inLine = true;
            if (hopeful) {
                line.addFirst(branch.txn);
                callNext();
            } else {
                line.addLast(branch.txn);
            }
        }
        return branch.searchesLong;
    }

    private void leaveLine(TxnId txn, Seeker seeker) {
        if (seeker.inLine) {
            seeker.inLine = false;
            line.remove(txn);
            callNext();
        }
    }

    private void pause(long forUs) {
        if (!pausing) {
            pausing = true;
            context.agenda().after(forUs, () -> {
                pausing = false;
                callNext();
            });
        }
    }

    private void callNext() {
        if (!pausing && !line.isEmpty()) {
            context.agenda().soon(() -> {
                if (!line.isEmpty()) {
                    context.wakeups().signal(Protos.text(line.element()));
                }
            });
        }
    }
}
