package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.shard.proto.Fact;

class EpochFloorsTest {
    private static final int EPOCH = 200_000_000;

    private final ShardState state = new ShardState();

    EpochFloorsTest() {
        Fact.Builder install = Fact.newBuilder();
        install.getInstalledBuilder().setBuilding("a").setVersion(1);
        state.apply(install.build(), new ShardState.Listener() {});
    }

    @Test
    void aPausePassesTheEpochOfItsOrderThoughTheLogHasNoTraceOfIt() {
        pause(EPOCH);
        assertThat(state.epoch().number()).isGreaterThanOrEqualTo(EPOCH);
    }

    @Test
    void aPauseAtABackupsEpochHasTermsAboveTheBackups() {
        long term = 5_000;
        pause(BuildingImages.oversight(state, term, 0).getEpoch());
        assertThat(state.epoch().termOffset()).isGreaterThanOrEqualTo(term);
    }

    private void pause(int epoch) {
        Fact.Builder fact = Fact.newBuilder();
        fact.getMendingBuilder()
                .setLogTerm(1)
                .getOrderBuilder()
                .getPauseBuilder()
                .setEpoch(epoch);
        state.apply(fact.build(), new ShardState.Listener() {});
    }
}
