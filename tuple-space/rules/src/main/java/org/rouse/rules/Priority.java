package org.rouse.rules;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/** Who goes first when firings conflict, and whose {@code hold} wins, most urgent first. */
public enum Priority {
    SAFETY,
    MANUAL,
    NORMAL,
    COMFORT;

    /** As a rule writes it. */
    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static Optional<Priority> of(String word) {
        return Arrays.stream(values())
                .filter(priority -> priority.word().equals(word))
                .findFirst();
    }
}
