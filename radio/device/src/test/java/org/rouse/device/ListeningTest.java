package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.ME;
import static org.rouse.device.Rig.commit;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.rouse.wire.Brief;
import org.rouse.wire.Downlink;
import org.rouse.wire.Hints;
import org.rouse.wire.OfferClock;
import org.rouse.wire.Uplink;

class ListeningTest {

    private final Rig rig = Rig.joined();

    @Test
    void aCallThatBringsNothingEndsInSleep() {
        rig.board.call();
        assertThat(listensAt(10, 55, 70)).containsExactly(true, true, false);
    }

    @Test
    void aLockedDeviceThatNobodyAnswersGoesOnAskingWithoutListeningAndNeverUnlocks() {
        rig.tell(prepare(1, 1, put(DAMPER, 100)));
        rig.board.runMs(10_000);
        long awakeBeforeUs = rig.board.awakeUs;
        rig.forgetHistory();
        rig.board.runMs(3_600_000);
        assertThat(rig.frames).isBetween(2_300, 2_500);
        assertThat(rig.all(Uplink.Manner.class)).hasSize(rig.frames).allMatch(Uplink.Manner::asleep);
        assertThat(rig.board.awakeUs - awakeBeforeUs)
                .as("a quarter of a day's allowance")
                .isLessThan(21_600_000);
        assertThat(rig.bag()).contains("position=20");

        rig.board.call();
        assertThat(listensAt(10, 100)).containsExactly(true, true);
        rig.tell(commit(1));
        assertThat(rig.board.log.starting("act")).containsExactly("act 1 100");
    }

    @Test
    void aDeviceAsksInSeveralCopiesOnlyWhileItsLockNearsItsBound() {
        Brief far = new Brief(3, true, false, false, 3, 1, 3, 0, 0, 3, 26, 14, 4, 60, 100, 100, 10, 1_500, false);
        rig.tell(new Downlink.Briefing(ME, OfferClock.at(0), far), prepare(1, 1, put(DAMPER, 100)));
        rig.board.runMs(14_000);
        rig.forgetHistory();
        rig.board.runMs(15_000);
        assertThat(rig.frames).isBetween(24, 36);

        rig.board.runMs(3_000);
        rig.forgetHistory();
        rig.board.runMs(15_000);
        assertThat(rig.frames).isBetween(8, 12);
    }

    @Test
    void aDeviceGoesOnAskingAboutOneLockWhenAnotherEndsBeforeItsVoteHasLeft() {
        rig.tell(prepare(1, 1, put(DAMPER, 100)));
        rig.board.runMs(2_000);
        rig.tell(new Downlink.Turn(ME, 15), prepare(2, 1, put(DAMPER, 50)));
        rig.tell(Rig.release(2));
        rig.forgetHistory();
        rig.board.runMs(10_000);
        assertThat(rig.all(Uplink.Vote.class)).isNotEmpty().allMatch(vote -> vote.number() == 1);
    }

    @Test
    void aDeviceThatIsToldToRestWhileASampleIsUnloggedStillAsksAboutItsLock() {
        rig.sense(Rig.PPM, 1_234);
        rig.board.runMs(20_000);
        rig.tell(hinted(new Hints(false, 1, 24)));
        rig.logAll();
        rig.forgetHistory();
        rig.board.runMs(20_000);
        assertThat(rig.all(Uplink.Vote.class)).isNotEmpty();
    }

    @Test
    void whateverItHearsAndWheneverADeviceWithUnfinishedBusinessSpeaksAgain() {
        for (int seed = 0; seed < 400; seed++) {
            Random random = new Random(seed);
            Rig one = Rig.joined();
            boolean unlogged = false;
            boolean locked = false;
            int number = 0;
            for (int step = random.nextInt(8); step >= 0; step--) {
                int choice = random.nextInt(6);
                if (choice == 0) {
                    one.sense(Rig.PPM, 1_001 + step);
                    unlogged = true;
                } else if (choice <= 2 && !locked) {
                    Hints hints = new Hints(false, 1 + random.nextInt(3), 24 * random.nextInt(2));
                    Downlink prepare =
                            new Downlink.Prepare(Rig.ME, ++number, 1, 0, List.of(Rig.put(Rig.DAMPER, 5)), hints);
                    locked = random.nextBoolean();
                    one.tell(locked ? new Downlink[] {prepare} : new Downlink[] {prepare, Rig.release(number)});
                } else if (choice <= 2) {
                    one.tell(Rig.release(number));
                    locked = false;
                } else if (choice == 3) {
                    one.tell(new Downlink.Rest(Rig.ME));
                } else if (choice == 4) {
                    one.board.firmware().wakeCall();
                } else {
                    one.tell(Rig.brief(false, false));
                }
                one.board.runMs(List.of(0, 30, 2_000, 20_000).get(random.nextInt(4)));
            }
            one.board.runMs(30_000);
            one.forgetHistory();
            one.board.runMs(15_000);
            assertThat(one.all(Uplink.Sample.class).isEmpty())
                    .as("seed %d reports", seed)
                    .isEqualTo(!unlogged);
            assertThat(one.all(Uplink.Vote.class).isEmpty())
                    .as("seed %d asks", seed)
                    .isEqualTo(!locked);
        }
    }

