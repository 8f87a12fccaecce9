package org.rouse.bacnet.codec;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/** What reading a property gives: its contents, or an error. */
public sealed interface PropertyResult permits PropertyResult.Contents, BacnetError {
    /** One tag for a plain value, and one for each element of an array. */
    record Contents(List<Tag> tags) implements PropertyResult {}

    static PropertyResult of(Tag... tags) {
        return new Contents(List.of(tags));
    }

    /** An error has none. */
    default List<Tag> tags() {
        return List.of();
    }

    default boolean isBusy() {
        return false;
    }

    default Optional<Tag> single() {
        return tags().size() == 1 ? Optional.of(tags().get(0)) : Optional.empty();
    }

    default Optional<BigDecimal> decimal() {
        return single().flatMap(Tag::decimal);
    }
}
