package org.rouse.bacnet.codec;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** ReadPropertyMultiple, the service that reads many properties of many objects. */
public record ReadMultiple(List<PropertyRef> refs) {
    public static final int SERVICE = 14;

    public static ReadMultiple decode(ByteString body) {
        List<PropertyRef> refs = new ArrayList<>();
        readByObject(body, (object, tags) -> refs.add(PropertyRef.read(object, tags, 0)));
        return new ReadMultiple(refs);
    }

    public ByteString encode() {
        return writeByObject(refs, ref -> ref.tags(0));
    }

    public static ByteString encodeAnswer(List<PropertyRef> refs, Function<PropertyRef, PropertyResult> results) {
        return writeByObject(refs, ref -> {
            PropertyResult result = results.apply(ref);
            List<Tag> tags = ref.tags(2);
            tags.add(
                    result instanceof BacnetError error
                            ? Tag.constructed(5, error.encoded())
                            : Tag.constructed(4, result.tags()));
            return tags;
        });
    }

    /** It has a result for every property that was asked for. */
    public Map<PropertyRef, PropertyResult> decodeAnswer(ByteString body) {
        Map<PropertyRef, PropertyResult> results = new HashMap<>();
        readByObject(
                body,
                (object, tags) -> results.put(
                        PropertyRef.read(object, tags, 2),
                        tags.optional(5)
                                .<PropertyResult>map(error -> BacnetError.read(error.children()))
                                .orElseGet(() -> new PropertyResult.Contents(
                                        tags.context(4).children()))));
        if (!results.keySet().containsAll(refs)) {
            throw new BadPacketException("it lacks a property that was asked for");
        }
        return results;
    }

    private static void readByObject(ByteString body, BiConsumer<ObjectId, TagReader> readOne) {
        TagReader tags = new TagReader(body);
        do {
            ObjectId object = tags.context(0).objectId();
            for (TagReader inner = new TagReader(tags.context(1).children()); inner.hasMore(); ) {
                readOne.accept(object, inner);
            }
        } while (tags.hasMore());
    }

    private static ByteString writeByObject(List<PropertyRef> refs, Function<PropertyRef, List<Tag>> writeOne) {
        List<Tag> tags = new ArrayList<>();
        for (int next = 0; next < refs.size(); ) {
            ObjectId object = refs.get(next).object();
            List<Tag> inner = new ArrayList<>();
            while (next < refs.size() && refs.get(next).object().equals(object)) {
                inner.addAll(writeOne.apply(refs.get(next++)));
            }
            tags.add(Tag.of(object).in(0));
            tags.add(Tag.constructed(1, inner));
        }
        return TagCodec.encode(tags);
    }
}
