package org.rouse.sequences;

import static java.util.Objects.requireNonNull;

import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.device.BoardCondition;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.rules.Derivation;
import org.rouse.rules.Fitness;
import org.rouse.rules.Names;
import org.rouse.rules.Resets;
import org.rouse.rules.Rule;
import org.rouse.rules.ScheduleText;
import org.rouse.rules.WeeklySchedule;
import org.rouse.rules.matching.LoopTurns;
import org.rouse.shard.outputs.BuildingOutputs;
import org.rouse.shard.state.RaisedAlarms;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.Tuple;

/** The buildings of one test as they run, and all that a test can see of them. */
final class BenchSite {
    /** The plant has settled once nothing has happened for this long. */
    private static final long QUIET_US = 200_000;

    private static final long LONGEST_SETTLING_US = 2_000_000;
    private static final long LONGEST_ANSWER_US = 60_000_000;

    /** A shard has missed any dead device by then. */
    private static final long MISSED_WITHIN_US = 1_800_000_000;

    final SkippingClock clock;
    final TestTimeline timeline;

    /** Told of each decision. */
    Consumer<Decision> onDecision = decision -> {};

    /** Told after each step that a test could see: a logged fact, or the move of an output. */
    Runnable onChange = () -> {};

    /** Told of each move of a device's output. */
    BiConsumer<String, Tuple> onMove = (device, output) -> {};

    long moves;
    long commitsAndAlarms;

    private final Map<String, BenchBuilding> buildings = new LinkedHashMap<>();
    private final Map<String, BenchDevice> devices = new LinkedHashMap<>();
    private final BitSet minutes = new BitSet();
    private final Map<String, Rule> loops = new HashMap<>();
    private final List<Rule> restingLoops = new ArrayList<>();
    private long changes;
    private final Set<BenchBuilding> changed = new LinkedHashSet<>();
    private final Map<BenchBuilding, List<Alarm>> alarms = new LinkedHashMap<>();

    /** When each dead device died, until its shard has noticed. */
    private final Map<String, Long> unmissed = new HashMap<>();

    BenchSite(SitePlans plans, Set<String> named, ZonedDateTime start) {
        minutes.or(plans.minutes);
        clock = new SkippingClock(
                start, minutes, () -> buildings.values().forEach(BenchBuilding::beat), this::awaitsADeath);
        timeline = new TestTimeline(clock);
        for (BuildingPlan plan : plans.around(named)) {
            BenchBuilding building = new BenchBuilding(plan, this);
            buildings.put(plan.getBuilding(), building);
            for (Rule loop : plans.loopsOf(plan.getBuilding())) {
                loops.put(loop.name(), loop);
                stopAtNextTurn(loop);
            }
            for (DeviceSpec spec : plan.getDevicesList()) {
                BenchChassis chassis =
                        new BenchChassis(plans.setup(spec.getName()), clock, output -> moved(spec.getName(), output));
                devices.put(spec.getName(), building.cell(spec.getCell()).add(spec, chassis));
            }
        }
    }

    /** A shard finds a loop due by polling. After a turn with nothing new, the next would do nothing either. */
    private void stopAtNextTurn(Rule loop) {
        long before = changes;
        clock.pollAt(LoopTurns.nextUs(loop, clock.nowUs()), () -> {
            if (changes != before
                    || loop.watchOnly()
                    || loop.lines().stream().anyMatch(line -> Names.CLOCK.equals(line.bag()))) {
                stopAtNextTurn(loop);
            } else {
                restingLoops.add(loop);
            }
        });
    }

    /** A loop that has just made a step out of its phase has its next turn out of phase too. */
    private void stopAfterRest(@Nullable Rule loop) {
        if (loop != null && clock.nowUs() + LoopTurns.restUs(loop) > LoopTurns.nextUs(loop, clock.nowUs())) {
            clock.pollAt(clock.nowUs() + LoopTurns.restUs(loop), () -> {});
        }
    }

    void start() {
        buildings.values().forEach(BenchBuilding::start);
        settle();
        devices.values().forEach(device -> device.run(BoardCondition.OK));
        runUntil(SkippingClock.SECOND_US, () -> false);
        devices.forEach((name, device) -> {
            if (device.awaitsWelcome()) {
                throw new IllegalStateException(name + " has not joined its shard");
            }
        });
    }

    BenchBuilding building(String name) {
        return requireNonNull(buildings.get(name), name);
    }

    BenchDevice device(String name) {
        return requireNonNull(devices.get(name), name);
    }

    /** @param condition null for a device without power */
    void setCondition(String name, @Nullable BoardCondition condition) {
        if (condition == null) {
            unmissed.put(name, clock.nowUs());
            device(name).die();
        } else {
            unmissed.remove(name);
            device(name).run(condition);
        }
    }

