package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ValueData;
import org.rouse.shard.proto.BagChange;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Feed;
import org.rouse.shard.proto.Sampled;

/** Other shards log a feed's cursors, so a log that an earlier release wrote must give the same ones when it is replayed. */
class FeedCursorTest {
    private static final ShardState.Listener NOBODY = new ShardState.Listener() {};
    private static final String SENSOR = "a/co2";

    private ShardState owner = installed(BuildingPlan.newBuilder()
            .setBuilding("a")
            .addFollowedBags(SENSOR)
            .addDevices(DeviceSpec.newBuilder()
                    .setName(SENSOR)
                    .addPoints(PointSpec.newBuilder().setName("v"))));

    @Test
    void aBootThatAnEarlierReleaseLoggedMovesNoCursor() {
        long before = owner.shardBags().feed().cursor();
        sample(Sample.newBuilder().setNumber(1).setKind(Sample.Kind.BOOT));
        assertThat(owner.shardBags().feed().cursor()).isEqualTo(before);

        sample(reading(2));
        assertThat(owner.shardBags().feed().after(before)).singleElement().matches(BagChange::getFollowsGap);
    }

    @Test
    void aSnapshotKeepsAGapThatHasYetToBeFed() {
        long before = owner.shardBags().feed().cursor();
        sample(Sample.newBuilder().setNumber(1).setKind(Sample.Kind.BOOT));

        owner = new StateSnapshot(owner).revive();
        sample(reading(2));

        assertThat(owner.shardBags().feed().after(before)).singleElement().matches(BagChange::getFollowsGap);
    }

    @Test
    void aChangeThatIsFollowedTwiceLeavesOneTuple() {
        ShardState home = installed(BuildingPlan.newBuilder()
                .setBuilding("b")
                .addRules("rule r; when; rd a/co2 (\"v\", _); do; put b/notes (1); end"));
        sample(reading(1));
        Feed.Builder feed =
                Feed.newBuilder().setBuilding("a").addChanges(owner.heard().whole(SENSOR));
        home.apply(Fact.newBuilder().setFollowed(feed.setWhole(true)).build(), NOBODY);
        home.apply(Fact.newBuilder().setFollowed(feed.setWhole(false)).build(), NOBODY);

        assertThat(home.shardBags().entries(SENSOR)).hasSize(1);
    }

    private void sample(Sample.Builder sample) {
        owner.apply(
                Fact.newBuilder()
                        .setSampled(Sampled.newBuilder().setDevice(SENSOR).setSample(sample))
                        .build(),
                2,
                NOBODY);
    }

    private static Sample.Builder reading(long number) {
        return Sample.newBuilder()
                .setNumber(number)
                .setValue(ValueData.newBuilder().setInteger(7));
    }

    private static ShardState installed(BuildingPlan.Builder plan) {
        ShardState state = new ShardState();
        state.apply(Fact.newBuilder().setInstalled(plan.setVersion(1)).build(), NOBODY);
        return state;
    }
}
