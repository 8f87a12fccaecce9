package org.rouse.bacnet.codec;

import com.google.protobuf.ByteString;
import java.util.List;

/** Asks to be told of an object's changes of value for so many seconds, or with zero for ever. */
public record SubscribeCov(long process, ObjectId object, Notices notices, long seconds) {
    public static final int SERVICE = 5;

    /** Whether the subscriber acknowledges each notification. Asking for none cancels the subscription. */
    public enum Notices {
        NONE,
        UNCONFIRMED,
        CONFIRMED
    }

    public static SubscribeCov decode(ByteString body) {
        TagReader tags = new TagReader(body);
        return new SubscribeCov(
                tags.context(0).unsigned(),
                tags.context(1).objectId(),
                tags.optional(2)
                        .map(tag -> tag.unsigned() == 0 ? Notices.UNCONFIRMED : Notices.CONFIRMED)
                        .orElse(Notices.NONE),
                tags.optional(3).map(Tag::unsigned).orElse(0L));
    }

    public ByteString encode() {
        List<Tag> tags = List.of(
                Tag.ofUnsigned(process).in(0),
                Tag.of(object).in(1),
                Tag.of(notices == Notices.CONFIRMED).in(2),
                Tag.ofUnsigned(seconds).in(3));
        return TagCodec.encode(notices == Notices.NONE ? tags.subList(0, 2) : tags);
    }
}
