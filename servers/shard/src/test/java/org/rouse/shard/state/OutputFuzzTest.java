package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rouse.messages.Protos;
import org.rouse.messages.Release;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.outputs.BuildingOutputs;
import org.rouse.shard.outputs.Claim;
import org.rouse.shard.outputs.Commands;
import org.rouse.shard.outputs.Judge;
import org.rouse.shard.outputs.Judgment;
import org.rouse.shard.outputs.Output;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Mending;
import org.rouse.shard.proto.Sampled;
import org.rouse.shard.proto.StateImage;
import org.rouse.shard.state.PlainOutput.Command;
import org.rouse.shard.state.PlainOutput.Hold;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Gives random commands to the two outputs of one device, amid acknowledgements, boots, snapshots, renames and restores. Each
 * {@link Judgment}, and each {@link Output} after each step, must be as a {@link PlainOutput} has it. Set {@code rouse.outputs.seeds} for more.
 */
class OutputFuzzTest {
    private static final List<String> POINTS = List.of("speed", "mode");
    private static final int STEPS = 400;

    private final Map<String, PlainOutput> model = Map.of("speed", new PlainOutput(), "mode", new PlainOutput());
    private final Set<Long> pending = new TreeSet<>();
    private final Set<String> answers = new TreeSet<>();
    private ShardState state = new ShardState();
    private Random random = new Random(0);
    private String device = "a/fan";
    private long nowUs = 1_000_000;
    private long counter;
    private @Nullable Work claimed;
    private @Nullable Work owed;

