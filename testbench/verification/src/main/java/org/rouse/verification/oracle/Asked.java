package org.rouse.verification.oracle;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.scenario.Request;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;

/** What the rule or request behind a commit said. Each request must have a key of its own, and no glob. */
final class Asked {
    private final History history;
    private final Map<String, Request> requests = new HashMap<>();
    private final Map<String, List<Line>> parsed = new HashMap<>();

    Asked(History history) {
        this.history = history;
        history.scenario().requests().forEach(request -> requests.put(request.key(), request));
    }

    /** The cluster's own commits only release, and a release names its priority itself. */
    Priority priority(Commit commit) {
        Attempt origin = commit.origin().attempt();
        Rule rule = history.rule(origin.rule());
        Request request = requests.get(origin.key());
        return rule != null ? rule.priority() : request != null ? request.priority() : Priority.NORMAL;
    }

    static PlantOutput outputOf(Line.Put line) {
        return PlantOutput.of(line.bag(), new Tuple(List.of(line.fields().get(0).evaluate(Map.of()))));
    }

    @Nullable
    Request request(String key) {
        return requests.get(key);
    }

    List<Line> lines(Request request) {
        return parsed.computeIfAbsent(request.ops(), RuleText::parseLines);
    }

    List<Line> lines(Commit commit) {
        Attempt origin = commit.origin().attempt();
        Rule rule = history.rule(origin.rule());
        Request request = requests.get(origin.key());
        return rule != null ? rule.lines() : request != null ? lines(request) : List.of();
    }

    /** Whether a line on the device, in the stage that the commit carries out, passes the test. */
    boolean says(Commit commit, String device, Predicate<Line> test) {
        return lines(commit).stream()
                .anyMatch(
                        line -> device.equals(line.bag()) && line.stage() == commit.writtenStage() && test.test(line));
    }

    /** A stage that was already waiting cannot have meant the latch, whatever its rule resets. */
    boolean names(Commit commit, Command latch) {
        Attempt origin = commit.origin().attempt();
        Attempt latcher = latch.origin().attempt();
        Rule rule = history.rule(origin.rule());
        Request request = requests.get(origin.key());
        if (rule != null) {
            return latcher.rule() != null
                    && !history.surelyBefore(commit.origin(), latch.origin())
                    && rule.resets().stream().anyMatch(name -> (latcher.rule() + ":").startsWith(name + ":"));
        }
        return request != null && RuleText.resets(request.ops()).contains(latcher.txn());
    }
}
