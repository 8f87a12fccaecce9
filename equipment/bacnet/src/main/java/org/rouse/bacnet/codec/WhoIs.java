package org.rouse.bacnet.codec;

import com.google.protobuf.ByteString;
import java.util.List;

/** Asks the devices with these numbers to say where they are. */
public record WhoIs(int first, int last) {
    public static final int SERVICE = 8;
    public static final WhoIs ANYBODY = new WhoIs(0, ObjectId.ANY_DEVICE.instance());

    public static WhoIs decode(ByteString body) {
        TagReader tags = new TagReader(body);
        return tags.hasMore()
                ? new WhoIs(tags.context(0).small(), tags.context(1).small())
                : ANYBODY;
    }

    public Apdu apdu() {
        return new Apdu.Unconfirmed(
                SERVICE,
                equals(ANYBODY)
                        ? ByteString.EMPTY
                        : TagCodec.encode(List.of(
                                Tag.ofUnsigned(first).in(0),
                                Tag.ofUnsigned(last).in(1))));
    }

    public boolean includes(int device) {
        return first <= device && device <= last;
    }
}
