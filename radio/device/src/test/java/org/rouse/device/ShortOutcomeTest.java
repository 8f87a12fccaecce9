package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.ME;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;

import org.junit.jupiter.api.Test;
import org.rouse.wire.Downlink;
import org.rouse.wire.Frame;

/** Numbers 1 and 17 have the same short form. */
class ShortOutcomeTest {
    private final Rig rig = Rig.joined();

    @Test
    void aShortCommitAppliesTheLockThatItNames() {
        rig.tell(prepare(1, 1, put(DAMPER, 70)));
        rig.tell(shortCommit(2));
        assertThat(rig.bag()).contains("position=20");
        rig.tell(shortCommit(1));
        assertThat(rig.bag()).contains("position=70");
    }

    @Test
    void anOldOneThatComesLateLeavesALaterLockAlone() {
        rig.tell(prepare(1, 1, put(DAMPER, 70)));
        Frame late = rig.seal(shortCommit(1));
        rig.tell(Rig.commit(1));
        rig.tell(prepare(17, 17, put(DAMPER, 99)));
        rig.deliver(late);
        assertThat(rig.bag()).contains("position=70");
    }

    @Test
    void oldFramesPlayedAgainAfterAPowerCutLeaveALaterLockAlone() {
        Frame prepare = rig.seal(prepare(1, 1, put(DAMPER, 70)));
        Frame first = rig.seal(shortCommit(1));
        Frame second = rig.seal(shortCommit(1));
        rig.deliver(prepare);
        rig.deliver(first);
        rig.tell(prepare(17, 17, put(DAMPER, 99)));
        rig.board.cutPower();
        rig.board.runMs(100);

        rig.deliver(first);
        rig.deliver(prepare);
        rig.deliver(second);
        assertThat(rig.bag()).contains("position=70");

        rig.tell(Rig.commit(17));
        assertThat(rig.bag()).contains("position=99");
    }

    @Test
    void aShortOutcomeFromANewGatewayCountsOnlyAfterAWholeNumber() {
        rig.tell(prepare(1, 1, put(DAMPER, 70)));
        rig.epoch++;
        rig.tell(shortCommit(1));
        assertThat(rig.bag()).contains("position=20");
        rig.tell(new Downlink.Floor(ME, 1), shortCommit(1));
        assertThat(rig.bag()).contains("position=70");
    }

    private static Downlink shortCommit(long number) {
        return Downlink.ShortOutcome.of(ME, number, true, null, 0);
    }
}
