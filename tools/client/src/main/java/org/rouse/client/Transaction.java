package org.rouse.client;

import java.time.Duration;
import java.util.List;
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

    /** The same lines under a new key, as a reset of these commits' latches. Send it only once a person has decided that this is safe. */
    public Transaction resetting(List<String> commits) {
        if (commits.isEmpty()) {
            throw new IllegalArgumentException("a reset names at least one commit");
        }
        return new Transaction(
                UUID.randomUUID().toString(),
                "resets " + String.join(", ", commits) + "\n" + lines,
                deadline,
                priority);
    }

    /** With a key of its own. */
    public static Transaction of(String... lines) {
        return new Transaction(UUID.randomUUID().toString(), String.join("\n", lines));
    }
}
