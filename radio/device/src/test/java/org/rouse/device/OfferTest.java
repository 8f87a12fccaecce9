package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.rouse.device.Rig.BADGE;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.PPM;
import static org.rouse.device.Rig.commit;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;
import static org.rouse.device.Rig.release;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.wire.OfferClock;
import org.rouse.wire.Uplink.Answer;
import org.rouse.wire.Uplink.Vote;

class OfferTest {
    private final Rig rig = Rig.joined();

    @BeforeEach
    void invite() {
        rig.tell(Rig.brief(true, false));
        rig.forgetHistory();
    }

    @Test
    void aReportCarriesAVoteThatIsInFlashAndNeverLooksYoungerThanItIs() {
        rig.board.runMs(100_000);
        rig.forgetHistory();
        rig.sense(PPM, 1200);

        Vote offer = rig.last(Vote.class);
        assertThat(rig.frames).isEqualTo(1);
        assertThat(offer.answer()).isEqualTo(Answer.OFFERED);
        assertThat(rig.board.log.lines).containsExactly("publish 1200", "lock 1");
        assertThat(OfferClock.oldestMs(offer.ask() - 1, 105_020_000)).isBetween(5_000L, 5_300L);
    }

    @Test
    void theNextReadingIsHeldBackAndTheOfferLapsesEvenAcrossAPowerCut() {
        rig.sense(PPM, 1200);
        rig.sense(PPM, 1300);
        assertThat(rig.last(Vote.class)).isEqualTo(new Vote(1, Answer.OFFERED, 0, 2));

        rig.board.cutPower();
        rig.board.runMs(2_000);
        assertThat(rig.last(Vote.class)).isEqualTo(new Vote(1, Answer.OFFERED, 0, 2));
        assertThat(rig.bag()).contains("ppm=1200");
        rig.tell(release(1));
        assertThat(rig.bag()).contains("ppm=1300");
    }

    @Test
    void anOfferStandsWhenTheInvitationEnds() {
        rig.sense(PPM, 1200);
        rig.tell(Rig.brief(false, false));
        rig.forgetHistory();
        rig.board.runMs(1_000);

        assertThat(rig.all(Vote.class)).isNotEmpty().allMatch(vote -> vote.ask() != 0);
    }

    @Test
    void anOfferedEventIsTakenByItsCommitAndKeptByItsRelease() {
        rig.sense(BADGE, 7);
        rig.sense(BADGE, 8);
        rig.tell(commit(1), release(2));

        assertThat(rig.bag()).contains("badge=8").doesNotContain("badge=7");
    }

    @Test
    void aPrepareUnderTheSameNumberTakesTheOffersPlace() {
        rig.sense(BADGE, 7);
        rig.tell(prepare(1, 1, put(DAMPER, 90)));
        assertThat(rig.all(Vote.class).stream().dropWhile(vote -> vote.answer() == Answer.OFFERED))
                .extracting(Vote::number, Vote::answer)
                .containsExactly(tuple(1L, Answer.OK));
        rig.tell(commit(1));

        assertThat(rig.bag()).contains("badge=7", "position=90");
    }
}
