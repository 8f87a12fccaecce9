package org.rouse.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Value;

/** The keys of device 2 are in other hands. A device's hardware id is its address here. */
class StolenKeysTest {
    private static final CellSecret SECRET = new CellSecret(new byte[16]);
    private static final int VICTIM = 1;
    private static final int STOLEN = 2;
    private static final int BLANK = 0;
    private static final Downlink COMMIT = new Downlink.Commit(VICTIM, 4, Downlink.Ack.NOW, Value.of(100));
    private static final Downlink ATTEND = new Downlink.Attend(Downlink.EVERYONE, 1_000, 250, 20, false);

    private final GatewayLink gateway = new GatewayLink(SECRET, 0);
    private final DeviceLink victim = new DeviceLink(VICTIM, SECRET.keysOf(VICTIM));
    private final FrameCipher cellKey = new FrameCipher(SECRET.keysOf(STOLEN).cell());
    private final FrameCipher stolenKey = new FrameCipher(SECRET.keysOf(STOLEN).device());

    @Test
    void aSharedFrameIsTakenByEachDeviceThatItNames() {
        Frame frame = genuine(COMMIT, new Downlink.Release(STOLEN, 9));

        assertThat(victim.open(frame, VICTIM).orElseThrow().items()).contains(COMMIT);
        assertThat(new DeviceLink(STOLEN, SECRET.keysOf(STOLEN)).open(frame, STOLEN))
                .isPresent();
    }

    @Test
    void nothingThatNamesADeviceIsTakenOnAnotherDevicesTag() {
        for (Downlink item : List.of(
                COMMIT,
                new Downlink.Prepare(VICTIM, 4, 4, 0, List.of(new Op.Put(0, Value.of(1))), Hints.PLAIN),
                Downlink.ShortOutcome.of(VICTIM, 4, true, null, 0),
                new Downlink.Release(VICTIM, 4),
                new Downlink.Floor(VICTIM, 1 << 30),
                new Downlink.Logged(VICTIM, 1, 9),
                new Downlink.Groups(VICTIM, List.of()),
                new Downlink.Rejoin(VICTIM, 1),
                new Downlink.Challenge(VICTIM, 5, 7),
                new Downlink.Welcome(VICTIM, 5, 1, 1, List.of(), List.of()))) {
            assertThat(victim.open(forged(1, item), VICTIM)).as("%s", item).isEmpty();
            assertThat(victim.open(forged(1, item), BLANK)).as("%s", item).isEmpty();
        }
    }

    @Test
    void theVictimsOwnTagVouchesForNoOtherItemsAndNoOtherFrame() {
        Frame frame = genuine(COMMIT, new Downlink.Release(STOLEN, 9));
        TaggedItems seen =
                TaggedItems.read(frame.tag(), cellKey.mask(Nonces.downlink(Nonces.VERSION, 1, 1), frame.payload()));
        DownlinkPacker others =
                pack(new Downlink.Commit(VICTIM, 4, Downlink.Ack.NOW, Value.of(0)), new Downlink.Release(STOLEN, 9));
        TaggedItems changed = new TaggedItems(others.items(), new Bytes(others.payload()), seen.tags());

        assertThat(List.of(
                        changed.seal(cellKey, Nonces.VERSION, 1, 1),
                        seen.seal(cellKey, Nonces.VERSION, 1, 2),
                        seen.seal(cellKey, Nonces.VERSION, 2, 1)))
                .allMatch(forged -> victim.open(forged, VICTIM).isEmpty());
        assertThat(victim.open(seen.seal(cellKey, Nonces.VERSION, 1, 1), VICTIM))
                .isPresent();
    }

    @Test
    void aFrameOfThePreviousVersionIsNeverTaken() {
        DownlinkPacker older = new DownlinkPacker(Frame.MAX_PAYLOAD_BYTES, GatewayLink.PREVIOUS_VERSION);
        older.add(COMMIT);
        Frame frame = gateway.seal(1, older, address -> address, any -> DeviceLife.UNMARKED);

        assertThat(victim.open(frame, VICTIM)).isEmpty();
        assertThat(victim.open(frame, BLANK)).isEmpty();
        assertThat(victim.drops().count(Drops.Cause.OTHER_VERSION)).isEqualTo(2);
    }

    @Test
    void aForgedEpochDoesNotShutTheGatewayOut() {
        DeviceLink.Received forAll =
                victim.open(forged(Integer.MAX_VALUE, ATTEND), VICTIM).orElseThrow();

        assertThat(forAll.proven()).isFalse();
        assertThat(victim.open(genuine(ATTEND), VICTIM)).isPresent();
        assertThat(victim.open(genuine(COMMIT), VICTIM)).isPresent();
    }

