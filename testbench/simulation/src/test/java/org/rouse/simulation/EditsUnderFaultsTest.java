package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.simulation.ChangingPlant.CELL;
import static org.rouse.simulation.ChangingPlant.DRIVE;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.coordinator.EditWaivers;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Answer;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.play.Play;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayRadio;

/**
 * Each seed edits devices that clients are writing to, while nodes and devices fail. Every command has a value of its own, so each move
 * of an output names the commit that it is from. {@code -Drouse.edits.seeds=N} runs more seeds.
 */
class EditsUnderFaultsTest {
    private static final int EDITS = 8;
    private static final List<String> BUILDINGS = List.of("b1", "b2");

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("rouse.edits.seeds", 16));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void outputsFollowTheCommitsAndNoNonceSealsTwoFrames(long seed) {
        Run run = new Run(seed);
        for (int edit = 0; edit < EDITS; edit++) {
            run.editUnderFaults();
            run.assertOutputsStandAtTheirBags();
            run.assertMovesMatchTheAnswers();
        }
        assertThat(run.applied).as(run.story()).isGreaterThan(EDITS);
        run.assertEachNameMovesItsUnit();
        assertThat(run.sealedTwice).as(run.story()).isEmpty();
    }

    /** {@code units} are those that had the name while it may have been under way. */
    private record Command(String key, String home, String device, int value, Set<String> units, long sentUs) {
        String tuple() {
            return speed(value);
        }
    }

    private static String speed(int value) {
        return "(\"speed\", " + value + ")";
    }

    private static final class Run implements GatewayRadio.Listener {
        private final SplittableRandom random;
        private final ChangingPlant plant;
        private final List<Command> commands = new ArrayList<>();
        private final List<String> steps = new ArrayList<>();
        private final Map<List<Long>, Frame> sealed = new HashMap<>();
        private final List<Frame> sealedTwice = new ArrayList<>();
        private int judged;
        private int applied;

        Run(long seed) {
            random = new SplittableRandom(seed);
            plant = new ChangingPlant(random.split());
            plant.campus.cell(CELL).attach().listen(this);
        }

        void editUnderFaults() {
            Map<String, String> before = Map.copyOf(plant.units);
            ChangingPlant.Edit edit = plant.anyOf(List.of(ChangingPlant.Edit.values()));
            Runnable fitting = plant.make(edit);
            steps.add(edit + " " + plant.units);
            for (int ms = 0; ms < 5_000; ms += 50 + random.nextInt(300)) {
                plant.clock.after(ms * 1000L, () -> send(before));
            }
            Target first = plant.anyOf(List.of(Target.COORDINATOR, Target.GATEWAY, Target.DEVICE));
            List<String> units =
                    new ArrayList<>(before.values().stream().sorted().toList());
            for (Target target : List.of(first, Target.DEVICE)) {
                Consumer<Boolean> fault = fault(target, units.remove(random.nextInt(units.size())));
                long fromUs = random.nextLong(3_000_000);
                plant.clock.after(fromUs, () -> fault.accept(true));
                plant.clock.after(fromUs + random.nextLong(1, 12_000_000), () -> fault.accept(false));
            }
            plant.clock.advance(random.nextLong(500_000, 3_000_000));
            boolean abandons = random.nextBoolean();
            CompletableFuture<?> mayFail = plant.campus
                    .node(Play.coordinator(1 + random.nextInt(3)))
                    .map(node -> node.apply(
                            plant.files(),
                            "ann",
                            "an edit",
                            0,
                            List.of(),
                            abandons ? EditWaivers.ALL : EditWaivers.NONE))
                    .orElse(CompletableFuture.completedFuture(null));
            plant.pass(40);
            if (!mayFail.isDone() || mayFail.isCompletedExceptionally() || mayFail.join() == null) {
                plant.await(plant.campus.apply(plant.files()));
            }
            fitting.run();
            plant.pass(60);
            BUILDINGS.forEach(this::acknowledgeAlarms);
            plant.pass(30);
            BUILDINGS.forEach(this::acknowledgeAlarms);
            plant.pass(30);
        }

        void assertOutputsStandAtTheirBags() {
            plant.units.forEach((name, unit) -> {
                List<String> moves = plant.moves(unit);
                assertThat(plant.tuples(name))
                        .as("%s on %s after %s", name, unit, story())
                        .containsExactly(moves.isEmpty() ? speed(0) : moves.get(moves.size() - 1));
            });
            assertThat(plant.tuples(DRIVE)).as(story()).containsExactly(speed(plant.drive.holding(1)));
        }

        void assertMovesMatchTheAnswers() {
            Map<String, Set<String>> movedBy = new HashMap<>();
            plant.lines(DeviceLine.Event.ACT)
                    .forEach(act -> movedBy.computeIfAbsent(String.valueOf(act.tuple()), any -> new HashSet<>())
                            .add(act.device()));
            plant.drive.writes.forEach(write ->
                    movedBy.put(speed(Integer.parseInt(write.replaceAll(".*\\[(\\d+)]", "$1"))), Set.of(DRIVE)));
            for (Command command : commands.subList(judged, commands.size())) {
                Answer answer = lookUp(command);
                Set<String> moved = movedBy.getOrDefault(command.tuple(), Set.of());
                String what = command + " " + answer + story();
                if (answer.getDecision().getOutcome() != Outcome.COMMITTED) {
                    assertThat(moved).as(what).isEmpty();
                    continue;
                }
                PartState.State state = answer.getPartsList().stream()
                        .filter(part -> part.getDevice().equals(command.device))
                        .findFirst()
                        .orElseThrow()
                        .getState();
                assertThat(state).as(what).isNotIn(PartState.State.PENDING, PartState.State.OVERDUE);
                if (state == PartState.State.APPLIED && !mayBeOvertakenInASnapshot(command)) {
                    assertThat(moved).as(what).containsAnyElementsOf(command.units);
                    applied++;
                }
            }
            judged = commands.size();
        }

        void assertEachNameMovesItsUnit() {
            plant.units.forEach((name, unit) -> {
                int value = commands.size() + 1 + random.nextInt(1000);
                plant.submit(name.substring(0, 2), Urgency.NORMAL, "put " + name + " " + speed(value));
                assertThat(plant.moves(unit)).as(story()).endsWith(speed(value));
            });
        }

        String story() {
            return String.join("\n", steps);
        }

        @Override
        public void received(Frame frame, int hops) {
            // A join's count starts again with each nonce that it draws.
            Frame earlier =
                    frame.counter() >>> 28 == 0 ? null : sealed.put(List.of(frame.source(), frame.counter()), frame);
            if (earlier != null && !earlier.equals(frame)) {
                sealedTwice.add(frame);
            }
        }

        @Override
        public void frameSent(long ticket, boolean left, long tookUs) {}

        @Override
        public void callSent(long ticket, boolean left, long tookUs) {}

        private Consumer<Boolean> fault(Target target, String unit) {
            String name = target == Target.DEVICE
                    ? unit
                    : target == Target.GATEWAY ? CELL : Play.coordinator(1 + random.nextInt(3));
            Action action = plant.anyOf(
                    target == Target.DEVICE
                            ? List.of(Action.KILL, Action.WIPE, Action.JAM)
                            : List.of(Action.KILL, Action.PAUSE, Action.ISOLATE));
            steps.add("  " + action + " " + target + " " + name);
            return target == Target.DEVICE
                    ? begins -> plant.strike(name, action, begins)
                    : begins -> plant.campus.fault(target, name, action, begins);
        }

        private void send(Map<String, String> before) {
            List<String> names = new ArrayList<>(new TreeSet<>((random.nextBoolean() ? before : plant.units).keySet()));
            names.add(DRIVE);
            String key = "k" + commands.size();
            List<String> lines = new ArrayList<>();
            String home = "";
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                String name = names.remove(random.nextInt(names.size()));
                home = lines.isEmpty() ? name.substring(0, 2) : home;
                int value = commands.size() + 1 + (name.equals(DRIVE) ? 0 : 100_000 * random.nextInt(8));
                Set<String> units = new HashSet<>();
                units.add(before.getOrDefault(name, name));
                units.add(plant.units.getOrDefault(name, name));
                commands.add(new Command(key, home, name, value, units, plant.clock.wallUs()));
                lines.add((!lines.isEmpty() && random.nextInt(4) == 0 ? "then; " : "") + "put " + name + " "
                        + speed(value));
            }
            CompletableFuture<?> unused = plant.send(home, key, Urgency.NORMAL, String.join("; ", lines));
        }

        /** A snapshot has only the last command, and that within its range. */
        private boolean mayBeOvertakenInASnapshot(Command command) {
            return plant.lines(DeviceLine.Event.RESTORE)
                    .anyMatch(join -> command.units.contains(join.device())
                            && join.atUs() > command.sentUs
                            && join.atUs() < command.sentUs + 120_000_000);
        }

        private Answer lookUp(Command command) {
            return plant.ask(command.home, ShardRequest.newBuilder().setLookUp(command.key))
                    .getAnswer();
        }

        private void acknowledgeAlarms(String building) {
            plant.ask(building, ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList().stream()
                    .filter(alarm -> alarm.getKind().equals("dropped"))
                    .forEach(alarm -> plant.ask(
                            building,
                            ShardRequest.newBuilder()
                                    .setAcknowledge(Acknowledge.newBuilder().setAlarm(alarm.getId()))));
        }
    }
}
