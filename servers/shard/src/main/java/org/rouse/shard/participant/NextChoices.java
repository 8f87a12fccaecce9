package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Choice;
import org.rouse.tuples.Value;

/** A shard's part in trying many choices of a search across buildings in one round. {@link Rechecks} plays each again before a commit. */
final class NextChoices {
    private static final int MOST_CHOICES = 256;
    private static final int MOST_TUPLES = 50_000;
    private static final int MOST_BYTES = 64 << 10;

    private final LeaderContext context;
    private final BagClaims claims;

    NextChoices(LeaderContext context, BagClaims claims) {
        this.context = context;
        this.claims = claims;
    }

    /** The solutions after the one that the branch is about to bind, if its home wants them. */
    List<Choice> list(Branch branch) {
        if (!branch.request.getWantsChoices()) {
            return List.of();
        }
        BranchQuery asked = BranchQuery.of(branch, context);
        BoundedBags bags = new BoundedBags(claims.seenBy(branch), context.indexer(), MOST_TUPLES);
        List<Choice> choices = new ArrayList<>();
        int bytes = 0;
        while (choices.size() < MOST_CHOICES
                && bytes < MOST_BYTES
                && solve(asked, asked.given(), asked.skip() + 1 + choices.size(), bags) instanceof Matcher.Solution next
                && isWhole(bags)) {
            Map<String, Value> own = new LinkedHashMap<>(next.bindings());
            own.keySet().removeAll(asked.given().keySet());
            Choice choice =
                    Choice.newBuilder().addAllBindings(Bindings.write(own)).build();
            bytes += choice.getSerializedSize();
            choices.add(choice);
        }
        return choices;
    }

    /** With how many of its request's other choices in a row the branch's lines are unmet too. */
    int ruleOut(Branch branch) {
        if (branch.request.getOtherChoicesCount() == 0
                || branch.unboundBags().stream().anyMatch(this::hasYetToJoin)) {
            return 0;
        }
        BranchQuery asked = BranchQuery.of(branch, context);
        BoundedBags bags = new BoundedBags(claims.seenBy(branch), context.indexer(), MOST_TUPLES);
        int ruledOut = 0;
        for (Choice choice : branch.request.getOtherChoicesList()) {
            Map<String, Value> given = new LinkedHashMap<>(asked.given());
            given.putAll(Bindings.read(choice.getBindingsList()));
            if (!(solve(asked, given, 0, bags) instanceof Matcher.Unmet) || !isWhole(bags)) {
                break;
            }
            ruledOut++;
        }
        return ruledOut;
    }

    private boolean hasYetToJoin(String bag) {
        return context.plan().devices().containsKey(bag)
                && context.state().device(bag).incarnation() == 0;
    }

    private static Matcher.Result solve(BranchQuery asked, Map<String, Value> given, int skip, BoundedBags bags) {
        return new BranchQuery(asked.lines(), given, skip, asked.endsAtAFault(), asked.siteVersion())
                .solve(bags, end -> {});
    }

    private static boolean isWhole(BoundedBags bags) {
        return bags.cutShort == null && bags.unindexed == null;
    }
}
