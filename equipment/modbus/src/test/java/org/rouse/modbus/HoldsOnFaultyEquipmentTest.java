package org.rouse.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.modbus.WiredRig.RUN;
import static org.rouse.modbus.WiredRig.SPEED;
import static org.rouse.modbus.WiredRig.hold;
import static org.rouse.modbus.WiredRig.put;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Vote;

/** A fault at one register does not keep a timed hold at another. */
class HoldsOnFaultyEquipmentTest {
    private final WiredRig rig = new WiredRig();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldEndsBehindAWriteThatGetsNoAnswer(boolean answersLate) {
        rig.perform(hold(SPEED, 100, 10_000));
        rig.deafAt = RUN;
        rig.storesSlowly = answersLate;
        long part = rig.perform(put(RUN, 1));
        rig.pass(7_500);
        assertThat(rig.writes).containsExactly("speed 100");

        rig.pass(3_000);
        assertThat(rig.writes).containsExactly("speed 100", "speed 0");
        rig.pass(20_000);
        assertThat(rig.isApplied(part)).isFalse();

        rig.deafAt = -1;
        rig.pass(4_000);
        assertThat(rig.writes).containsExactly("speed 100", "speed 0", "run 1");
        assertThat(rig.isApplied(part)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theHoldsOfOnePartStandTogetherThoughTheLaterIsStuckAtFirst(boolean isRefused) {
        rig.fixedWhileRunning = isRefused;
        rig.deafAt = isRefused ? -1 : SPEED;
        rig.perform(hold(RUN, 1, 10_000), hold(SPEED, 100, 10_000));
        rig.pass(18_000);
        rig.fixedWhileRunning = false;
        rig.deafAt = -1;
        rig.pass(8_000);
        assertThat(rig.registers).containsExactly(1, 100);

        rig.pass(5_000);
        assertThat(rig.registers).containsExactly(0, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5_000})
    void aChangeAtThePanelMeanwhileIsAnOverride(int afterMs) {
        rig.perform(hold(SPEED, 100, 10_000));
        rig.deafAt = RUN;
        rig.perform(put(RUN, 1));
        rig.pass(afterMs);
        rig.registers[SPEED] = 55;
        rig.pass(30_000);
        rig.deafAt = -1;
        rig.pass(5_000);

        assertThat(rig.writes).containsExactly("speed 100");
        assertThat(rig.member.getOverridden()).isTrue();
    }

    @Test
    void anEndThatWasRefusedIsTriedAgainBehindAWriteThatStillIs() {
        rig.perform(hold(RUN, 1, 10_000));
        rig.refusesWrites = true;
        rig.perform(put(SPEED, 30));
        rig.pass(15_000);
        rig.refusesWrites = false;
        rig.fixedWhileRunning = true;
        rig.pass(3_000);

        assertThat(rig.writes).containsExactly("run 1", "run 0", "speed 30");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHoldEndsWhileASensorCannotBeRead(boolean shardIsThere) {
        fitAProbe();
        rig.perform(hold(SPEED, 100, 30_000));
        rig.probeIsBroken = true;
        rig.grantsLeases = shardIsThere;
        rig.pass(28_500);
        assertThat(rig.writes).containsExactly("speed 100");

        rig.pass(2_000);
        assertThat(rig.writes).containsExactly("speed 100", "speed 0");
    }

    @Test
    void soIsACommitWrittenButNoVoteIsGiven() {
        fitAProbe();
        long voted = rig.prepare(put(SPEED, 80));
        rig.probeIsBroken = true;
        rig.commit(voted);
        rig.pass(2_000);
        long later = rig.prepare(put(RUN, 1));

        assertThat(rig.writes).containsExactly("speed 80");
        assertThat(rig.isApplied(voted)).isTrue();
        assertThat(rig.vote(later)).isEqualTo(Vote.Answer.REFUSED);
    }

    @Test
    void anOverrideIsSeenAndLeftAloneWhileASensorCannotBeRead() {
        fitAProbe();
        rig.perform(hold(SPEED, 100, 10_000));
        rig.probeIsBroken = true;
        rig.pass(3_000);
        rig.registers[SPEED] = 55;
        rig.pass(20_000);
        rig.probeIsBroken = false;
        rig.pass(3_000);

        assertThat(rig.writes).containsExactly("speed 100");
        assertThat(rig.member.getOverridden()).isTrue();
    }

    private void fitAProbe() {
        rig.hasProbe = true;
        rig.restartWithBlankFlash();
        rig.pass(2_000);
        rig.writes.clear();
    }
}
