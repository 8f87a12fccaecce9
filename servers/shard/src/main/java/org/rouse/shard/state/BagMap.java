package org.rouse.shard.state;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A map by the names of bags, which keeps its values in an array in the order of {@link BagNumbers}. So the devices of one room
 * lie side by side. Names without a number, such as those of other buildings, work too, and come last.
 */
public final class BagMap<T> extends AbstractMap<String, T> {
    private BagNumbers numbers = BagNumbers.NONE;
    private @Nullable Object[] values = {};
    private Map<String, T> unnumbered = new LinkedHashMap<>();
    private int numbered;
    private long changes;

    /** Keeps every entry. */
    public void renumber(BagNumbers newNumbers) {
        BagMap<T> renumbered = new BagMap<>();
        renumbered.numbers = newNumbers;
        renumbered.values = new Object[newNumbers.size()];
        forEach(renumbered::put);
        numbers = newNumbers;
        values = renumbered.values;
        unnumbered = renumbered.unnumbered;
        numbered = renumbered.numbered;
        changes++;
    }

    /** Rises whenever a name may have come to have another value or number. */
    long changes() {
        return changes;
    }

    @Override
    public @Nullable T get(@Nullable Object name) {
        int number = numberOf(name);
        return number == BagNumbers.ABSENT ? unnumbered.get(name) : at(number);
    }

    @Override
    public T getOrDefault(@Nullable Object name, T absent) {
        T value = get(name);
        return value != null ? value : absent;
    }

    @Override
    public boolean containsKey(@Nullable Object name) {
        return get(name) != null;
    }

    @Override
    public @Nullable T put(String name, T value) {
        changes++;
        int number = numbers.of(name);
        return number == BagNumbers.ABSENT ? unnumbered.put(name, value) : set(number, value);
    }

    @Override
    public @Nullable T remove(@Nullable Object name) {
        changes++;
        int number = numberOf(name);
        return number == BagNumbers.ABSENT ? unnumbered.remove(name) : set(number, null);
    }

    @Override
    public int size() {
        return numbered + unnumbered.size();
    }

    @Override
    public void forEach(BiConsumer<? super String, ? super T> action) {
        for (int number = 0; number < values.length; number++) {
            T value = at(number);
            if (value != null) {
                action.accept(numbers.name(number), value);
            }
        }
        unnumbered.forEach(action);
    }

    @Override
    public Set<Entry<String, T>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public Iterator<Entry<String, T>> iterator() {
                return new Entries();
            }

            @Override
            public int size() {
                return BagMap.this.size();
            }
        };
    }

    private int numberOf(@Nullable Object name) {
        return name instanceof String text ? numbers.of(text) : BagNumbers.ABSENT;
    }

    @SuppressWarnings("unchecked")
    @Nullable
    T at(int number) {
        return (T) values[number];
    }

    private @Nullable T set(int number, @Nullable T value) {
        T old = at(number);
        values[number] = value;
        numbered += (value != null ? 1 : 0) - (old != null ? 1 : 0);
        return old;
    }

    private final class Entries implements Iterator<Entry<String, T>> {
        private final Iterator<Entry<String, T>> rest = unnumbered.entrySet().iterator();
        private int next;
        private int last = BagNumbers.ABSENT;

        @Override
        public boolean hasNext() {
            while (next < values.length && values[next] == null) {
                next++;
            }
            return next < values.length || rest.hasNext();
        }

        @Override
        public Entry<String, T> next() {
            T value = hasNext() && next < values.length ? at(next) : null;
            last = value != null ? next++ : BagNumbers.ABSENT;
            if (value != null) {
                return Map.entry(numbers.name(last), value);
            }
            Entry<String, T> other = rest.next();
            return Map.entry(other.getKey(), other.getValue());
        }

        @Override
        public void remove() {
            changes++;
            if (last == BagNumbers.ABSENT) {
                rest.remove();
            } else {
                set(last, null);
            }
        }
    }
}
