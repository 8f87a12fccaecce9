package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.rouse.record.Energy;

class RecoveryTest {
    private static final double DAY_UC = 518_400;

    @Test
    void aDeviceIsExcusedOnlyOnceTransactionsHaveUsedUpItsRation() {
        assertThat(Recovery.isSpent(spent(2.7, 0))).isTrue();
        assertThat(Recovery.isSpent(spent(2, 0))).isFalse();
        assertThat(Recovery.isSpent(spent(5, 4))).isFalse();
    }

    private static Energy spent(double days, double unavoidableDays) {
        return new Energy(0, "a/fan", 0, days * DAY_UC, DAY_UC, 0, 0, 0, unavoidableDays * DAY_UC, 0);
    }
}
