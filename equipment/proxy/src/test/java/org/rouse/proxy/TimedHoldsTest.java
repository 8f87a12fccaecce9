package org.rouse.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.proxy.WiredRig.RUN;
import static org.rouse.proxy.WiredRig.SPEED;
import static org.rouse.proxy.WiredRig.hold;
import static org.rouse.proxy.WiredRig.put;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Began;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.Verb;
import org.rouse.tuples.DeviceTupleIds;

/** No hold's value is written after its time, and its end waits for no disk. */
class TimedHoldsTest {
    private final WiredRig rig = new WiredRig();

    @Test
    void holdsThatStandInTimeEndNewestFirstAndAreNotDropped() {
        long part = rig.start(true, hold(RUN, 1, 10_000), hold(SPEED, 100, 10_000));
        rig.pass(10_200);

        assertThat(rig.writes).containsExactly("run 1", "speed 100", "speed 0", "run 0");
        assertThat(rig.acknowledgement(part).getBegan().getDropped()).isFalse();
        assertThat(rig.acknowledgement(part).getBegan().getHoldsMs()).isBetween(1L, 200L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldThatIsStuckUntilItsSharedEndIsDroppedAndNeverWritten(boolean isRefused) {
        rig.fixedWhileRunning = isRefused;
        rig.deafAt = isRefused ? -1 : SPEED;
        long part = rig.start(true, hold(RUN, 1, 10_000), hold(SPEED, 100, 10_000));
        rig.pass(12_000);
        rig.deafAt = -1;
        rig.pass(20_000);

        assertThat(rig.writes).contains("run 1", "run 0").doesNotContain("speed 100");
        assertThat(rig.acknowledgement(part).getBegan().getDropped()).isTrue();
    }

    @Test
    void aHoldThatRunsOutInTheQueueOfASharedLineIsNotSent() {
        rig.writesWaitUs = 1_000_000;
        long part = rig.start(true, hold(SPEED, 100, 500));
        rig.pass(5_000);

        assertThat(rig.writes).isEmpty();
        assertThat(rig.acknowledgement(part).getBegan().getDropped()).isTrue();
    }

    @Test
    void aLongHoldThatRanOutWhileTheGatewayWasDownIsNotWritten() {
        rig.refusesWrites = true;
        rig.start(true, hold(SPEED, 100, 120_000));
        rig.pass(1_000);
        rig.kill();
        rig.pass(130_000);
        rig.refusesWrites = false;
        rig.restart();
        rig.pass(5_000);

        assertThat(rig.writes).doesNotContain("speed 100");
    }

    @Test
    void aCommandThatComesAfterTheHoldAboveItIsWrittenAndSaysHowLate() {
        rig.fixedWhileRunning = true;
        long part = rig.start(false, hold(RUN, 1, 10_000), put(SPEED, 100));
        rig.pass(20_000);

        assertThat(rig.writes).containsExactly("run 1", "run 0", "speed 100");
        Began began = rig.acknowledgement(part).getBegan();
        assertThat(began.getCommandsMs()).isGreaterThan(began.getHoldsMs() + 10_000);
    }

    @Test
    void aLoneHoldThatTheDriveNeverKeptIsDropped() {
        rig.ceiling = 90;
        long part = rig.perform(hold(SPEED, 100, 5_000));
        rig.pass(10_000);

        assertThat(rig.acknowledgement(part).getBegan().getDropped()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldEndsOnTimeThoughTheDiskHangsAndARestartTakesThatForNoOverride(boolean hasAnotherUnderIt) {
        rig.perform(put(SPEED, 80));
        if (hasAnotherUnderIt) {
            rig.perform(hold(SPEED, 40, 30_000).toBuilder().setLevel(2).build());
        }
        rig.perform(hold(SPEED, 20, 10_000));
        rig.diskHangs = true;
        rig.pass(9_300);
        assertThat(rig.registers[SPEED]).isEqualTo(hasAnotherUnderIt ? 40 : 80);

        rig.diskHangs = false;
        rig.restart();
        rig.pass(5_000);

        assertThat(rig.registers[SPEED]).isEqualTo(80);
        assertThat(rig.writes).containsOnlyOnce("speed 20");
        assertThat(rig.member.getOverridden()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "7, false", "7, true"})
    void aPartThatReplacesATimedHoldIsWrittenThoughTheDiskHangsUnderIt(int hangsAfterMs, boolean gatewayDies) {
        rig.perform(hold(SPEED, 20, 3_000));
        long part = rig.prepare(put(RUN, 1), hold(SPEED, 50, 0));
        rig.commit(part);
        rig.pass(hangsAfterMs);
        rig.diskHangs = true;
        rig.pass(2_000);
        assertThat(rig.writes).containsExactly("speed 20", "run 1", "speed 50");
        assertThat(rig.isApplied(part)).isFalse();

        rig.diskHangs = false;
        if (gatewayDies) {
            rig.restart();
        }
        rig.pass(5_000);

        assertThat(rig.writes).hasSize(3);
        assertThat(rig.isApplied(part)).isTrue();
        assertThat(rig.member.getOverridden()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 5_000})
    void aHoldThatWasNeverWrittenIsDroppedThoughTheGatewayRestartsBeforeOrAfterItsEnd(int afterMs) {
        rig.refusesWrites = true;
        long part = rig.start(true, hold(SPEED, 100, 2_000), put(RUN, 1));
        rig.pass(afterMs);
        rig.refusesWrites = false;
        rig.restart();
        rig.pass(5_000);

        assertThat(rig.acknowledgement(part).getBegan().getDropped()).isTrue();
    }

    @Test
    void aReleaseThatComesJustAfterItsHoldRanOutIsPendingUntilThatEndStands() {
        DeviceOp hold = hold(SPEED, 20, 3_000);
        rig.perform(hold);
        long release = rig.prepare(hold.toBuilder().setVerb(Verb.RELEASE).build());
        rig.refusesWrites = true;
        rig.pass(3_000);
        rig.commit(release);
        rig.pass(2_000);
        assertThat(rig.isApplied(release)).isFalse();

        rig.refusesWrites = false;
        rig.pass(1_000);
        assertThat(rig.writes).containsExactly("speed 20", "speed 0");
        assertThat(rig.isApplied(release)).isTrue();
    }

    @Test
    void aStopAtThePanelToTheValueUnderAHoldIsAnOverride() {
        rig.perform(hold(SPEED, 20, 120_000));
        rig.registers[SPEED] = 0;
        rig.restart();
        rig.pass(5_000);

        assertThat(rig.writes).containsExactly("speed 20");
        assertThat(rig.member.getOverridden()).isTrue();
    }

    @Test
    void noLineIsWrittenWhileTheDiskHangs() {
        long part = rig.prepare(put(SPEED, 80));
        rig.commit(part);
        rig.pass(7);
        rig.diskHangs = true;
        rig.pass(5_000);
        assertThat(rig.writes).isEmpty();

        rig.diskHangs = false;
        rig.pass(2_000);
        assertThat(rig.isApplied(part)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4_000})
    void aHoldEndsWhenItsShardSaysThoughTheGatewaysClocksHaveStoodStill(int leftMs) {
        long part = rig.perform(hold(SPEED, 80, 30_000));
        if (leftMs > 0) {
            rig.member.putBriefHoldsLeftMs(DeviceTupleIds.put(part, 0), leftMs);
        }
        rig.reconnect();
        rig.pass(leftMs);
        assertThat(rig.registers[SPEED]).isEqualTo(80);

        rig.pass(200);
        assertThat(rig.registers[SPEED]).isZero();
    }
}
