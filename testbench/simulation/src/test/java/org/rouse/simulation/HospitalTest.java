package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.io.TempDir;

/** Plays the scenarios of {@code examples/hospital}. */
class HospitalTest {
    private static final int SEEDS = 5;

    @TempDir
    Path out;

    @RepeatedTest(SEEDS)
    void aPurgeNeverOpensTheDampersWithoutTheFan(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("lab-purge", "h/lab-1", run.getCurrentRepetition(), out);

        plant.always(
                "the fan runs while a damper is wide open",
                now -> Math.max(now.of("damper-a"), now.of("damper-b")) < 100 || now.of("fan") == 80);
        assertThat(levels(plant, "damper-a", 14, 24, 34, 44)).containsExactly(20, 100, 100, 35);
        assertThat(levels(plant, "fan", 14, 24, 44)).containsExactly(30, 80, 30);
    }

    @RepeatedTest(SEEDS)
    void anIsolationRoomStaysNegativeAndOnlyALastingLossCallsAPerson(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("isolation-room", "h/room-1", run.getCurrentRepetition(), out);

        plant.always("the exhaust exceeds the supply", now -> now.of("exhaust") > now.of("supply"));
        assertThat(levels(plant, "supply", 4, 14, 99, 109)).containsExactly(40, 70, 70, 40);
        assertThat(plant.firings("pressure-lost")).singleElement().matches(second -> second >= 90 && second < 95);
    }

    @RepeatedTest(SEEDS)
    void smokeControlRunsNoFanAgainstAShutDamperAndLastsUntilAProperReset(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("smoke-control", "h/floor-3", run.getCurrentRepetition(), out);

        plant.always(
                "the supply fan has a way out",
                now -> now.of("supply-fan") == 0 || now.of("damper-1") + now.of("damper-2") == 200);
        plant.always("the extract fan has a way out", now -> now.of("extract-fan") == 0 || now.of("relief") == 100);
        assertThat(levels(plant, "extract-fan", 4, 14, 39, 49)).containsExactly(0, 100, 100, 0);
        assertThat(levels(plant, "supply-fan", 4, 14, 39, 49)).containsExactly(60, 0, 0, 90);
    }

    @RepeatedTest(SEEDS)
    void theLagFanRunsUntilTheLeadHasBeenWellForAWhile(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("lead-lag", "h/plant-1", run.getCurrentRepetition(), out);

        plant.always("a fan is commanded on", now -> now.of("lead") + now.of("lag") >= 80);
        assertThat(levels(plant, "lag", 9, 15, 39, 89, 100)).containsExactly(0, 80, 80, 80, 0);
    }

    @RepeatedTest(SEEDS)
    void aLeakShutsTheValveOnlyOnceThePumpHasStopped(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("pump-and-valve", "h/plant-1", run.getCurrentRepetition(), out);

        plant.always("the pump has a way out", now -> now.of("pump") == 0 || now.of("valve") == 100);
        assertThat(levels(plant, "pump", 4, 19, 29, 45)).containsExactly(0, 80, 80, 0);
        assertThat(levels(plant, "valve", 4, 19, 29, 45)).containsExactly(0, 100, 100, 0);
    }

    @RepeatedTest(SEEDS)
    void anAirlockNeverUnlocksBothDoors(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("airlock", "h/airlock", run.getCurrentRepetition(), out);

        plant.always("a door is locked", now -> now.of("inner/latch") + now.of("outer/latch") < 2);
        assertThat(levels(plant, "outer/latch", 4, 32, 49)).containsExactly(1, 1, 0);
        assertThat(plant.firings("open")).hasSize(2).last().matches(second -> second >= 33);
        assertThat(plant.firings("lock")).hasSize(2);
    }

    @RepeatedTest(SEEDS)
    void onlyOneOfTwoDoorsAdmitsTheLastVisitor(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("occupancy", "h/icu", run.getCurrentRepetition(), out);

        plant.always("one door opens at a time", now -> now.of("door-1/latch") + now.of("door-2/latch") < 2);
        OutputTrace.Outputs race = plant.at(12);
        assertThat(race.of("door-1/latch") + race.of("door-2/latch")).isEqualTo(1);
        assertThat(race.of("door-1/sign")).isEqualTo(race.of("door-2/latch"));
        assertThat(levels(plant, "door-2/latch", 19, 27, 34)).containsExactly(0, 1, 0);
    }

