package org.rouse.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Value;
import org.rouse.wire.Uplink.Answer;
import org.rouse.wire.Uplink.Sample;
import org.rouse.wire.Uplink.Vote;

class ShortFormsTest {
    private static final CellSecret SECRET = new CellSecret(new byte[16]);
    private static final Guessing RIGHT = new Guessing(70_000, 900, 5_000, 100);
    private static final List<Uplink> READY =
            List.of(new Vote(70_000, Answer.READY, 5_001, 900, RIGHT.cover(0)), new Uplink.Over(69_999));

    private final DeviceLink device = new DeviceLink(11, SECRET.keysOf(11));

    @Test
    void aReadyTakesTwoBytesHoweverHighItsNumbers() {
        Frame frame = device.seal(1, 0, READY, true);
        assertThat(frame.payloadBytes()).isEqualTo(2);
        assertThat(open(frame, RIGHT)).contains(READY);
        assertThat(open(frame, new Guessing(70_003, 900, 5_100, 100))).contains(READY);
    }

    @Test
    void aRunOfOfferedReadingsComesBackWhole() {
        List<Uplink> report = List.of(
                new Sample(901, Sample.Kind.READING, 3, Value.of(7), false, 40),
                new Sample(902, Sample.Kind.READING, 3, Value.of(8), false, 2),
                new Vote(70_000, Answer.OFFERED, 5_001, 901),
                new Vote(70_001, Answer.OFFERED, 5_001, 902),
                new Uplink.Over(69_999));
        Frame frame = device.seal(1, 0, report, true);
        assertThat(frame.payloadBytes()).isEqualTo(7);
        assertThat(open(frame, RIGHT)).contains(report);
    }

    @Test
    void aWrongGuessAtAnythingLeftOutLosesTheFrame() {
        Frame frame = device.seal(1, 0, READY, true);
        assertThat(List.of(
                        new Guessing(70_008, 900, 5_000, 100),
                        new Guessing(70_000, 901, 5_000, 100),
                        new Guessing(70_000, 900, 5_128, 100),
                        new Guessing(70_000, 900, 5_000, 200)))
                .allMatch(guess -> open(frame, guess).isEmpty());
    }

    @Test
    void whatTheShortFormWouldNotSayExactlyGoesInFull() {
        List<Uplink> withAGap = List.of(READY.get(0), new Uplink.Over(69_990));
        assertThat(open(device.seal(1, 0, withAGap, true), Guessing.NOTHING)).contains(withAGap);
    }

    @Test
    void aGatewayShortensNoNumberFarBehindItsHighestAndNoReleaseFarAboveItsFloor() {
        ShortNumbers.Sender sender = new ShortNumbers.Sender();
        sender.packed(new Downlink.Release(1, 40));
        assertThat(sender.mayShorten(37, true, 20)).isTrue();
        assertThat(sender.mayShorten(36, true, 20)).isFalse();
        assertThat(sender.mayShorten(40, false, 25)).isTrue();
        assertThat(sender.mayShorten(40, false, 24)).isFalse();
    }

    @Test
    void aFrameOfTheFirstVersionIsCountedAsThatAndNotAsForged() {
        // Device 0011223344556677 of the manual for version 1 acknowledges part 300.
        byte[] secret = HexFormat.of().parseHex("000102030405060708090a0b0c0d0e0f");
        Frame old = new Frame(
                0x0011223344556677L, 0x20000005, 0x0d069c4e, HexFormat.of().parseHex("96c898"));
        GatewayLink gateway = new GatewayLink(new CellSecret(secret), 0);
        assertThat(gateway.open(old, RIGHT, DeviceLife.UNKNOWN)).isEmpty();
        assertThat(gateway.drops().count(Drops.Cause.OTHER_VERSION)).isEqualTo(1);
        assertThat(gateway.drops().count(Drops.Cause.FORGED)).isZero();
        assertThat(gateway.versionOf(old.source())).isEqualTo(1);
    }

    private static Optional<List<Uplink>> open(Frame frame, Guessing guess) {
        return new GatewayLink(SECRET, 0).open(frame, guess, DeviceLife.UNKNOWN).map(GatewayLink.Received::items);
    }
}
