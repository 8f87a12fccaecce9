package org.rouse.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.Protos;
import org.rouse.messages.Release;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.CellSpec;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.ValueData;
import org.rouse.platform.Delays;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.rules.SiteMap;
import org.rouse.shard.proto.PeerBatch;
import org.rouse.shard.state.HeapLimits;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Two buildings, {@code a} and {@code b}. Each has the store bags {@code store} (empty), {@code count} (holding
 * ("n", 0)) and {@code tokens} (holding ("t")), and the devices {@code co2}, {@code reader}, {@code fan}, {@code lamp}
 * and {@code slot}, whose one point is named "v".
 */
final class TestCampus implements ShardHost {
    final VirtualClock clock;
    final SuspendableClock shardClock;
    final List<Decision> decisions = new ArrayList<>();
    /** Nodes whose messages are lost, both ways. */
    final Set<String> cutOff = new HashSet<>();

    /** Buildings that hear nothing from other shards. */
    final Set<String> deaf = new HashSet<>();

    /** By building: until when its messages to other shards are held up on their way, as after a lost packet. */
    final Map<String, Long> stalledUntilUs = new HashMap<>();

    /** By building: how much longer each of its messages to other shards takes. */
    final Map<String, Long> slowerFromUs = new HashMap<>();

    /** Shards then hear all of each other but the changes to the bags that they follow. */
    boolean dropsFeeds;

    private final Map<String, Transport.Receiver> mailboxes = new HashMap<>();
    private final Map<String, TestLog> logs = new HashMap<>();
    private final Map<String, TestGateway> gateways = new HashMap<>();
    HeapLimits heapLimits = HeapLimits.of(Long.MAX_VALUE);
    SiteMap sites = SiteMap.FLAT;
    long betweenShardsUs = 300;

    /** How far each look at a shard's clock moves it on, as if work took time. Timers take no notice. */
    long usAClockRead;

    private long workedUs;

    /** The most work that a task or a timer of the shards, or a message to one, has taken. */
    long longestTaskUs;

    /** While set, a report that waits for the leader's time gets no turn. */
    boolean withholdsReports;

    /** Whether the nodes know how long the way between them is, as real ones do. */
    boolean measuresDelays;

    /** The size of the largest message that one shard has sent another. */
    int mostBetweenShardsBytes;

    int messagesBetweenShards;

    /** How far the shards' date and time have run ahead of their steady clocks. */
    long suspendedUs;

    /** How much of a message's delay the leader's loop knows to have been spent in its queue. */
    long queuedUs;

    /** Of each device, from the next install on. Zero sets no limit. */
    double allowanceUa;

    /** Of each cell, from the next install on. It is never heard. */
    String backupGateway = "";

    int clusterVersion;

    private final int crowd;
    private int keys;
    private int version;

    TestCampus(String... rules) {
        this(0, rules);
    }

    TestCampus(long wallUs, String... rules) {
        this(wallUs, 0, rules);
    }

    /** Each building also has so many devices {@code damper-N} and as many {@code temp-N}. */
    TestCampus(long wallUs, int crowd, String... rules) {
        this(wallUs, crowd, Release.NEWEST_VERSION, rules);
    }

    TestCampus(long wallUs, int crowd, int clusterVersion, String... rules) {
        this.crowd = crowd;
        this.clusterVersion = clusterVersion;
        clock = new VirtualClock(wallUs);
        shardClock = new SuspendableClock(clock);
        for (String building : List.of("a", "b")) {
            logs.put(building, new TestLog(this, building));
            log(building).electAnother();
        }
        install(rules);
        List.of("a", "b").forEach(building -> gateways.put(building, new TestGateway(this, plan(building, rules))));
        pass(300);
        gateways.values().forEach(TestGateway::join);
        pass(300);
    }

    void install(String... rules) {
        version++;
        logs.forEach((building, log) -> log.shard().install(plan(building, rules)));
    }

    /** Installs a site without rules, whose plan for {@code a} also has all of this. */
    void installWith(BuildingPlan.Builder more) {
        installWith("a", more);
    }

    void installWith(String building, BuildingPlan.Builder more) {
        version++;
        log(building)
                .shard()
                .install(plan(building).toBuilder().mergeFrom(more.build()).build());
    }

    /** Installs a site without rules, in which the device has another name in its building. */
    void rename(String device, String name) {
        version++;
        BuildingPlan.Builder plan = plan(Names.building(device)).toBuilder();
        plan.getDevicesBuilderList().stream()
                .filter(spec -> spec.getName().equals(device))
                .forEach(spec -> spec.setName(name));
        log(plan.getBuilding()).shard().install(plan.build());
    }

