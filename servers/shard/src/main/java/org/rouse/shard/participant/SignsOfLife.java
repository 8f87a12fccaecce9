package org.rouse.shard.participant;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Vote;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Value;

/**
 * Proves that a device has had power since some time. A frame may be delayed for any time, so only the answer to a question that was put
 * since then does that, and only a vote names its question. So the device is asked for a part that it must refuse: that one of its outputs has
 * no value. It locks nothing for that.
 */
final class SignsOfLife {
    private static final long QUESTION_LASTS_US = 10_000_000;

    private final LeaderContext context;
    private final BagClaims claims;
    private final DeviceOrders orders;
    private final SharedVotes sharing;
    private final Reachability reach;
    private final Map<String, NumberedPart> questions = new HashMap<>();

    SignsOfLife(LeaderContext context, BagClaims claims, DeviceOrders orders, SharedVotes sharing, Reachability reach) {
        this.context = context;
        this.claims = claims;
        this.orders = orders;
        this.sharing = sharing;
        this.reach = reach;
    }

    /** The answer is signalled under the device's name, and so is its return if it cannot be asked now. */
    void ask(DeviceSpec device, Urgency urgency) {
        NumberedPart asked = questions.get(device.getName());
        if ((asked != null && asked.open) || reach.seekIfAbsent(device, urgency) || reach.summon(device, urgency)) {
            return;
        }
        NumberedPart part = claims.newPart(device, claims.nextNumber(device.getName()));
        part.open = true;
        part.urgency = urgency;
        part.effects = List.of(noValue(device));
        part.effort = DeviceOrders.alone(urgency).build();
        part.firstAskedUs = context.steadyUs();
        part.asked(part.firstAskedUs);
        questions.put(device.getName(), part);
        orders.spend(device, part.number);
        orders.ask(part);
        context.agenda().after(QUESTION_LASTS_US, () -> end(part));
    }

    /** Whether the part is such a question, which the vote ends. A withdrawal proves nothing: it may be of a lock that was taken unasked. */
    boolean isAnsweredBy(NumberedPart part, Vote vote) {
        if (!part.equals(questions.get(part.device.getName()))) {
            return false;
        }
        if (vote.getAnswer() != Vote.Answer.WITHDRAWN && !part.offered) {
            reach.hadPower(part.device, part.firstAskedUs);
        }
        end(part);
        return true;
    }

    private void end(NumberedPart part) {
        sharing.close(part);
        if (questions.remove(part.device.getName(), part)) {
            context.wakeups().signal(part.device.getName());
        }
    }

    private static Effect noValue(DeviceSpec device) {
        PointSpec output = device.getPointsList().stream()
                .filter(point -> point.getRole() == PointSpec.Role.ACTUATOR)
                .findFirst()
                .orElseThrow();
        return new Effect.Absent(
                device.getName(), new Pattern(List.of(Condition.equalTo(Value.of(output.getName())), Condition.ANY)));
    }
}
