package org.rouse.shard;

import com.google.protobuf.InvalidProtocolBufferException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.Release;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.HighWater;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.Skipped;
import org.rouse.messages.proto.ToGateway;
import org.rouse.messages.proto.Vote;
import org.rouse.platform.Transport;
import org.rouse.shard.state.ConfigurationCheck;
import org.rouse.tuples.Nameplate;
import org.rouse.tuples.Value;

/** Stands in for one building's gateway and all its devices, which say ok unless a test holds them up. */
final class TestGateway {
    private static final long RADIO_US = 20_000;

    /** Without it, only a probe that finds its device mute is answered, once that ends. */
    boolean answersEveryProbe;

    /** Devices that answer no prepare or probe until they are taken out of this set. */
    final Set<String> mute = new HashSet<>();
    /** Devices that do not acknowledge a commit. */
    final Set<String> asleep = new HashSet<>();
    /** Devices with room for one lock. They miss a prepare or have no room for it, and are asked again each second. */
    final Set<String> cramped = new HashSet<>();
    /** Every item that the shard has sent, as "kind device". */
    final List<String> told = new ArrayList<>();
    /** The same, in full. */
    final List<ShardItem> items = new ArrayList<>();

    /** The prepares that must not go on the air yet. They are in neither list above. */
    final List<ShardItem> tentative = new ArrayList<>();

    /** Whether its batches say what the leader's clock showed. */
    boolean echoes = true;

    /** Whether they also let the leader time its round trips. */
    boolean tellsTimes;

    /** How long each of its messages takes to reach the leader. */
    long delayMs;

    /** How long a roster waits before the gateway reads the leader's clock from it. */
    long rosterDelayMs;

    List<Member> members = List.of();
    private int newestVersion = Release.NEWEST_VERSION;
    int strain;
    int rosters;
    int epoch;
    int rostersToLose;
    HighWater highWater = HighWater.getDefaultInstance();

    private final TestCampus campus;
    private final BuildingPlan plan;
    private final Transport transport;
    private final Map<String, Long> samples = new HashMap<>();
    private final List<ShardItem> unanswered = new ArrayList<>();
    private final Set<String> probed = new HashSet<>();
    private final Map<String, Long> onlyLocks = new HashMap<>();
    private long boot = 1;
    private long session;
    private long batch;
    private long unknownSession;
    private long leaderAheadUs;
    private ToGateway newest = ToGateway.getDefaultInstance();
    private long newestReadUs;
    private long heldUntilUs;
    private long muteUntilUs;
    private final List<byte[]> held = new ArrayList<>();

    TestGateway(TestCampus campus, BuildingPlan plan) {
        this(campus, plan, plan.getCells(0).getGateway());
    }