    @Test
    void hintsSetTheCopiesAndTheListening() {
        rig.tell(hinted(new Hints(false, 3, 96)));
        assertThat(rig.frames).isEqualTo(3);
        assertThat(listensAt(0, 70, 100)).containsExactly(true, true, false);
        rig.board.runMs(5_000);
        assertThat(rig.frames).isEqualTo(3);
    }

    @Test
    void aVoteIsRepeatedAsOftenAsBriefedWhileTheDeviceListens() {
        rig.tell(Rig.brief(false, false), hinted(Hints.PLAIN));
        rig.board.runMs(80);
        assertThat(rig.frames).isEqualTo(1);
        rig.board.runMs(300);
        assertThat(rig.frames).isEqualTo(4);
        assertThat(rig.all(Uplink.Manner.class)).isEmpty();
        assertThat(listensAt(0, 60)).containsExactly(true, false);
    }

    @Test
    void aDeviceAnswersInTheTurnThatItIsGiven() {
        rig.tell(new Downlink.Turn(ME, 10), hinted(Hints.PLAIN));
        assertThat(rig.frames).isZero();
        rig.board.runMs(20);
        assertThat(rig.frames).isEqualTo(1);
    }

    @Test
    void aReporterSleepsUntilItsOutcomeCouldComeAndTakesACallForItsReceipt() {
        rig.tell(Rig.brief(true, false));
        rig.sense(Rig.PPM, 1200);
        rig.board.call();
        assertThat(listensAt(5, 30, 45)).containsExactly(false, false, true);
        assertThat(rig.frames).isEqualTo(1);
    }

    @Test
    void aLazyAcknowledgementRidesOnTheNextVoteOrGoesAloneLater() {
        rig.tell(prepare(1, 1, put(DAMPER, 1)));
        rig.tell(new Downlink.Commit(ME, 1, Downlink.Ack.LAZY, null));
        rig.tell(prepare(2, 1, put(DAMPER, 2)));
        rig.tell(new Downlink.Commit(ME, 2, Downlink.Ack.LAZY, null));
        assertThat(rig.frames).isEqualTo(2);
        assertThat(rig.last(Uplink.Over.class).through()).isEqualTo(1);
        rig.board.runMs(1500);
        assertThat(rig.frames).isEqualTo(3);
        assertThat(rig.last(Uplink.Over.class).through()).isEqualTo(2);
    }

    @Test
    void aPartAboveOneThatIsStillOpenIsAcknowledgedByItsOwnNumber() {
        rig.tell(prepare(2, 1, put(DAMPER, 2)), commit(2));
        assertThat(rig.heard).contains(new Uplink.Applied(2)).noneMatch(item -> Rig.acknowledges(item, 1));
    }

    @Test
    void anAttentiveDeviceListensAtTheStatedPeriodFromEachWindow() {
        rig.board.windowUs = rig.board.nowUs + 420_000;
        rig.tell(new Downlink.Attend(ME, 1000, 300, 15, false));
        assertThat(rig.all(Uplink.Pong.class))
                .extracting(Uplink.Pong::attentiveMs)
                .containsExactly(1000, 996);
        assertThat(listensAt(290, 300, 314, 316, 400, 600, 700, 1000))
                .containsExactly(false, true, true, false, true, false, true, false);
    }

    @Test
    void aPingIsAnsweredWithTheNextWindowAndNoWrite() {
        rig.board.windowUs = rig.board.nowUs + 4_321_000;
        rig.tell(new Downlink.Ping(ME));
        assertThat(rig.all(Uplink.Pong.class))
                .as("a copy for each hop, each with the times as it leaves")
                .containsExactly(new Uplink.Pong(4321, 0, false), new Uplink.Pong(4317, 0, false));
        assertThat(rig.board.writeSizes).isEmpty();
    }

    private static Downlink hinted(Hints hints) {
        return new Downlink.Prepare(ME, 1, 1, 0, List.of(put(DAMPER, 1)), hints);
    }

    private List<Boolean> listensAt(int... timesMs) {
        List<Boolean> listens = new ArrayList<>();
        int nowMs = 0;
        for (int ms : timesMs) {
            rig.board.runMs(ms - nowMs);
            nowMs = ms;
            listens.add(rig.board.listening);
        }
        return listens;
    }
}
