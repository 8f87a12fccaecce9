package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.BADGE;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.FIRST_TUPLES;
import static org.rouse.device.Rig.ME;
import static org.rouse.device.Rig.commit;
import static org.rouse.device.Rig.prepare;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.tuples.Value;
import org.rouse.wire.Downlink;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink.Sample;

/** A device between the order to join again and its welcome. */
class BlankDeviceTest {
    private final Rig rig = Rig.joined();

    @ParameterizedTest
    @ValueSource(ints = {20_000, 200_000})
    void aTimedHoldEndsOnTime(int lastsMs) {
        holdAndRejoin(lastsMs);

        rig.board.runMs(lastsMs - 2_000);
        assertThat(rig.board.outputs).containsEntry(DAMPER, Value.of(100));
        rig.board.runMs(2_000);
        assertThat(rig.board.outputs).containsEntry(DAMPER, Value.of(20));
    }

    @Test
    void aLongHoldEndsAfterAPowerCutToo() {
        holdAndRejoin(200_000);
        rig.board.runMs(100_000);
        rig.board.cutPower();

        rig.board.runMs(115_000);
        assertThat(rig.board.outputs).containsEntry(DAMPER, Value.of(20));
    }

    @ParameterizedTest
    @CsvSource({"1, 0, false, false", "1, 15000, false, true", "17, 0, false, true", "1, 0, true, true"})
    void anEventIsToldOrItsLossIs(int presses, int waitMs, boolean losesPower, boolean isLost) {
        rig.tell(new Downlink.Rejoin(ME, 1));
        for (int press = 0; press < presses; press++) {
            rig.sense(BADGE, press);
        }
        rig.board.runMs(waitMs);
        if (losesPower) {
            rig.board.cutPower();
        }
        rig.forgetHistory();
        rig.board.runMs(waitMs > 0 ? 5_000 : 0);
        rig.join(1, FIRST_TUPLES);

        assertThat(rig.all(Sample.class).stream().anyMatch(sample -> sample.kind() == Sample.Kind.OVERFLOW))
                .isEqualTo(isLost);
    }

    @Test
    void theLossOfItsBacklogOutlastsAPowerCut() {
        rig.sense(BADGE, 7);
        rig.tell(new Downlink.Rejoin(ME, 1));
        rig.board.cutPower();
        rig.forgetHistory();
        rig.join(1, FIRST_TUPLES);

        assertThat(rig.all(Sample.class)).anyMatch(sample -> sample.kind() == Sample.Kind.OVERFLOW);
    }

    private void holdAndRejoin(int lastsMs) {
        rig.tell(prepare(1, 1, new Op.Hold(DAMPER, 2, 7, Value.of(100), lastsMs)));
        rig.tell(commit(1));
        rig.tell(new Downlink.Rejoin(ME, 1));
    }
}
