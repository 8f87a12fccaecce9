package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.record.Attempt;
import org.rouse.record.Energy;
import org.rouse.record.Outcome;

class RecoveryTest {
    private static final double DAY_UC = 518_400;

    @Test
    void aDeviceIsExcusedOnlyOnceTransactionsHaveUsedUpItsRation() {
        assertThat(Recovery.isSpent(spent(2.7, 0))).isTrue();
        assertThat(Recovery.isSpent(spent(2, 0))).isFalse();
        assertThat(Recovery.isSpent(spent(5, 4))).isFalse();
        assertThat(Recovery.isSpent(new Energy(0, "a/fan", 0, DAY_UC, DAY_UC, 0, 0, 0, 0, 0, 0, 1.7 * DAY_UC)))
                .isTrue();
    }

    @Test
    void aRuleMayBeHeldBackOnlyForADeviceThatHasSpentAnHoursWaste() {
        assertThat(Recovery.heldBack(aborted("budget"), List.of(spent(0.05, 0))))
                .isTrue();
        assertThat(Recovery.heldBack(aborted("budget"), List.of(spent(0.15, 0))))
                .isFalse();
    }

    @Test
    void aDeviceMayStayUnreachableOnlyOnceItsAccountIsEmpty() {
        assertThat(Recovery.starved(aborted("unreachable"), List.of(spent(2, 0))))
                .isTrue();
        assertThat(Recovery.starved(aborted("unreachable"), List.of(spent(2.7, 0))))
                .isFalse();
    }

    private static Attempt aborted(String reason) {
        return new Attempt("a.1.1", "r", null, 0, 1, Outcome.ABORTED, reason, "a/fan", List.of(), null);
    }

    private static Energy spent(double days, double unavoidableDays) {
        return new Energy(0, "a/fan", 0, days * DAY_UC, DAY_UC, 0, 0, 0, unavoidableDays * DAY_UC, 0, 0, 0);
    }
}
