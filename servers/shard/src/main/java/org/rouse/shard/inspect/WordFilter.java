package org.rouse.shard.inspect;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.rules.TreeScope;

/** Words that must each occur in one of a row's texts, in any case, and the zones that the asker may see. It counts the rows that fit. */
final class WordFilter {
    private final List<String> words;
    private final TreeScope scope;
    private final boolean seesAll;
    private long found;

    WordFilter(String text, List<String> zones, String building) {
        scope = new TreeScope(zones.isEmpty() ? List.of(TreeScope.ROOT) : zones);
        seesAll = scope.covers(building);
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
        return seesAll || scope.covers(name);
    }

    boolean showsAny(Supplier<Stream<String>> names) {
        return seesAll || names.get().anyMatch(scope::covers);
    }

    /** Rules and owners are sought and sorted by the names that the asker is shown. */
    String shown(String name) {
        return scope.shown(name);
    }

    /** Those of these paths, with spaces between, that the asker may know of. */
    String known(String paths) {
        return Arrays.stream(paths.split(" ")).filter(scope::overlaps).collect(Collectors.joining(" "));
    }

    long found() {
        return found;
    }
}
