package org.rouse.sequences;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one test ended.
 *
 * @param line the one that failed, or else the test's first
 * @param failure null if it passed
 */
public record TestOutcome(
        String file, int line, String name, @Nullable String failure, List<String> timeline) {
    public boolean passed() {
        return failure == null;
    }

    /** For a person. A failure always has its timeline. */
    public String text(boolean withTimeline) {
        String head = passed()
                ? "ok    " + file + ": " + name
                : "FAIL  " + file + ": " + name + "\n  " + file + ":" + line + ": " + failure;
        return passed() && !withTimeline ? head : head + "\n    " + String.join("\n    ", timeline);
    }
}
