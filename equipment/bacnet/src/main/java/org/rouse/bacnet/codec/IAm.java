package org.rouse.bacnet.codec;

import com.google.protobuf.ByteString;
import java.util.List;

/** A device's answer to {@link WhoIs}, which it also sends as it starts. */
public record IAm(int device, int largestApdu, int segmentation, int vendor) {
    public static final int SERVICE = 0;
    public static final int SENDS_SEGMENTS = 1;
    public static final int NO_SEGMENTS = 3;

    public static IAm decode(ByteString body) {
        TagReader tags = new TagReader(body);
        return new IAm(
                tags.application().objectId().instance(),
                tags.application().small(),
                tags.application().small(),
                tags.application().small());
    }

    public Apdu apdu() {
        return new Apdu.Unconfirmed(
                SERVICE,
                TagCodec.encode(List.of(
                        Tag.of(ObjectId.device(device)),
                        Tag.ofUnsigned(largestApdu),
                        Tag.ofEnumerated(segmentation),
                        Tag.ofUnsigned(vendor))));
    }
}