    List<Alarm> alarms() {
        List<Alarm> open = new ArrayList<>();
        for (BenchBuilding building : buildings.values()) {
            open.addAll(building.committed().conditions().all());
            open.addAll(building.committed().alarms().all());
        }
        return open;
    }

    /** Asks whether it is done at first and after each change, and gives the last answer. */
    boolean runUntil(long untilUs, BooleanSupplier isDone) {
        while (true) {
            long before = moves;
            readAlarms();
            if (isDone.getAsBoolean()) {
                return true;
            }
            if (clock.nowUs() >= untilUs) {
                return false;
            }
            clock.runUntil(untilUs, () -> !changed.isEmpty() || moves != before);
        }
    }

    /** Lets the rules do all that they do at once. */
    void settle() {
        long latestUs = clock.nowUs() + LONGEST_SETTLING_US;
        while (clock.nowUs() < Math.min(latestUs, clock.newsUs() + QUIET_US)) {
            runUntil(clock.newsUs() + QUIET_US, () -> false);
        }
    }

    /** The lines, after one that names every latch which stands now. */
    String resetting(String lines) {
        List<String> commits = devices.keySet().stream()
                .flatMap(device -> {
                    ShardState state = building(Names.building(device)).committed();
                    return state.plan().devices().containsKey(device)
                            ? BuildingOutputs.of(state, 0).inUse(device).stream()
                                    .flatMap(output ->
                                            Stream.concat(output.latches().stream(), output.owedLatches().stream()))
                            : Stream.empty();
                })
                .map(latch -> Protos.text(latch.getTxn()))
                .distinct()
                .toList();
        return commits.isEmpty() ? lines : Resets.line(commits) + "; " + lines;
    }

    ShardReply ask(BenchBuilding building, ShardRequest.Builder request) {
        List<ShardReply> replies = new ArrayList<>(1);
        building.shard.request(request.build(), replies::add);
        clock.runUntil(clock.nowUs() + LONGEST_ANSWER_US, () -> !replies.isEmpty());
        if (replies.isEmpty()) {
            throw new IllegalStateException("a shard did not answer " + request);
        }
        return replies.get(0);
    }

    void changed(BenchBuilding building) {
        changed.add(building);
        changes++;
        restingLoops.forEach(this::stopAtNextTurn);
        restingLoops.clear();
    }

    void decided(Decision decision) {
        if (decision.getOutcome() == Outcome.COMMITTED) {
            clock.noteNews();
            stopAfterRest(loops.get(decision.getRule()));
            commitsAndAlarms += decision.hasRule() && !decision.getRule().equals(Derivation.AUTHOR) ? 1 : 0;
            for (Op op : decision.getOpsList()) {
                BenchBuilding building = buildings.get(Names.building(op.getBag()));
                if (building != null
                        && building.committed().plan().derivations().get(op.getBag()) instanceof WeeklySchedule) {
                    minutes.or(ScheduleText.minutesOfTheHour(
                            Protos.tuple(op.getEntry().getTuple()).toString()));
                    clock.followMinutes();
                }
            }
        }
        timeline.add(decision);
        onDecision.accept(decision);
    }

    private void moved(String device, Tuple output) {
        moves++;
        onMove.accept(device, output);
        clock.noteNews();
        timeline.add("  " + device + " moves to " + output);
        onChange.run();
    }

    private boolean awaitsADeath() {
        unmissed.values().removeIf(diedUs -> clock.nowUs() - diedUs > MISSED_WITHIN_US);
        return !unmissed.isEmpty();
    }

    private void readAlarms() {
        List<BenchBuilding> stale = List.copyOf(changed);
        changed.clear();
        for (BenchBuilding building : stale) {
            List<Alarm> open = ask(building, ShardRequest.newBuilder().setStatus(true))
                    .getStatus()
                    .getAlarmsList();
            Set<String> known = alarms.getOrDefault(building, List.of()).stream()
                    .map(BenchSite::raising)
                    .collect(Collectors.toSet());
            alarms.put(building, open);
            for (Alarm alarm : open) {
                if (!known.contains(raising(alarm))) {
                    commitsAndAlarms++;
                    clock.noteNews();
                    timeline.add("  alarm " + TestTimeline.text(alarm));
                }
                if (alarm.getKind().equals(Fitness.SILENT.toString())) {
                    unmissed.remove(alarm.getSubject());
                }
            }
        }
    }

    /** Only a rule's own alarms differ by their texts. The others' texts may count the time. */
    private static String raising(Alarm alarm) {
        return alarm.getKind().equals(RaisedAlarms.KIND)
                ? alarm.getCount() + " " + TestTimeline.text(alarm)
                : alarm.getKind() + " " + alarm.getSubject();
    }
}
