package org.rouse.shard.outputs;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.AbleLines;
import org.rouse.rules.matching.Effect;

/**
 * What another undecided transaction has bound in one bag.
 *
 * @param isAhead whether it will be decided before the transaction that is judged
 * @param mayChange whether its commands carry a sensor's value, and so may yet take a newer one
 * @param follows the stage that it carries out, if any
 */
public record Claim(
        List<Effect> effects,
        Urgency urgency,
        boolean isAhead,
        boolean isPrepared,
        boolean mayChange,
        @Nullable Stage follows) {
    /** Whether it delivers what was left out. */
    boolean delivers() {
        return follows != null && AbleLines.isOwed(follows.getNumber());
    }
}
