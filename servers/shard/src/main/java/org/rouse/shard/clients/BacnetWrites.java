package org.rouse.shard.clients;

import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.rules.BacnetSlots;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.tuples.Value;

/** Checks the one line of a BACnet write at its commit, since its server admitted it by a site and holds that may have changed since. */
final class BacnetWrites {
    private BacnetWrites() {}

    static @Nullable String objection(LeaderContext context, Line line) {
        if (!(line instanceof Line.Put hold
                && hold.write() == Line.Write.HOLD
                && hold.fields().get(0) instanceof Expression.Literal literal
                && literal.value() instanceof Value.Text point)) {
            return null;
        }
        OptionalInt slot = BacnetSlots.writtenBy(hold.owner());
        if (slot.isEmpty() || !context.plan().devices().containsKey(hold.bag())) {
            return null;
        }
        BuildingPlan plan = context.plan().source();
        if (plan.hasOpenToBacnet()
                && !plan.getOpenToBacnet().getPointsList().contains(hold.bag() + " " + point.text())) {
            return "its point is not open to BACnet";
        }
        boolean beatsAHigherSlot = context.state().device(hold.bag()).output(point.text()).holds().stream()
                .anyMatch(other -> {
                    Priority priority =
                            Priority.valueOf(other.getOp().getPriority().name());
                    return priority == BacnetSlots.priorityOf(slot.getAsInt())
                            && BacnetSlots.of(other.getOp().getOwner(), priority) < slot.getAsInt();
                });
        return beatsAHigherSlot ? "a higher slot has been filled" : null;
    }
}
