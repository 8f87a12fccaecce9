package org.rouse.bacnet.codec;

import com.google.protobuf.ByteString;
import java.util.List;

/** The service that reads one property. */
public record ReadProperty(PropertyRef ref) {
    public static final int SERVICE = 12;

    public static ReadProperty decode(ByteString body) {
        return new ReadProperty(PropertyRef.read(new TagReader(body)));
    }

    public ByteString encode() {
        return TagCodec.encode(ref.tagsWithObject());
    }

    public ByteString encodeAnswer(List<Tag> contents) {
        return TagCodec.encode(ref.tagsWithObject(Tag.constructed(3, contents)));
    }

    public PropertyResult decodeAnswer(ByteString body) {
        TagReader tags = new TagReader(body);
        PropertyRef about = PropertyRef.read(tags);
        if (!about.equals(ref) && !(ref.object().equals(ObjectId.ANY_DEVICE) && about.property() == ref.property())) {
            throw new BadPacketException("it is about another property than was asked for");
        }
        return new PropertyResult.Contents(tags.context(3).children());
    }
}
