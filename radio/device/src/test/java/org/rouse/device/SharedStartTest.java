package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.ME;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Value;
import org.rouse.wire.Downlink;
import org.rouse.wire.Frame;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink;

/** A damper that stands at 20 is locked for a hold of 10 s at 100, whose stage starts as the test begins. */
class SharedStartTest {
    private static final Value HELD = Value.of(100);
    private static final Value BASE = Value.of(20);

    private final Rig rig = Rig.joined();
    private long startUs;

    @BeforeEach
    void lock() {
        rig.tell(Rig.prepare(1, 1, new Op.Hold(DAMPER, 2, 5, HELD, 10_000)));
        rig.board.moves.clear();
        startUs = rig.board.nowUs;
    }

    @Test
    void aHoldThatIsHeardLateLastsOnlyForWhatIsLeft() {
        runUntilMs(4_000);
        rig.deliver(commit(1));

        assertHeldUntilItsEnd();
        assertThat(rig.last(Uplink.Began.class).afterMs()).isBetween(3_990L, 4_010L);
    }

    @Test
    void aDelayedCommitMovesNothingUntilAFreshOneComes() {
        Frame delayed = commit(1);
        runUntilMs(3_000);
        rig.heard.clear();
        rig.deliver(delayed);

        assertThat(rig.board.moves).isEmpty();
        assertThat(rig.all(Uplink.Vote.class)).as("it asks again").isNotEmpty();
        rig.deliver(commit(1));
        assertHeldUntilItsEnd();
    }

    @Test
    void manyRecordedCommitsDoNotStretchAHold() {
        List<Frame> recorded = Stream.generate(() -> commit(1)).limit(20).toList();
        runUntilMs(700);
        recorded.forEach(rig.board.firmware()::received);

        assertHeldUntilItsEnd();
    }

    @Test
    void recordedCommitsMoveNothingAfterAPowerCut() {
        List<Frame> recorded = Stream.generate(() -> commit(1)).limit(20).toList();
        runUntilMs(13_000);
        rig.board.cutPower();
        recorded.forEach(rig::deliver);

        assertThat(rig.board.moves).isEmpty();
    }

    @Test
    void aHoldThatIsHeardAfterItsEndIsDroppedAndSaysSoAfterAPowerCutToo() {
        runUntilMs(13_000);
        rig.deliver(commit(1));
        rig.board.cutPower();
        rig.heard.clear();
        rig.deliver(commit(1));

        assertThat(rig.board.moves).isEmpty();
        assertThat(rig.last(Uplink.Began.class).dropped()).isTrue();
    }

    @Test
    void whenAPartBeganIsKeptThroughManyLaterPartsUntilTheShardsFloorPassesIt() {
        runUntilMs(13_000);
        rig.deliver(commit(1));
        for (long number = 2; number < 40; number++) {
            rig.tell(Rig.prepare(number, 1, Rig.put(DAMPER, 20)));
            rig.tell(Rig.commit(number));
        }
        rig.deliver(commit(1));
        assertThat(rig.last(Uplink.Began.class).dropped()).isTrue();

        rig.tell(new Downlink.Floor(ME, 40));
        rig.deliver(commit(1));
        assertThat(rig.last(Uplink.Began.class)).isEqualTo(new Uplink.Began(1, 0, false, false));
    }

    @Test
    void aCommandWithNoTimeIsAppliedOnADelayedCommit() {
        rig.tell(Rig.release(1), Rig.prepare(2, 2, Rig.put(DAMPER, 100)));
        Frame delayed = commit(2);
        runUntilMs(13_000);
        rig.deliver(delayed);

        assertThat(rig.board.moves).containsExactly(HELD);
        assertThat(rig.last(Uplink.Began.class).exact()).isFalse();
    }

    private void assertHeldUntilItsEnd() {
        runUntilMs(9_750);
        assertThat(rig.board.moves).containsExactly(HELD);
        runUntilMs(10_250);
        assertThat(rig.board.moves).containsExactly(HELD, BASE);
    }

    private void runUntilMs(long ms) {
        rig.board.runMs(ms - (rig.board.nowUs - startUs) / 1000);
    }

    private Frame commit(long number) {
        long nowUs = rig.board.nowUs;
        Downlink.StageAge age = new Downlink.StageAge(
                true, false, (nowUs - startUs) / 1000, rig.newestCount, (nowUs - rig.newestCountUs) / 1000);
        return rig.seal(new Downlink.Commit(ME, number, Downlink.Ack.NOW, null, age));
    }
}