    /** Installs a site in which two devices of one building have each other's names. */
    void installWithNamesExchanged(String one, String other, String... rules) {
        version++;
        BuildingPlan.Builder plan = plan(Names.building(one), rules).toBuilder();
        Map<String, String> names = Map.of(one, other, other, one);
        plan.getDevicesBuilderList().forEach(spec -> spec.setName(names.getOrDefault(spec.getName(), spec.getName())));
        log(plan.getBuilding()).shard().install(plan.build());
    }

    TestLog log(String building) {
        return requireNonNull(logs.get(building));
    }

    TestGateway gateway(String building) {
        return requireNonNull(gateways.get(building));
    }

    void pass(long ms) {
        clock.advance(ms * 1000);
    }

    /** The shards' present task takes so long, and all else waits behind it. */
    void work(long ms) {
        workedUs += ms * 1000;
    }

    /** The reply, in a list that is empty until it comes. */
    List<ShardReply> ask(String building, ShardRequest.Builder request) {
        List<ShardReply> replies = new ArrayList<>();
        log(building).shard().request(request.build(), replies::add);
        return replies;
    }

    List<ShardReply> submit(String lines) {
        return submit("k" + ++keys, lines, Urgency.NORMAL);
    }

    List<ShardReply> submit(String key, String lines, Urgency urgency) {
        String building = lines.replaceFirst("^(resets [^;]*; |may end apart; )+", "")
                .split(" ", -1)[1]
                .substring(0, 1);
        return ask(
                building,
                ShardRequest.newBuilder()
                        .setSubmit(
                                Submit.newBuilder().setKey(key).setLines(lines).setUrgency(urgency)));
    }

    List<String> tuples(String bag) {
        List<ShardReply> reply = ask(
                Names.building(bag),
                ShardRequest.newBuilder().setRead(ReadBag.newBuilder().setBag(bag)));
        pass(10);
        return reply.get(0).getContents().getBags(0).getEntriesList().stream()
                .map(entry -> Protos.tuple(entry.getTuple()).toString())
                .toList();
    }

    /** The unheard bags of each record that says that the rule may have missed a match. */
    List<String> mayHaveMissed(String rule) {
        return decisions.stream()
                .filter(decision -> decision.getRule().equals(rule) && decision.getMayHaveMissed())
                .map(decision -> String.join(", ", decision.getUnheardList()))
                .toList();
    }

    List<Outcome> outcomes(String rule) {
        return decisions.stream()
                .filter(decision -> decision.getRule().equals(rule))
                .map(Decision::getOutcome)
                .toList();
    }

    /** Time passes only if the status has a change of its alarms to log first. */
    ShardStatus status(String building) {
        List<ShardReply> reply = ask(building, ShardRequest.newBuilder().setStatus(true));
        for (int waitedMs = 0; reply.isEmpty() && waitedMs < 1_000; waitedMs++) {
            pass(1);
        }
        return reply.get(0).getStatus();
    }

    List<String> alarms(String building) {
        return status(building).getAlarmsList().stream()
                .map(alarm -> alarm.getKind() + " " + alarm.getSubject())
                .toList();
    }

    static Decision decision(List<ShardReply> reply) {
        assertThat(reply).hasSize(1);
        return reply.get(0).getAnswer().getDecision();
    }

    Loop loop() {
        return new Loop() {
            @Override
            public long nowUs() {
                workedUs += usAClockRead;
                return shardClock.nowUs() + workedUs;
            }

            @Override
            public long wallUs() {
                return shardClock.wallUs() + workedUs + suspendedUs;
            }

            @Override
            public long waitedUs() {
                return queuedUs;
            }

            @Override
            public void execute(Runnable task) {
                shardClock.execute(timed(task));
            }

            @Override
            public Timer after(long delayUs, Runnable task) {
                return shardClock.after(delayUs, timed(task));
            }
        };
    }

    private Runnable timed(Runnable task) {
        return () -> {
            long beforeUs = workedUs;
            task.run();
            longestTaskUs = Math.max(longestTaskUs, workedUs - beforeUs);
        };
    }

    Transport transport(String node) {
        return new Transport() {
            @Override
            public String self() {
                return node;
            }

            @Override
            public void send(String to, String mailbox, byte[] message) {
                if (mailbox.startsWith("shard/")) {
                    messagesBetweenShards++;
                    mostBetweenShardsBytes = Math.max(mostBetweenShardsBytes, message.length);
                }
                long wayUs = betweenShardsUs + slowerFromUs.getOrDefault(node, 0L);
                long stalledUs = stalledUntilUs.getOrDefault(node, 0L) - clock.nowUs();
                clock.after(mailbox.startsWith("shard/") ? wayUs + Math.max(0, stalledUs) : 300, () -> {
                    Receiver receiver = mailboxes.get(to + " " + mailbox);
                    boolean lost = cutOff.contains(node)
                            || cutOff.contains(to)
                            || (deaf.contains(to) && mailbox.startsWith("shard/"));
                    if (receiver != null && !lost) {
                        receiver.receive(
                                node, dropsFeeds && mailbox.startsWith("shard/") ? withoutFeeds(message) : message);
                    }
                });
            }

            @Override
            public Delays delays(String other) {
                return measuresDelays && logs.containsKey(other) && !other.equals(node)
                        ? new Delays(2 * betweenShardsUs, 0)
                        : Delays.NONE;
            }

            @Override
            public void listen(String mailbox, Loop loop, Receiver receiver) {
                mailboxes.put(
                        node + " " + mailbox,
                        logs.containsKey(node)
                                ? (from, message) -> shardClock.whenAwake(timed(() -> receiver.receive(from, message)))
                                : receiver);
            }
        };
    }

