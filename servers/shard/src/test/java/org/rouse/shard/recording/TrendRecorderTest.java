package org.rouse.shard.recording;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Verb;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Joined;
import org.rouse.shard.proto.Prepared;
import org.rouse.shard.proto.Resolved;
import org.rouse.shard.proto.Sampled;
import org.rouse.shard.proto.SnapshotHeader;
import org.rouse.shard.proto.TrendTimes;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class TrendRecorderTest {
    private static final String DEVICE = "a/box";

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aReplicaFromASnapshotGivesTheSamplesOfOneFromTheLog(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Replica steady = new Replica();
        Replica restarted = new Replica();
        for (int value = 0; value < 200; value++) {
            long stepMs = random.nextInt(10) == 0 ? random.nextLong(-5_000, 5_000) : 0;
            long ageMs = random.nextLong(2_000);
            for (Replica replica : List.of(steady, restarted)) {
                replica.wallUs += stepMs * 1000;
                replica.sample(300, Sample.newBuilder().setValue(Protos.data(Value.of(value))), ageMs);
            }
            restarted.restart();
        }

        assertThat(restarted.of(TrendSample.Role.SENSOR))
                .hasSize(200)
                .extracting(TrendSample::tick)
                .isSorted();
        assertThat(restarted.samples).isEqualTo(steady.samples);
    }

    @Test
    void aPowerCutsGapBeginsAfterAFarCommandWhoseEntryWasLate() {
        Replica replica = new Replica();
        replica.sample(1_000, Sample.newBuilder().setKind(Sample.Kind.BOOT), 0);
        TxnId txn = TxnId.newBuilder().setHome("b").build();
        Op.Builder put = Op.newBuilder()
                .setVerb(Verb.PUT)
                .setBag(DEVICE)
                .setNumber(1)
                .setEntry(Protos.data(new Entry(256, Tuple.point("arm", Value.of(7)))));
        replica.apply(
                1_000,
                Fact.newBuilder().setPrepared(Prepared.newBuilder().setTxn(txn).addOps(put)));
        replica.apply(
                400,
                Fact.newBuilder()
                        .setResolved(Resolved.newBuilder()
                                .setTxn(txn)
                                .setCommit(true)
                                .setSteadyUs(replica.steadyUs)));
        TrendSample command = replica.samples.get(replica.samples.size() - 1);

        replica.restart();
        replica.sample(8_000, Sample.newBuilder().setKind(Sample.Kind.BOOT), 0);

        assertThat(command.value()).isEqualTo(Value.of(7));
        assertThat(replica.of(TrendSample.Role.SIGHT))
                .filteredOn(sight -> sight.kind() == TrendSample.Kind.THEN)
                .extracting(TrendSample::tick)
                .containsExactly(command.tick() + 1);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNFIT", "OVERRIDDEN"})
    void nothingIsSeenOfADeviceThatCannotBeBelieved(Sample.Kind condition) {
        Replica replica = new Replica();
        replica.version = 7;
        replica.sample(1_000, Sample.newBuilder().setKind(Sample.Kind.BOOT), 0);
        long bootTick = replica.of(TrendSample.Role.SIGHT).stream()
                .mapToLong(TrendSample::tick)
                .max()
                .orElseThrow();
        replica.samples.clear();
        replica.sample(5_000, Sample.newBuilder().setKind(condition), 2_000);
        replica.sample(30_000, Sample.newBuilder().setKind(Sample.Kind.FIT), 0);

        assertThat(replica.of(TrendSample.Role.SIGHT))
                .extracting(sight -> (sight.tick() - bootTick) / 10 + " s " + sight.value())
                .startsWith("3 s \"NOTHING\"")
                .endsWith("35 s \"READINGS\"");
    }

    private static final class Replica {
        final List<TrendSample> samples = new ArrayList<>();
        final ShardState state = new ShardState();
        FactRecorder recorder = new FactRecorder("a", record -> {}, samples::add);
        long steadyUs = 10_000_000;
        long wallUs = 1_800_000_000_000_000L;
        long number;
        int version = 5;

        Replica() {
            recorder.startAt(state, 0, 0, TrendTimes.getDefaultInstance());
            DeviceSpec.Builder device = DeviceSpec.newBuilder()
                    .setName(DEVICE)
                    .addPoints(PointSpec.newBuilder().setName("ppm").setRole(PointSpec.Role.SENSOR))
                    .addPoints(PointSpec.newBuilder().setName("arm").setRole(PointSpec.Role.ACTUATOR));
            apply(
                    0,
                    Fact.newBuilder()
                            .setInstalled(BuildingPlan.newBuilder()
                                    .setBuilding("a")
                                    .setVersion(1)
                                    .addDevices(device)));
            apply(0, Fact.newBuilder().setJoined(Joined.newBuilder().setDevice(DEVICE)));
        }

        void sample(long afterMs, Sample.Builder sample, long ageMs) {
            apply(
                    afterMs,
                    Fact.newBuilder()
                            .setSampled(Sampled.newBuilder()
                                    .setDevice(DEVICE)
                                    .setSample(sample.setNumber(++number))
                                    .setTakenSteadyUs(steadyUs + (afterMs - ageMs) * 1000)));
        }

        void apply(long afterMs, Fact.Builder draft) {
            Fact fact = draft.build();
            steadyUs += afterMs * 1000;
            wallUs += afterMs * 1000;
            recorder.beginEntry(steadyUs, wallUs, version, state);
            recorder.before(fact, state);
            state.apply(fact, version, new ShardState.Listener() {});
            recorder.after(fact, state);
        }

        void restart() {
            SnapshotHeader.Builder header = SnapshotHeader.newBuilder();
            recorder.writeTo(header);
            recorder = new FactRecorder("a", record -> {}, samples::add);
            recorder.startAt(state, steadyUs, wallUs, header.getTrendTimes());
        }

        List<TrendSample> of(TrendSample.Role role) {
            return samples.stream()
                    .filter(sample -> TrendSample.Role.of(sample.series()) == role)
                    .toList();
        }
    }
}
