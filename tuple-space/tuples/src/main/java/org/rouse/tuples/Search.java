package org.rouse.tuples;

import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** An iterator that looks for each tuple only when asked. */
abstract class Search implements Iterator<Entry> {
    private @Nullable Entry found;

    /** The next tuple, or null from the end on. */
    abstract @Nullable Entry advance();

    static Search scan(Iterator<Entry> entries, Pattern pattern) {
        return new Search() {
            @Override
            @Nullable
            Entry advance() {
                while (entries.hasNext()) {
                    Entry entry = entries.next();
                    if (pattern.fits(entry.tuple())) {
                        return entry;
                    }
                }
                return null;
            }
        };
    }

    @Override
    public final boolean hasNext() {
        if (found == null) {
            found = advance();
        }
        return found != null;
    }

    @Override
    public final Entry next() {
        Entry next = found != null ? found : advance();
        if (next == null) {
            throw new NoSuchElementException("no more tuples fit");
        }
        found = null;
        return next;
    }
}
