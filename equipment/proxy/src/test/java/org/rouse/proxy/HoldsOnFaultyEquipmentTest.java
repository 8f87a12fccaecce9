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
import org.rouse.messages.proto.Vote;
import org.rouse.tuples.Value;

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

    @Test
    void aHoldEndsAlthoughTheRestOfItsOwnPartGetsNoAnswer() {
        rig.deafAt = RUN;
        rig.perform(hold(SPEED, 100, 10_000), put(RUN, 1));
        rig.pass(9_000);
        assertThat(rig.registers[SPEED]).isEqualTo(100);

        rig.pass(7_000);
        assertThat(rig.registers[SPEED]).isZero();
        rig.writes.clear();
        rig.pass(20_000);
        assertThat(rig.writes).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theHoldsOfOnePartStandAndEndTogetherThoughTheLaterIsStuckAtFirst(boolean isRefused) {
        stickAtSpeed(isRefused);
        long part = rig.perform(hold(RUN, 1, 10_000), hold(SPEED, 100, 10_000));
        rig.pass(5_000);
        recover();
        rig.pass(3_000);
        assertThat(rig.registers).containsExactly(1, 100);
        assertThat(rig.isApplied(part)).isTrue();

        rig.pass(isRefused ? 1_500 : 4_500);
        assertThat(rig.registers).containsExactly(0, 0);
    }

    @Test
    void aPartThatStoodWholeEndsAheadOfTheNextOne() {
        rig.fixedWhileRunning = true;
        long first = rig.prepare(hold(RUN, 1, 10_000));
        long second = rig.prepare(put(SPEED, 30));
        rig.commit(first);
        rig.commit(second);
        rig.pass(12_000);

        assertThat(rig.writes).containsExactly("run 1", "run 0", "speed 30");
        assertThat(rig.isApplied(second)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"500, 0", "500, 20000", "1500, 20000", "7300, 0", "7300, 20000"})
    void aStopAtThePanelIsNotUndoneWhileALaterLineIsIgnored(int afterMs, int ignoredForMs) {
        rig.deafAt = SPEED;
        long part = rig.prepare(put(RUN, 1), put(SPEED, 50));
        rig.commit(part);
        rig.pass(afterMs);
        rig.registers[RUN] = 0;
        rig.pass(ignoredForMs);
        recover();
        rig.pass(5_000);
        rig.restart();
        rig.pass(5_000);

        assertThat(rig.writes).containsExactly("run 1");
        assertThat(rig.member.getOverridden()).isTrue();
        assertThat(rig.isApplied(part)).isFalse();
    }

    @Test
    void aStopAtThePanelIsNotUndoneIfTheDriveFallsSilentWhileALineIsIgnored() {
        rig.deafAt = SPEED;
        rig.perform(put(RUN, 1), put(SPEED, 50));
        rig.pass(5_000);
        rig.answers = false;
        rig.registers[RUN] = 0;
        rig.pass(4_000);
        rig.answers = true;
        rig.pass(10_000);

        assertThat(rig.writes).containsExactly("run 1");
        assertThat(rig.member.getOverridden()).isTrue();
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
    void whileASensorCannotBeReadACommitIsWrittenButNoVoteIsGiven() {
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

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void aHoldEndsOnTimeAheadOfItsOwnStuckLineAndTheDriveServesAgainAfterwards(boolean isRefused, boolean nextIsAHold) {
        stickAtSpeed(isRefused);
        rig.perform(hold(RUN, 1, 10_000), nextIsAHold ? hold(SPEED, 100, 20_000) : put(SPEED, 100));
        rig.pass(8_500);
        assertThat(rig.registers).containsExactly(1, 0);
        rig.pass(isRefused ? 1_500 : 5_500);
        assertThat(rig.registers[RUN]).isZero();

        recover();
        rig.pass(40_000);
        assertThat(rig.writes).containsOnlyOnce("run 1");
        assertThat(rig.isApplied(rig.perform(put(SPEED, 5)))).isTrue();
    }

    private void stickAtSpeed(boolean isRefused) {
        rig.fixedWhileRunning = isRefused;
        rig.deafAt = isRefused ? -1 : SPEED;
    }

    private void recover() {
        rig.fixedWhileRunning = false;
        rig.deafAt = -1;
    }

    private void fitAProbe() {
        rig.fit(Equipment.Signal.NONE, Value.of(0));
    }
}
