package org.rouse.commands;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.rouse.cli.terminal.Answers;
import org.rouse.client.Answer;
import org.rouse.rules.Line;
import org.rouse.rules.RuleText;

/** Makes a transaction again from the record of its commit. What it only read is left out, since that is known to have held. */
final class RecordedLines {
    private RecordedLines() {}

    static List<Line> of(List<Answer.Op> all, Predicate<String> playsBag) {
        List<Answer.Op> ops = all.stream()
                .filter(op -> (List.of("get", "put", "hold", "release").contains(op.op()) || op.proof() != null)
                        && !op.preempts()
                        && playsBag.test(op.bag()))
                .sorted(Comparator.comparing(Answer.Op::wayOut)
                        .thenComparingInt(op -> requireNonNullElse(op.stage(), 0)))
                .toList();
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < ops.size(); index++) {
            Answer.Op op = ops.get(index);
            if (index > 0 && replaces(op, ops.get(index - 1))) {
                // The replay may have another value there than the cluster had.
                lines.set(lines.size() - 1, "set " + op.bag() + " " + Answers.tuple(op.tuple()));
                continue;
            }
            Answer.Op above = ops.get(Math.max(0, index - 1));
            boolean isNewStage = !Objects.equals(op.stage(), above.stage());
            if (op.proof() != null && index > 0) {
                // The proofs of a stage share a line, which ends with their time.
                String start = isNewStage
                        ? "then when"
                        : lines.remove(lines.size() - 1).replaceFirst("within \\d+ms$", "and");
                lines.add(start + " rd " + op.bag() + " " + op.proof() + " within " + op.withinMs() + "ms");
                continue;
            }
            if (op.wayOut() != above.wayOut() || isNewStage) {
                lines.add(op.wayOut() != above.wayOut() ? "else" : "then");
            }
            lines.add(Answers.line(op) + (op.heldBy() != null && !op.op().equals("release") ? " under holds" : ""));
        }
        return lines.isEmpty() ? List.of() : RuleText.parseLines(String.join("\n", lines));
    }

    private static boolean replaces(Answer.Op put, Answer.Op get) {
        int last = put.tuple().size() - 1;
        return put.op().equals("put")
                && get.op().equals("get")
                && put.stage() == null
                && put.bag().equals(get.bag())
                && get.tuple().size() == last + 1
                && put.tuple().subList(0, last).equals(get.tuple().subList(0, last));
    }
}
