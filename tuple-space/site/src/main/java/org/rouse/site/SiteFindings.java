package org.rouse.site;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects mistakes, or warnings. A line of a template is wrong in the same way for hundreds of zones, so findings of
 * one kind on one line are told once, with their count.
 */
final class SiteFindings {
    private static final int MOST = 10_000;

    private final Map<Mistake, Tally> byKind = new LinkedHashMap<>();
    private final @Nullable SiteFindings forgiven;
    private @Nullable Mistake overflow;

    SiteFindings() {
        this(null);
    }

    /** The mistakes of a stored site: what only {@link #stricter} checks find goes to the warnings instead. */
    SiteFindings(@Nullable SiteFindings forgiven) {
        this.forgiven = forgiven;
    }

    private static final class Tally {
        final Mistake first;
        int others;

        Tally(Mistake first) {
            this.first = first;
        }

        Mistake told() {
            return others == 0
                    ? first
                    : new Mistake(first.file(), first.line(), first.cause() + " (and " + others + " more like it)");
        }
    }

    /** Where a check reports what an earlier release accepted, since a site that it stored must still open. */
    SiteFindings stricter() {
        return forgiven == null ? this : forgiven;
    }

    void add(Mistake mistake) {
        add(mistake.file(), mistake.line(), mistake.cause());
    }

    void add(String file, long line, String cause) {
        add(file, line, cause, () -> cause);
    }

    /** The cause is worked out only for the first of its kind, since looking for the nearest name takes time. */
    void add(String file, long line, String kind, Supplier<String> cause) {
        Mistake key = new Mistake(file, line, kind);
        Tally tally = byKind.get(key);
        if (tally != null) {
            tally.others++;
        } else if (byKind.size() < MOST) {
            byKind.put(key, new Tally(new Mistake(file, line, cause.get())));
        } else if (overflow == null) {
            overflow = new Mistake(file, line, "there are more than " + MOST + " findings; the rest are not listed");
            byKind.put(overflow, new Tally(overflow));
        }
    }

    /** Reads one cell. If that fails, it is reported and the stand-in lets the rest of the row be checked. */
    <T> T cell(String file, Row row, Supplier<T> reader, T standIn) {
        try {
            return reader.get();
        } catch (BadCell bad) {
            add(file, row.line(), String.valueOf(bad.getMessage()));
            return standIn;
        }
    }

    boolean isEmpty() {
        return byKind.isEmpty();
    }

    List<Mistake> inOrder() {
        return byKind.values().stream()
                .map(Tally::told)
                .sorted(Comparator.comparing(Mistake::file).thenComparingLong(Mistake::line))
                .toList();
    }
}
