package org.rouse.shard.participant;

import java.util.List;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.state.CompiledLines;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;

/** Reads the requests of other shards, which may come two at a time. */
final class RequestReader {
    /** A line that always holds. It takes a request that has only failed rounds to check through the same queues as one with lines. */
    static final CompiledLines NOTHING_TO_BIND = new CompiledLines(List.of(
            new Line.If(new Expression.Literal(Value.of(0)), Relation.EQUAL, new Expression.Literal(Value.of(0)))));

    private RequestReader() {}

    static CompiledLines lines(Advance request) {
        return request.getLines().isEmpty()
                ? CompiledLines.NONE
                : new CompiledLines(SentLines.read(
                        request.getLines(),
                        request.getOrUnorderedList(),
                        Bindings.read(request.getBindingsList()).keySet()));
    }

    /** The second of two, as its home would have sent it on hearing that the branch had done the first. */
    static Advance second(Advance both, Branch branch) {
        Advance.Builder second = both.toBuilder().clearFirst();
        if (!both.getFirst().getLines().isEmpty()) {
            second.clearBindings().addAllBindings(Bindings.write(branch.bindings));
        }
        return second.build();
    }
}
