package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.gateway.Protocol;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.record.Attempt;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Settings;
import org.rouse.scenario.generation.Conditions;
import org.rouse.scenario.generation.RoughRecipe;
import org.rouse.scenario.generation.RoughWorkload;
import org.rouse.verification.Verifier;
import org.rouse.verification.history.History;
import org.rouse.verification.room.Expected;

/** Cells of far devices whose frames collide, at the moments when they are asked the most. */
class ShortOfAirtimeTest {
    private static final Conditions HIDDEN = new Conditions(true, Settings.Radio.DEFAULT.contended(0.3));
    private static final Settings.Radio SLOW_CALLS = new Settings.Radio(Duration.ZERO, Duration.ofMillis(50), 0, 0);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aSmokeAlarmOnNinetyDampersIsServed(long seed) {
        assertServedWithin(30, play(HIDDEN, new RoughRecipe(RoughWorkload.CROWDED_ALARM, 1, 90, 40, 0, seed)), 30);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void aBurstOfAllTheRoomsOfACellIsWorkedOff(long seed) {
        Conditions slow = new Conditions(true, SLOW_CALLS.contended(0.3));

        assertServedWithin(30, play(slow, new RoughRecipe(RoughWorkload.ALL_AT_ONCE, 1, 26, 55, 0, seed)), 32);
    }

    /** The bystander's button has more samples and votes by then than fit a frame. */
    @ParameterizedTest
    @ValueSource(longs = {6, 80})
    void aButtonThatWasPressedThroughAnOutageLosesItsLocksInTime(long seed) {
        Settings.Radio radio = new Settings.Radio(Duration.ZERO, Duration.ofMillis(50), 0.2, 0).contended(0.3);
        Scenario scenario = new Conditions(true, radio)
                .imposeOn(new RoughRecipe(RoughWorkload.OUTAGE, 1, 17, 200, 0, seed).generate());

        assertThat(Verifier.verify(scenario, Simulation.run(scenario, Protocol.WAKE_AWARE))
                        .violations())
                .isEmpty();
    }

    /** Some miss their briefs while the cell joins, and then say nothing at a call. */
    @Test
    void noDeviceOfADeepCellIsCalledForEverWithoutBeingAsked() {
        Conditions slow = new Conditions(false, SLOW_CALLS.contended(0));

        LongStream.concat(LongStream.of(10_500_193), LongStream.rangeClosed(1, 7))
                .parallel()
                .forEach(seed -> assertServedWithin(
                        30, play(slow, new RoughRecipe(RoughWorkload.DEEP, 1, 25, 65, 0, seed)), 85));
    }

    @Test
    @SuppressWarnings("FutureReturnValueIgnored") // The run lasts until long after the reply.
    void aReadThatIsTooWideIsRefusedWithAnAlarmAndSeldomTriedAgain() {
        Scenario scenario = new Conditions(true, SLOW_CALLS)
                .imposeOn(new RoughRecipe(RoughWorkload.READ_ALL, 1, 92, 100, 0, 1).generate());
        List<Alarm> alarms = new ArrayList<>();
        ShardRequest status = ShardRequest.newBuilder().setStatus(true).build();

        RunRecord record = Simulation.run(scenario, Protocol.WAKE_AWARE, progress -> {}, campus -> campus.loop()
                .after(40_000_000, () -> campus.request("b01", status)
                        .thenAccept(reply -> alarms.addAll(reply.getStatus().getAlarmsList()))));

        assertThat(alarms)
                .anyMatch(alarm ->
                        alarm.getKind().equals("crowded") && alarm.getText().contains("92 sensors"));
        assertThat(Verifier.verify(scenario, record).violations()).isEmpty();
        List<Attempt> reads = record.transactions().stream()
                .filter(attempt -> "all".equals(attempt.rule()))
                .toList();
        assertThat(reads).map(Attempt::reason).contains("deadline").doesNotContain("budget", "unreachable");
        assertThat(reads)
                .filteredOn(attempt -> attempt.decidedUs() - attempt.begunUs() > 1_000_000)
                .hasSize(2);
    }

    @Test
    @KnownBug(name = "collisions-collapse-a-cell", failsWith = "the firings that were not served in time")
    void aFullCellThatBootsAtOnceServesItsRoomsWithinThirtySeconds() {
        for (long seed = 1; seed <= 3; seed++) {
            Scenario scenario =
                    HIDDEN.imposeOn(new RoughRecipe(RoughWorkload.POWER_BACK, 1, 26, 110, 0, seed).generate());

            assertServedWithin(30, new History(scenario, Simulation.run(scenario, Protocol.WAKE_AWARE)), 130);
        }
    }

    /** Of the changes before that second. A later firing of the same rule stands in for an earlier one. */
    private static void assertServedWithin(int seconds, History history, int beforeS) {
        List<Expected> expected = Expected.in(history);

        assertThat(expected).isNotEmpty();
        assertThat(expected)
                .filteredOn(firing -> firing.stimulus().atUs() < beforeS * 1_000_000L)
                .filteredOn(firing -> expected.stream().noneMatch(other -> serves(other, firing, seconds)))
                .map(firing -> firing.rule().name())
                .as("the firings that were not served in time")
                .isEmpty();
    }

    private static boolean serves(Expected later, Expected firing, int withinS) {
        long afterUs = later.stimulus().atUs() - firing.stimulus().atUs();
        return later.rule().equals(firing.rule()) && afterUs >= 0 && later.waitUs() <= withinS * 1_000_000L - afterUs;
    }

    private static History play(Conditions conditions, RoughRecipe recipe) {
        Scenario scenario = conditions.imposeOn(recipe.generate());
        RunRecord record = Simulation.run(scenario, Protocol.WAKE_AWARE);
        assertThat(Verifier.verify(scenario, record).violations()).isEmpty();
        return new History(scenario, record);
    }
}
