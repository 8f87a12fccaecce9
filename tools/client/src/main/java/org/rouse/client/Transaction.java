package org.rouse.client;

import java.time.Duration;
import java.util.UUID;

/**
 * Lines of the rule language to run as one. However often it is sent, its key makes it run at most once.
 *
 * @param priority {@code safety}, {@code manual}, {@code normal} or {@code comfort}
 */
public record Transaction(String key, String lines, Duration deadline, String priority) {
    private static final Duration DEFAULT_DEADLINE = Duration.ofSeconds(5);

    public Transaction(String key, String lines) {
        this(key, lines, DEFAULT_DEADLINE, "normal");
    }

    /** With a key of its own. */
    public static Transaction of(String... lines) {
        return new Transaction(UUID.randomUUID().toString(), String.join("\n", lines));
    }
}
