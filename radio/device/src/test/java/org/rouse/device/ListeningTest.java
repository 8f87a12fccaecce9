package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.ME;
import static org.rouse.device.Rig.commit;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.device.memory.LinkMemory;
import org.rouse.wire.Downlink;
import org.rouse.wire.Hints;
import org.rouse.wire.Uplink;

class ListeningTest {

    private final Rig rig = Rig.joined();

    @Test
    void aCallThatBringsNothingEndsInSleep() {
        rig.board.call();
        assertThat(listensAt(10, 55, 70)).containsExactly(true, true, false);
    }

    @Test
    void aLockedDeviceAsksAndListensEachSecondThenMoreSlowlyAndNeverUnlocks() {
        rig.tell(prepare(1, 1, put(DAMPER, 100)));
        rig.board.runMs(1000);
        long awakeBeforeUs = rig.board.awakeUs;
        rig.forgetHistory();
        rig.board.runMs(50_000);
        assertThat(rig.frames).isBetween(47, 53);
        assertThat((rig.board.awakeUs - awakeBeforeUs) / 50).isBetween(55_000L, 70_000L);
        rig.board.runMs(90 * 60_000);
        rig.forgetHistory();
        rig.board.runMs(60_000);
        assertThat(rig.frames).isBetween(10, 24);
        assertThat(rig.bag()).contains("position=20");
        rig.tell(commit(1));
        assertThat(rig.board.log.starting("act")).containsExactly("act 1 100");
    }

    @Test
    void hintsSetTheCopiesAndTheListening() {
        rig.tell(hinted(new Hints(false, 3, 100)));
        assertThat(rig.frames).isEqualTo(3);
        assertThat(listensAt(0, 80, 100)).containsExactly(true, true, false);
    }

    @Test
    void aVoteIsRepeatedAsOftenAsToldOnceTheHintedListeningHasBroughtNothing() {
        rig.tell(new Downlink.Path(ME, 1, 20, 1, 3), hinted(new Hints(false, 1, 100)));
        rig.board.runMs(80);
        assertThat(rig.frames).isEqualTo(1);
        rig.board.runMs(600);
        assertThat(rig.frames).isEqualTo(4);
    }

    @Test
    void aLazyAcknowledgementRidesOnTheNextVoteOrGoesAloneLater() {
        rig.tell(prepare(1, 1, put(DAMPER, 1)));
        rig.tell(new Downlink.Commit(ME, 1, true));
        rig.tell(prepare(2, 1, put(DAMPER, 2)));
        rig.tell(new Downlink.Commit(ME, 2, true));
        assertThat(rig.frames).isEqualTo(2);
        assertThat(rig.all(Uplink.Applied.class)).containsExactly(new Uplink.Applied(1));
        rig.board.runMs(1500);
        assertThat(rig.frames).isEqualTo(3);
        assertThat(rig.last(Uplink.Applied.class).number()).isEqualTo(2);
    }

    @Test
    void anAttentiveDeviceListensAtTheStatedPeriodFromEachWindow() {
        rig.board.windowUs = rig.board.nowUs + 420_000;
        rig.tell(new Downlink.Attend(ME, 1000, 300, 15, false));
        assertThat(rig.last(Uplink.Pong.class).attentiveMs()).isEqualTo(1000);
        assertThat(listensAt(290, 300, 314, 316, 400, 600, 700, 1000))
                .containsExactly(false, true, true, false, true, false, true, false);
    }

    @Test
    void aPingIsAnsweredWithTheNextWindowAndNoWrite() {
        rig.board.windowUs = rig.board.nowUs + 4_321_000;
        rig.tell(new Downlink.Ping(ME, 5));
        assertThat(rig.heard).containsOnly(new Uplink.Pong(5, 4321, 0, false)).hasSize(LinkMemory.UNKNOWN_PATH.hops());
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
