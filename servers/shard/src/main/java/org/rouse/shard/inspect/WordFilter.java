package org.rouse.shard.inspect;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rouse.rules.TreeScope;

/** Words that must each occur in one of a row's texts, in any case, and the zones that the asker may see. It counts the rows that fit. */
final class WordFilter {
    private final List<String> words;
    private final TreeScope scope;
    private long found;

    WordFilter(String text, List<String> zones) {
        scope = new TreeScope(zones.isEmpty() ? List.of(TreeScope.ROOT) : zones);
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

    /** Ask this first, so that what is hidden is not counted. */
    boolean shows(String name) {
        return scope.isEverywhere() || scope.covers(name);
    }

    boolean showsAny(Supplier<Stream<String>> names) {
        return scope.isEverywhere() || names.get().anyMatch(scope::covers);
    }

    long found() {
        return found;
    }
}