    /** A transaction of one command. {@code commit} is its own id, or that of the commit which it follows. */
    private record Work(
            TxnId commit, String point, Command command, long part, boolean isLater, List<Effect> effects) {}

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("rouse.outputs.seeds", 200));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void outputsAndJudgmentsAgreeWithThePlainModel(int seed) throws InvalidProtocolBufferException {
        random = new Random(seed);
        install();
        for (int step = 0; step < STEPS; step++) {
            act();
            for (String point : POINTS) {
                compare(point, "step " + step + " on " + point);
            }
        }
        assertThat(answers).contains("Allow", "Wait");
    }

    @Test
    void aNewDeviceTakesNoLatchFromTheOneThatHadItsName() {
        install();
        claimed = work(txn(), "speed", new Command(Verb.PUT, 0, 0, "", Urgency.SAFETY, "smoke"), false);
        decide();
        device = "a/blower";
        install();
        BuildingPlan.Builder plan = state.plan.source().toBuilder().setVersion(++counter);
        plan.addDevices(
                plan.getDevices(0).toBuilder().setName("a/fan").setHardwareId(8).setAddress(2));
        apply(Fact.newBuilder().setInstalled(plan));

        assertThat(outputs().get("a/blower", "speed").latches()).hasSize(1);
        assertThat(outputs().get("a/fan", "speed").latches()).isEmpty();
    }

    private void act() throws InvalidProtocolBufferException {
        switch (random.nextInt(24)) {
            case 0, 1 -> nowUs += random.nextInt(4_000_000);
            case 2, 3, 4 -> acknowledge();
            case 5 -> claimed = null;
            case 6, 7 -> decide();
            case 8, 9, 10 -> followUp();
            case 11 -> sample();
            case 12 ->
                state = StateImages.restore(
                        state.plan.source(),
                        StateImage.parseFrom(new StateSnapshot(state).encode(Release.NEWEST_VERSION)));
            case 13 -> edit();
            default -> request();
        }
        model.values()
                .forEach(output -> output.holds.removeIf(
                        hold -> isUnderWay(hold) && nowUs >= hold.sinceUs() + (PlainOutput.BRIEF_MS + 1_000) * 1_000));
    }

    private void compare(String point, String where) {
        PlainOutput plain = plain(point);
        Output output = outputs().get(device, point);
        assertThat(output.base()).as(where).isEqualTo(Tuple.point(point, Value.of(plain.base)));
        assertThat(output.holds().stream().map(hold -> text(hold.getOp())))
                .as(where)
                .containsExactlyElementsOf(
                        plain.holds.stream().map(hold -> text(hold.command())).toList());
        assertThat(output.keepers().stream().map(OutputFuzzTest::text))
                .as(where)
                .containsExactlyElementsOf(
                        plain.keepers().stream().map(OutputFuzzTest::text).toList());
        assertThat(output.latches().stream().map(latch -> Map.entry(latch.getRule(), Protos.text(latch.getTxn()))))
                .as(where)
                .containsExactlyElementsOf(plain.latches.entrySet());
        assertThat(output.owed()).as(where).hasSize(on(owed, point) == null ? 0 : 1);
        assertThat(output.holds())
                .as(where)
                .allMatch(hold -> hold.getOp().getBag().equals(device));
    }

    private void request() {
        String point = pick(POINTS);
        Verb verb = pick(List.of(Verb.PUT, Verb.HOLD, Verb.RELEASE, Verb.RELEASE));
        Command command = new Command(
                verb,
                random.nextInt(3),
                verb == Verb.HOLD ? pick(List.of(0L, PlainOutput.BRIEF_MS, PlainOutput.LONG_MS)) : 0,
                pick(List.of("one", "other")),
                pick(PlainOutput.LEVELS),
                pick(List.of("", "smoke", "frost")));
        boolean isLater = owed == null && claimed == null && random.nextInt(5) == 0;
        boolean isTied = isLater || random.nextBoolean();
        List<String> resets =
                new ArrayList<>(command.rule().isEmpty() ? plain(point).latches.values() : List.of("smoke", "frost"));
        resets.removeIf(name -> random.nextInt(4) == 0);
        Work work = work(txn(), point, command, isLater);

        Judgment judgment = judge(work, null, resets, isTied);

        answers.add(judgment.getClass().getSimpleName());
        assertThat(judgment)
                .as("%s beside %s and %s", work, claimed, owed)
                .isInstanceOf(expected(work, resets, isTied));
        if (judgment instanceof Judgment.Allow allow) {
            decide();
            claimed = new Work(work.commit, point, command, work.part, isLater, allow.step());
            if (isLater || random.nextBoolean()) {
                decide();
            }
        }
    }

    private Class<? extends Judgment> expected(Work work, List<String> resets, boolean isTied) {
        Command command = work.command;
        Command ahead = on(claimed, work.point);
        Command due = on(owed, work.point);
        boolean isLesser = command.urgency() != Urgency.SAFETY;
        boolean meetsAnOwedLatch = isLesser
                && command.verb() == Verb.HOLD
                && due != null
                && due.urgency() == Urgency.SAFETY
                && due.verb() == Verb.PUT
                && due.value() != command.value()
                && (command.rule().isEmpty() || !resets.contains(due.rule()));
        if (meetsAnOwedLatch || plain(work.point).isLatchedAgainst(command, resets)) {
            return command.rule().isEmpty() ? Judgment.Refuse.class : Judgment.Wait.class;
        }
        PlainOutput then = plain(work.point).copy();
        if (ahead != null) {
            then.carryOut(ahead, "", 0, nowUs);
        }
        boolean undoesSafety = isLesser
                && command.verb() != Verb.RELEASE
                && ahead != null
                && ahead.urgency() == Urgency.SAFETY
                && ahead.verb() != Verb.RELEASE
                && ahead.value() != command.value();
        boolean isKept = due != null && (isLesser || due.urgency() == Urgency.SAFETY);
        return undoesSafety || isKept || (isTied && then.masks(command)) ? Judgment.Wait.class : Judgment.Allow.class;
    }

    private void followUp() {
        decide();
        Work promised = owed;
        if (promised == null) {
            return;
        }
        Stage stage = Stage.newBuilder().setTxn(promised.commit).setNumber(1).build();
        Work work = work(promised.commit, promised.point, promised.command, false);

        Judgment judgment = judge(work, stage, List.of(), true);

        assertThat(judgment)
                .isInstanceOf(plain(work.point).masks(work.command) ? Judgment.Wait.class : Judgment.Allow.class);
        if (judgment instanceof Judgment.Allow allow) {
            commit(work, allow.step(), Decision.newBuilder().setTxn(txn()).setFollows(stage));
            owed = null;
            assertThat(judge(work, stage, List.of(), true)).isInstanceOf(Judgment.Refuse.class);
        }
    }

    private void decide() {
        Work work = claimed;
        claimed = null;
        if (work == null) {
            return;
        }
        Command due = on(owed, work.point);
        if (due != null
                && work.command.verb() == Verb.PUT
                && (due.verb() == Verb.PUT ? due.value() != work.command.value() : due.verb() == Verb.HOLD)) {
            owed = null;
        }
        commit(work, work.effects, Decision.newBuilder().setTxn(work.commit).setRule(work.command.rule()));
        owed = work.isLater ? work : owed;
    }

    private void commit(Work work, List<Effect> effects, Decision.Builder decision) {
        effects.forEach(effect -> decision.addOps(Ops.op(effect, work.part, work.command.urgency())));
        apply(Fact.newBuilder()
                .setDecided(Decided.newBuilder()
                        .setDecision(decision.setOutcome(Outcome.COMMITTED))
                        .setUrgency(work.command.urgency())
                        .setSteadyUs(nowUs)));
        if (!work.isLater) {
            pending.add(work.part);
            plain(work.point).carryOut(work.command, Protos.text(work.commit), work.part, nowUs);
        }
    }

    private void acknowledge() {
        decide();
        pending.forEach(part -> apply(Fact.newBuilder()
                .setApplied(PartId.newBuilder().setDevice(device).setNumber(part))));
        pending.clear();
    }

    /** The device reports the end of a long hold, or else a boot. */
    private void sample() {
        decide();
        String point = pick(POINTS);
        Hold ended = plain(point).holds.stream()
                .filter(hold -> hold.command().lastsMs() == PlainOutput.LONG_MS)
                .findFirst()
                .orElse(null);
        Sample.Builder sample = Sample.newBuilder().setNumber(++counter).setKind(Sample.Kind.BOOT);
        if (ended == null) {
            model.values().forEach(output -> output.holds.removeIf(this::isUnderWay));
        } else {
            plain(point).holds.remove(ended);
            sample.setKind(Sample.Kind.READING)
                    .setPoint(POINTS.indexOf(point))
                    .setValue(Protos.data(Value.of(DeviceTupleIds.put(ended.part(), 0))));
        }
        apply(Fact.newBuilder()
                .setSampled(
                        Sampled.newBuilder().setDevice(device).setSample(sample).setTakenSteadyUs(nowUs)));
    }

    /** The device is renamed, or the building is restored from a backup of this moment. */
    private void edit() {
        decide();
        if (owed != null || random.nextBoolean()) {
            device = pick(List.of("a/fan", "a/blower"));
            install();
            return;
        }
        BuildingImage backup = BuildingImages.of(state, nowUs).build();
        mend(Mend.newBuilder().setPause(Pause.getDefaultInstance()).build());
        mend(Mend.newBuilder().setLoad(backup).build());
        mend(Mend.newBuilder().build());
        model.values()
                .forEach(output -> output.holds.removeIf(hold -> hold.command().lastsMs() == PlainOutput.BRIEF_MS));
    }

    private void mend(Mend order) {
        apply(Fact.newBuilder().setMending(Mending.newBuilder().setOrder(order).setSteadyUs(nowUs)));
    }

    private void install() {
        DeviceSpec.Builder spec = DeviceSpec.newBuilder()
                .setName(device)
                .setHardwareId(7)
                .setCell("a/gw")
                .setAddress(1);
        POINTS.forEach(point -> spec.addPointsBuilder()
                .setName(point)
                .setRole(PointSpec.Role.ACTUATOR)
                .setInitial(Protos.data(Value.of(0))));
        apply(Fact.newBuilder()
                .setInstalled(BuildingPlan.newBuilder()
                        .setBuilding("a")
                        .setVersion(++counter)
                        .addDevices(spec)));
    }

    private Work work(TxnId commit, String point, Command command, boolean isLater) {
        long part = ++counter;
        Tuple tuple = command.verb() == Verb.RELEASE
                ? Tuple.of(Value.of(point))
                : Tuple.point(point, Value.of(command.value()));
        Entry entry = new Entry(DeviceTupleIds.put(part, 0), tuple);
        Effect effect = command.verb() == Verb.PUT
                ? new Effect.Put(device, entry, true)
                : new Effect.Hold(
                        device, entry, Duration.ofMillis(command.lastsMs()), command.owner(), false, false, null);
        return new Work(commit, point, command, part, isLater, List.of(isLater ? new Effect.Later(1, effect) : effect));
    }

    private Judgment judge(Work work, @Nullable Stage follows, List<String> resets, boolean isTied) {
        Command command = work.command;
        return Judge.judge(
                outputs(),
                new Commands(List.of(), work.effects, command.urgency(), "", follows, resets, isTied, true, false),
                follows != null ? WorkKind.STAGE : command.rule().isEmpty() ? WorkKind.REQUEST : WorkKind.FIRING);
    }

    private BuildingOutputs outputs() {
        return new BuildingOutputs(state, nowUs, new BuildingOutputs.Claims() {
            @Override
            public List<Claim> on(String bag) {
                Work work = claimed;
                return work == null
                        ? List.of()
                        : List.of(new Claim(work.effects, work.command.urgency(), true, false, false, null));
            }

            @Override
            public long partNumber(String name) {
                return counter;
            }

            @Override
            public long answeredUs(String name) {
                return nowUs;
            }
        });
    }

    /** Whether it is a brief hold that its device has taken. */
    private boolean isUnderWay(Hold hold) {
        return hold.command().lastsMs() == PlainOutput.BRIEF_MS && !pending.contains(hold.part());
    }

    private static @Nullable Command on(@Nullable Work work, String point) {
        return work != null && work.point.equals(point) ? work.command : null;
    }

    private static String text(Op hold) {
        return hold.getPriority() + " " + hold.getOwner() + " " + PriorityLayers.value(hold);
    }

    private static String text(Command hold) {
        return hold.urgency() + " " + hold.owner() + " " + hold.value();
    }

    private PlainOutput plain(String point) {
        return requireNonNull(model.get(point));
    }

    private TxnId txn() {
        return TxnId.newBuilder().setHome("a").setTerm(1).setCounter(++counter).build();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private void apply(Fact.Builder fact) {
        state.apply(fact.build(), new ShardState.Listener() {});
    }
}
