package org.rouse.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.device.Rig.BADGE;
import static org.rouse.device.Rig.DAMPER;
import static org.rouse.device.Rig.FIRST_TUPLES;
import static org.rouse.device.Rig.ME;
import static org.rouse.device.Rig.NOTE;
import static org.rouse.device.Rig.PPM;
import static org.rouse.device.Rig.SECRET;
import static org.rouse.device.Rig.commit;
import static org.rouse.device.Rig.prepare;
import static org.rouse.device.Rig.put;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Value;
import org.rouse.wire.CellSecret;
import org.rouse.wire.DeviceLink;
import org.rouse.wire.Downlink;
import org.rouse.wire.Drops;
import org.rouse.wire.Fragments;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.Uplink;
import org.rouse.wire.Uplink.Answer;
import org.rouse.wire.Uplink.Sample;

class JoinTest {

    @Test
    void aBlankDeviceOnlyAsksToJoin() {
        Rig rig = new Rig();
        rig.sense(PPM, 900);
        rig.tell(prepare(1, 1, put(DAMPER, 100)), commit(1), new Downlink.Ping(ME));
        rig.board.runMs(10_000);
        assertThat(rig.heard).isNotEmpty().allMatch(Uplink.Join.class::isInstance);
        assertThat(rig.board.log.lines).isEmpty();
    }

    @Test
    void aWipedDeviceTakesItsNewSnapshotAndNoFrameOfItsOldLife() {
        Rig rig = new Rig();
        Downlink oldWelcome = rig.join(1, FIRST_TUPLES);
        rig.tell(prepare(1, 1, put(DAMPER, 100)));
        rig.board.wipe();
        rig.forgetHistory();
        rig.tell(oldWelcome);
        rig.sense(BADGE, 5);
        Downlink welcome = rig.join(2, List.of(new Downlink.Held(DAMPER, 256, Value.of(100))));
        rig.tell(welcome, new Downlink.Logged(ME, 1, 2), prepare(1, 1, put(DAMPER, 100)), commit(1));
        assertThat(rig.board.log.lines).containsExactly("restore 2 [100]", "publish 5");
        assertThat(rig.board.moves).containsExactly(Value.of(100));
        assertThat(rig.last(Sample.class).ms()).isGreaterThan(2500);
        rig.heard.clear();
        rig.board.runMs(5000);
        assertThat(rig.all(Sample.class)).as("still unlogged").isNotEmpty();
    }

    @Test
    void aWelcomeForAnotherRequestIsIgnoredThoughItsFrameIsNew() {
        Rig rig = new Rig();
        rig.board.runMs(2500);
        long nonce = rig.last(Uplink.Join.class).nonce();
        rig.tell(new Downlink.Challenge(ME, nonce, 77));

        Fragments.split(new Downlink.Welcome(ME, nonce + 1, 1, 1, List.of(3), FIRST_TUPLES))
                .forEach(rig::tell);

        assertThat(rig.bag()).isEmpty();
    }

    /** The rig fails on a counter that it has seen. */
    @Test
    void anIncarnationThatIsGivenTwiceRepeatsNoCounter() {
        Rig rig = new Rig();
        IntStream.range(0, 20).forEach(life -> liveAsTheFirstIncarnation(rig, life));
    }

    /**
     * Among so many random first counts, some twenty pairs are equal. Each life has its own reading to report. Two frames with one
     * nonce would differ only where their readings do.
     */
    @Test
    void anIncarnationThatIsGivenSoOftenThatItRepeatsACounterRepeatsNoNonce() {
        Rig rig = new Rig();
        Map<Long, Frame> byCounter = new HashMap<>();
        List<List<Frame>> pairs = new ArrayList<>();
        Consumer<Frame> air = rig.board.air;
        rig.board.air = frame -> {
            Frame earlier = frame.counter() > DeviceLink.MAX_COUNT ? byCounter.put(frame.counter(), frame) : null;
            if (earlier != null) {
                pairs.add(List.of(earlier, frame));
            }
            air.accept(frame);
        };
        for (int life = 0; life < 75_000; life++) {
            rig.counters.clear();
            liveAsTheFirstIncarnation(rig, life);
        }

        assertThat(pairs).hasSizeGreaterThan(5);
        assertThat(pairs).as("a fresh nonce").noneMatch(pair -> beginAlike(pair.get(0), pair.get(1)));
    }