    private static byte[] withoutFeeds(byte[] bytes) {
        try {
            PeerBatch batch = PeerBatch.parseFrom(bytes);
            return batch.toBuilder()
                    .clearMessages()
                    .addAllMessages(batch.getMessagesList().stream()
                            .filter(message -> !message.hasFeed())
                            .toList())
                    .build()
                    .toByteArray();
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public List<String> members(String building) {
        return logs.containsKey(building) ? List.of(building) : List.of();
    }

    @Override
    public int clusterVersion() {
        return clusterVersion;
    }

    @Override
    public SiteMap siteMap() {
        return sites;
    }

    @Override
    public HeapLimits heapLimits() {
        return heapLimits;
    }

    @Override
    public void numbered(TxnId txn, List<PartId> parts) {}

    @Override
    public void decided(Decision decision) {
        decisions.add(decision);
    }

    @Override
    public void beforeTelling() {}

    @Override
    public boolean withholdsReports() {
        return withholdsReports;
    }

    private BuildingPlan plan(String building, String... rules) {
        BuildingPlan.Builder plan = BuildingPlan.newBuilder()
                .setBuilding(building)
                .setVersion(version)
                .addCells(CellSpec.newBuilder()
                        .setGateway(building + "/gw")
                        .setBackup(backupGateway)
                        .setKeeper(building))
                .addBags(StoreBagSpec.newBuilder().setName(building + "/store"))
                .addBags(StoreBagSpec.newBuilder()
                        .setName(building + "/count")
                        .addHolds(Protos.data(Tuple.point("n", Value.of(0)))))
                .addBags(StoreBagSpec.newBuilder()
                        .setName(building + "/tokens")
                        .addHolds(Protos.data(Tuple.of(Value.of("t")))));
        device(plan, "co2", PointSpec.newBuilder().setRole(PointSpec.Role.SENSOR));
        device(
                plan,
                "reader",
                PointSpec.newBuilder().setRole(PointSpec.Role.EVENT).setExpiresMs(60_000));
        ValueData zero = Protos.data(Value.of(0));
        device(
                plan,
                "fan",
                PointSpec.newBuilder()
                        .setRole(PointSpec.Role.ACTUATOR)
                        .setInitial(zero)
                        .setMax(Protos.data(Value.of(100))));
        device(
                plan,
                "lamp",
                PointSpec.newBuilder().setRole(PointSpec.Role.ACTUATOR).setInitial(zero));
        device(plan, "slot", PointSpec.newBuilder().setRole(PointSpec.Role.SLOT).setInitial(zero));
        for (int index = 0; index < crowd; index++) {
            device(
                    plan,
                    "damper-" + index,
                    PointSpec.newBuilder().setRole(PointSpec.Role.ACTUATOR).setInitial(zero));
            device(plan, "temp-" + index, PointSpec.newBuilder().setRole(PointSpec.Role.SENSOR));
        }
        for (String text : rules) {
            Rule rule = RuleText.parseRule(text);
            if (building.equals(rule.home())) {
                plan.addRules(RuleText.print(rule));
                if (crowd > 0 && rule.priority() == Priority.SAFETY) {
                    plan.addSafetyRulesBuilder()
                            .setName(rule.name())
                            .setDeadlineMs((int) rule.deadline().toMillis())
                            .addAllDevices(rule.lines().stream().map(Line::bag).toList());
                }
            } else {
                rule.when().stream()
                        .map(Line::bag)
                        .filter(bag -> bag != null && bag.startsWith(building + "/"))
                        .forEach(plan::addFollowedBags);
            }
        }
        return plan.build();
    }

    private void device(BuildingPlan.Builder plan, String name, PointSpec.Builder point) {
        plan.addDevices(DeviceSpec.newBuilder()
                .setName(plan.getBuilding() + "/" + name)
                .setCell(plan.getCells(0).getGateway())
                .setAddress(plan.getDevicesCount() + 1)
                .setWakePeriodMs(5_000)
                .setOnDemand(true)
                .setAllowanceUa(allowanceUa)
                .addPoints(point.setName("v")));
    }
}
