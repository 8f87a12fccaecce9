package org.rouse.shard.inspect;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** Words that must each occur in one of a row's texts, in any case. It counts the rows that fit. */
final class WordFilter {
    private final List<String> words;
    private long found;

    WordFilter(String text) {
        words = Arrays.stream(text.toLowerCase(Locale.ROOT).split("\\s+"))
                .filter(word -> !word.isEmpty())
                .toList();
    }

    /** Most looks have no words, and then the row's text is never put together. */
    boolean fits(Supplier<String> text) {
        boolean fits = words.isEmpty() || words.stream().allMatch(text.get().toLowerCase(Locale.ROOT)::contains);
        found += fits ? 1 : 0;
        return fits;
    }

    long found() {
        return found;
    }
}
