package org.rouse.shard.participant;

import java.util.List;
import org.rouse.rules.Line;
import org.rouse.rules.RuleText;
import org.rouse.shard.proto.Advance;

/** Reads the requests of other shards, which may come two at a time. */
final class Advances {
    private Advances() {}

    static List<Line> lines(Advance request) {
        return request.getLines().isEmpty()
                ? List.of()
                : RuleText.parseLines(
                        request.getLines(),
                        Bindings.read(request.getBindingsList()).keySet());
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
