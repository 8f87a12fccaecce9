package org.rouse.shard.warmup;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.Release;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ToGateway;
import org.rouse.messages.proto.Vote;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.shard.cells.Cells;
import org.rouse.tuples.Value;

/** A building's one gateway and its devices, which agree to everything. */
final class WarmUpCell {
    private static final long RADIO_US = 20_000;
    private static final long HEARTBEAT_US = 100_000;

    private final BuildingPlan plan;
    private final Loop loop;
    private final Transport transport;
    private final long[] samples;
    private final long[] numbers;
    private final List<GatewayItem> outbox = new ArrayList<>();
    private long session;
    private long batch;
    private long leaderUs;

    WarmUpCell(BuildingPlan plan, Loop loop, Transport transport) {
        this.plan = plan;
        this.loop = loop;
        this.transport = transport;
        samples = new long[plan.getDevicesCount() + 1];
        numbers = new long[samples.length];
        transport.listen(Cells.GATEWAY_MAILBOX, loop, (from, bytes) -> receive(bytes));
        loop.execute(this::heartbeat);
    }

    void join() {
        plan.getDevicesList()
                .forEach(device ->
                        say(device.getAddress(), GatewayItem.newBuilder().setJoin(1)));
    }

    void report(int device, long value) {
        long sample = ++samples[device];
        say(
                device,
                GatewayItem.newBuilder()
                        .setSample(Sample.newBuilder()
                                .setNumber(sample)
                                .setAgeMs(1)
                                .setValue(Protos.data(Value.of(value)))));
        say(
                device,
                GatewayItem.newBuilder()
                        .setOffer(Offer.newBuilder()
                                .setNumber(++numbers[device])
                                .setSample(sample)
                                .setAgeMs(1)));
    }

    private void receive(byte[] bytes) {
        ToGateway message;
        try {
            message = ToGateway.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a shard sent what no gateway can read", e);
        }
        if (message.hasRoster()) {
            session = message.getRoster().getSession();
            leaderUs = message.getRoster().getStampUs();
            batch = 0;
        } else if (message.hasBatch()) {
            leaderUs = message.getBatch().getStampUs();
            loop.after(RADIO_US, () -> message.getBatch().getItemsList().forEach(this::answer));
        } else if (message.hasRedirect()) {
            flush();
        }
    }

    /** Half of the devices vote at their call, and half wait for the prepare. */
    private void answer(ShardItem item) {
        int device = item.getDevice();
        long number = item.getPrepare().getNumber();
        numbers[device] = Math.max(numbers[device], number);
        GatewayItem.Builder answer = GatewayItem.newBuilder();
        if (item.hasCommit()) {
            say(device, answer.setApplied(item.getCommit().getNumber()));
        } else if (item.hasProbe()) {
            say(device, answer.setReachableMs(0));
        } else if (item.getPrepare().getTentative() && number % 2 == 0) {
            say(
                    device,
                    answer.setOffer(Offer.newBuilder()
                            .setKind(Offer.Kind.COVERS)
                            .setNumber(number)
                            .setSample(samples[device])
                            .setAgeMs(1)));
        } else if (item.hasPrepare() && !item.getPrepare().getTentative()) {
            say(
                    device,
                    answer.setVote(Vote.newBuilder()
                            .setNumber(number)
                            .setAsk(item.getPrepare().getAsk())
                            .setSample(samples[device])));
        }
    }

    private void say(int device, GatewayItem.Builder item) {
        if (outbox.isEmpty()) {
            loop.execute(this::flush);
        }
        outbox.add(item.setDevice(device).setIncarnation(1).build());
    }

    private void heartbeat() {
        flush();
        loop.after(HEARTBEAT_US, this::heartbeat);
    }

    private void flush() {
        FromGateway message = FromGateway.newBuilder()
                .setNewestVersion(Release.NEWEST_VERSION)
                .setCell(transport.self())
                .setBoot(1)
                .setSession(session)
                .setBatch(++batch)
                .setLeaderUs(leaderUs)
                .addAllItems(outbox)
                .build();
        outbox.clear();
        transport.send(plan.getBuilding(), Cells.mailbox(plan.getBuilding()), message.toByteArray());
    }
}
