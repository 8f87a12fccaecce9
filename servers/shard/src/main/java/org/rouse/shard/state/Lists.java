package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** For the path of every firing, where setting a stream up costs several times what going through a short list does. */
public final class Lists {
    private Lists() {}

    public static <T> List<T> concat(List<T> first, List<T> second) {
        if (first.isEmpty() || second.isEmpty()) {
            return first.isEmpty() ? second : first;
        }
        List<T> both = new ArrayList<>(first);
        both.addAll(second);
        return both;
    }

    /** It may be the given list, or one that cannot be changed. */
    public static <T> List<T> only(List<T> items, Predicate<? super T> test) {
        if (!any(items, item -> !test.test(item))) {
            return items;
        }
        List<T> some = new ArrayList<>(items);
        some.removeIf(test.negate());
        return some;
    }

    public static <T> boolean any(List<T> items, Predicate<? super T> test) {
        for (int index = 0; index < items.size(); index++) {
            if (test.test(items.get(index))) {
                return true;
            }
        }
        return false;
    }
}
