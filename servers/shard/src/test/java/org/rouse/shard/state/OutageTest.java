package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Joined;
import org.rouse.shard.proto.Sampled;
import org.rouse.shard.proto.TookOver;
import org.rouse.tuples.Value;

class OutageTest {
    private static final long HOUR_US = 3_600_000_000L;
    private static final long MINUTE_US = 60_000_000;

    private final ShardState state = new ShardState();
    private int version = 2;

    @Test
    void anEventExpiresOnceBothClocksHaveMissedSomeOfItsTimeThoughNotTogether() {
        version = 3;
        eventAndThenOutage();
        sample(Sample.newBuilder().setNumber(2).setKind(Sample.Kind.FIT).setAgeMs(0));
        assertThat(state.device("b/reader").expiries().values()).containsExactly(MINUTE_US);

        sample(Sample.newBuilder().setNumber(3).setKind(Sample.Kind.BOOT).setAgeMs(0));
        assertThat(state.device("b/reader").expiries().values()).containsExactly(0L);
    }

    @Test
    void anOutageOfUnknownLengthInAnOldLogLeavesAnUntimedEventInDoubt() {
        eventAndThenOutage(-1);

        assertThat(state.device("b/reader")
                        .hasLostCount(
                                Sample.newBuilder().setAfterPreviousMs(100).build()))
                .isTrue();
    }

    @Test
    void anOutageThatOnlyAWallClockTellsOfDoesNotAgeTheEventOfADeviceThatKeptRunning() {
        eventAndThenOutage();
        sample(Sample.newBuilder().setNumber(2).setKind(Sample.Kind.FIT).setAgeMs(0));
        sample(Sample.newBuilder().setNumber(3).setKind(Sample.Kind.BOOT).setAgeMs(0));

        assertThat(state.device("b/reader").expiries().values()).containsExactly(MINUTE_US);
    }

    @Test
    void anOutageAgesLoggedAndUnloggedEventsOfADeviceThatWasDownToo() {
        eventAndThenOutage();
        sample(Sample.newBuilder()
                .setNumber(2)
                .setValue(Protos.data(Value.of(8)))
                .setAfterPreviousMs(0));

        assertThat(state.device("b/reader").expiries().values())
                .containsExactly(MINUTE_US - HOUR_US, MINUTE_US - HOUR_US);
    }

    private void eventAndThenOutage() {
        eventAndThenOutage(HOUR_US);
    }

    private void eventAndThenOutage(long outageUs) {
        apply(Fact.newBuilder()
                .setInstalled(BuildingPlan.newBuilder()
                        .setBuilding("b")
                        .setVersion(1)
                        .addDevices(DeviceSpec.newBuilder()
                                .setName("b/reader")
                                .addPoints(PointSpec.newBuilder()
                                        .setName("badge")
                                        .setRole(PointSpec.Role.EVENT)
                                        .setExpiresMs(60_000)))));
        apply(Fact.newBuilder().setJoined(Joined.newBuilder().setDevice("b/reader")));
        sample(Sample.newBuilder()
                .setNumber(1)
                .setValue(Protos.data(Value.of(7)))
                .setAgeMs(0));
        apply(Fact.newBuilder()
                .setTookOver(
                        version < 3
                                ? TookOver.newBuilder().setOutageUs(outageUs)
                                : TookOver.newBuilder().setAfterOutage(true)));
    }

    private void sample(Sample.Builder sample) {
        apply(Fact.newBuilder()
                .setSampled(Sampled.newBuilder().setDevice("b/reader").setSample(sample)));
    }

    private void apply(Fact.Builder fact) {
        state.apply(fact.build(), version, new ShardState.Listener() {});
    }
}
