package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.PPM;
import static org.rouse.device.Rig.highPpm;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;
import static org.rouse.device.Rig.release;

import java.math.BigDecimal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink.Answer;
import org.rouse.wire.Uplink.Sample;
import org.rouse.wire.Uplink.Vote;

class BrokenSensorTest {
    private final Rig rig = Rig.joined();

    @BeforeEach
    void sense() {
        rig.sense(PPM, 1200);
        rig.logAll();
    }

    @Test
    void aSensorThatShowsNoNumberLosesItsReadingAndRefusesOnlyThePartsOnIt() {
        showNaN();

        assertThat(rig.last(Sample.class).kind()).isEqualTo(Sample.Kind.NO_READING);
        assertThat(rig.bag()).noneMatch(tuple -> tuple.startsWith("ppm"));
        assertThat(rig.ask(prepare(1, 1, new Op.None(PPM, Condition.ANY)))).isEqualTo(Answer.REFUSED);
        assertThat(rig.ask(prepare(2, 2, put(DAMPER, 0)))).isEqualTo(Answer.OK);
    }

    @Test
    void aSensorThatBreaksUnderALockWithdrawsAndKeepsItsReadingUntilTheLockEnds() {
        rig.ask(prepare(1, 1, highPpm()));
        showNaN();
        assertThat(rig.last(Vote.class).answer()).isEqualTo(Answer.WITHDRAWN);
        assertThat(rig.bag()).contains("ppm=1200");

        rig.tell(release(1));
        assertThat(rig.bag()).doesNotContain("ppm=1200");
    }

    @Test
    void aBrokenSensorSaysSoOnceAndIsMendedByItsNextReading() {
        showNaN();
        rig.logAll();
        rig.forgetHistory();
        showNaN();
        assertThat(rig.frames).isZero();

        rig.sense(PPM, 1200);
        assertThat(rig.ask(prepare(1, 1, highPpm()))).isEqualTo(Answer.OK);
    }

    @Test
    void aReadingWithMorePlacesThanATupleHoldsIsRounded() {
        rig.board.sample(PPM, Value.of(new BigDecimal("0.00012345678901234567891")));
        rig.board.runMs(20);

        assertThat(rig.bag()).contains("ppm=0.000123456789012346");
    }

    private void showNaN() {
        rig.board.sample(PPM, Value.of("NaN"));
        rig.board.runMs(20);
    }
}
