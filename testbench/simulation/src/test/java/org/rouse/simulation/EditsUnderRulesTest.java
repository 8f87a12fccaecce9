package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.coordinator.EditWaivers;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Answer;
import org.rouse.messages.proto.HoldRow;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Inspection;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.DeviceLine;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.play.Play;

/**
 * Each seed edits fans while rules command and hold their speed, clients hold it for a time and move their flaps in stages, and a
 * coordinator and a device fail. {@code -Drouse.edits.seeds=N} runs more seeds.
 */
class EditsUnderRulesTest {
    private static final int EDITS = 6;
    private static final List<String> BUILDINGS = List.of("b1", "b2");
    private static final String RULES = """
            bag b1/demand holds (100)
            bag b2/smoke holds (false)
            bag b2/turn holds ("free")
            rule follow for device fan in */f*
            when; rd b1/demand (?n)
            do; get b2/turn ("free"); put {fan} ("speed", ?n) under holds; then; put b2/turn ("free"); end
            rule stop for device fan in */f*; priority safety
            when; rd b2/smoke (true); do; hold {fan} ("speed", 1) as smoke; end
            rule clear for device fan in */f*; priority safety
            when; rd b2/smoke (false); do; release {fan} ("speed") as smoke; end
            """;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("rouse.edits.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void holdsStagesAndRulesComeThrough(long seed) {
        Run run = new Run(seed);
        for (int edit = 0; edit < EDITS; edit++) {
            run.editUnderFaults();
            run.assertNothingIsLeftOpen();
            run.assertStagesKeptTheirOrder();
            run.assertFansObeyTheRules();
        }
        assertThat(run.ordered).as(run.story()).isPositive();
    }

    /** The first flap goes to {@code value}, and then the second to one more. */
    private record Staged(String key, String first, String second, int value, long sentUs) {}

    private static final class Run {
        private final SplittableRandom random;
        private final ChangingPlant plant;
        private final List<String> steps = new ArrayList<>();
        private final List<Staged> staged = new ArrayList<>();
        private Map<String, String> before = Map.of();
        private long acknowledgedUs;
        private int sent;
        private int ordered;

        Run(long seed) {
            random = new SplittableRandom(seed);
            plant = new ChangingPlant(random.split(), new ChangingPlant.Automation(List.of("speed", "flap"), RULES));
        }

        void editUnderFaults() {
            before = new TreeMap<>(plant.units);
            staged.clear();
            ChangingPlant.Edit edit = plant.anyOf(List.of(ChangingPlant.Edit.values()));
            Runnable fitting = plant.make(edit);
            steps.add(edit + " " + plant.units);
            for (int ms = 0; ms < 5_000; ms += 50 + random.nextInt(400)) {
                plant.clock.after(ms * 1000L, this::send);
            }
            String node = Play.coordinator(1 + random.nextInt(3));
            Action ofNode = plant.anyOf(List.of(Action.KILL, Action.PAUSE, Action.ISOLATE));
            String unit = plant.anyOf(List.copyOf(before.values()));
            Action ofUnit = plant.anyOf(List.of(Action.KILL, Action.WIPE, Action.JAM));
            steps.add("  " + ofNode + " " + node + ", " + ofUnit + " " + unit);
            soon(begins -> plant.campus.fault(Target.COORDINATOR, node, ofNode, begins));
            soon(begins -> plant.strike(unit, ofUnit, begins));
            plant.clock.advance(random.nextLong(500_000, 3_000_000));
            CompletableFuture<?> mayFail = plant.campus
                    .node(Play.coordinator(1 + random.nextInt(3)))
                    .map(any -> any.apply(
                            plant.files(),
                            "ann",
                            "an edit",
                            0,
                            List.of(),
                            new EditWaivers(random.nextBoolean(), List.of("*"), List.of("*"))))
                    .orElse(CompletableFuture.completedFuture(null));
            plant.pass(40);
            if (!mayFail.isDone() || mayFail.isCompletedExceptionally() || mayFail.join() == null) {
                plant.await(plant.node().apply(plant.files(), "ann", "an edit", 0, List.of(), EditWaivers.ALL));
            }
            fitting.run();
            plant.pass(60);
            acknowledgedUs = plant.clock.wallUs();
            for (int look = 0; look < 4; look++) {
                BUILDINGS.forEach(this::acknowledgeDropped);
                plant.pass(40);
            }
            if (edit == ChangingPlant.Edit.SWAP) {
                // A rule that has fired for a name does not fire again for the unit that takes it.
                plant.submit("b1", Urgency.NORMAL, "get b1/demand (?n); put b1/demand (?n + 1)");
                for (boolean smoke : List.of(true, false, random.nextBoolean())) {
                    plant.submit("b2", Urgency.NORMAL, "get b2/smoke (_); put b2/smoke (" + smoke + ")");
                    plant.pass(20);
                }
            }
        }

        void assertNothingIsLeftOpen() {
            for (String building : BUILDINGS) {
                assertThat(inspect(building, Inspect.View.LOCKS).getLocksList())
                        .as(story())
                        .isEmpty();
                assertThat(inspect(building, Inspect.View.HOLDS).getHoldsList())
                        .as(story())
                        .extracting(HoldRow::getOwner)
                        .isSubsetOf("smoke");
            }
            assertThat(plant.tuples("b2/turn")).as(story()).containsExactly("(\"free\")");
        }

