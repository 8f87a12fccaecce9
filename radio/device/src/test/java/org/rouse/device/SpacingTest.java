package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.BADGE;
import static org.rouse.device.Rig.ME;
import static org.rouse.device.Rig.PPM;

import org.junit.jupiter.api.Test;
import org.rouse.wire.Downlink;
import org.rouse.wire.Uplink;

class SpacingTest {
    private static final Downlink A_SECOND = new Downlink.Spacing(ME, 1_000);

    private final Rig rig = Rig.joined();

    @Test
    void eventsShareAFrameASecondAndMakeNoOffers() {
        rig.tell(Rig.brief(true, false), A_SECOND);
        rig.forgetHistory();

        for (int badge = 1; badge <= 6; badge++) {
            rig.sense(BADGE, badge);
            rig.board.runMs(300);
        }
        rig.board.runMs(2_000);

        assertThat(rig.frames).isBetween(3, 5);
        assertThat(rig.all(Uplink.Vote.class)).isEmpty();
        assertThat(rig.all(Uplink.Sample.class).stream()
                        .map(Uplink.Sample::number)
                        .distinct())
                .hasSize(6);
    }

    @Test
    void aWithdrawalDoesNotWait() {
        rig.sense(PPM, 1_500);
        rig.logAll();
        rig.tell(Rig.prepare(1, 1, Rig.highPpm()), A_SECOND);
        rig.board.runMs(20);
        rig.forgetHistory();

        rig.sense(PPM, 400);
        rig.board.runMs(200);

        assertThat(rig.all(Uplink.Vote.class))
                .filteredOn(vote -> vote.answer() == Uplink.Answer.WITHDRAWN)
                .hasSizeGreaterThan(2);
    }

    @Test
    void aSpacingLapsesByItself() {
        rig.tell(Rig.brief(true, false), A_SECOND);
        rig.board.runMs(1_000 * Downlink.Spacing.LASTS_SPACINGS);
        rig.forgetHistory();

        rig.sense(BADGE, 1);
        rig.board.runMs(10);

        assertThat(rig.all(Uplink.Vote.class)).anyMatch(vote -> vote.answer() == Uplink.Answer.OFFERED);
    }
}
