package org.rouse.bacnet.codec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Tells a subscriber that an object has changed, with the {@code values} of some of its properties by their numbers. */
public record CovNotification(
        long process, int device, ObjectId object, long secondsLeft, SortedMap<Integer, List<Tag>> values) {
    public static final int CONFIRMED_SERVICE = 1;
    public static final int UNCONFIRMED_SERVICE = 2;

    public static CovNotification decode(ByteString body) {
        TagReader tags = new TagReader(body);
        CovNotification notice = new CovNotification(
                tags.context(0).unsigned(),
                tags.context(1).objectId().instance(),
                tags.context(2).objectId(),
                tags.context(3).unsigned(),
                new TreeMap<>());
        for (TagReader inner = new TagReader(tags.context(4).children()); inner.hasMore(); ) {
            notice.values.put(
                    PropertyRef.read(notice.object, inner, 0).property(),
                    inner.context(2).children());
            var unusedPriority = inner.optional(3);
        }
        return notice;
    }

    public ByteString encode() {
        List<Tag> inner = new ArrayList<>();
        values.forEach((property, value) ->
                inner.addAll(List.of(Tag.ofUnsigned(property).in(0), Tag.constructed(2, value))));
        return TagCodec.encode(List.of(
                Tag.ofUnsigned(process).in(0),
                Tag.of(ObjectId.device(device)).in(1),
                Tag.of(object).in(2),
                Tag.ofUnsigned(secondsLeft).in(3),
                Tag.constructed(4, inner)));
    }
}
