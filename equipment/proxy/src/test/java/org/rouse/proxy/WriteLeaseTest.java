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
import org.rouse.messages.proto.Lease;
import org.rouse.platform.VirtualClock;

/** A gateway that cannot reach its shard does not know whether its equipment is still its own. */
class WriteLeaseTest {
    private final WiredRig rig = new WiredRig();

    @Test
    void aCommitIsWrittenThoughTheShardIsLostJustAfterIt() {
        rig.pass(30_000);
        long part = rig.prepare(put(SPEED, 80));
        rig.grantsLeases = false;
        rig.commit(part);
        rig.pass(200);

        assertThat(rig.writes).containsExactly("speed 80");
    }

    @Test
    void aCommitThatOutlivesItsLeaseWaitsForAnother() {
        long part = rig.prepare(put(SPEED, 80));
        rig.grantsLeases = false;
        rig.pass(15_000);
        rig.commit(part);

        assertWaitsForALease("speed 80");
    }

    @Test
    void aLeaseThatWasAskedForBeforeARestartPermitsNoLines() {
        VirtualClock clock = new VirtualClock(0);
        WriteLease lease = new WriteLease(clock, request -> {});
        Lease early =
                Lease.newBuilder().setAskedUs(clock.nowUs()).setLastsMs(10_000).build();
        lease.granted(early);
        clock.advance(1_000);
        lease.askAnew();
        lease.granted(early);
        assertThat(lease.permitsLines()).isFalse();

        lease.granted(early.toBuilder().setAskedUs(clock.nowUs()).build());
        assertThat(lease.permitsLines()).isTrue();
    }

    @Test
    void aHoldEndsWithoutALeaseIfItsRegisterHasBeenWatched() {
        holdAndLoseTheShard();
        rig.pass(62_000);

        assertThat(rig.writes).containsExactly("speed 0");
    }

    @Test
    void theEndOfAHoldThatWasRefusedIsTriedAgainWithoutALease() {
        holdAndLoseTheShard();
        rig.refusesWrites = true;
        rig.pass(70_000);
        rig.refusesWrites = false;
        rig.pass(2_000);

        assertThat(rig.writes).containsExactly("speed 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldEndsWithoutALeaseBehindAStuckWriteWhichWaitsForOne(boolean isRefused) {
        rig.perform(hold(RUN, 1, 30_000));
        rig.fixedWhileRunning = isRefused;
        rig.deafAt = isRefused ? -1 : SPEED;
        rig.perform(put(SPEED, 30));
        rig.grantsLeases = false;
        rig.pass(30_000);
        assertThat(rig.writes).containsExactly("run 1", "run 0");

        rig.writes.clear();
        rig.deafAt = -1;
        assertWaitsForALease("speed 30");
    }

    @Test
    void aHoldDoesNotEndWithoutALeaseIfSomebodyElseHasMadeTheStuckWrite() {
        rig.perform(hold(RUN, 1, 30_000));
        rig.fixedWhileRunning = true;
        rig.perform(put(SPEED, 30));
        rig.grantsLeases = false;
        rig.pass(15_000);
        rig.registers[SPEED] = 30;
        rig.pass(30_000);

        assertThat(rig.writes).containsExactly("run 1");
    }

    @Test
    void theEndOfAHoldWaitsIfItsRegisterWentUnpolled() {
        VirtualClock clock = new VirtualClock(0);
        WriteLease lease = new WriteLease(clock, request -> {});
        lease.granted(
                Lease.newBuilder().setAskedUs(clock.nowUs()).setLastsMs(10_000).build());
        lease.surveyed(true, false);
        clock.advance(30_000_000);
        for (int second = 0; second < 60; second++) {
            lease.surveyed(true, second == 0);
            assertThat(lease.permitsEndOfHold()).isFalse();
            clock.advance(1_000_000);
        }
    }

    @ParameterizedTest
    @CsvSource({"13, 6", "50, 6", "13, 30"})
    void aHoldEndsOnTimeWithoutALeaseThoughItsDriveWasSilentForAWhile(int fromS, int forS) {
        holdAndLoseTheShard();
        rig.pass(fromS * 1_000L);
        rig.answers = false;
        rig.pass(forS * 1_000L);
        rig.answers = true;
        rig.pass((58 - fromS - forS) * 1_000L);
        assertThat(rig.writes).isEmpty();

        rig.pass(2_000);
        assertThat(rig.writes).containsExactly("speed 0");
    }

    @Test
    void afterALongSilenceTheShardHasTimeToSayThatTheEquipmentHasMoved() {
        holdAndLoseTheShard();
        rig.answers = false;
        rig.pass(70_000);
        rig.answers = true;
        rig.pass(9_000);
        assertThat(rig.writes).isEmpty();

        rig.pass(4_000);
        assertThat(rig.writes).containsExactly("speed 0");
    }

    @Test
    void aHoldDoesNotEndWithoutALeaseIfItsDriveComesBackWithAnotherValue() {
        holdAndLoseTheShard();
        rig.answers = false;
        rig.pass(30_000);
        rig.registers[SPEED] = 50;
        rig.answers = true;
        rig.pass(60_000);

        assertThat(rig.writes).isEmpty();
    }

    @Test
    void theEndOfAHoldWaitsIfSomebodyElseHasWrittenMeanwhile() {
        holdAndLoseTheShard();
        rig.registers[SPEED] = 50;
        rig.pass(30_000);
        rig.registers[SPEED] = 20;

        assertWaitsForALease("speed 0");
    }

    private void holdAndLoseTheShard() {
        rig.perform(hold(SPEED, 20, 60_000));
        rig.grantsLeases = false;
        rig.writes.clear();
    }

    private void assertWaitsForALease(String write) {
        rig.pass(60_000);
        assertThat(rig.writes).isEmpty();

        rig.grantsLeases = true;
        rig.pass(2_000);
        assertThat(rig.writes).containsExactly(write);
    }
}
