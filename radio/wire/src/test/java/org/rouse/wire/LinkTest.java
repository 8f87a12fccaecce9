package org.rouse.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Value;
import org.rouse.wire.Drops.Cause;

class LinkTest {
    private static final CellSecret SECRET = new CellSecret(new byte[16]);
    private static final List<Uplink> APPLIED = List.of(new Uplink.Applied(4));

    private final GatewayLink gateway = new GatewayLink(SECRET, 0);
    private final DeviceLink device = new DeviceLink(11, SECRET.keysOf(11));

    @Test
    void changingAnyBitOfAFrameMakesItForged() {
        Frame down = commit(1);
        for (Frame changed : withEachBitFlipped(down)) {
            assertThat(device.open(changed, 3)).isEmpty();
        }
        assertThat(device.open(down, 3)).isPresent();
        for (Frame up :
                List.of(device.seal(1, 0, APPLIED, true), device.sealJoin(0, new Uplink.Join(5, 6, 7, Value.of(8))))) {
            for (Frame changed : withEachBitFlipped(up)) {
                assertThat(open(changed)).isEmpty();
            }
            assertThat(open(up)).isPresent();
        }
    }

    /** A device has to read a frame's items to find its tag. Some noise reads as bare outcomes for others. */
    @Test
    void noiseIsOnlyCounted() {
        SplittableRandom random = new SplittableRandom(1);
        for (int frames = 0; frames < 200_000; frames++) {
            byte[] noise = new byte[random.nextInt(Frame.MAX_PAYLOAD_BYTES + 1)];
            random.nextBytes(noise);
            assertThat(device.open(new Frame(1, frames, random.nextInt(), noise), 3))
                    .isEmpty();
        }
        assertThat(device.drops().count(Cause.FORGED) + device.drops().count(Cause.MISREAD))
                .isEqualTo(200_000);
        assertThat(device.drops().count(Cause.MISREAD))
                .as("about one in a hundred")
                .isLessThan(2_500);
    }

    @Test
    void oneDeviceCannotSpeakAsAnother() {
        assertThat(open(new DeviceLink(12, SECRET.keysOf(11)).seal(1, 0, APPLIED, true)))
                .isEmpty();
        assertThat(gateway.drops().count(Cause.FORGED) + gateway.drops().count(Cause.MISREAD))
                .isEqualTo(1);
    }

    @Test
    void oneDeviceCannotSpeakAsTheGateway() {
        DownlinkPacker packer = new DownlinkPacker();
        packer.add(new Downlink.Commit(3, 4, Downlink.Ack.NOW, null));
        FrameCipher cellKey = new FrameCipher(SECRET.keysOf(12).cell());
        int tag = cellKey.tag(Nonces.addressee(Nonces.VERSION, 1, 1), packer.payload());
        Frame forged = new TaggedItems(packer.items(), new Bytes(packer.payload()), List.of(tag))
                .seal(cellKey, Nonces.VERSION, 1, 1);

        assertThat(device.open(forged, 3))
                .as("a commit made with another device's keys")
                .isEmpty();
    }

    @Test
    void aFrameIsTakenOnceAndLateOnlyWithinTheWindow() {
        List<Frame> frames = LongStream.range(0, 100)
                .mapToObj(count -> device.seal(1, count, APPLIED, true))
                .toList();
        assertThat(List.of(99, 99, 36, 36, 35).stream()
                        .map(index -> open(frames.get(index)).isPresent()))
                .containsExactly(true, false, true, false, false);
        assertThat(gateway.drops().count(Cause.REPLAYED)).isEqualTo(3);
    }

    @Test
    void aNewIncarnationCountsFromZeroAndEndsTheOldOne() {
        assertThat(open(device.seal(1, 5000, APPLIED, true))).isPresent();
        assertThat(open(device.seal(2, 0, APPLIED, true)).orElseThrow().incarnation())
                .isEqualTo(2);
        assertThat(open(device.seal(1, 5001, APPLIED, true))).isEmpty();
    }

    @Test
    void aLaterEpochEndsAnEarlierOne() {
        Frame earlier = commit(1);
        assertThat(device.open(commit(2), 3)).isPresent();
        assertThat(device.open(earlier, 3)).isEmpty();
        assertThatIllegalArgumentException().isThrownBy(() -> commit(1));
    }

    @Test
    void anAuthenticFrameThatMakesNoSenseIsACountedDrop() {
        assertThat(open(new UplinkCipher(new FrameCipher(SECRET.uplinkKey(11)), Nonces.VERSION)
                        .seal(11, 1 << 28, new byte[] {0x5f}, new byte[0], DeviceLife.UNMARKED)))
                .isEmpty();
        assertThat(open(new Frame(11, 0, 0, new byte[3]))).isEmpty();
        assertThat(gateway.drops().count(Cause.MALFORMED)).isEqualTo(2);
    }

    private Optional<GatewayLink.Received> open(Frame frame) {
        return gateway.open(frame, Guessing.NOTHING, DeviceLife.UNKNOWN);
    }

    private Frame commit(int epoch) {
        DownlinkPacker packer = new DownlinkPacker();
        packer.add(new Downlink.Commit(3, 4, Downlink.Ack.NOW, null));
        return gateway.seal(epoch, packer, address -> 11, any -> DeviceLife.UNMARKED);
    }

    private static List<Frame> withEachBitFlipped(Frame frame) {
        List<Frame> frames = new ArrayList<>();
        for (int bit = 0; bit < 64; bit++) {
            frames.add(new Frame(frame.source() ^ 1L << bit, frame.counter(), frame.tag(), frame.payload()));
            frames.add(new Frame(frame.source(), frame.counter() ^ 1L << (bit % 48), frame.tag(), frame.payload()));
            frames.add(new Frame(frame.source(), frame.counter(), frame.tag() ^ 1 << (bit % 32), frame.payload()));
        }
        for (int bit = 0; bit < frame.payloadBytes() * 8; bit++) {
            byte[] payload = frame.payload();
            payload[bit / 8] ^= (byte) (1 << (bit % 8));
            frames.add(new Frame(frame.source(), frame.counter(), frame.tag(), payload));
        }
        return frames;
    }
}