    private static boolean beginAlike(Frame one, Frame other) {
        return Arrays.equals(one.payload(), 0, 3, other.payload(), 0, 3);
    }

    private static void liveAsTheFirstIncarnation(Rig rig, int life) {
        rig.board.wipe();
        rig.forgetHistory();
        rig.link = new GatewayLink(SECRET, 0);
        rig.incarnation = 0;
        rig.sense(PPM, life);
        rig.join(1, FIRST_TUPLES);
        assertThat(rig.all(Sample.class)).anyMatch(sample -> Value.of(life).equals(sample.value()));
    }

    @Test
    void aChallengedDeviceSleepsUntilItsTurnWhateverOthersAreTold() {
        Rig rig = new Rig();
        rig.board.runMs(2500);
        long nonce = rig.last(Uplink.Join.class).nonce();
        rig.tell(new Downlink.Challenge(ME, nonce, 77, 5000), new Downlink.Floor(ME + 1, 1));
        rig.forgetHistory();
        long awakeUs = rig.board.awakeUs;
        rig.board.runMs(4900);
        assertThat(rig.board.awakeUs).isEqualTo(awakeUs);
        rig.board.runMs(100);
        assertThat(rig.last(Uplink.Join.class).token()).isEqualTo(77);
    }

    @Test
    void aBlankDeviceThatHasBackedOffAsksAtOnceWhenItIsSentAPrepare() {
        Rig rig = new Rig();
        rig.board.runMs(120_000);
        rig.forgetHistory();
        rig.board.runMs(100);
        assertThat(rig.heard).isEmpty();
        rig.tell(prepare(1, 1, put(DAMPER, 100)));
        assertThat(rig.heard).isNotEmpty();
    }

    @Test
    void aSnapshotLargerThanAFrameIsRestored() {
        Rig rig = new Rig();
        rig.join(
                70,
                IntStream.range(0, 64)
                        .mapToObj(n -> new Downlink.Held(NOTE, 256L * n, Value.of("token number " + n)))
                        .toList());
        assertThat(rig.bag()).hasSize(64);
    }

    @Test
    void onlyARejoinForItsOwnIncarnationMakesADeviceBlank() {
        Rig rig = Rig.joined();
        Frame rejoin = rig.seal(new Downlink.Rejoin(ME, 1));
        rig.deliver(rejoin);
        assertThat(rig.bag()).isEmpty();
        rig.join(9, FIRST_TUPLES);
        rig.board.cutPower();
        rig.deliver(rejoin);
        rig.tell(new Downlink.Rejoin(ME, 1));
        assertThat(rig.ask(prepare(9, 9, put(DAMPER, 1)))).isEqualTo(Answer.OK);
    }

    @Test
    void aBackupTakesOverWithNoJoinAndTheOldGatewayIsIgnored() {
        Rig rig = Rig.joined();
        rig.tell(prepare(1, 1, put(DAMPER, 100)));
        Frame fromOldGateway = rig.seal(prepare(2, 1, put(DAMPER, 5)));
        rig.link = new GatewayLink(SECRET, 0);
        rig.epoch = 2;
        rig.tell(commit(1));
        rig.deliver(fromOldGateway);
        assertThat(rig.heard).anyMatch(item -> Rig.acknowledges(item, 1));
        assertThat(rig.board.log.lines).containsExactly("lock 1", "act 1 100", "unlock 1");
    }

    @Test
    void aFrameOfAnotherCellMovesNothing() {
        Rig rig = Rig.joined();
        rig.link = new GatewayLink(CellSecret.derive(new byte[16], "elsewhere"), 0);
        rig.tell(prepare(1, 1, put(DAMPER, 100)), commit(1));
        assertThat(rig.board.writeSizes).isEmpty();
        assertThat(rig.board.firmware().drops().count(Drops.Cause.FORGED)).isEqualTo(1);
    }

    @Test
    void newGroupsOutliveAPowerCutAndAnOldFrame() {
        Rig rig = Rig.joined();
        Frame old = rig.seal(new Downlink.Groups(ME, List.of(1)));
        rig.tell(new Downlink.Groups(ME, List.of(5, 6)));
        assertThat(rig.all(Uplink.Grouped.class)).hasSize(1);
        rig.board.cutPower();
        rig.deliver(old);
        assertThat(rig.board.groups).containsExactly(5, 6);
    }
}
