package org.rouse.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Value;

/** A part that is one {@code put} or one {@code hold}. Its commit may bring a newer value than its prepare had. */
public final class LoneCommand {
    private LoneCommand() {}

    /** Null if the part is anything else. */
    public static @Nullable Value value(List<Op> part) {
        Op op = part.size() == 1 ? part.get(0) : null;
        return op instanceof Op.Put put ? put.value() : op instanceof Op.Hold hold ? hold.value() : null;
    }

    /** Whether the part is one, and commands another value than this. */
    public static boolean differs(List<Op> part, @Nullable Value value) {
        Value prepared = value(part);
        return value != null && prepared != null && !prepared.equals(value);
    }

    public static List<Op> with(List<Op> part, Value value) {
        return List.of(
                part.get(0) instanceof Op.Hold hold
                        ? new Op.Hold(hold.point(), hold.level(), hold.owner(), value, hold.lastsMs())
                        : new Op.Put(part.get(0).point(), value));
    }
}
