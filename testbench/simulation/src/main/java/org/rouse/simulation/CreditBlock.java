package org.rouse.simulation;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.function.BooleanSupplier;
import org.rouse.messages.proto.ToGateway;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.shard.cells.Cells;

/** A gateway's transport that can make every leader seem to have no credit to give. */
record CreditBlock(Transport wire, BooleanSupplier isOn) implements Transport {
    @Override
    public String self() {
        return wire.self();
    }

    @Override
    public void send(String node, String mailbox, byte[] message) {
        wire.send(node, mailbox, message);
    }

    @Override
    public boolean isGone(String node) {
        return wire.isGone(node);
    }

    @Override
    public boolean isSilent(String node) {
        return wire.isSilent(node);
    }

    @Override
    public void listen(String mailbox, Loop loop, Receiver receiver) {
        boolean isFromShards = mailbox.equals(Cells.GATEWAY_MAILBOX);
        wire.listen(
                mailbox,
                loop,
                (from, message) -> receiver.receive(
                        from, isFromShards && isOn.getAsBoolean() ? withoutCredits(message) : message));
    }

    private static byte[] withoutCredits(byte[] toGateway) {
        try {
            ToGateway.Builder message = ToGateway.newBuilder().mergeFrom(toGateway);
            if (message.hasBatch()) {
                message.getBatchBuilder().setCredits(0).setTakesSummaries(true);
            }
            return message.build().toByteArray();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a shard sent a gateway what it cannot read", e);
        }
    }
}