        void assertStagesKeptTheirOrder() {
            for (Staged commit : staged) {
                Answer answer = plant.lookUp(commit.key);
                String what = commit + " " + answer + story();
                Optional<Long> secondUs = movedUs(commit.value + 1);
                if (answer.getDecision().getOutcome() != Outcome.COMMITTED) {
                    assertThat(movedUs(commit.value).or(() -> secondUs))
                            .as(what)
                            .isEmpty();
                    continue;
                }
                assertThat(answer.getPartsList())
                        .as(what)
                        .extracting(PartState::getState)
                        .doesNotContainAnyElementsOf(List.of(PartState.State.PENDING, PartState.State.OVERDUE));
                if (answer.getParts(1).getState() == PartState.State.APPLIED) {
                    assertThat(secondUs.or(() -> joinedUs(commit.second, commit.sentUs)))
                            .as(what)
                            .isPresent();
                }
                if (secondUs.isPresent()) {
                    long openedUs = answer.getParts(0).getState() == PartState.State.DROPPED
                            ? acknowledgedUs
                            : movedUs(commit.value)
                                    .or(() -> joinedUs(commit.first, commit.sentUs))
                                    .orElse(Long.MAX_VALUE);
                    assertThat(secondUs.get()).as(what).isGreaterThanOrEqualTo(openedUs);
                    ordered++;
                }
            }
        }

        void assertFansObeyTheRules() {
            String demanded = "(\"speed\", " + plant.tuples("b1/demand").get(0).substring(1);
            boolean smoke = plant.tuples("b2/smoke").contains("(true)");
            plant.units.forEach((name, unit) -> {
                String what = name + " on " + unit + " after " + story();
                List<String> base = plant.tuples(name).stream()
                        .filter(tuple -> tuple.contains("speed"))
                        .toList();
                assertThat(base).as(what).containsExactly(demanded);
                assertThat(plant.moves(unit))
                        .as(what)
                        .filteredOn(move -> move.contains("speed"))
                        .last()
                        .isEqualTo(smoke ? "(\"speed\", 1)" : demanded);
            });
        }

        String story() {
            return String.join("\n", steps);
        }

        private void soon(Consumer<Boolean> fault) {
            long fromUs = random.nextLong(3_000_000);
            plant.clock.after(fromUs, () -> fault.accept(true));
            plant.clock.after(fromUs + random.nextLong(1, 12_000_000), () -> fault.accept(false));
        }

        private void send() {
            List<String> names = new ArrayList<>((random.nextBoolean() ? before : plant.units).keySet());
            String first = names.remove(random.nextInt(names.size()));
            String second = plant.anyOf(names);
            String key = "k" + ++sent;
            int value = 200 + 2 * sent;
            String lines =
                    switch (random.nextInt(8)) {
                        case 0 -> "get b1/demand (?n); put b1/demand (" + value + ")";
                        case 1 -> "get b2/smoke (?on); put b2/smoke (" + random.nextBoolean() + ")";
                        case 2, 3 ->
                            "hold %s (\"speed\", 2) for 20s under holds; then; hold %s (\"speed\", 3) for 70s under holds"
                                    .formatted(first, second);
                        default -> {
                            staged.add(new Staged(key, first, second, value, plant.clock.wallUs()));
                            yield "put %s (\"flap\", %d); then; put %s (\"flap\", %d)"
                                    .formatted(first, value, second, value + 1);
                        }
                    };
            CompletableFuture<?> unused = plant.send("b1", key, Urgency.NORMAL, lines);
        }

        private Optional<Long> movedUs(int flap) {
            return plant.lines(DeviceLine.Event.ACT)
                    .filter(act -> String.valueOf(act.tuple()).equals("(\"flap\", " + flap + ")"))
                    .map(DeviceLine::atUs)
                    .findFirst();
        }

        /** A snapshot has only the last of the commands that it takes in. */
        private Optional<Long> joinedUs(String name, long afterUs) {
            List<String> units = Stream.of(before, plant.units)
                    .map(site -> site.getOrDefault(name, ""))
                    .toList();
            return plant.lines(DeviceLine.Event.RESTORE)
                    .filter(join -> units.contains(join.device()) && join.atUs() > afterUs)
                    .map(DeviceLine::atUs)
                    .findFirst();
        }

        private Inspection inspect(String building, Inspect.View view) {
            Inspect.Builder all = Inspect.newBuilder().setView(view).setLimit(100);
            return plant.ask(building, ShardRequest.newBuilder().setInspect(all))
                    .getInspection();
        }

        private void acknowledgeDropped(String building) {
            ShardRequest.Builder status = ShardRequest.newBuilder().setStatus(true);
            for (Alarm alarm : plant.ask(building, status).getStatus().getAlarmsList()) {
                if (alarm.getKind().equals("dropped")) {
                    Acknowledge.Builder seen = Acknowledge.newBuilder().setAlarm(alarm.getId());
                    plant.ask(building, ShardRequest.newBuilder().setAcknowledge(seen));
                }
            }
        }
    }
}
