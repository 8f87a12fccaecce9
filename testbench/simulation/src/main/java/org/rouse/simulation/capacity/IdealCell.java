package org.rouse.simulation.capacity;

import static java.util.Objects.requireNonNull;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.rouse.gateway.shards.HighWaterMarks;
import org.rouse.gateway.shards.Session;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ToGateway;
import org.rouse.messages.proto.Vote;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.shard.state.ConfigurationCheck;
import org.rouse.shard.state.Plan;
import org.rouse.tuples.Nameplate;
import org.rouse.tuples.Value;

/**
 * Plays a cell behind a gateway's real {@link Session}. Its devices lose nothing and always say ok. They take about as long as
 * on the radio, and each answers at a time of its own.
 */
public final class IdealCell implements Session.Served {
    private static final long SOONEST_ANSWER_US = 20_000;
    private static final long LATEST_ANSWER_US = 50_000;
    private static final long REPEAT_EVERY_US = 5_000_000;

    private final String cell;
    private final Loop loop;
    private final RandomGenerator random;
    private final Consumer<String> committed;
    private final Session session;
    private final Map<String, Unit> byName = new HashMap<>();
    private final Map<Integer, Unit> byAddress = new HashMap<>();
    private int epoch;

    private static final class Unit {
        final DeviceSpec spec;
        int incarnation;
        long samples;
        long samplesAtLastRepeat;
        long logged;
        long highestNumber;
        final ArrayDeque<GatewayItem.Builder> unlogged = new ArrayDeque<>(1);
        final Set<Long> tentative = new HashSet<>(0);

        Unit(DeviceSpec spec) {
            this.spec = spec;
        }
    }

    /** The cell has the name of its transport. {@code committed} is given each device that a commit reaches. */
    public IdealCell(
            String building, Loop loop, RandomGenerator random, Transport transport, Consumer<String> committed) {
        cell = transport.self();
        this.loop = loop;
        this.random = random;
        this.committed = committed;
        session = new Session(building, this, Session.Wired.NONE, loop, transport, HighWaterMarks.inMemory(loop));
        loop.after(REPEAT_EVERY_US, this::keepRepeating);
    }

    public void setMembers(List<String> members) {
        answer(() -> session.setMembers(members));
    }

    /** A {@code voting} device sends its vote along, as one does whose sample may set a rule off. Like firmware, it cannot while its last report is unanswered. */
    public void report(String device, String point, Value value, boolean voting) {
        Unit unit = requireNonNull(byName.get(device), device);
        GatewayItem.Builder sample = GatewayItem.newBuilder()
                .setSample(Sample.newBuilder()
                        .setNumber(++unit.samples)
                        .setPoint(Plan.pointIndex(unit.spec, Value.of(point)))
                        .setValue(Protos.data(value))
                        .setAgeMs(10));
        unit.unlogged.add(sample);
        if (voting && unit.logged == unit.samples - 1) {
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

    public void receive(String from, ToGateway message) {
        session.receive(from, message);
    }

    @Override
    public String name() {
        return cell;
    }

    @Override
    public long boot() {
        return 1;
    }

    @Override
    public int epoch() {
        return epoch;
    }

    @Override
    public int shardsUnheard() {
        return 0;
    }

    @Override
    public int channelPercent() {
        return 0;
    }

    @Override
    public void hears(Session own, boolean heard) {}

    @Override
    public void stoodBy(Session own) {}

    @Override
    public void lost(Session own) {}

    @Override
    public void opened(Session own, Roster roster) {
        epoch = roster.getEpoch();
        roster.getMembersList().forEach(this::enrol);
        for (Unit unit : byName.values()) {
            unit.tentative.clear();
            repeat(unit, unit.samples);
        }
    }

    /** A busy leader drops joins and samples, so devices repeat what has long been unanswered. */
    private void keepRepeating() {
        for (Unit unit : byName.values()) {
            repeat(unit, unit.samplesAtLastRepeat);
            unit.samplesAtLastRepeat = unit.samples;
        }
        loop.after(REPEAT_EVERY_US, this::keepRepeating);
    }

    private void repeat(Unit unit, long upToSample) {
        if (unit.incarnation == 0) {
            say(unit, GatewayItem.newBuilder().setJoin(1));
        }
        for (GatewayItem.Builder sample : unit.unlogged) {
            if (sample.getSample().getNumber() <= upToSample) {
                say(unit, sample);
            }
        }
    }

    @Override
    public void received(Session own, List<ShardItem> items) {
        for (ShardItem item : items) {
            Unit unit = requireNonNull(byAddress.get(item.getDevice()));
            if (item.hasWelcome()) {
                welcome(unit, item.getWelcome().getIncarnation());
            } else if (item.hasPrepare() && isNew(unit, item.getPrepare())) {
                unit.highestNumber =
                        Math.max(unit.highestNumber, item.getPrepare().getNumber());
                answer(() -> say(unit, vote(unit, item.getPrepare())));
            } else if (item.hasLogged()) {
                unit.logged = item.getLogged();
                unit.unlogged.removeIf(sample -> sample.getSample().getNumber() <= unit.logged);
            } else if (item.hasCommit()) {
                committed.accept(unit.spec.getName());
                answer(() -> say(
                        unit,
                        GatewayItem.newBuilder().setApplied(item.getCommit().getNumber())));
            }
        }
    }

    /** A stage is over only on devices that have been heard since they joined. */
    private void welcome(Unit unit, int incarnation) {
        if (unit.incarnation != incarnation) {
            unit.incarnation = incarnation;
            Nameplate nameplate =
                    new Nameplate(ConfigurationCheck.pointsDigest(unit.spec), unit.spec.getSettings(), BigInteger.ZERO);
            Sample.Builder boot = Sample.newBuilder()
                    .setNumber(++unit.samples)
                    .setKind(Sample.Kind.BOOT)
                    .setValue(Protos.data(nameplate.toValue()));
            GatewayItem.Builder booted = GatewayItem.newBuilder().setSample(boot);
            unit.unlogged.add(booted);
            answer(() -> say(unit, booted));
        }
    }

    private void enrol(Member member) {
        if (!byName.containsKey(member.getSpec().getName())) {
            Unit unit = new Unit(member.getSpec());
            byName.put(unit.spec.getName(), unit);
            byAddress.put(unit.spec.getAddress(), unit);
        }
    }

    /** False for the prepare that follows a tentative one. */
    private static boolean isNew(Unit unit, Prepare prepare) {
        return prepare.getTentative()
                ? unit.tentative.add(prepare.getNumber())
                : !unit.tentative.remove(prepare.getNumber());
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
        for (GatewayItem.Builder item : items) {
            session.send(item.setDevice(unit.spec.getAddress())
                    .setIncarnation(unit.incarnation)
                    .build());
        }
    }
}
