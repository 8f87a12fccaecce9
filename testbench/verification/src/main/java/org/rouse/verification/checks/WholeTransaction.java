package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.rouse.rules.Glob;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.rules.SyntaxException;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;

/** A commit has one op for each line of its rule or request, with the values that the lines work out. */
final class WholeTransaction {
    private WholeTransaction() {}

    static void check(History history, Findings findings) {
        Map<String, Set<String>> textsByKey = new HashMap<>();
        history.scenario().requests().forEach(request -> textsByKey
                .computeIfAbsent(request.key(), key -> new LinkedHashSet<>())
                .add(request.ops()));
        for (Commit commit : history.commits()) {
            Rule rule = history.rule(commit.attempt().rule());
            List<List<Line>> candidates = rule != null
                    ? List.of(Followed.by(commit, rule).lines())
                    : textsByKey.getOrDefault(commit.attempt().key(), Set.of()).stream()
                            .map(text -> lines(history, text))
                            .toList();
            List<String> flaws = candidates.stream()
                    .map(lines -> Binding.of(lines, commit).flaw())
                    .filter(Objects::nonNull)
                    .toList();
            if (!flaws.isEmpty() && flaws.size() == candidates.size()) {
                findings.add(commit.attempt().txn() + " " + flaws.get(0), commit.attempt());
            }
        }
    }

    /** A request's lines with its globs expanded. One that cannot be read has none, so any op is a flaw. */
    private static List<Line> lines(History history, String text) {
        List<Line> lines = new ArrayList<>();
        try {
            for (Line line : RuleText.parseLines(text)) {
                String bag = line.bag();
                if (bag != null && Glob.isGlob(bag)) {
                    history.scenario().devices(bag).stream()
                            .filter(device -> !device.outOfService())
                            .forEach(device -> lines.add(line.on(device.name())));
                } else {
                    lines.add(line);
                }
            }
        } catch (SyntaxException invalid) {
            return List.of();
        }
        return lines;
    }
}
