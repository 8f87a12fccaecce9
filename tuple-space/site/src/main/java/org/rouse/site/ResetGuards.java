package org.rouse.site;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;

/**
 * Whether the lines of a rule that says {@code resets} show that the cause of the {@code safety} rule has gone. They do if they rule out one
 * of its lines together with all the alternatives of that.
 */
final class ResetGuards {
    private static final int MOST_ADVISED = 4;

    /** Of each line of the {@code safety} rule, the alternatives that nothing rules out. */
    private final List<List<TestedReading>> open;

    private final boolean readsAnything;

    ResetGuards(Rule resetter, Rule safety, UnaryOperator<String> sameBag, Predicate<String> isADevice) {
        // With an else, the command may be given just when an if is false.
        List<List<TestedReading>> guards = readings(resetter.lines(), sameBag, resetter.otherwise() == null);
        readsAnything = !guards.isEmpty();
        open = readings(safety.when(), sameBag, true).stream()
                .map(causes -> causes.stream()
                        .filter(cause -> guards.stream().noneMatch(group -> group.stream()
                                .allMatch(guard -> guard.rulesOut(cause, isADevice.test(cause.bag())))))
                        .toList())
                .toList();
    }

    /** An event leaves no cause to read, so any reading guards against a rule that has only those. */
    boolean areEnough() {
        return open.isEmpty() ? readsAnything : open.stream().anyMatch(List::isEmpty);
    }

    String advice() {
        if (open.isEmpty()) {
            return "give its when an rd line that shows the danger to be over";
        }
        List<TestedReading> causes = open.get(0);
        List<Line> lines = causes.stream()
                .<Line>flatMap(cause -> cause.opposite().stream())
                .toList();
        if (causes.stream().anyMatch(cause -> Aggregate.isBag(cause.bag()))) {
            return "give its when the same aggregate, and an if that shows the danger to be over";
        }
        if (lines.size() < causes.size()) {
            return "read " + causes.get(0).bag() + " in its when, with an if that shows the danger to be over";
        }
        if (lines.size() > MOST_ADVISED) {
            return "any of " + lines.size() + " alternatives can keep that up, so give its when an rd all of them,"
                    + " or a line for each, such as: " + text(lines.subList(0, 1));
        }
        return (lines.size() == 1 ? "give its when a line such as: " : "give its when lines such as: ") + text(lines);
    }

    private static String text(List<Line> lines) {
        return String.join(
                "; ", RuleText.print(lines).lines().map(String::strip).toList());
    }

    /** Each line that reads a bag, with its alternatives. */
    private static List<List<TestedReading>> readings(
            List<Line> lines, UnaryOperator<String> sameBag, boolean allIfsHold) {
        List<List<TestedReading>> groups = new ArrayList<>();
        for (Line line : lines) {
            if (line.is(Line.Verb.RD) || line.is(Line.Verb.NONE) || (line.is(Line.Verb.OR) && groups.isEmpty())) {
                groups.add(new ArrayList<>());
            } else if (!line.is(Line.Verb.OR)) {
                continue;
            }
            Line.Seek seek = (Line.Seek) line;
            groups.get(groups.size() - 1).add(TestedReading.of(seek.on(sameBag.apply(seek.bag())), lines, allIfsHold));
        }
        return groups;
    }
}
