package org.rouse.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;
import org.rouse.wire.Uplink.Sample;

/** Keeps the test vectors of docs/reference/radio-protocol.md true. */
class VectorsTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final long HARDWARE_ID = 0x0011223344556677L;
    private static final long NONCE = 0x0102030405060708L;
    private static final Value DAMPER_OPEN = Value.of(100);

    private static final List<Uplink> READY = List.of(
            new Uplink.Vote(300, Uplink.Answer.READY, 1001, 1, Guessing.NOTHING.cover(0)), new Uplink.Over(299));

    private final List<String> vectors = new ArrayList<>();

    @Test
    void theManualGivesTheBytesThatTheCodeMakes() throws IOException {
        downlinkPayloads();
        uplinkPayloads();
        sealedFrames();
        List<String> documented = Files.readAllLines(Path.of("../../docs/reference/radio-protocol.md")).stream()
                .filter(line -> line.matches("[DUKMF]\\d+ {2}.*"))
                .toList();
        assertThat(String.join("\n", documented)).isEqualTo(String.join("\n", vectors));
    }

    private void downlinkPayloads() {
        down(
                "D1",
                prepare(1, 300, new Op.Rd(0, new Condition.Compare(Relation.GREATER, Value.of(1000)))),
                prepare(2, 41, new Op.Rd(0, Condition.equalTo(Value.of(true)))),
                prepare(3, 300, new Op.Put(0, DAMPER_OPEN)),
                prepare(4, 300, new Op.Put(0, DAMPER_OPEN)),
                prepare(5, 300, new Op.Put(0, Value.of(80))));
        down(
                "D2",
                new Downlink.Release(1, 300),
                new Downlink.Logged(1, 1, 90),
                new Downlink.Commit(3, 300, Downlink.Ack.LAZY, null),
                new Downlink.Commit(4, 300, Downlink.Ack.NOW, DAMPER_OPEN),
                Downlink.ShortOutcome.of(5, 300, true, Value.of(80), 0),
                Downlink.ShortOutcome.of(6, 41, false, null, 90));
        Hints hints = new Hints(true, 2, 64);
        down(
                "D3",
                new Downlink.Prepare(
                        9, 50, 48, 0, List.of(new Op.Get(1, Value.of(7)), new Op.Put(1, Value.of(8))), hints),
                new Downlink.Prepare(9, 51, 48, 1, List.of(new Op.GetEvent(20, 6)), hints));
        down(
                "D4",
                new Downlink.Floor(9, 52),
                new Downlink.Turn(9, 2),
                new Downlink.Rest(9),
                new Downlink.Attend(9, 5000, 200, 15, false),
                new Downlink.Ping(9),
                new Downlink.Briefing(
                        9,
                        1000,
                        new Brief(3, true, true, false, 2, 1, 3, 0, 5, 12, 11, 14, 4, 66, 300, 300, 10, 3600, false)),
                new Downlink.Groups(9, List.of(4, 5)),
                new Downlink.Rejoin(9, 1));
        down("D5", new Downlink.Challenge(3, NONCE, 0x0a0b0c0d));
        down(
                "D6",
                new Downlink.Welcome(
                        3, NONCE, 2, 301, List.of(4), List.of(new Downlink.Held(0, 76800, Value.of("on")))));
        down(
                "D7",
                new Downlink.Commit(3, 300, Downlink.Ack.NOW, null, new Downlink.StageAge(true, false, 13_000, 6, 40)));
    }

    private void uplinkPayloads() {
        up("U1", new Uplink.Vote(300, Uplink.Answer.OK, 0, 1));
        up(
                "U2",
                new Sample(91, Sample.Kind.READING, 0, Value.of(new BigDecimal("21.5")), false, 0),
                new Uplink.Vote(300, Uplink.Answer.WITHDRAWN, 0, 90),
                new Uplink.Applied(299));
        up(
                "U3",
                new Sample(92, Sample.Kind.OVERFLOW, 2, null, true, 700),
                new Sample(93, Sample.Kind.BOOT, 0, null, false, 1),
                new Uplink.Pong(4321, 0, false),
                new Uplink.Grouped());
        up("U4", READY.toArray(Uplink[]::new));
        up("U5", new Uplink.Over(300), new Uplink.Began(300, 13_004, true, true));
    }

    private void sealedFrames() {
        CellSecret secret = new CellSecret(HEX.parseHex("000102030405060708090a0b0c0d0e0f"));
        DeviceKeys keys = secret.keysOf(HARDWARE_ID);
        vectors.add("K1  " + HEX.formatHex(keys.cell().getEncoded()));
        vectors.add("K2  " + HEX.formatHex(keys.device().getEncoded()));
        DownlinkPacker commit = new DownlinkPacker();
        commit.add(new Downlink.Commit(3, 300, Downlink.Ack.LAZY, null));
        DeviceLink device = new DeviceLink(HARDWARE_ID, keys);
        int mark = device.markOf(NONCE);
        device.setMark(mark);
        vectors.add("M1  %08x".formatted(mark));
        frame("F1", new GatewayLink(secret, 0).seal(7, commit, address -> HARDWARE_ID, any -> mark));
        frame("F2", device.seal(2, 5, List.of(new Uplink.Over(300)), true));
        frame("F3", device.sealJoin(1, new Uplink.Join(NONCE, 0x0a0b0c0d, 4321, null)));
        frame("F4", device.seal(2, 6, READY, true));
        commit.add(new Downlink.Release(4, 41));
        frame(
                "F5",
                new GatewayLink(secret, 0)
                        .seal(
                                8,
                                commit,
                                address -> HARDWARE_ID + address - 3,
                                address -> address == 3 ? mark : DeviceLife.UNMARKED));
    }

    private static Downlink prepare(int device, long number, Op op) {
        return new Downlink.Prepare(device, number, number, 0, List.of(op), Hints.PLAIN);
    }

    private void down(String name, Downlink... items) {
        DownlinkPacker packer = new DownlinkPacker();
        assertThat(items).allMatch(packer::add);
        vectors.add(name + "  " + HEX.formatHex(packer.payload()));
    }

    private void up(String name, Uplink... items) {
        vectors.add(name + "  " + HEX.formatHex(UplinkCodec.payload(List.of(items))));
    }

    private void frame(String name, Frame frame) {
        vectors.add("%s  source %016x  counter %012x  tag %08x  payload %s"
                .formatted(name, frame.source(), frame.counter(), frame.tag(), HEX.formatHex(frame.payload())));
    }
}