    @Test
    void ofAFrameForEveryoneOnlyThatItemIsTakenAndOnlyOnce() {
        Frame frame = forged(1, ATTEND, new Downlink.Welcome(VICTIM, 5, 1, 1, List.of(), List.of()));

        assertThat(victim.open(frame, BLANK).orElseThrow().items()).containsExactly(ATTEND);
        assertThat(victim.open(frame, BLANK)).isEmpty();
    }

    /** The frames are those of the manual for version 4. */
    @Test
    void theGatewayStillSpeaksThePreviousVersionByteForByte() {
        HexFormat hex = HexFormat.of();
        long id = 0x0011223344556677L;
        GatewayLink link = new GatewayLink(new CellSecret(hex.parseHex("000102030405060708090a0b0c0d0e0f")), 0);
        DownlinkPacker older = new DownlinkPacker(Frame.MAX_PAYLOAD_BYTES, GatewayLink.PREVIOUS_VERSION);
        older.add(new Downlink.Commit(3, 300, Downlink.Ack.LAZY, null));

        assertThat(link.seal(7, older, address -> id, any -> DeviceLife.UNMARKED))
                .isEqualTo(new Frame(7, 1, 0x974b5722, hex.parseHex("754d73b6")));
        assertThat(List.of(
                        new Frame(id, 0x20000005, 0x94cbe14e, hex.parseHex("a81831")),
                        new Frame(id, 1, 0xec03507e, hex.parseHex("0102030405060708270558235785")),
                        new Frame(id, 0x20000006, 0x0890127c, hex.parseHex("da31"))))
                .allMatch(frame -> link.open(frame, new Guessing(300, 1, 1_000, 100), DeviceLife.UNKNOWN)
                        .isPresent());
        assertThat(link.versionOf(id)).isEqualTo(GatewayLink.PREVIOUS_VERSION);
    }

    /** The frames are those of the manual for version 3. */
    @Test
    void firmwareOfVersion3IsNamedAndNotServed() {
        HexFormat hex = HexFormat.of();
        long id = 0x0011223344556677L;
        GatewayLink link = new GatewayLink(new CellSecret(hex.parseHex("000102030405060708090a0b0c0d0e0f")), 0);

        assertThat(link.open(
                        new Frame(id, 0x20000005, 0x7b3983b5, hex.parseHex("a97a3e")),
                        Guessing.NOTHING,
                        DeviceLife.UNKNOWN))
                .isEmpty();
        assertThat(link.versionOf(id)).isEqualTo(3);
    }

    /** The frames are those of the manual for version 2. */
    @Test
    void firmwareOfVersion2IsNamedAndNotServed() {
        HexFormat hex = HexFormat.of();
        long id = 0x0011223344556677L;
        GatewayLink link = new GatewayLink(new CellSecret(hex.parseHex("000102030405060708090a0b0c0d0e0f")), 0);

        assertThat(List.of(
                        new Frame(id, 0x20000005, 0xd311baeb, hex.parseHex("57f686")),
                        new Frame(id, 1, 0xe793b203, hex.parseHex("01020304050607087aabc43deeb0"))))
                .allMatch(frame ->
                        link.open(frame, Guessing.NOTHING, DeviceLife.UNKNOWN).isEmpty());
        assertThat(link.drops().count(Drops.Cause.OTHER_VERSION)).isEqualTo(2);
        assertThat(link.versionOf(id)).isEqualTo(2);
    }

    private Frame genuine(Downlink... items) {
        return gateway.seal(1, pack(items), address -> address, any -> DeviceLife.UNMARKED);
    }

    private Frame forged(int epoch, Downlink... items) {
        byte[] payload = pack(items).payload();
        List<Integer> tags = TaggedItems.addresses(List.of(items)).stream()
                .map(address -> (address == Downlink.EVERYONE ? cellKey : stolenKey)
                        .tag(Nonces.addressee(Nonces.VERSION, epoch, 1), payload))
                .toList();
        return new TaggedItems(List.of(items), new Bytes(payload), tags).seal(cellKey, Nonces.VERSION, epoch, 1);
    }

    private static DownlinkPacker pack(Downlink... items) {
        DownlinkPacker packer = new DownlinkPacker();
        assertThat(items).allMatch(packer::add);
        return packer;
    }
}
