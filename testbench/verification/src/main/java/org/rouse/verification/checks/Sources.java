package org.rouse.verification.checks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Expression;
import org.rouse.rules.Glob;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.rules.SyntaxException;
import org.rouse.scenario.Request;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;

/** Finds the lines that a commit came from. */
final class Sources {
    private final History history;
    private final Map<String, List<Request>> requestsByKey = new HashMap<>();

    /** A rule as one commit followed it, or a request. The first {@code whenLines} of the lines are those of {@code when}. */
    record Source(List<Line> lines, int whenLines, Priority priority) {
        /** Whether the line that gave the commit this command, in that stage, says {@code under holds}. */
        boolean isUnderHolds(Commit commit, int stage, RecordedOp command) {
            return Binding.of(lines, commit).ops().entrySet().stream()
                    .filter(bound -> lines.get(bound.getKey()) instanceof Line.Put line && line.underHolds())
                    .map(Map.Entry::getValue)
                    .anyMatch(op -> op.stage() == stage
                            && op.verb() == command.verb()
                            && op.bag().equals(command.bag())
                            && Objects.equals(op.tuple(), command.tuple()));
        }
    }

    Sources(History history) {
        this.history = history;
        history.scenario().requests().forEach(request -> requestsByKey
                .computeIfAbsent(request.key(), key -> new ArrayList<>(1))
                .add(request));
    }

    /** A key that was sent with several texts has several. A follow-up has none. */
    List<Source> of(Commit commit) {
        Rule rule = history.rule(commit.attempt().rule());
        if (rule != null && rule.isLoop()) {
            return List.of(new Source(
                    commit.ops().stream().map(op -> lineOfStep(op, rule)).toList(), 0, rule.priority()));
        }
        if (rule != null) {
            Rule followed = Followed.by(commit, rule);
            return List.of(new Source(followed.lines(), followed.when().size(), rule.priority()));
        }
        return requestsByKey.getOrDefault(commit.attempt().key(), List.of()).stream()
                .map(request -> new Source(lines(request.ops()), 0, request.priority()))
                .distinct()
                .toList();
    }

    /** That of its rule or request, also for a follow-up. Null for the cluster's own commits, and for a key that was sent with several. */
    @Nullable
    Priority priority(Commit commit) {
        return priority(commit.origin().attempt());
    }

    /** The same for an attempt with any outcome. A follow-up has none. */
    @Nullable
    Priority priority(Attempt attempt) {
        Rule rule = history.rule(attempt.rule());
        if (rule != null) {
            return rule.priority();
        }
        List<Priority> asked = requestsByKey.getOrDefault(attempt.key(), List.of()).stream()
                .map(Request::priority)
                .distinct()
                .toList();
        return asked.size() == 1 ? asked.get(0) : null;
    }

    /** The lines on this bag of each text that the attempt may have come from, whatever its outcome. A follow-up has those of its stage. */
    List<List<Line>> linesOn(String bag, Attempt attempt) {
        Attempt.Stage follows = attempt.follows();
        Attempt origin = follows == null ? attempt : history.attempt(follows.txn());
        if (origin == null) {
            return List.of();
        }
        return Stream.concat(
                        history.versionsOf(origin.rule()).stream().map(Rule::lines),
                        requestsByKey.getOrDefault(origin.key(), List.of()).stream()
                                .map(request -> lines(request.ops())))
                .map(lines -> lines.stream()
                        .filter(line -> bag.equals(line.bag()))
                        .filter(line -> follows == null || line.stage() == follows.number() % RecordedOp.TO_OTHER_SITE)
                        .toList())
                .toList();
    }

    /** Those that were sent with the commit's key. */
    List<Request> requestsOf(Commit commit) {
        return requestsByKey.getOrDefault(commit.attempt().key(), List.of());
    }

    /** Whether the op is left out, and takes the place of a waiting one: with another value, or as a {@code safety} put against a lower hold. */
    boolean leavesOutAgainst(BagHistory.Use use, RecordedOp waiting) {
        RecordedOp op = use.op();
        if (!op.isOwed() || !ReplayedPlant.shareAnOutput(op, waiting)) {
            return false;
        }
        return ReplayedPlant.shareAPlace(op, waiting)
                ? !Objects.equals(op.tuple(), waiting.tuple())
                : op.verb() == RecordedOp.Verb.PUT
                        && priority(use.commit()) == Priority.SAFETY
                        && waiting.verb() == RecordedOp.Verb.HOLD
                        && HoldStack.priority(waiting) != Priority.SAFETY;
    }

    boolean isBelowSafety(Commit commit) {
        Priority priority = priority(commit);
        return priority != null && priority != Priority.SAFETY;
    }

    /** A loop's step has its values worked out already. {@link LoopSteps} judges those. */
    private static Line lineOfStep(RecordedOp op, Rule loop) {
        List<Value> fields = op.tuple() == null ? List.of() : op.tuple().fields();
        if (op.verb() != RecordedOp.Verb.PUT && op.claim() == null) {
            return new Line.Seek(
                    Line.Verb.valueOf(op.verb().name()),
                    op.bag(),
                    fields.stream()
                            .map(field -> new Line.Field(null, Condition.ANY))
                            .toList());
        }
        List<Expression> literals =
                fields.stream().<Expression>map(Expression.Literal::new).toList();
        return new Line.Put(op.bag(), literals)
                .underHolds(loop.actions().stream()
                        .anyMatch(line -> line instanceof Line.Put put
                                && put.underHolds()
                                && put.bag().equals(op.bag())
                                && put.fields().get(0).equals(literals.get(0))));
    }

    /** A request's lines with its globs expanded. One that cannot be read has none, so any op is a flaw. */
    private List<Line> lines(String text) {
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
