package org.rouse.rules.matching;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Value;

/** A bag as it would be after some effects, without changing it. */
public final class Overlay {
    private Overlay() {}

    /** The tuples that fit after {@code effects}, given those that fit before them. Both are oldest first. */
    public static Iterator<Entry> find(Iterator<Entry> before, String bag, Pattern pattern, List<Effect> effects) {
        if (!writesTo(bag, effects)) {
            return before;
        }
        Set<Long> taken = new HashSet<>();
        Set<Value> replaced = new HashSet<>();
        List<Entry> added = new ArrayList<>();
        for (Effect effect : effects) {
            if (effect instanceof Effect.Take take && take.bag().equals(bag)) {
                taken.add(take.entry().id());
            } else if (effect instanceof Effect.Put put && put.bag().equals(bag)) {
                if (put.replaces()) {
                    Value point = put.entry().tuple().get(0);
                    replaced.add(point);
                    added.removeIf(entry -> entry.tuple().get(0).equals(point));
                }
                added.add(put.entry());
            }
        }
        added.removeIf(entry -> taken.contains(entry.id()) || !pattern.fits(entry.tuple()));
        return new Merged(
                before,
                added.iterator(),
                entry -> !taken.contains(entry.id())
                        && (replaced.isEmpty()
                                || !replaced.contains(entry.tuple().get(0))));
    }

    public static Iterator<Entry> only(Iterator<Entry> entries, Predicate<Entry> kept) {
        return new Merged(entries, Collections.emptyIterator(), kept);
    }

    private static boolean writesTo(String bag, List<Effect> effects) {
        for (int index = 0; index < effects.size(); index++) {
            Effect effect = effects.get(index);
            if (effect.writes() && effect.bag().equals(bag)) {
                return true;
            }
        }
        return false;
    }

    private static final class Merged implements Iterator<Entry> {
        private final Iterator<Entry> before;
        private final Iterator<Entry> added;
        private final Predicate<Entry> remains;
        private @Nullable Entry next;

        Merged(Iterator<Entry> before, Iterator<Entry> added, Predicate<Entry> remains) {
            this.before = before;
            this.added = added;
            this.remains = remains;
        }

        @Override
        public boolean hasNext() {
            while (next == null && before.hasNext()) {
                Entry candidate = before.next();
                next = remains.test(candidate) ? candidate : null;
            }
            return next != null || added.hasNext();
        }

        @Override
        public Entry next() {
            Entry entry = hasNext() ? next : null;
            next = null;
            return entry != null ? entry : added.next();
        }
    }
}
