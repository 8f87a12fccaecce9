package org.rouse.shard.interlock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Interlock;
import org.rouse.shard.interlock.PlantModel.Command;
import org.rouse.shard.state.PriorityLayers;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class InterlockJudgeTest {
    private static final List<List<List<Integer>>> SHAPES = List.of(
            List.of(List.of(0), List.of(1)),
            List.of(List.of(0), List.of(1), List.of(2)),
            List.of(List.of(0), List.of(1, 2)),
            List.of(List.of(0, 1)));
    private static final List<Urgency> LEVELS = List.of(Urgency.COMFORT, Urgency.NORMAL, Urgency.SAFETY);

    private final Random random = new Random(1);
    private int ids;

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void theJudgeRefusesWhateverCouldBreakTheModelAndAloneNothingElse(int others) {
        int[] verdicts = new int[2];
        for (int trial = 0; trial < 20_000; trial++) {
            List<List<Integer>> terms = SHAPES.get(random.nextInt(SHAPES.size()));
            PlantModel model = new PlantModel(
                    IntStream.range(0, 3).mapToObj(this::output).toList(),
                    commands(1 + random.nextInt(4), 3),
                    commands(others, 1));
            if (new PlantModel(model.outputs(), List.of(), model.others()).canBreak(terms)) {
                continue;
            }
            InterlockJudge.Refusal refusal = InterlockJudge.judge(
                    interlock(terms),
                    model.own().stream().map(this::op).toList(),
                    (device, point) -> outlook(model, Integer.parseInt(device.substring(2))));
            boolean canBreak = model.canBreak(terms);
            if (canBreak || others == 0) {
                assertThat(refusal != null)
                        .as("%s on %s: %s", terms, model, refusal)
                        .isEqualTo(canBreak);
            }
            verdicts[refusal == null ? 0 : 1]++;
        }
        assertThat(Arrays.stream(verdicts)).allMatch(count -> count > 300);
    }

    private PlantModel.Output output(int index) {
        PlantModel.Output output =
                new PlantModel.Output(List.of(new Command(index, 0, 0, 0, random.nextInt(2), false)), -1);
        for (Command command : commands(random.nextInt(4), 1)) {
            output = output.after(command);
        }
        return new PlantModel.Output(output.array(), random.nextInt(6) == 0 ? 1 : -1);
    }

    private List<Command> commands(int count, int stages) {
        return Stream.generate(() -> {
                    int level = random.nextInt(4);
                    int value = level == 0 ? random.nextInt(2) : random.nextInt(3) - 1;
                    return new Command(
                            random.nextInt(3),
                            random.nextInt(stages),
                            level,
                            level == 0 ? 0 : random.nextInt(2),
                            value,
                            level > 0 && value >= 0 && random.nextInt(3) == 0);
                })
                .limit(count)
                .sorted(Comparator.comparingInt(Command::stage))
                .toList();
    }

    private OutputOutlook outlook(PlantModel model, int index) {
        PlantModel.Output output = model.outputs().get(index);
        PriorityLayers layers = PriorityLayers.of(Tuple.point("v", Value.of(0)), List.of());
        output.array().forEach(command -> layers.play(op(command)));
        return new OutputOutlook(
                layers,
                output.stuckAt() < 0 ? Map.of() : Map.of(Value.of(output.stuckAt()), OutputOutlook.Doubt.PENDING),
                null,
                List.of(),
                model.others().stream()
                        .filter(command -> command.output() == index)
                        .map(this::op)
                        .toList(),
                command -> command,
                Map.of());
    }

    private Op op(Command command) {
        Tuple tuple =
                command.value() < 0 ? new Tuple(List.of(Value.of("v"))) : Tuple.point("v", Value.of(command.value()));
        Op.Builder op = Op.newBuilder()
                .setVerb(Verb.PUT)
                .setBag("a/" + command.output())
                .setStage(command.stage())
                .setEntry(Protos.data(new Entry(++ids, tuple)));
        if (command.level() > 0) {
            op.setVerb(command.value() < 0 ? Verb.RELEASE : Verb.HOLD)
                    .setPriority(LEVELS.get(command.level() - 1))
                    .setOwner("o" + command.owner())
                    .setLastsMs(command.isTimed() ? 1_000 : 0);
        }
        return op.build();
    }

    private static Interlock interlock(List<List<Integer>> terms) {
        return new Interlock(
                "i",
                terms.stream()
                        .map(term -> new Interlock.Term(
                                term.stream().map(index -> "a/" + index).toList(), "v", Condition.equalTo(Value.of(1))))
                        .toList(),
                List.of());
    }
}
