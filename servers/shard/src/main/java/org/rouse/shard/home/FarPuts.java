package org.rouse.shard.home;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * The lines of a transaction that put into store bags at other sites. No shard binds them: they are worked out at the decision.
 *
 * @param written all of the transaction's lines, these among them
 */
record FarPuts(List<Line.Put> puts, List<Line> written) {
    /** Throws {@link ArithmeticException} if a value cannot be worked out, and {@link IllegalArgumentException} if it is too large. */
    List<Op> ops(Map<String, Value> values) {
        List<Op> ops = new ArrayList<>();
        long chars = 0;
        for (Line.Put put : puts) {
            Tuple tuple = new Tuple(
                    put.fields().stream().map(field -> field.evaluate(values)).toList());
            chars += tuple.fields().stream()
                    .mapToInt(field ->
                            field instanceof Value.Text text ? text.text().length() : 0)
                    .sum();
            if (chars > Limits.TUPLE_CHARS) {
                throw new IllegalArgumentException(
                        "its tuples have more than " + Limits.TUPLE_CHARS + " characters; split the transaction");
            }
            ops.add(Op.newBuilder()
                    .setVerb(Verb.PUT)
                    .setBag(put.bag())
                    .setEntry(Protos.data(new Entry(0, tuple)))
                    .setStage(put.stage())
                    .setToOtherSite(true)
                    .build());
        }
        return ops;
    }
}
