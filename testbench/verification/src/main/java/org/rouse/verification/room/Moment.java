package org.rouse.verification.room;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordLine;
import org.rouse.tuples.Value;

/**
 * What a rule's {@code when} came to from one time until the next moment of its {@link RoomTimeline}.
 *
 * @param blurUs how far a shard may misdate the change that began it
 * @param values each way in which the lines surely held, as the values that {@code do} would be given
 * @param knownUs when every change up to this one had been logged, leaving out those that never were
 * @param line the change that began it, if the record has one
 */
public record Moment(
        long atUs,
        long blurUs,
        Truth truth,
        Set<Map<String, Value>> values,
        long knownUs,
        @Nullable RecordLine line) {}
