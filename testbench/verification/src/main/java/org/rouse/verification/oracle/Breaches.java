package org.rouse.verification.oracle;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rouse.record.LineWriter;
import org.rouse.record.RecordLine;
import org.rouse.verification.checks.Violation;

/** What the judges have found. */
final class Breaches {
    private final List<Violation> found = new ArrayList<>();

    void add(Oracle.Law law, String message, RecordLine... proof) {
        found.add(new Violation(
                law.toString(),
                message,
                Arrays.stream(proof).distinct().map(LineWriter::text).toList()));
    }

    List<Violation> all() {
        return List.copyOf(found);
    }
}
