package org.rouse.bacnet.codec;

import com.google.protobuf.ByteString;
import java.util.List;

/** The service that writes a property. A present value goes to a {@code slot} of the priority array, which {@link Tag#NULL} empties. */
public record WriteProperty(PropertyRef ref, List<Tag> value, int slot) {
    public static final int SERVICE = 15;

    public static WriteProperty of(ObjectId object, Tag presentValue, int slot) {
        return new WriteProperty(object.property(PropertyRef.PRESENT_VALUE), List.of(presentValue), slot);
    }

    public static WriteProperty decode(ByteString body) {
        TagReader tags = new TagReader(body);
        return new WriteProperty(
                PropertyRef.read(tags),
                tags.context(3).children(),
                tags.optional(4).map(Tag::small).orElse(PropertyRef.SLOTS));
    }

    public ByteString encode() {
        return TagCodec.encode(ref.tagsWithObject(
                Tag.constructed(3, value), Tag.ofUnsigned(slot).in(4)));
    }
}
