package org.rouse.shard.firing;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.shard.state.Lists;
import org.rouse.tuples.Tuple;

/**
 * Tells whether what a firing has done to a bag may have set one rule off. That takes a change that one of its lines can notice, and
 * firings must have fed every line that takes. A rule that also needs a tuple from elsewhere is working through a queue, not looping.
 */
final class LoopSense {
    /** What one commit has put into a bag, and taken from it. */
    record Change(String bag, List<Tuple> put, List<Tuple> taken) {}

    private final Rule rule;
    private final long takingLines;

    /** The lines that take, and that firings have fed since the rule last committed, with their cascades. */
    private final Map<Integer, Integer> fedAfter = new HashMap<>(0);

    LoopSense(Rule rule) {
        this.rule = rule;
        takingLines =
                rule.when().stream().filter(line -> line.is(Line.Verb.GET)).count();
    }

    /** How many firings in a row have led to the rule's next, less one; or empty if this change does not set it off. */
    OptionalInt setOffAfter(Change change, int cascade) {
        boolean noticed = false;
        for (int index = 0; index < rule.when().size(); index++) {
            if (rule.when().get(index) instanceof Line.Seek seek
                    && seek.bag().equals(change.bag)
                    && notices(seek, change)) {
                noticed = true;
                if (seek.verb() == Line.Verb.GET) {
                    fedAfter.put(index, cascade);
                }
            }
        }
        if (!noticed || fedAfter.size() != takingLines) {
            return OptionalInt.empty();
        }
        return OptionalInt.of(takingLines == 0 ? cascade : Math.min(cascade, Collections.min(fedAfter.values())));
    }

    void committed() {
        fedAfter.clear();
    }

    private boolean notices(Line.Seek seek, Change change) {
        boolean gains = Lists.any(change.put, tuple -> fits(seek, tuple));
        boolean loses = Lists.any(change.taken, tuple -> fits(seek, tuple));
        return switch (seek.verb()) {
            case GET -> gains;
            case NONE -> loses && (!gains || !seek.variables().isEmpty());
            default -> gains && (!loses || tellsTuplesApart(seek));
        };
    }

    private static boolean fits(Line.Seek seek, Tuple tuple) {
        boolean fits = seek.fields().size() == tuple.size();
        for (int position = 0; fits && position < tuple.size(); position++) {
            fits = seek.fields().get(position).condition().accepts(tuple.get(position));
        }
        return fits;
    }

    /** Unless one of its variables occurs again, in it or in another line, one tuple that fits is as good to it as another. */
    private boolean tellsTuplesApart(Line.Seek seek) {
        long mentions =
                seek.fields().stream().filter(field -> field.variable() != null).count();
        return mentions > seek.variables().size()
                || rule.lines().stream()
                        .anyMatch(other ->
                                other != seek && other.variables().stream().anyMatch(seek.variables()::contains));
    }
}
