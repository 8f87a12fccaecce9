package org.rouse.bacnet.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PacketCodecTest {
    private static final Path TSHARK = Path.of("/usr/bin/tshark");

    @Test
    void everyPacketDecodesToWhatWasEncoded() {
        assertThat(SamplePackets.ALL)
                .allSatisfy(sample -> assertThat(PacketCodec.decode(PacketCodec.encode(sample.packet())))
                        .isEqualTo(sample.packet()));
    }

    @Test
    void wiresharkReadsEveryPacketAsItWasMeant(@TempDir Path folder) throws IOException, InterruptedException {
        assumeTrue(Files.isExecutable(TSHARK), "tshark is not installed");
        Files.write(
                folder.resolve("hex"),
                SamplePackets.ALL.stream()
                        .map(sample ->
                                "0000 " + HexFormat.ofDelimiter(" ").formatHex(PacketCodec.encode(sample.packet())))
                        .toList());
        run(folder, "text2pcap", "-u", "47808,47808", "hex", "capture");

        String[] accounts = run(folder, TSHARK.toString(), "-n", "-r", "capture", "-O", "bvlc,bacnet,bacapp")
                .split("\n\n(?=Frame )", -1);

        assertThat(accounts).hasSameSizeAs(SamplePackets.ALL);
        for (int index = 0; index < accounts.length; index++) {
            for (String word : SamplePackets.ALL.get(index).words().split("\\|", -1)) {
                assertThat(accounts[index]).doesNotContain("Malformed").containsIgnoringCase(word);
            }
        }
    }

    @Test
    void aValueOfAnUnknownKindSpoilsNoOtherInItsAnswer() {
        ObjectId object = new ObjectId(0, 1);
        ReadMultiple request = new ReadMultiple(List.of(object.property(PropertyRef.PRESENT_VALUE)));
        String proprietary = "2a0300" + "4e" + "fe20" + "a47c0c1f02" + "d2abcd" + "ff20" + "4f";

        Map<PropertyRef, PropertyResult> results =
                request.decodeAnswer(ByteString.fromHex("0c000000011e" + proprietary + "29554e4441ac00004f" + "1f"));

        assertThat(results).containsEntry(request.refs().get(0), PropertyResult.of(Tag.ofReal(21.5f)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0e", "0f", "0e1f", "65ff7fffffff", "65ffffffffff", "f0"})
    void aTagThatIsNotWholeIsRefusedHoweverOftenItRepeats(String hex) {
        assertThatThrownBy(() -> TagCodec.decode(ByteString.fromHex(hex.repeat(20_001))))
                .isInstanceOf(BadPacketException.class);
    }

    @Test
    void damagedPacketsAreReadOrRefusedAndNeverCrashADecoder() {
        SplittableRandom random = new SplittableRandom(1);
        List<Function<ByteString, Object>> decoders = List.of(
                ReadProperty::decode,
                ReadMultiple::decode,
                WriteProperty::decode,
                SubscribeCov::decode,
                CovNotification::decode,
                WhoIs::decode,
                IAm::decode,
                SamplePackets.READ::decodeAnswer,
                SamplePackets.READ_MANY::decodeAnswer,
                PacketCodecTest::readAndWriteAgain);
        int read = 0;
        int refused = 0;
        for (int count = Integer.getInteger("packets", 200_000); count > 0; count--) {
            try {
                if (PacketCodec.decode(SamplePackets.damaged(random)) instanceof BacnetPacket.Carried message) {
                    var unused = decoders.get(random.nextInt(decoders.size())).apply(body(message.apdu()));
                    read++;
                }
            } catch (BadPacketException expected) {
                refused++;
            }
        }
        assertThat(List.of(read, refused)).allMatch(count -> count > 10_000);
    }

    private static String run(Path folder, String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(command[0]).isZero();
        return output;
    }

    private static List<Tag> readAndWriteAgain(ByteString body) {
        List<Tag> tags = TagCodec.decode(body);
        assertThat(TagCodec.decode(TagCodec.encode(tags))).isEqualTo(tags);
        tags.forEach(PacketCodecTest::hasOneMeaningAtMost);
        return tags;
    }

    private static void hasOneMeaningAtMost(Tag tag) {
        assertThat(Stream.of(tag.decimal().isPresent(), tag.text().isPresent(), tag.hasBit(3))
                        .filter(has -> has)
                        .count())
                .isLessThan(2);
        tag.children().forEach(PacketCodecTest::hasOneMeaningAtMost);
    }

    private static ByteString body(Apdu apdu) {
        return apdu instanceof Apdu.Confirmed request
                ? request.body()
                : apdu instanceof Apdu.Unconfirmed told
                        ? told.body()
                        : apdu instanceof Apdu.ComplexAck ack ? ack.body() : ByteString.EMPTY;
    }
}
