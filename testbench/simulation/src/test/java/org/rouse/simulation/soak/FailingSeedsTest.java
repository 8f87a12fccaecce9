package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.knownbugs.KnownBug;

/** Seeds that a sweep failed, and that have yet to be cut down to small scenarios. */
class FailingSeedsTest {
    @Test
    @KnownBug(name = "refitted-device-stays-refused", failsWith = "no probe of b1/d1 committed")
    void aDeviceThatIsRefittedTwiceServesAgain() {
        assertHolds(9_102_088);
    }

    @Test
    @KnownBug(name = "stage-is-superseded-too-soon", failsWith = "superseded while it still kept its point")
    void aLaterStageKeepsItsPointForItsWholeTime() {
        assertHolds(9_103_497);
    }

    @Test
    @KnownBug(name = "later-stage-waits-long", failsWith = "waited long after the earlier stages were applied")
    void aLaterStageFollowsPromptly() {
        assertHolds(9_105_300);
    }

    @Test
    @KnownBug(name = "far-budget-outlasts-the-faults", failsWith = "and was not tried")
    void aRuleIsTriedAgainAfterItsFarDeviceRefusedIt() {
        assertHolds(9_105_621);
    }

    @Test
    void aPartThatIsDroppedIsNotCalledLate() {
        assertHolds(9_104_652);
    }

    private static void assertHolds(long seed) {
        List<String> failures = new ArrayList<>();
        Sweep.Totals totals = Sweep.run(seed, 1, 1, verdict -> verdict.failures()
                .forEach(failure -> failures.add("seed " + verdict.seed() + ": " + failure)));

        assertThat(totals.seeds()).isOne();
        assertThat(failures).isEmpty();
    }
}
