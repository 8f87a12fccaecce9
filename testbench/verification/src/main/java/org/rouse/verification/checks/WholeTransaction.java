package org.rouse.verification.checks;

import java.util.List;
import java.util.Objects;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;

/** A commit has one op for each line of its rule or request, with the values that the lines work out. */
final class WholeTransaction {
    private WholeTransaction() {}

    static void check(History history, Findings findings) {
        Sources sources = new Sources(history);
        for (Commit commit : history.commits()) {
            List<Sources.Source> candidates = sources.of(commit);
            List<String> flaws = candidates.stream()
                    .map(source -> Binding.of(source.lines(), commit).flaw())
                    .filter(Objects::nonNull)
                    .toList();
            if (!flaws.isEmpty() && flaws.size() == candidates.size()) {
                findings.add(commit.attempt().txn() + " " + flaws.get(0), commit.attempt());
            }
        }
    }
}
