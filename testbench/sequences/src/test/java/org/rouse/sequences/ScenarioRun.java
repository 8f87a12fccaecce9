package org.rouse.sequences;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.device.BoardCondition;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.ToGateway;
import org.rouse.platform.VirtualClock;
import org.rouse.rules.Derivation;
import org.rouse.rules.Names;
import org.rouse.rules.Setting;
import org.rouse.shard.Shard;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.RaisedAlarms;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/** Plays a scenario once, on real shards and real firmware, with at most one disturbance. Its steps come at the same times in every run. */
final class ScenarioRun implements ReplicatedBuilding.Campus {
    static final String NOT_MET = "is not met";

    private static final long START_WALL_US =
            Instant.parse("2027-01-04T12:00:00Z").toEpochMilli() * 1000;
    private static final long SECOND_US = 1_000_000;
    private static final long AFTER_AN_ACTION_US = 3 * SECOND_US;
    private static final long LOOK_EVERY_US = SECOND_US / 2;
    private static final long ASK_AGAIN_US = 50_000;
    private static final int COMMANDS_DEADLINE_MS = 1_000;

    final Observations observations = new Observations();
    final List<String> timeline = new ArrayList<>();

    /** In all buildings, since the first step. */
    int entries;

    private final VirtualClock clock = new VirtualClock(START_WALL_US);
    private final ShardScenario scenario;
    private final @Nullable Disturbance disturbance;
    private final int afterEntry;
    private final Map<String, ReplicatedBuilding> buildings = new TreeMap<>();
    private final Map<String, RepeatingCell> cells = new HashMap<>();
    private final Map<String, RepeatingCell.Link> links = new TreeMap<>();
    private long startUs = Long.MAX_VALUE;
    private int keys;

    ScenarioRun(ShardScenario scenario, @Nullable Disturbance disturbance, int afterEntry) {
        this.scenario = scenario;
        this.disturbance = disturbance;
        this.afterEntry = afterEntry;
        scenario.plans.around(Set.of()).forEach(this::build);
        clock.advance(SECOND_US / 2);
        links.values().forEach(link -> link.device.run(BoardCondition.OK));
        clock.advance(SECOND_US * 3 / 2);
        startUs = clock.nowUs();
        play();
    }

    private void build(BuildingPlan plan) {
        String name = plan.getBuilding();
        String gateway = plan.getCells(0).getGateway();
        ReplicatedBuilding building = new ReplicatedBuilding(name, clock, this, disturbance == Disturbance.FAILOVER);
        buildings.put(name, building);
        building.shard().install(plan);
        RepeatingCell cell =
                new RepeatingCell(gateway, clock, bytes -> send(gateway, name, Cells.mailbox(name), bytes));
        cells.put(gateway, cell);
        for (DeviceSpec spec : plan.getDevicesList()) {
            String device = spec.getName();
            BenchChassis chassis = new BenchChassis(scenario.plans.setup(device), clock, tuple -> moved(device, tuple));
            links.put(device, cell.add(spec, chassis));
        }
    }

    private void play() {
        StepReader reader = scenario.reader();
        for (int index = 0; index < scenario.steps.size(); index++) {
            String line = scenario.steps.get(index);
            String label = "step " + (index + 1);
            log(label + ": " + line);
            long pauseUs = take(reader, label, line.replaceFirst(" and$", ""));
            for (long leftUs = line.endsWith(" and") ? 0 : pauseUs; leftUs > 0; leftUs -= LOOK_EVERY_US) {
                clock.advance(Math.min(leftUs, LOOK_EVERY_US));
                look(leftUs <= LOOK_EVERY_US);
            }
        }
    }

    /** Gives the time until the next step. */
    private long take(StepReader reader, String label, String line) {
        String subject = line.substring(line.lastIndexOf(' ') + 1);
        switch (line.substring(0, Math.max(0, line.lastIndexOf(' ')))) {
            case "withhold commits from" -> link(subject).withholdCommits();
            case "deliver commits to" -> link(subject).deliverCommits();
            case "withhold reports of" -> link(subject).withholdReports();
            case "deliver reports of" -> link(subject).deliverReports();
            case "acknowledge" -> buildings.keySet().forEach(building -> acknowledge(building, subject));
            default -> {
                return take(label, reader.read(line));
            }
        }
        return AFTER_AN_ACTION_US;
    }