    @RepeatedTest(SEEDS)
    void theNightLevelOutlastsTheDaylightLoopANurseCallAndAFailover(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("night-schedule", "h/ward-1", run.getCurrentRepetition(), out);

        assertThat(levels(plant, "lights", 59, 65, 119, 125, 179, 185)).containsExactly(70, 10, 10, 60, 60, 10);
    }

    @RepeatedTest(SEEDS)
    void aBoostYieldsToFrostAndEndsOnTimeWithoutAGateway(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("timed-override", "h/theatre-1", run.getCurrentRepetition(), out);

        assertThat(levels(plant, "fan", 4, 14, 24, 34, 64, 68)).containsExactly(40, 100, 0, 100, 100, 40);
    }

    @RepeatedTest(SEEDS)
    void aBoxGoesOnFromItsIntegralAfterAFailoverAndStopsHeatingBlind(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("g36-vav", "h", run.getCurrentRepetition(), out);

        assertThat(levels(plant, "vav-1/box.flow", 40, 69, 110, 170, 239))
                .isSorted()
                .last()
                .matches(flow -> flow >= 570 && flow <= 595);
        assertThat(plant.at(129).of("vav-2/box.valve")).isGreaterThan(40);
        assertThat(plant.at(239).of("vav-2/box.valve")).isZero();
    }

    @RepeatedTest(SEEDS)
    void thePressureRespondsToStarvedBoxesAndTheAirIsTrimmed(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("trim-and-respond", "h/ahu", run.getCurrentRepetition(), out);

        List<Double> pressures = plant.commands("static");
        assertThat(IntStream.range(1, pressures.size())
                        .mapToLong(at -> Math.round(100 * (pressures.get(at) - pressures.get(at - 1)))))
                .contains(7L)
                .endsWith(1L);
        assertThat(plant.commands("supply-temp")).isSorted().hasSizeGreaterThan(2);
    }

    @RepeatedTest(SEEDS)
    void aLabsSupplyFollowsTheHoodsThatCanBeHeard(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("lab-tracking", "h/lab-1", run.getCurrentRepetition(), out);

        assertThat(levels(plant, "supply", 4, 9, 19, 109)).containsExactly(500, 900, 1350, 750);
    }

    @RepeatedTest(SEEDS)
    void onlyATheatreThatIsKnownToBeEmptyStaysSetBack(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("theatre-setback", "h", run.getCurrentRepetition(), out);

        assertThat(levels(plant, "theatre-1/box", 1855, 1880, 1975)).containsExactly(20, 6, 6);
        assertThat(levels(plant, "theatre-2/box", 1855, 1880, 1975)).containsExactly(20, 6, 20);
    }

    @RepeatedTest(SEEDS)
    void aSoundPumpTakesTheDutyFromAFailedOne(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("lead-lag-by-hours", "h/chw", run.getCurrentRepetition(), out);

        assertThat(plant.at(14).of("pump-1")).isEqualTo(1);
        assertThat(levels(plant, "pump-2", 59, 79, 119)).containsExactly(0, 1, 1);
    }

    @RepeatedTest(SEEDS)
    void shedLoadsComeBackOneByOneThroughAFailover(RepetitionInfo run) {
        OutputTrace plant = OutputTrace.of("staggered-restart", "h", run.getCurrentRepetition(), out);

        assertThat(levels(plant, "offices/unit", 24, 30, 94, 99)).containsExactly(1, 0, 0, 1);
        assertThat(levels(plant, "laundry/unit", 14, 20, 124, 135)).containsExactly(1, 0, 0, 1);
    }

    private static List<Integer> levels(OutputTrace plant, String device, int... seconds) {
        return IntStream.of(seconds)
                .mapToObj(second -> plant.at(second).of(device))
                .toList();
    }
}
