package org.rouse.record;

import org.jspecify.annotations.Nullable;

/**
 * What a client saw of one request.
 *
 * @param sentUs when it was first sent
 * @param answeredUs when the outcome arrived, or when the client gave up
 * @param txn as {@link Attempt#id} makes it, if the answer named one
 */
public record ClientAnswer(
        String key,
        long sentUs,
        long answeredUs,
        Outcome outcome,
        @Nullable String reason,
        @Nullable String txn) implements RecordLine {}