    private long take(String label, TestStep step) {
        if (step instanceof TestStep.Wait wait) {
            return wait.time().toNanos() / 1000;
        } else if (step instanceof TestStep.Expect expect && expect.time().isZero()) {
            boolean isMet = holds(expect.claim()) != expect.isDenied();
            observations.note(label, isMet ? "" : NOT_MET, nowUs());
            return 0;
        } else if (step instanceof TestStep.Sense sense) {
            sense.devices().forEach(device -> link(device).device.sense(sense.point(), sense.value()));
        } else if (step instanceof TestStep.Become become) {
            BoardCondition condition = become.condition();
            Consumer<BenchDevice> change = condition == null ? BenchDevice::die : device -> device.run(condition);
            become.devices().forEach(device -> change.accept(link(device).device));
        } else if (step instanceof TestStep.Send send) {
            submit(label, send, "k" + ++keys);
        } else {
            throw new IllegalArgumentException("a scenario cannot have " + step);
        }
        return AFTER_AN_ACTION_US;
    }

    private boolean holds(TestStep.Claim claim) {
        if (claim instanceof TestStep.Stands stands) {
            return stands.devices().stream().allMatch(device -> {
                BenchChassis chassis = link(device).device.chassis;
                return stands.pattern()
                        .fits(Tuple.point(
                                stands.point(),
                                chassis.position(chassis.indexOf(stands.point()))
                                        .orElseThrow()));
            });
        } else if (claim instanceof TestStep.Contains contains) {
            return contains.bags().stream().allMatch(bag -> state(Names.building(bag))
                    .shardBags()
                    .find(named(Names.building(bag), bag), contains.pattern())
                    .hasNext());
        } else if (claim instanceof TestStep.Alarmed alarmed) {
            return buildings.keySet().stream()
                    .flatMap(building -> alarms(state(building)))
                    .anyMatch(alarm -> (alarmed.kind().isEmpty()
                                    || alarm.getKind().equals(alarmed.kind()))
                            && ShardScenario.asAtFirst(alarm.getSubject()).startsWith(alarmed.subject())
                            && ShardScenario.asAtFirst(alarm.getText()).contains(alarmed.text()));
        }
        throw new IllegalArgumentException("a scenario cannot expect " + claim);
    }

    /** As a careful client does, it sends the lines again if a change of leader or of names has kept them from committing. */
    private void submit(String label, TestStep.Send send, String key) {
        String lines = named(send.building(), send.lines());
        boolean wasRenamed = areAllRenamed();
        Submit.Builder submit = Submit.newBuilder()
                .setKey(key)
                .setBy("ann")
                .setWhy("a test")
                .setLines(lines)
                .setUrgency(Protos.urgency(send.priority()))
                .setDeadlineMs(COMMANDS_DEADLINE_MS);
        shard(send.building())
                .request(ShardRequest.newBuilder().setSubmit(submit).build(), reply -> {
                    Decision decision = reply.getAnswer().getDecision();
                    boolean metTheRename = !wasRenamed && isRenaming() && decision.getOutcome() != Outcome.COMMITTED;
                    if (reply.hasUnavailable()) {
                        clock.after(ASK_AGAIN_US, () -> submit(label, send, key));
                    } else if (decision.getReason() == Reason.FAILOVER || metTheRename) {
                        clock.after(ASK_AGAIN_US, () -> submit(label, send, "k" + ++keys));
                    } else {
                        observations.note(label, answer(reply), nowUs());
                    }
                });
    }

    private static String answer(ShardReply reply) {
        Decision decision = reply.getAnswer().getDecision();
        if (!reply.hasAnswer()) {
            throw new IllegalArgumentException("a command is wrong: " + reply);
        }
        return decision.getOutcome() == Outcome.COMMITTED ? "commits" : "aborts, " + Protos.word(decision.getReason());
    }

    private void acknowledge(String building, String kind) {
        alarms(state(building))
                .filter(alarm -> alarm.getKind().equals(kind))
                .toList()
                .forEach(alarm -> shard(building)
                        .request(
                                ShardRequest.newBuilder()
                                        .setAcknowledge(Acknowledge.newBuilder()
                                                .setAlarm(alarm.getId())
                                                .setBy("ann"))
                                        .build(),
                                reply -> {
                                    if (reply.hasUnavailable()) {
                                        clock.after(ASK_AGAIN_US, () -> acknowledge(building, kind));
                                    }
                                }));
    }

