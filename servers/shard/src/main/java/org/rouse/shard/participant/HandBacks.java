package org.rouse.shard.participant;

import java.util.function.Consumer;
import org.rouse.messages.Wiring;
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
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.state.Standings;

/**
 * Passes an operator's order to end an override to the gateway of wired equipment.
 *
 * <p>The order is sent once, and only the audit trail keeps it. One that waited for an absent gateway could start a fan hours later,
 * under the hands of whoever had stopped it next.
 */
public final class HandBacks {
    private final Tenure tenure;
    private final Cells cells;

    public HandBacks(Tenure tenure, Cells cells) {
        this.tenure = tenure;
        this.cells = cells;
    }

    public void request(HandBack order, Consumer<ShardReply> reply) {
        DeviceSpec device = tenure.plan().devices().get(order.getDevice());
        ShardReply.Builder answer = ShardReply.newBuilder();
        String objection = new InterlockStatus(tenure).objectionToMoving(order.getDevice());
        if (device == null) {
            answer.setNotFound("the site has no device " + Names.quoted(order.getDevice()));
        } else if (order.getBy().length() > Limits.NAME_CHARS) {
            answer.setMistake("a name has at most " + Limits.NAME_CHARS + " characters");
        } else if (!Wiring.isWired(device)) {
            answer.setMistake(device.getName() + " is not wired; its override ends at its own switch");
        } else if (order.getOldGatewayIsOff()) {
            FormerGateways.forget(tenure, device, any -> true);
            tenure.recordAction(order.getBy(), order.getWhy(), "hand-back", device.getName(), "its old gateway is off");
            request(order.toBuilder().clearOldGatewayIsOff().build(), reply);
            return;
        } else if (tenure.halted() != null) {
            answer.setMistake(tenure.building() + " moves nothing: " + tenure.halted());
        } else if (!Standings.areCurrent(tenure.state(), device)) {
            answer.setMistake(device.getName() + " or its gateway does not answer; hand it back when it has returned");
        } else if (tenure.state().device(device.getName()).condition() != Fitness.OVERRIDE) {
            answer.setExplanation(Explanation.getDefaultInstance());
        } else if (objection != null) {
            answer.setMistake(objection);
        } else {
            tenure.recordAction(order.getBy(), order.getWhy(), "hand-back", device.getName(), "");
            tenure.log()
                    .afterBarrier(
                            () -> cells.send(device, ShardItem.newBuilder().setHandBack(true)));
            answer.setExplanation(Explanation.newBuilder().addFacts(device.getName()));
        }
        tenure.log().afterBarrier(() -> reply.accept(answer.build()));
    }
}
