package org.rouse.shard.participant;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.DeadEnd;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.tuples.Value;

/** What a branch's request asks of the bags. It stays the same from one look to the next. */
record BranchQuery(List<Line> lines, Map<String, Value> given, int skip, boolean endsAtAFault, long siteVersion) {
    static BranchQuery of(Branch branch, LeaderContext context) {
        return new BranchQuery(
                branch.unbound.lines(),
                Bindings.read(branch.request.getBindingsList()),
                branch.request.getSkip(),
                branch.request.getEndsAtAFault(),
                context.plan().source().getVersion());
    }

    Matcher.Result solve(Bags bags, Consumer<DeadEnd> deadEnds) {
        return endsAtAFault
                ? Matcher.solveUpToAFault(lines, given, bags, skip, deadEnds)
                : Matcher.solve(lines, given, bags, skip, deadEnds);
    }
}
