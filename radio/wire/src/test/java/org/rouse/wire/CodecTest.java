package org.rouse.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Value;

class CodecTest {
    @Property(seed = "1")
    void aWholeNumberTakesTheSizeThatIsGivenForIt(@ForAll long bits) {
        for (int shift = 0; shift < Long.SIZE; shift++) {
            Value value = Value.of(bits >> shift);
            ByteWriter out = new ByteWriter();
            ValueCodec.write(out, value);
            assertThat(ValueCodec.sizeOf(value)).isEqualTo(out.size());
        }
    }

    @Property(seed = "1")
    void aPayloadHoldsExactlyTheItemsThatThePackerAccepted(@ForAll long seed) {
        Items items = new Items(seed);
        DownlinkPacker packer = new DownlinkPacker();
        List<Downlink> accepted =
                items.some(1, 20, items::downlink).stream().filter(packer::add).toList();
        assertThat(packer.sizeBytes()).isLessThanOrEqualTo(Frame.LEAST_PAYLOAD_LIMIT_BYTES);
        assertThat(DownlinkParser.parse(packer.payload())).isEqualTo(accepted);
    }

    @Property(seed = "1")
    void uplinkItemsComeBackInOrderFromAsManyPayloadsAsTheyNeed(@ForAll long seed) {
        Items items = new Items(seed);
        List<Uplink> sent = items.some(1, 40, items::uplink);
        List<Bytes> payloads = DeviceLink.pack(sent, Frame.LEAST_PAYLOAD_LIMIT_BYTES).stream()
                .map(share -> new Bytes(UplinkCodec.payload(share)))
                .toList();
        assertThat(payloads).allMatch(payload -> payload.size() <= Frame.LEAST_PAYLOAD_LIMIT_BYTES);
        assertThat(payloads.stream().flatMap(payload -> UplinkCodec.parse(payload.toArray()).stream()))
                .containsExactlyElementsOf(sent);
    }

    @Property(seed = "1", tries = 300)
    void aLargeItemIsGatheredFromShuffledAndRepeatedFragments(@ForAll long seed) {
        Items items = new Items(seed);
        Downlink whole = seed % 2 == 0 ? items.prepare(Integer.MAX_VALUE, 100) : items.welcome(9, 100);
        List<Downlink> pieces = new ArrayList<>(Fragments.split(whole));
        pieces.addAll(List.copyOf(pieces));
        Collections.shuffle(pieces, new Random(seed));
        Fragments fragments = new Fragments();
        List<Downlink> gathered = new ArrayList<>();
        for (Downlink piece : pieces) {
            DownlinkPacker packer = new DownlinkPacker();
            assertThat(packer.add(piece)).isTrue();
            Downlink read = DownlinkParser.parse(packer.payload()).get(0);
            (read instanceof Downlink.Fragment fragment ? fragments.gather(fragment) : Optional.of(read))
                    .ifPresent(gathered::add);
        }
        assertThat(gathered).containsOnly(whole);
    }

    @Test
    void anItemPastTheLimitHasNoFragments() {
        Op put = new Op.Put(0, Value.of("x".repeat(Fragments.MAX_ITEM_BYTES)));
        assertThat(Fragments.split(new Downlink.Prepare(1, 1, 1, 0, List.of(put), Hints.PLAIN)))
                .isEmpty();
    }

    @Test
    void damagedPayloadsAreReadOrCalledMalformedAndNothingElse() {
        Items items = new Items(1);
        Random random = new Random(1);
        int malformed = 0;
        for (int round = 0; round < 100_000; round++) {
            DownlinkPacker packer = new DownlinkPacker();
            items.some(1, 6, items::downlink).forEach(packer::add);
            malformed += isMalformed(DownlinkParser::parse, damaged(packer.payload(), random));
            byte[] uplink = UplinkCodec.payload(items.some(1, 6, items::uplink));
            malformed += isMalformed(UplinkCodec::parse, damaged(uplink, random));
        }
        assertThat(malformed).as("of 200,000").isBetween(20_000, 180_000);
    }

    private static byte[] damaged(byte[] payload, Random random) {
        for (int hits = random.nextInt(1, 4); hits > 0 && payload.length > 0; hits--) {
            payload[random.nextInt(payload.length)] = (byte) random.nextInt();
        }
        return payload;
    }

    private static int isMalformed(Function<byte[], List<?>> parser, byte[] payload) {
        try {
            assertThat(parser.apply(payload)).hasSizeLessThanOrEqualTo(payload.length);
            return 0;
        } catch (MalformedException e) {
            return 1;
        }
    }
}
