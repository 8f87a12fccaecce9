package org.rouse.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two lives of one device have the same keys and the same incarnation, as a lost log can give them: uplink-nonces-can-repeat. */
class LifeTest {
    private static final CellSecret SECRET = new CellSecret(new byte[16]);
    private static final long ID = 11;
    private static final int ADDRESS = 3;
    private static final DeviceLife OLD = new DeviceLife(1, 1_001, true);
    private static final DeviceLife NEW = new DeviceLife(1, 2_002, true);
    private static final Downlink COMMIT = new Downlink.Commit(ADDRESS, 1, Downlink.Ack.NOW, null);

    private final GatewayLink gateway = new GatewayLink(SECRET, 0);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recordedReportsNeverPassForTheLoggedLife(boolean wasMarked) {
        DeviceLink recorded = wasMarked ? device(OLD) : new DeviceLink(ID, SECRET.keysOf(ID));

        assertThat(LongStream.range(100, 110))
                .allMatch(count -> hear(recorded, 1, count, NEW).isEmpty());
        assertThat(hear(device(NEW), 1, 5, NEW)).isPresent();
    }

    @Test
    void aRecordingOfProtocol4NeverPassesForAMarkedLife() {
        Frame recorded = new UplinkCipher(new FrameCipher(SECRET.uplinkKey(ID)), GatewayLink.PREVIOUS_VERSION)
                .seal(
                        ID,
                        1L << DeviceLink.COUNT_BITS,
                        UplinkCodec.payload(List.of(new Uplink.Over(1))),
                        new byte[0],
                        DeviceLife.UNMARKED);

        assertThat(gateway.open(recorded, Guessing.NOTHING, NEW)).isEmpty();
        assertThat(gateway.open(recorded, Guessing.NOTHING, new DeviceLife(1, NEW.nonce(), false)))
                .isPresent();
    }

    @Test
    void aMarkThatWasLearntDoesNotOutlastTheNextJoin() {
        hear(device(OLD), 1, 1, DeviceLife.UNKNOWN);
        assertThat(hear(device(OLD), 1, 2, DeviceLife.UNKNOWN)).isPresent();

        assertThat(hear(device(OLD), 1, 3, NEW)).isEmpty();
    }

    @Test
    void aLifeThatTheLogHasLostIsHeardFromItsSecondFrame() {
        DeviceLink ahead = device(OLD);

        assertThat(hear(ahead, 2, 1, NEW)).isEmpty();
        assertThat(hear(ahead, 2, 1, NEW)).as("a copy vouches for nothing").isEmpty();
        assertThat(hear(ahead, 2, 2, NEW).orElseThrow().mark()).isEqualTo(ahead.markOf(OLD.nonce()));
    }

    @Test
    void aRecordedCommandOfALaterEpochNeitherPassesNorShutsTheGatewayOut() {
        DeviceLink device = device(NEW);

        assertThat(device.open(say(new GatewayLink(SECRET, 0), 9, gateway.markOf(ID, OLD)), ADDRESS))
                .isEmpty();
        assertThat(device.open(say(new GatewayLink(SECRET, 0), 9, DeviceLife.UNMARKED), ADDRESS)
                        .orElseThrow()
                        .items())
                .containsExactly(new Downlink.Ping(ADDRESS));

        assertThat(device.open(say(gateway, 1, gateway.markOf(ID, NEW)), ADDRESS)
                        .orElseThrow()
                        .items())
                .containsExactly(COMMIT);
    }

    @Test
    void aBlankDeviceNoticesFromTheSecondFrameThatItsOldLifeIsSought() {
        DeviceLink blank = new DeviceLink(ID, SECRET.keysOf(ID));
        Frame first = say(gateway, 1, gateway.markOf(ID, OLD));

        assertThat(blank.open(first, 0)).isEmpty();
        assertThat(blank.open(first, 0)).isEmpty();
        assertThat(blank.open(say(gateway, 1, gateway.markOf(ID, OLD)), 0)
                        .orElseThrow()
                        .items())
                .containsExactly(new Downlink.Ping(ADDRESS));
    }

    private static DeviceLink device(DeviceLife life) {
        DeviceLink link = new DeviceLink(ID, SECRET.keysOf(ID));
        link.setMark(link.markOf(life.nonce()));
        return link;
    }

    private Optional<GatewayLink.Received> hear(DeviceLink device, int incarnation, long count, DeviceLife logged) {
        return gateway.open(
                device.seal(incarnation, count, List.of(new Uplink.Over(1)), false), Guessing.NOTHING, logged);
    }

    private static Frame say(GatewayLink from, int epoch, int mark) {
        DownlinkPacker packer = new DownlinkPacker();
        packer.add(COMMIT);
        return from.seal(epoch, packer, address -> ID, address -> mark);
    }
}
