package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Joined;
import org.rouse.shard.proto.Sampled;
import org.rouse.shard.state.ShardState;

/** A device's second sample is an overflow. An entry of cluster version 2 counts that, and one of version 3 does not. */
class RisingVersionTest {
    @ParameterizedTest
    @CsvSource({"true, 0", "false, 1"})
    void theLeaderAppliesAFactAsItsFollowersDoWheneverTheVersionRises(boolean risesFirst, long overflows) {
        TestCampus campus = new TestCampus();
        CommittedState follower = new CommittedState("a", campus.clock, campus);
        AtomicInteger version = new AtomicInteger(2);
        LeaderContext leader = new LeaderContext(
                "a",
                1,
                campus.clock,
                0,
                new ShardState(),
                campus.heapLimits(),
                (entry, hurried) -> follower.apply(entry, entry.toByteArray()),
                version::get,
                bag -> {},
                txn -> {});
        BuildingPlan.Builder plan = BuildingPlan.newBuilder().setBuilding("a").setVersion(1);
        leader.log()
                .record(Fact.newBuilder()
                        .setInstalled(plan.addDevices(DeviceSpec.newBuilder().setName("a/reader"))));
        leader.log().record(Fact.newBuilder().setJoined(Joined.newBuilder().setDevice("a/reader")));
        campus.pass(100);

        version.set(risesFirst ? 3 : 2);
        leader.log().keepTime();
        Sample.Builder overflow = Sample.newBuilder().setNumber(2).setPoint(-1).setKind(Sample.Kind.OVERFLOW);
        leader.log()
                .record(Fact.newBuilder()
                        .setSampled(Sampled.newBuilder().setDevice("a/reader").setSample(overflow)));
        version.set(3);
        leader.log().keepTime();
        campus.pass(100);

        assertThat(leader.state().device("a/reader").overflows())
                .as("at the leader")
                .isEqualTo(overflows);
        assertThat(follower.state().device("a/reader").overflows())
                .as("at a follower")
                .isEqualTo(overflows);
    }
}
