package org.rouse.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.proxy.WiredRig.RUN;
import static org.rouse.proxy.WiredRig.SPEED;
import static org.rouse.proxy.WiredRig.hold;
import static org.rouse.proxy.WiredRig.put;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.Verb;
import org.rouse.messages.proto.Vote;
import org.rouse.tuples.Condition;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Value;

/** A committed part reaches the registers whole and in order, and is acknowledged only then. */
class CommittedWritesTest {
    private final WiredRig rig = new WiredRig();

    static IntStream moments() {
        return IntStream.range(0, 40).map(step -> 3 * step);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void aGatewayThatDiesBetweenTwoCommitsStillMakesTheLast(int afterMs) {
        rig.declare(new Equipment.Recovery(true, null));
        rig.perform(put(SPEED, 80));
        long stop = rig.prepare(put(SPEED, 0));
        long start = rig.prepare(put(SPEED, 80));
        rig.commit(stop);
        rig.commit(start);
        rig.pass(afterMs);
        rig.restart();
        rig.pass(5_000);

        assertThat(rig.registers[SPEED]).isEqualTo(80);
        assertThat(rig.member.getFloor()).isGreaterThan(start);
        assertThat(rig.member.getOverridden()).isFalse();
    }

    @ParameterizedTest
    @MethodSource("moments")
    void writesAreRedoneInTheOrderOfTheirLines(int afterMs) {
        rig.declare(new Equipment.Recovery(true, null));
        rig.commit(rig.prepare(put(SPEED, 80), put(RUN, 1)));
        rig.pass(afterMs);
        rig.restart();
        rig.pass(5_000);

        assertThat(rig.writes).startsWith("speed 80").endsWith("run 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldEndsOnTimeBehindAWriteThatTheDriveRefuses(boolean restartsAtItsEnd) {
        rig.fixedWhileRunning = true;
        rig.perform(hold(RUN, 1, 10_000));
        long part = rig.perform(put(SPEED, 30));
        rig.pass(7_500);
        assertThat(rig.writes).containsExactly("run 1");

        if (restartsAtItsEnd) {
            rig.answers = false;
            rig.pass(2_000);
            rig.answers = true;
            rig.restart();
        }
        rig.pass(3_000);
        assertThat(rig.writes).containsExactly("run 1", "run 0", "speed 30");
        assertThat(rig.isApplied(part)).isTrue();
    }

    @Test
    void aHoldEndsAlthoughTheRestOfItsOwnPartIsRefused() {
        rig.fixedWhileRunning = true;
        long part = rig.perform(hold(RUN, 1, 10_000), put(SPEED, 30));
        rig.pass(8_500);
        assertThat(rig.writes).containsExactly("run 1");
        assertThat(rig.isApplied(part)).isFalse();

        rig.pass(3_000);
        assertThat(rig.writes).containsExactly("run 1", "run 0", "speed 30");
        assertThat(rig.said)
                .as("the shard, which would date the hold only now, is told that it has run out")
                .anyMatch(item -> item.getSample().getKind() == Sample.Kind.READING
                        && item.getSample().getValue().equals(Protos.data(Value.of(DeviceTupleIds.put(part, 0)))));
    }

    @Test
    void theEndOfAHoldDoesNotUncoverALaterLineOfAPartThatIsRefused() {
        rig.fixedWhileRunning = true;
        rig.perform(hold(RUN, 1, 10_000));
        rig.perform(put(SPEED, 30), put(RUN, 2));
        rig.pass(20_000);

        assertThat(rig.writes).containsExactly("run 1");
    }

    @Test
    void aDriveThatRestartsBetweenTwoWritesGetsBothAgain() {
        rig.fit(Equipment.Signal.RESTARTS, Value.of(0));
        rig.afterWrite = () -> {
            if (rig.writes.size() == 2) {
                powerCut();
            }
        };
        long part = rig.perform(put(SPEED, 80), put(RUN, 1));
        assertThat(rig.isApplied(part)).isFalse();
        rig.pass(10_000);

        assertThat(rig.writes).containsExactly("speed 80", "run 1", "speed 80", "run 1");
        assertThat(rig.isApplied(part)).isTrue();
    }

    @Test
    void aPartThatNeverStoodWholeIsNotAcknowledged() {
        rig.afterWrite = () -> rig.registers[SPEED] = rig.registers[RUN] == 1 ? 0 : rig.registers[SPEED];
        long part = rig.perform(put(SPEED, 80), put(RUN, 1));
        rig.registers[RUN] = 0;
        rig.pass(3_000);
        rig.registers[SPEED] = 80;
        rig.pass(3_000);

        assertThat(rig.isApplied(part)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10_000})
    void aDriveThatForgetsItsSetpointAfterItsVoteGetsTheCommit(int commitAfterMs) {
        rig.fit(Equipment.Signal.RESTARTS, Value.of(0));
        rig.perform(put(SPEED, 40));
        long part = rig.prepare(put(SPEED, 80));
        powerCut();
        rig.pass(commitAfterMs);
        rig.commit(part);
        rig.pass(10_000);

        assertThat(rig.registers[SPEED]).isEqualTo(80);
        assertThat(rig.isApplied(part)).isTrue();
    }

    @Test
    void aValueFromBeforeItsRangeWasNarrowedIsWrittenAsTheNearestAndNotVouchedFor() {
        rig.snapshot[SPEED] = 80;
        rig.max = 70;
        rig.restartWithBlankFlash();
        rig.pass(2_000);
        long read = rig.prepare(DeviceOp.newBuilder()
                .setVerb(Verb.RD)
                .setPoint(SPEED)
                .setCondition(Protos.data(Condition.equalTo(Value.of(80))))
                .build());

        assertThat(rig.registers[SPEED]).isEqualTo(70);
        assertThat(rig.vote(read)).isEqualTo(Vote.Answer.NOK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHoldWhoseWriteIsLateStandsForItsWholeTime(boolean gatewayRestarts) {
        rig.refusesWrites = true;
        rig.perform(hold(SPEED, 100, 20_000));
        rig.pass(25_000);
        if (gatewayRestarts) {
            rig.restart();
        }
        rig.refusesWrites = false;
        rig.pass(20_000);
        assertThat(rig.writes).containsExactly("speed 100");

        rig.pass(2_000);
        assertThat(rig.writes).containsExactly("speed 100", "speed 0");
    }

    @Test
    void aWriteThatIsAnsweredTooLateIsNotRepeatedOnceItShows() {
        rig.storesSlowly = true;
        long part = rig.perform(put(SPEED, 80), put(RUN, 1));
        rig.pass(10_000);

        assertThat(rig.writes).containsExactly("speed 80", "run 1");
        assertThat(rig.isApplied(part)).isTrue();
    }

    @Test
    void aWriteThatNeverShowsIsGivenUpAsAnOverride() {
        rig.storesSlowly = true;
        rig.ceiling = 45;
        long part = rig.perform(put(SPEED, 50));
        rig.pass(30_000);

        assertThat(rig.writes).hasSize(1);
        assertThat(rig.member.getOverridden()).isTrue();
        assertThat(rig.isApplied(part)).isFalse();
    }

    @Test
    void aWriteThatIsLostAgainAndAgainIsMadeWhenTheDriveTakesWrites() {
        rig.losesWrites = true;
        long part = rig.perform(put(SPEED, 50));
        rig.pass(20_000);
        rig.losesWrites = false;
        rig.pass(5_000);

        assertThat(rig.writes).containsExactly("speed 50");
        assertThat(rig.member.getOverridden()).isFalse();
        assertThat(rig.isApplied(part)).isTrue();
    }

    @Test
    void aStoppedDeviceAsksNothingMore() {
        rig.prepare(put(SPEED, 80));
        rig.stop();
        rig.requests = 0;
        rig.pass(5_000);

        assertThat(rig.requests).isZero();
    }

    @Test
    void aRestartedGatewaySaysOfADeadDriveOnlyThatItIsSilent() {
        rig.answers = false;
        rig.restart();
        rig.pass(10_000);

        assertThat(rig.said).isNotEmpty().allMatch(GatewayItem::hasSilent);
    }

    private void powerCut() {
        rig.probe = Value.of(1);
        rig.registers[RUN] = 0;
        rig.registers[SPEED] = 0;
        rig.answers = false;
        rig.clock.after(3_000_000, () -> rig.answers = true);
    }
}
