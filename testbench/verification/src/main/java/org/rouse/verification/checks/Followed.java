package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Alternatives;
import org.rouse.verification.history.Commit;

/** Tells which of a rule's alternatives a commit read, and whether it ran {@code do} or {@code else}. */
final class Followed {
    private Followed() {}

    /** The rule with those lines alone. If no reading of it explains the commit, it is the first that was tried. */
    static Rule by(Commit commit, Rule rule) {
        if (rule.otherwise() == null && !Alternatives.occurIn(rule.when())) {
            return rule;
        }
        List<List<Line>> groups = Alternatives.groups(rule.when()).stream()
                .map(group -> plausible(group, commit))
                .toList();
        Rule found = search(commit, rule, groups, new ArrayList<>());
        return found != null
                ? found
                : plain(rule, groups.stream().map(group -> group.get(0)).toList(), rule.actions());
    }

    private static List<Line> plausible(List<Line> group, Commit commit) {
        List<Line> read = group.stream()
                .filter(line -> commit.ops().stream()
                        .anyMatch(op -> line instanceof Line.Seek seek
                                && op.verb() == RecordedOp.Verb.RD
                                && Alternatives.finds(seek, op.bag(), requireNonNull(op.tuple()), Map.of())))
                .toList();
        return read.isEmpty() ? group.subList(0, 1) : read;
    }

    private static @Nullable Rule search(Commit commit, Rule rule, List<List<Line>> groups, List<Line> chosen) {
        if (chosen.size() == groups.size()) {
            return rule.courses().stream()
                    .map(course -> plain(rule, chosen, course))
                    .filter(way -> Binding.of(way.lines(), commit).flaw() == null)
                    .findFirst()
                    .orElse(null);
        }
        Rule found = null;
        for (Iterator<Line> lines = groups.get(chosen.size()).iterator(); found == null && lines.hasNext(); ) {
            chosen.add(lines.next());
            found = search(commit, rule, groups, chosen);
            chosen.remove(chosen.size() - 1);
        }
        return found;
    }

    private static Rule plain(Rule rule, List<Line> when, List<Line> actions) {
        return new Rule(rule.name(), rule.priority(), rule.deadline(), rule.dwell(), when, actions);
    }
}
