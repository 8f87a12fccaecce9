package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.FIRST_TUPLES;
import static org.rouse.device.Rig.ME;
import static org.rouse.device.Rig.commit;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.tuples.Value;
import org.rouse.wire.Downlink;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink;

/** The damper is a one-time command here, like a door's release. */
class MomentaryTest {
    private final Rig rig = new Rig(true);

    MomentaryTest() {
        rig.join(1, FIRST_TUPLES);
        rig.logAll();
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "false, 2", "true, 0"})
    void aCommandThatAPowerCutMayHaveTakenIsDropped(boolean isAHold, int moreCuts) {
        rig.tell(prepare(1, 1, isAHold ? new Op.Hold(DAMPER, 2, 7, Value.of(100), 5_000) : put(DAMPER, 100)));
        rig.forgetHistory();
        rig.board.planCut(0, FakeBoard.Cut.ALL_BYTES_BUT_NO_CALLBACK);
        rig.tell(commit(1));
        for (int cut = 0; cut < moreCuts; cut++) {
            rig.board.runMs(500);
            rig.board.cutPower();
        }
        rig.board.runMs(2_000);
        rig.tell(commit(1));

        assertThat(rig.board.cuts).isOne();
        assertThat(rig.board.moves).doesNotContain(Value.of(100));
        assertThat(rig.all(Uplink.Began.class)).isNotEmpty().allMatch(Uplink.Began::dropped);
        assertThat(rig.all(Uplink.Applied.class)).isEmpty();
        assertThat(rig.all(Uplink.Over.class)).allMatch(over -> over.through() < 1);

        rig.tell(new Downlink.Floor(ME, 2), prepare(2, 2, put(DAMPER, 100)));
        assertThat(rig.last(Uplink.Over.class).through()).isOne();
    }

    @Test
    void oneThatWasGivenSomeTimeBeforeIsApplied() {
        rig.tell(prepare(1, 1, put(DAMPER, 100)));
        rig.tell(new Downlink.Commit(ME, 1, Downlink.Ack.LAZY, null));
        rig.board.cutPower();
        rig.board.runMs(2_000);
        rig.tell(commit(1));

        assertThat(rig.board.moves).containsOnlyOnce(Value.of(100));
        assertThat(rig.all(Uplink.Began.class)).isEmpty();
        assertThat(rig.heard).anyMatch(item -> Rig.acknowledges(item, 1));
    }
}
