package org.rouse.api;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The first rows of many buildings' sorted lists, found without a whole page from each. Every building gives a few rows. Only one whose
 * rows all lie within the page so far can have more that belong, and of those the earliest are asked again, in growing waves.
 */
final class PageMerge<T> {
    private static final int FIRST_ROWS_IN_ALL = 2_048;
    private static final int GROWTH = 4;

    private final Comparator<T> order;
    private final int wanted;
    private final int firstShare;
    private final Set<String> askedAgain = new HashSet<>();
    private int wave = 2;

    PageMerge(Comparator<T> order, int wanted, int buildings) {
        this.order = order;
        this.wanted = wanted;
        firstShare = Math.min(wanted, FIRST_ROWS_IN_ALL / buildings + 1);
    }

    /** How many rows to ask each building for at first. */
    int firstShare() {
        return firstShare;
    }

    /** The buildings to ask for a whole page now. None, if these rows settle the page. */
    List<String> next(Map<String, List<T>> rows) {
        if (firstShare == wanted) {
            return List.of();
        }
        Optional<T> lastOnPage = rows.values().stream()
                .flatMap(List::stream)
                .sorted(order)
                .skip(wanted - 1L)
                .findFirst();
        List<String> next = rows.entrySet().stream()
                .filter(share -> share.getValue().size() == firstShare && !askedAgain.contains(share.getKey()))
                .map(share -> Map.entry(share.getKey(), Collections.max(share.getValue(), order)))
                .filter(last -> lastOnPage.isEmpty() || order.compare(last.getValue(), lastOnPage.get()) < 0)
                .sorted(Map.Entry.comparingByValue(order))
                .limit(wave)
                .map(Map.Entry::getKey)
                .toList();
        askedAgain.addAll(next);
        wave *= GROWTH;
        return next;
    }
}
