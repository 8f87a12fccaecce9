package org.rouse.gateway.shards;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeaderClockTest {
    private final LeaderClock clock = new LeaderClock(50_000_000, 1_000_000);

    @Test
    void theCopyOfTheLeadersClockRunsOnALittleSlowerThanTheGatewaysOwn() {
        assertThat(clock.atLeastUs(3_000_000)).isEqualTo(51_998_000);
    }

    @Test
    void aStampThatWasHeldUpDoesNotSetItBackButAQuickerOneSetsItForward() {
        clock.heard(50_100_000, 5_000_000);
        assertThat(clock.atLeastUs(5_000_000)).isEqualTo(53_996_000);

        clock.heard(54_200_000, 5_000_000);
        assertThat(clock.atLeastUs(5_000_000)).isEqualTo(54_200_000);
    }
}
