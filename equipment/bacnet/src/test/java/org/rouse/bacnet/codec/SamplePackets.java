package org.rouse.bacnet.codec;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.rouse.bacnet.codec.BacnetPacket.Carriage;
import org.rouse.bacnet.codec.BacnetPacket.Carried;
import org.rouse.site.UdpAddress;

/** One packet of each kind that Rouse sends, with words that Wireshark's account of it must have. */
public final class SamplePackets {
    private static final ObjectId FAN = new ObjectId(1, 70_000);
    private static final PropertyRef VALUE = FAN.property(PropertyRef.PRESENT_VALUE);
    private static final PropertyRef FLAGS = FAN.property(PropertyRef.STATUS_FLAGS);
    private static final PropertyRef NAME = ObjectId.device(7).property(PropertyRef.OBJECT_NAME);
    private static final NetworkAddress BEHIND = new NetworkAddress(2_001, ByteString.fromHex("0c"));

    static final ReadProperty READ = new ReadProperty(VALUE);
    static final ReadMultiple READ_MANY = new ReadMultiple(List.of(VALUE, FLAGS, NAME));

    record Sample(BacnetPacket packet, String words) {
        Sample(Apdu apdu, String words) {
            this(Carried.to(NetworkAddress.LOCAL, Carriage.UNICAST, apdu), words);
        }
    }

    static final List<Sample> ALL = List.of(
            new Sample(new BacnetPacket.Registration(60), "Register-Foreign-Device|TTL: 60"),
            new Sample(
                    Carried.to(NetworkAddress.EVERYWHERE, Carriage.DISTRIBUTE, new WhoIs(7, 70_000).apdu()),
                    "Distribute-Broadcast-To-Network|Address: 65535|Low Limit: 7|High Limit: 70000"),
            new Sample(
                    new Carried(
                            Carriage.BROADCAST,
                            new UdpAddress("10.0.0.200", 47_809),
                            NetworkAddress.LOCAL,
                            BEHIND,
                            new IAm(7, 480, IAm.SENDS_SEGMENTS, 0).apdu()),
                    "IP: 10.0.0.200|Port: 47809|Source Network Address: 2001|device, 7|480|segmented-transmit"),
            new Sample(
                    Carried.to(
                            BEHIND,
                            Carriage.UNICAST,
                            Apdu.Confirmed.of(
                                    200,
                                    ReadProperty.SERVICE,
                                    new ReadProperty(ObjectId.device(7)
                                                    .property(PropertyRef.OBJECT_LIST)
                                                    .at(300))
                                            .encode())),
                    "Destination Network Address: 2001|DADR: 12|Invoke ID: 200|64 segments|1476 octets|object-list|300"),
            new Sample(
                    new Apdu.ComplexAck(1, ReadProperty.SERVICE, READ.encodeAnswer(List.of(Tag.ofReal(21.5f)))),
                    "analog-output, 70000|21.5"),
            new Sample(
                    Apdu.Confirmed.of(2, ReadMultiple.SERVICE, READ_MANY.encode()),
                    "readPropertyMultiple|present-value|status-flags|object-name"),
            new Sample(
                    new Apdu.ComplexAck(
                            2,
                            ReadMultiple.SERVICE,
                            ReadMultiple.encodeAnswer(
                                    READ_MANY.refs(),
                                    ref -> ref.equals(VALUE)
                                            ? BacnetError.UNKNOWN_PROPERTY
                                            : PropertyResult.of(
                                                    ref.equals(FLAGS)
                                                            ? Tag.ofBits(4, List.of(PropertyRef.FAULT_FLAG))
                                                            : Tag.of("x".repeat(300))))),
                    "unknown-property|fault = TRUE|out-of-service = FALSE|xxxx"),
            new Sample(
                    Apdu.Confirmed.of(
                            3,
                            WriteProperty.SERVICE,
                            WriteProperty.of(FAN, Tag.NULL, 11).encode()),
                    "writeProperty|NULL|Priority: (Unsigned) 11"),
            new Sample(
                    Apdu.Confirmed.of(
                            4,
                            SubscribeCov.SERVICE,
                            new SubscribeCov(9, FAN, SubscribeCov.Notices.CONFIRMED, 300).encode()),
                    "subscribeCOV|Notifications: TRUE|0.05.00"),
            new Sample(
                    Apdu.Confirmed.of(
                            5,
                            CovNotification.CONFIRMED_SERVICE,
                            new CovNotification(
                                            9,
                                            7,
                                            FAN,
                                            61,
                                            new TreeMap<>(
                                                    Map.of(PropertyRef.PRESENT_VALUE, List.of(Tag.ofReal(-4.25f)))))
                                    .encode()),
                    "confirmedCOVNotification|device, 7|0.01.01|-4.25"),
            new Sample(new Apdu.SimpleAck(3, WriteProperty.SERVICE), "Simple-ACK|writeProperty"),
            new Sample(
                    new Apdu.Failed(3, WriteProperty.SERVICE, BacnetError.WRITE_ACCESS_DENIED),
                    "Class: property|write-access-denied"),
            new Sample(
                    new Apdu.Segment(6, ReadProperty.SERVICE, 2, 1, true, ByteString.fromHex("c400")),
                    "More Segments Follow|Sequence Number: 2|Window Size: 1"),
            new Sample(new Apdu.SegmentAck(6, 2, 1, true), "Segment-ACK|NAK: True|Sequence Number: 2"),
            new Sample(new Apdu.Reject(7, Apdu.Reject.UNRECOGNIZED_SERVICE), "unrecognized-service"),
            new Sample(
                    new Apdu.Abort(8, Apdu.Abort.SEGMENTATION_NOT_SUPPORTED, true),
                    "segmentation-not-supported|SRV: True"));

    private SamplePackets() {}

    /** A sample with a few bytes changed, cut off or added. Its stated length is right, so that the damage reaches the inner layers. */
    public static byte[] damaged(RandomGenerator random) {
        byte[] whole = PacketCodec.encode(ALL.get(random.nextInt(ALL.size())).packet);
        byte[] bytes = Arrays.copyOf(whole, random.nextInt(4) > 0 ? whole.length : random.nextInt(4, whole.length + 8));
        for (int left = random.nextInt(1, 4); left > 0; left--) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        }
        return ByteBuffer.wrap(bytes).putChar(2, (char) bytes.length).array();
    }
}
