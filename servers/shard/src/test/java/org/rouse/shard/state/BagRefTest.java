package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.StoreBagSpec;
import org.rouse.shard.proto.Fact;

class BagRefTest {
    private static final List<String> NAMES = List.of("a/one", "a/two", "a/three", "a/four", "a/five");

    private final Random random = new Random(1);

    @Test
    void aReferenceGivesWhatItsNameDoesThroughEditsResetsAndCopies() {
        List<BagRef> refs = new ArrayList<>(NAMES.stream().map(BagRef::new).toList());
        refs.addAll(List.of(new BagRef("clock"), new BagRef("b/followed")));
        ShardState state = new ShardState();
        for (int step = 1; step <= 2_000; step++) {
            for (BagRef ref : refs) {
                String name = ref.name();
                DeviceSpec spec = state.plan.devices().get(name);
                assertThat(ref.isOwn(state)).isEqualTo(state.plan.owns(name));
                assertThat(ref.spec(state)).isSameAs(spec);
                assertThat(ref.device(state)).isSameAs(spec == null ? null : state.device(name));
                assertThat(ref.tuples(state)).isSameAs(state.shardBags.bag(name));
            }
            String name = refs.get(random.nextInt(refs.size())).name();
            switch (random.nextInt(4)) {
                case 0 -> state.apply(edit(step), new ShardState.Listener() {});
                case 1 -> state.shardBags.reset(name);
                case 2 -> state.shardBags.bags.remove("b/followed");
                default -> state = step % 10 == 0 ? new StateSnapshot(state).revive() : state;
            }
        }
    }

    /** Each name becomes a device, a store bag or nothing, and the units change their names. */
    private Fact edit(int version) {
        BuildingPlan.Builder plan = BuildingPlan.newBuilder().setBuilding("a").setVersion(version);
        List<String> names = new ArrayList<>(NAMES);
        Collections.shuffle(names, random);
        for (int unit = 1; unit <= names.size(); unit++) {
            String name = names.get(unit - 1);
            switch (random.nextInt(3)) {
                case 0 ->
                    plan.addDevices(DeviceSpec.newBuilder()
                            .setName(name)
                            .setCell("a/gw")
                            .setAddress(unit));
                case 1 -> plan.addBags(StoreBagSpec.newBuilder().setName(name));
                default -> {}
            }
        }
        return Fact.newBuilder().setInstalled(plan).build();
    }
}
