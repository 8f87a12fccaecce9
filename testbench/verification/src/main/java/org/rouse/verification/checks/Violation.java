package org.rouse.verification.checks;

import java.util.List;

/** A broken promise: the check that found it, what happened, and the lines of the record that prove it. */
public record Violation(String check, String message, List<String> lines) {
    private static final int MOST_CHARACTERS = 700;

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(check).append(": ").append(message);
        for (String line : lines) {
            text.append("\n    ")
                    .append(line.length() > MOST_CHARACTERS ? line.substring(0, MOST_CHARACTERS) + "..." : line);
        }
        return text.toString();
    }
}
