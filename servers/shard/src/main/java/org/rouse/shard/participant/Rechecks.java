package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Reason;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.DeadEnd;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.FailedRound;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Plays again this shard's part in the rounds that failed on the way to a branch's own. Those held nothing, and the branch is
 * right only while they would still fail. It goes on to hold the dead ends that they meet. The trial that chose the values of
 * an {@code else} has to choose them again, and what it needs for that is held as dead ends too.
 */
final class Rechecks {
    /** Room for the most choices that a home tries, or for a few of the longest searches. */
    private static final int MOST_TUPLES = 4 * Matcher.MOST_TRIES;

    private final LeaderContext context;
    private final BagClaims claims;

    Rechecks(LeaderContext context, BagClaims claims) {
        this.context = context;
        this.claims = claims;
    }

    /** Plays the transaction's failed rounds again, and returns why the branch must stop, or null if all go as they did. */
    @Nullable
    Progress objection(Branch branch, DeadEnds deadEnds) {
        if (branch.request.getFailed().getRoundsCount() == 0) {
            return null;
        }
        List<String> named = branch.request.getFailed().getBagsList();
        BoundedBags bags = new BoundedBags(claims.seenBefore(branch), context.indexer(), MOST_TUPLES);
        Map<Integer, List<Line>> parsed = new HashMap<>();
        boolean same = named.stream().allMatch(bag -> context.plan().owns(bag) && !claims.closed.contains(bag))
                && branch.request.getFailed().getRoundsList().stream()
                        .allMatch(round -> goesAsItDid(branch, round, parsed, bags, deadEnds));
        if (bags.cutShort != null) {
            return branch.failed(
                    Reason.NOK,
                    bags.cutShort,
                    "more than " + MOST_TUPLES + " tuples were passed over; make the patterns narrower");
        }
        return same && bags.unindexed == null
                ? null
                : branch
                        .lost(named.isEmpty() ? "" : named.get(0), "the tuples that it had passed over changed")
                        .toBuilder()
                        .setFailedRoundDiffers(true)
                        .build();
    }

    private static boolean goesAsItDid(
            Branch branch, FailedRound round, Map<Integer, List<Line>> parsed, Bags bags, DeadEnds deadEnds) {
        Map<String, Value> values = new LinkedHashMap<>(Bindings.read(round.getGivenList()));
        Bindings.read(branch.request.getFailed().getMatchList()).forEach(values::putIfAbsent);
        List<Effect> effects = new ArrayList<>();
        for (FailedRound.Step step : round.getStepsList()) {
            List<Line> lines = parsed.computeIfAbsent(
                    step.getLines(),
                    index -> SentLines.read(
                            branch.request.getFailed().getLines(index), step.getOrUnorderedList(), values.keySet()));
            Matcher.Result result = Matcher.solve(lines, values, after(effects, bags), step.getSkip(), deadEnds);
            if (!step.getUnmet() && result instanceof Matcher.Solution solution) {
                values.putAll(solution.bindings());
                effects.addAll(solution.effects());
            } else if (!step.getUnmet() || !(result instanceof Matcher.Unmet)) {
                return false;
            }
        }
        if (round.getChose()) {
            effects.forEach(effect -> keepTrue(effect, deadEnds));
        }
        return values.entrySet().containsAll(Bindings.read(round.getFoundList()).entrySet());
    }

    /** Whoever takes a tuple that was found, or puts one that was absent, then comes after the branch. */
    private static void keepTrue(Effect effect, DeadEnds deadEnds) {
        if (!(effect instanceof Effect.Absent absent)) {
            Pattern same = new Pattern(Ops.entry(effect).tuple().fields().stream()
                    .map(Condition::equalTo)
                    .toList());
            deadEnds.accept(new DeadEnd(effect.bag(), same, DeadEnd.Kind.BLOCKED));
        } else if (!absent.holdsAnyway()) {
            deadEnds.accept(new DeadEnd(absent.bag(), absent.pattern(), DeadEnd.Kind.RAN_OUT));
        }
    }

    private static Bags after(List<Effect> effects, Bags bags) {
        return new Bags() {
            @Override
            public Iterator<Entry> find(String bag, Pattern pattern) {
                return Overlay.find(bags.find(bag, pattern), bag, pattern, effects);
            }

            @Override
            public Effect.Put put(String bag, Tuple tuple, List<Effect> earlier) {
                List<Effect> all = new ArrayList<>(effects);
                all.addAll(earlier);
                return bags.put(bag, tuple, all);
            }
        };
    }
}
