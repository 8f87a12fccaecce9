package org.rouse.bacnet.codec;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;

/** Takes the parameters of a service in their order. One that is missing throws {@link BadPacketException}. */
final class TagReader {
    private final List<Tag> tags;
    private int next;

    TagReader(ByteString body) {
        this(TagCodec.decode(body));
    }

    TagReader(List<Tag> tags) {
        this.tags = tags;
    }

    boolean hasMore() {
        return next < tags.size();
    }

    Tag application() {
        if (!hasMore() || tags.get(next).form() != Tag.Form.APPLICATION) {
            throw new BadPacketException("a parameter is missing");
        }
        return tags.get(next++);
    }

    Tag context(int number) {
        return optional(number).orElseThrow(() -> new BadPacketException("parameter " + number + " is missing"));
    }

    Optional<Tag> optional(int number) {
        boolean isThere = hasMore()
                && tags.get(next).form() != Tag.Form.APPLICATION
                && tags.get(next).number() == number;
        return isThere ? Optional.of(tags.get(next++)) : Optional.empty();
    }
}