    private TestGateway(TestCampus campus, BuildingPlan plan, String name) {
        this.campus = campus;
        this.plan = plan;
        transport = campus.transport(name);
        transport.listen("gateway", campus.clock, (from, bytes) -> {
            try {
                receive(ToGateway.parseFrom(bytes));
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        });
        heartbeat();
    }

    /** Starts another gateway for the same cell. */
    TestGateway startBackup(String name) {
        return new TestGateway(campus, plan, name);
    }

    void restart() {
        boot++;
        session = 0;
        send(List.of());
    }

    void join() {
        plan.getDevicesList()
                .forEach(device ->
                        send(device.getName(), GatewayItem.newBuilder().setJoin(7)));
    }

    /** The device says that its firmware is of this revision. */
    void boot(String device, int revision) {
        DeviceSpec spec = spec(device);
        Nameplate nameplate = new Nameplate(ConfigurationCheck.pointsDigest(spec), spec.getSettings(), BigInteger.ZERO)
                .withRevision(revision, spec.getPointsCount());
        send(
                device,
                GatewayItem.newBuilder()
                        .setSample(Sample.newBuilder()
                                .setNumber(samples.merge(device, 1L, Long::sum))
                                .setKind(Sample.Kind.BOOT)
                                .setValue(Protos.data(nameplate.toValue()))));
    }

    void sample(String device, long... values) {
        for (long value : values) {
            send(
                    device,
                    GatewayItem.newBuilder()
                            .setSample(Sample.newBuilder()
                                    .setNumber(samples.merge(device, 1L, Long::sum))
                                    .setValue(Protos.data(Value.of(value)))));
        }
    }

    /** Two samples, of which the shard gets the newer and a summary of the other. */
    void sampleAfterSkipping(String device, long skipped, long value) {
        send(
                device,
                GatewayItem.newBuilder()
                        .setSample(Sample.newBuilder()
                                .setNumber(samples.merge(device, 2L, Long::sum))
                                .setAgeMs(0)
                                .setValue(Protos.data(Value.of(value)))
                                .setSkipped(Skipped.newBuilder()
                                        .setCount(1)
                                        .setLeast(Protos.data(Value.of(skipped)))
                                        .setGreatest(Protos.data(Value.of(skipped))))));
    }

    void lateSample(String device, long value, long ageMs) {
        send(
                device,
                GatewayItem.newBuilder()
                        .setSample(Sample.newBuilder()
                                .setNumber(samples.merge(device, 1L, Long::sum))
                                .setAgeMs(ageMs)
                                .setValue(Protos.data(Value.of(value)))));
    }

    /** The device's first sample, with an offer under its first number. */
    void offer(String device, long value, long ageMs) {
        samples.put(device, 1L);
        send(
                device,
                GatewayItem.newBuilder()
                        .setSample(Sample.newBuilder().setNumber(1).setValue(Protos.data(Value.of(value)))),
                GatewayItem.newBuilder()
                        .setOffer(Offer.newBuilder().setNumber(1).setSample(1).setAgeMs(ageMs)));
    }

    /** What it sends in this time arrives at its end, in order. */
    void holdUpFor(long ms) {
        heldUntilUs = campus.clock.nowUs() + ms * 1000;
        campus.clock.after(ms * 1000, this::sendHeld);
    }

    void vote(String device, Vote.Builder vote) {
        send(device, GatewayItem.newBuilder().setVote(vote));
    }

    private DeviceSpec spec(String device) {
        return plan.getDevicesList().stream()
                .filter(each -> each.getName().equals(device))
                .findAny()
                .orElseThrow();
    }

    void send(String device, GatewayItem.Builder... items) {
        DeviceSpec spec = spec(device);
        send(Stream.of(items)
                .map(item -> item.setDevice(spec.getAddress())
                        .setIncarnation(Math.max(1, item.getIncarnation()))
                        .build())
                .toList());
    }

    void restartAs(int itsNewestVersion) {
        newestVersion = itsNewestVersion;
        boot++;
        session = 0;
        told.clear();
    }

    private void heartbeat() {
        if (campus.clock.nowUs() >= muteUntilUs) {
            send(List.of());
        }
        campus.clock.after(100_000, this::heartbeat);
    }

    private void send(List<GatewayItem> said) {
        FromGateway.Builder message = FromGateway.newBuilder()
                .setCell(plan.getCells(0).getGateway())
                .setBoot(boot)
                .setRelease("a test")
                .setNewestVersion(newestVersion)
                .setStrain(strain)
                .setHighWater(highWater)
                .setSession(session)
                .setUnknownSession(unknownSession)
                .setBatch(++batch)
                .addAllItems(said);
        if (echoes) {
            message.setLeaderUs(campus.clock.nowUs() + leaderAheadUs);
        }
        if (tellsTimes) {
            message.getTimesBuilder()
                    .setTerm(newest.getTerm())
                    .setEchoUs(newest.getSentUs())
                    .setHeldUs(campus.clock.nowUs() - newestReadUs);
        }
        held.add(message.build().toByteArray());
        if (delayMs > 0) {
            byte[] late = held.remove(held.size() - 1);
            campus.clock.after(
                    delayMs * 1000, () -> transport.send(plan.getBuilding(), "cells/" + plan.getBuilding(), late));
        } else if (campus.clock.nowUs() >= heldUntilUs) {
            sendHeld();
        }
    }

    private void sendHeld() {
        held.forEach(bytes -> transport.send(plan.getBuilding(), "cells/" + plan.getBuilding(), bytes));
        held.clear();
    }

    private void receive(ToGateway message) {
        newest = message;
        newestReadUs = campus.clock.nowUs();
        if (message.hasBatch() && message.getBatch().getSession() != session) {
            unknownSession = message.getBatch().getSession();
            return;
        }
        rosters += message.hasRoster() ? 1 : 0;
        if (message.hasRoster() && rostersToLose > 0) {
            rostersToLose--;
        } else if (message.hasRoster()) {
            session = message.getRoster().getSession();
            members = message.getRoster().getMembersList();
            epoch = message.getRoster().getEpoch();
            batch = 0;
            leaderAheadUs = message.getRoster().getStampUs() - campus.clock.nowUs() - rosterDelayMs * 1000;
            muteUntilUs = campus.clock.nowUs() + rosterDelayMs * 1000;
        }
        for (ShardItem item : message.getBatch().getItemsList()) {
            if (item.getPrepare().getTentative()) {
                tentative.add(item);
                continue;
            }
            items.add(item);
            told.add(item.getKindCase().name().toLowerCase(Locale.ROOT) + " " + device(item));
            if (item.hasPrepare() || item.hasCommit() || (item.hasProbe() && takesUp(item))) {
                unanswered.add(item);
                campus.clock.after(RADIO_US, () -> answer(item));
            } else if (item.hasRelease()) {
                onlyLocks.remove(device(item), item.getRelease());
                unanswered.removeIf(other -> other.getDevice() == item.getDevice()
                        && other.getPrepare().getNumber() == item.getRelease());
            }
        }
    }

    /** A mute device has one probe waiting, however many are sent. */
    private boolean takesUp(ShardItem probe) {
        return mute.contains(device(probe)) ? probed.add(device(probe)) : answersEveryProbe;
    }

    /** No device is mute any longer, and all that they owe arrives at one instant. */
    void answerAllAtOnce() {
        mute.clear();
        List.copyOf(unanswered).forEach(this::answer);
    }

    private void answer(ShardItem item) {
        String device = device(item);
        if (!unanswered.contains(item)) {
            return;
        }
        if (item.hasPrepare()
                && cramped.contains(device)
                && !locks(device, item.getPrepare().getNumber())) {
            campus.clock.after(1_000_000, () -> answer(item));
        } else if ((item.hasCommit() ? asleep : mute).contains(device)) {
            campus.clock.after(RADIO_US, () -> answer(item));
        } else if (item.hasProbe()) {
            probed.remove(device);
            send(device, GatewayItem.newBuilder().setReachableMs(0).setFirsthand(true));
        } else if (item.hasCommit()) {
            onlyLocks.remove(device, item.getCommit().getNumber());
            send(device, GatewayItem.newBuilder().setApplied(item.getCommit().getNumber()));
        } else {
            send(
                    device,
                    GatewayItem.newBuilder()
                            .setVote(Vote.newBuilder()
                                    .setNumber(item.getPrepare().getNumber())
                                    .setAsk(item.getPrepare().getAsk())
                                    .setSample(samples.getOrDefault(device, 0L))));
        }
    }

    private boolean locks(String device, long number) {
        return !mute.contains(device) && onlyLocks.computeIfAbsent(device, any -> number) == number;
    }

    private String device(ShardItem item) {
        return plan.getDevices(item.getDevice() - 1).getName();
    }
}
