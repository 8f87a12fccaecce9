package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.record.LineWriter;
import org.rouse.record.RecordLine;

/** What one check found. It counts every violation, and keeps the first few. */
public final class Findings {
    private static final int MOST_KEPT = 20;
    private static final int MOST_LINES = 10;

    private final Check check;
    private final List<Violation> kept = new ArrayList<>();
    private long count;

    Findings(Check check) {
        this.check = check;
    }

    public Check check() {
        return check;
    }

    public long count() {
        return count;
    }

    public List<Violation> violations() {
        return kept;
    }

    /** Null lines are left out, so that a caller can pass whatever it may have. */
    void add(String message, @Nullable RecordLine... proof) {
        add(message, Arrays.asList(proof));
    }

    void add(String message, List<? extends @Nullable RecordLine> proof) {
        if (++count <= MOST_KEPT) {
            List<String> lines = proof.stream()
                    .filter(Objects::nonNull)
                    .distinct()
                    .limit(MOST_LINES)
                    .map(LineWriter::text)
                    .toList();
            kept.add(new Violation(check.toString(), message, lines));
        }
    }
}
