package org.rouse.shard.participant;

import java.util.function.Consumer;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Explanation;
import org.rouse.messages.proto.HandBack;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ShardReply;
import org.rouse.rules.Fitness;
import org.rouse.rules.Limits;
import org.rouse.rules.Names;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.interlock.InterlockStatus;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.ActuatorPositions;

/**
 * Passes an operator's order to end an override to the gateway of wired equipment.
 *
 * <p>The order is sent once, and only the audit trail keeps it. One that waited for an absent gateway could start a fan hours later,
 * under the hands of whoever had stopped it next.
 */
public final class HandBacks {
    private final LeaderContext context;
    private final Cells cells;

    public HandBacks(LeaderContext context, Cells cells) {
        this.context = context;
        this.cells = cells;
    }

    public void request(HandBack order, Consumer<ShardReply> reply) {
        DeviceSpec device = context.plan().devices().get(order.getDevice());
        ShardReply.Builder answer = ShardReply.newBuilder();
        String objection = new InterlockStatus(context).objectionToMoving(order.getDevice());
        if (device == null) {
            answer.setNotFound("the site has no device " + Names.quoted(order.getDevice()));
        } else if (order.getBy().length() > Limits.NAME_CHARS) {
            answer.setMistake("a name has at most " + Limits.NAME_CHARS + " characters");
        } else if (!WiredSpecs.isWired(device)) {
            answer.setMistake(device.getName() + " is not wired; its override ends at its own switch");
        } else if (order.getOldGatewayIsOff()) {
            FormerGateways.forget(context, device, any -> true);
            context.recordAction(
                    order.getBy(), order.getWhy(), "hand-back", device.getName(), "its old gateway is off");
            request(order.toBuilder().clearOldGatewayIsOff().build(), reply);
            return;
        } else if (context.halted() != null) {
            answer.setMistake(context.building() + " moves nothing: " + context.halted());
        } else if (!ActuatorPositions.areCurrent(context.state(), device)) {
            answer.setMistake(device.getName() + " or its gateway does not answer; hand it back when it has returned");
        } else if (context.state().device(device.getName()).condition() != Fitness.OVERRIDE) {
            answer.setExplanation(Explanation.getDefaultInstance());
        } else if (objection != null) {
            answer.setMistake(objection);
        } else {
            context.recordAction(order.getBy(), order.getWhy(), "hand-back", device.getName(), "");
            context.log()
                    .afterBarrier(
                            () -> cells.send(device, ShardItem.newBuilder().setHandBack(true)));
            answer.setExplanation(Explanation.newBuilder().addFacts(device.getName()));
        }
        context.log().afterBarrier(() -> reply.accept(answer.build()));
    }
}
