package org.rouse.simulation.capacity;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ToGateway;
import org.rouse.messages.proto.Vote;
import org.rouse.platform.Loop;
import org.rouse.shard.state.Plan;
import org.rouse.tuples.Value;

/**
 * Plays a gateway and all its devices, which lose nothing and always say ok. They take about as long as on the radio, and
 * each vote and acknowledgement is a message of its own, as it mostly is there.
 */
final class WiredGateway {
    private static final long HEARTBEAT_US = 200_000;
    private static final long SOONEST_ANSWER_US = 20_000;
    private static final long LATEST_ANSWER_US = 50_000;

    private final String cell;
    private final Loop loop;
    private final RandomGenerator random;
    private final Consumer<byte[]> shard;
    private final Map<String, Unit> byName = new HashMap<>();
    private final Map<Integer, Unit> byAddress = new HashMap<>();
    private long session;
    private int epoch;
    private long batch;
    private long sentUs;

    private static final class Unit {
        final DeviceSpec spec;
        int incarnation;
        long samples;
        long highestNumber;

        Unit(DeviceSpec spec) {
            this.spec = spec;
        }
    }

    WiredGateway(String cell, Loop loop, RandomGenerator random, Consumer<byte[]> shard) {
        this.cell = cell;
        this.loop = loop;
        this.random = random;
        this.shard = shard;
        loop.after(random.nextLong(HEARTBEAT_US), this::beat);
    }

    /** A {@code voting} device sends its vote along, as one does whose sample may set a rule off. */
    void report(String device, String point, Value value, boolean voting) {
        Unit unit = requireNonNull(byName.get(device), device);
        GatewayItem.Builder sample = GatewayItem.newBuilder()
                .setSample(Sample.newBuilder()
                        .setNumber(++unit.samples)
                        .setPoint(Plan.pointIndex(unit.spec, Value.of(point)))
                        .setValue(Protos.data(value))
                        .setAgeMs(10));
        if (voting) {
            Offer.Builder offer = Offer.newBuilder().setNumber(++unit.highestNumber);
            say(
                    unit,
                    sample,
                    GatewayItem.newBuilder()
                            .setOffer(offer.setSample(unit.samples).setAgeMs(10)));
        } else {
            say(unit, sample);
        }
    }

    void receive(ToGateway message) {
        if (message.hasRoster()) {
            session = message.getRoster().getSession();
            epoch = message.getRoster().getEpoch();
            batch = 0;
            message.getRoster().getMembersList().forEach(this::enrol);
        }
        for (ShardItem item : message.getBatch().getItemsList()) {
            Unit unit = requireNonNull(byAddress.get(item.getDevice()));
            if (item.hasWelcome()) {
                unit.incarnation = item.getWelcome().getIncarnation();
            } else if (item.hasPrepare()) {
                unit.highestNumber =
                        Math.max(unit.highestNumber, item.getPrepare().getNumber());
                answer(() -> say(unit, vote(unit, item.getPrepare())));
            } else if (item.hasCommit()) {
                answer(() -> say(
                        unit,
                        GatewayItem.newBuilder().setApplied(item.getCommit().getNumber())));
            }
        }
    }

    private void enrol(Member member) {
        if (!byName.containsKey(member.getSpec().getName())) {
            Unit unit = new Unit(member.getSpec());
            byName.put(unit.spec.getName(), unit);
            byAddress.put(unit.spec.getAddress(), unit);
            say(unit, GatewayItem.newBuilder().setJoin(1));
        }
    }

    private static GatewayItem.Builder vote(Unit unit, Prepare prepare) {
        if (prepare.getAsk() > 0) {
            Vote.Builder vote = Vote.newBuilder().setNumber(prepare.getNumber()).setAsk(prepare.getAsk());
            return GatewayItem.newBuilder().setVote(vote.setSample(unit.samples));
        }
        return GatewayItem.newBuilder()
                .setOffer(Offer.newBuilder()
                        .setKind(Offer.Kind.COVERS)
                        .setNumber(prepare.getNumber())
                        .setSample(unit.samples)
                        .setAgeMs(10));
    }

    private void answer(Runnable task) {
        loop.after(random.nextLong(SOONEST_ANSWER_US, LATEST_ANSWER_US), task);
    }

    private void say(Unit unit, GatewayItem.Builder... items) {
        send(Stream.of(items)
                .map(item -> item.setDevice(unit.spec.getAddress())
                        .setIncarnation(unit.incarnation)
                        .build())
                .toList());
    }

    private void beat() {
        loop.after(HEARTBEAT_US / 2, this::beat);
        if (loop.nowUs() - sentUs > HEARTBEAT_US * 3 / 4) {
            send(List.of());
        }
    }

    private void send(List<GatewayItem> items) {
        sentUs = loop.nowUs();
        FromGateway.Builder message =
                FromGateway.newBuilder().setCell(cell).setBoot(1).setEpoch(epoch);
        if (session != 0) {
            message.setSession(session).setBatch(++batch).addAllItems(items);
        }
        shard.accept(message.build().toByteArray());
    }
}
