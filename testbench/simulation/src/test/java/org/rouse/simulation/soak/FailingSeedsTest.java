package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Seeds that a sweep once failed. A change to the simulation may give them other meanings, so each cause has a test of its own too. */
class FailingSeedsTest {
    @Test
    void aDeviceThatIsRefittedTwiceServesAgain() {
        assertHolds(9_102_088);
    }

    @Test
    void aLaterStageKeepsItsPointForItsWholeTime() {
        assertHolds(9_103_497);
    }

    @Test
    void aNoneWasNotMetBeforeItsSensorJoined() {
        assertHolds(131_002_313);
    }

    @Test
    void aLaterStageFollowsPromptly() {
        assertHolds(9_105_300);
    }

    @Test
    void aRuleIsTriedAgainAfterItsFarDeviceRefusedIt() {
        assertHolds(9_105_621);
    }

    @Test
    void aPartThatIsDroppedIsNotCalledLate() {
        assertHolds(9_104_652);
    }

    @Test
    void aPartThatActedBeforeItWasDroppedIsNotCalledLate() {
        assertHolds(9_204_003);
    }

    @Test
    void aRuleWithTwoLinesOnOneSensorFiresAfterABriefBreak() {
        assertHolds(9_518_283);
    }

    @Test
    void aRuleWithTwoLinesOnOneSensorHasARecordOfEachBriefMatch() {
        assertHolds(9_511_248);
    }

    @Test
    void aSampleThatADeadbandHidStaysHiddenThoughItsDeviceIsWipedLater() {
        assertHolds(9_525_849);
    }

    @Test
    void aVoteThatGrowsStaleInTheLogIsReported() {
        assertHolds(9_500_364);
    }

    private static void assertHolds(long seed) {
        List<String> failures = new ArrayList<>();
        Sweep.Totals totals = Sweep.run(seed, 1, 1, verdict -> verdict.failures()
                .forEach(failure -> failures.add("seed " + verdict.seed() + ": " + failure)));

        assertThat(totals.seeds()).isOne();
        assertThat(failures).isEmpty();
    }
}
