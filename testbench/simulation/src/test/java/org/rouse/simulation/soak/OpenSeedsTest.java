package org.rouse.simulation.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.rouse.knownbugs.KnownBug;

/**
 * The soak's seeds that have failed a check, and are not yet cut down to scenarios. A change of timing can hide a bug from one seed, so
 * a test plays its bug's seeds in turn until one fails.
 */
class OpenSeedsTest {

    @Test
    void aMatchAfterASensorsWipeHasAnAttempt() {
        assertAllHold(seed -> Soak.run(seed, null), 10_113_032, 5_065);
    }

    @Test
    void aMatchAfterABriefPowerCutHasAnAttempt() {
        assertAllHold(seed -> Soak.run(seed, null), 10_110_975);
    }

    @Test
    void aFirstJoinRaisesNoDoubt() {
        assertAllHold(seed -> Soak.run(seed, null), 61_400_947, 10_101_802, 10_102_133, 10_114_277);
    }

    /** A commit ends the match before the join, and a later one reaches the same bag only after long faults. */
    @Test
    void aTrueDoubtAtAFirstJoinPassesItsCheck() {
        assertAllHold(seed -> Soak.run(seed, null), 61_400_612);
    }

    @Test
    void aTimerOnReadingsThatWereKeptThroughAPausePassesItsCheck() {
        assertAllHold(seed -> Soak.runRoom(seed, null), 10_200_513);
    }

    @Test
    void aRulesFirstFiringIsNoRepeat() {
        assertAllHold(seed -> Soak.runPlant(seed, null), 995);
    }

    @Test
    void aTimedMatchAroundAPauseHasAnAttempt() {
        assertAllHold(seed -> Soak.runRoom(seed, null), 71_000_890, 71_001_410, 71_002_787, 70_200_362);
    }

    @Test
    void noRuleWaitsForItsBreakerLongAfterTheLastFault() {
        assertAllHold(
                seed -> Soak.run(seed, null),
                10_112_029,
                10_403_127,
                61_400_909,
                61_400_957,
                10_113_951,
                10_108_042,
                70_100_306,
                83_001_866);
    }

    @Test
    void aPointThatASafetyStageOwesIsFreeOnceItsDroppedPartIsAcknowledged() {
        assertAllHold(seed -> Soak.run(seed, null), 84_000_202, 84_000_816);
    }

    @Test
    void noRuleStarvesBesideASafetyStageThatWaits() {
        assertAllHold(seed -> Soak.run(seed, null), 84_000_173);
    }

    @Test
    void seedsInWhichWorkWasMisdatedAgainstASafetyPutPass() {
        assertAllHold(
                seed -> Soak.run(seed, null),
                84_000_336,
                84_001_311,
                84_001_537,
                84_004_048,
                84_004_296,
                86_008_536,
                86_010_852,
                86_003_099);
    }

    @Test
    void roughCellsWhoseVotesCollidedOrWhosePollsWaitedKeepEveryLimit() {
        assertAllHold(
                seed -> Soak.runRough(seed, null),
                10_500_190,
                10_500_089,
                10_500_193,
                61_401_190,
                61_500_054,
                61_500_019,
                10_500_111);
    }

    @Test
    void everyPromiseHoldsBesideARuleThatPlanRefuses() {
        assertAllHold(
                seed -> Soak.runRoughAsPlanned(seed, null),
                3934,
                77_310_174,
                77_310_420,
                77_380_038,
                96_001_500,
                96_003_673);
    }

    @Test
    @KnownBug(name = "slow-recovery", failsWith = "slow-recovery")
    void aLastingMatchInARoughCellIsServedWithinThirtySeconds() {
        assertAllHold(seed -> Soak.runRough(seed, null), 10_500_061, 10_500_169, 61_400_001, 10_500_065, 61_500_014);
    }

    @Test
    @KnownBug(name = "rough-seeds", failsWith = "the time limits of seed")
    void noBagOrRuleOfARoughCellStaysStuckAndEachCommandIsShownInTime() {
        assertTimeLimitsHold(10_500_015, 71_500_472);
    }

    @Test
    @KnownBug(name = "rough-seeds", failsWith = "the time limits of seed")
    void aWideReadWhoseFramesCollideDoesNotKeepNamingOneSensor() {
        assertTimeLimitsHold(3006);
    }

    private static void assertTimeLimitsHold(long... seeds) {
        for (long seed : seeds) {
            assertThat(Soak.runRough(seed, null).failures())
                    .allMatch(failure -> failure.matches("(?s)(no-bag-blocked|slow-recovery|starved|shown-in-time):.*"))
                    .as("the time limits of seed %d", seed)
                    .isEmpty();
        }
    }

    private static void assertAllHold(LongFunction<Soak.Verdict> player, long... seeds) {
        for (long seed : seeds) {
            assertThat(player.apply(seed).failures())
                    .as("the failures of seed %d", seed)
                    .isEmpty();
        }
    }
}
