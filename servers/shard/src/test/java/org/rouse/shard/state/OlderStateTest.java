package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.RuleText;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Joined;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.proto.Mending;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** What earlier releases left in a shard. */
class OlderStateTest {
    private static final String OWNERLESS = rule("");
    private static final String OWNED = rule(" as smoke");

    private final ShardState state = new ShardState();

    @Test
    void aRuleWhoseReleaseGainsAnOwnerHasStillFired() {
        install(1, OWNERLESS, 1);
        apply(
                Fact.newBuilder()
                        .setMarked(Mark.newBuilder()
                                .setRule(Hashes.of(OWNERLESS))
                                .setMatching(true)
                                .setFired(true)),
                1);
        install(2, OWNED, 3);
        assertThat(marked()).containsExactly(Hashes.of(OWNED));

        install(3, rule(" as frost"), 3);
        assertThat(marked()).isEmpty();
    }

    @Test
    void aRuleInABackupFromBeforeOwnersHasStillFired() {
        install(1, OWNED, 3);
        apply(
                Fact.newBuilder()
                        .setMending(
                                Mending.newBuilder().setOrder(Mend.newBuilder().setPause(Pause.getDefaultInstance()))),
                3);
        BuildingImage.Builder image = BuildingImage.newBuilder();
        image.addFiredBuilder().setRule(Hashes.of(OWNERLESS));
        apply(
                Fact.newBuilder()
                        .setMending(
                                Mending.newBuilder().setOrder(Mend.newBuilder().setLoad(image))),
                3);

        assertThat(marked()).containsExactly(Hashes.of(OWNED));
    }

    @Test
    void aJoinRemovesTheTupleOfAPointThatIsGone() {
        install(1, OWNED, 2);
        state.shardBags.add("b/fan", new Entry(7, Tuple.point("boost", Value.of(1))));
        apply(Fact.newBuilder().setJoined(Joined.newBuilder().setDevice("b/fan")), 3);

        assertThat(state.shardBags.entries("b/fan")).isEmpty();
    }

    private List<Long> marked() {
        return state.rules.all().stream()
                .filter(rule -> rule.mark != null)
                .map(rule -> rule.id)
                .toList();
    }

    private static String rule(String owner) {
        return RuleText.print(RuleText.parseRule(
                "rule clear; when; rd b/fan (\"speed\", _); do; release b/fan (\"speed\")" + owner + "; end"));
    }

    private void install(int version, String rule, int format) {
        BuildingPlan.Builder plan =
                BuildingPlan.newBuilder().setBuilding("b").setVersion(version).addRules(rule);
        plan.addDevices(DeviceSpec.newBuilder()
                .setName("b/fan")
                .addPoints(PointSpec.newBuilder().setName("speed").setRole(PointSpec.Role.ACTUATOR)));
        apply(Fact.newBuilder().setInstalled(plan), format);
    }

    private void apply(Fact.Builder fact, int format) {
        state.apply(fact.build(), format, new ShardState.Listener() {});
    }
}