    /** Notes what the logs have. Counts and bags may pass through other states on their way, so they are noted only before a step. */
    private void look(boolean isBeforeAStep) {
        Map<String, String> holds = new TreeMap<>();
        Map<String, String> alarms = new TreeMap<>();
        Map<String, Long> counts = new TreeMap<>();
        Map<String, String> bags = new TreeMap<>();
        for (String building : buildings.keySet()) {
            ShardState state = state(building);
            state.plan().devices().keySet().forEach(device -> addHolds(state.device(device), holds));
            alarms(state).forEach(alarm -> {
                alarms.put(identity(alarm), "open");
                counts.merge(identity(alarm), alarm.getCount(), Long::sum);
            });
            state.plan().stores().stream()
                    .filter(bag -> isBeforeAStep && isCompared(state, bag))
                    .forEach(bag -> bags.put(
                            ShardScenario.asAtFirst(bag),
                            state.shardBags().entries(bag).stream()
                                    .map(Entry::tuple)
                                    .toList()
                                    .toString()));
        }
        observations.noteAll("hold", holds, nowUs());
        observations.noteAll("alarm", alarms, nowUs());
        if (isBeforeAStep) {
            counts.values().removeIf(count -> count <= 1);
            observations.noteAll("count of", counts, nowUs());
            observations.noteAll("bag", bags, nowUs());
        }
    }

    private void addHolds(DeviceState device, Map<String, String> holds) {
        for (Holding hold : device.holds()) {
            if (device.keeps(hold, clock.nowUs())) {
                Op op = hold.getOp();
                holds.put(
                        ShardScenario.asAtFirst(op.getBag() + " " + ActuatorHolds.point(hold) + " " + op.getOwner()),
                        op.getPriority() + " " + Protos.tuple(op.getEntry().getTuple()));
            }
        }
    }

    /** An aggregate's bag has a generated name, and a loop's has times. Both show in what their rules do. */
    private static boolean isCompared(ShardState state, String bag) {
        Derivation derivation = state.plan().derivations().get(bag);
        return !Names.isBuiltIn(bag) && (derivation == null || derivation instanceof Setting);
    }

    private static Stream<Alarm> alarms(ShardState state) {
        return Stream.concat(state.conditions().all().stream(), state.alarms().all().stream());
    }

    /** Only a rule's own alarms differ by their texts. The others' texts may count the time, or name a commit. */
    private static String identity(Alarm alarm) {
        return ShardScenario.asAtFirst(alarm.getKind() + " " + alarm.getSubject()
                + (alarm.getKind().equals(RaisedAlarms.KIND) ? " " + alarm.getText() : ""));
    }

    private void moved(String device, Tuple output) {
        log("  " + device + " moves to " + output);
        observations.note(
                "output " + device + " " + output.get(0), output.get(1).toString(), nowUs());
    }

    @Override
    public void send(String from, String to, String mailbox, byte[] message) {
        clock.after(ReplicatedBuilding.STEP_US, () -> {
            if (!mailbox.equals(Cells.GATEWAY_MAILBOX)) {
                requireNonNull(buildings.get(to)).deliver(from, mailbox, message);
                return;
            }
            try {
                requireNonNull(cells.get(to)).receive(ToGateway.parseFrom(message));
            } catch (InvalidProtocolBufferException e) {
                throw new AssertionError(e);
            }
        });
    }

    @Override
    public @Nullable Disturbance afterNextEntry() {
        if (clock.nowUs() < startUs || ++entries != afterEntry) {
            return null;
        }
        log("the " + disturbance);
        return disturbance;
    }

    /** An alarm that opens and closes between two steps has called a person all the same. */
    @Override
    public void applied(Shard shard) {
        alarms(shard.committed()).forEach(alarm -> observations.note("ever " + identity(alarm), "raised", 0));
    }

    @Override
    public void decided(Decision decision) {
        log("  " + (decision.hasRule() ? decision.getRule() : decision.hasKey() ? "a command" : "a follow-up")
                + (decision.getOutcome() == Outcome.COMMITTED
                        ? " commits"
                        : " aborts, " + TestTimeline.refusal(decision)));
    }

    @Override
    public void rename() {
        scenario.renamedPlans.forEach(plan -> shard(plan.getBuilding()).install(plan));
    }

    private boolean isRenaming() {
        return disturbance == Disturbance.RENAME && entries >= afterEntry;
    }

    private boolean areAllRenamed() {
        return buildings.keySet().stream().allMatch(building -> shard(building).installedVersion() > 1);
    }

    /** The text with the names that the building has now. */
    private String named(String building, String text) {
        return shard(building).installedVersion() > 1 ? ShardScenario.renamed(text) : text;
    }

    private Shard shard(String building) {
        return requireNonNull(buildings.get(building)).shard();
    }

    private ShardState state(String building) {
        return shard(building).committed();
    }

    private RepeatingCell.Link link(String device) {
        return requireNonNull(links.get(device), device);
    }

    private long nowUs() {
        return Math.max(0, clock.nowUs() - startUs);
    }

    private void log(String text) {
        timeline.add(nowUs() / 1000 + " ms " + text);
    }
}
