package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;

/** A firing is {@code superseded} only by a later event of its own device, which another rule has taken to command the same device. */
final class EventsInOrder {
    private EventsInOrder() {}

    static boolean mayBeSuperseded(History history, Attempt attempt) {
        return history.versionsOf(attempt.rule()).stream().anyMatch(rule -> history.commits().stream()
                .filter(commit -> commit.begunUs() <= attempt.decidedUs() + history.slackUs())
                .anyMatch(commit -> overtakes(history, commit, rule)));
    }

    private static boolean overtakes(History history, Commit commit, Rule rule) {
        return history.versionsOf(commit.attempt().rule()).stream()
                        .filter(other -> !other.equals(rule) && other.priority() == rule.priority())
                        .anyMatch(other -> commanded(history, other)
                                .anyMatch(bag -> commanded(history, rule).anyMatch(bag::equals)))
                && events(history, commit).anyMatch(event -> passesOver(history, event, rule));
    }

    /** In any of its courses, since a stop that finds nothing to do outdates a start all the same. */
    private static Stream<String> commanded(History history, Rule rule) {
        return rule.courses().stream()
                .flatMap(List::stream)
                .flatMap(line -> line instanceof Line.Put put ? Stream.of(put.bag()) : Stream.empty())
                .filter(bag -> history.device(bag) != null);
    }

    /** Whether its device had published an earlier event that fits the rule, and that the rule never took. */
    private static boolean passesOver(History history, RecordedOp event, Rule rule) {
        DeviceHistory device = requireNonNull(history.device(event.bag()));
        Set<Long> served = history.firings(rule).stream()
                .flatMap(commit -> events(history, commit))
                .filter(taken -> taken.bag().equals(event.bag()))
                .map(RecordedOp::id)
                .collect(toSet());
        return device.lines().stream()
                .filter(line -> line.event() == DeviceLine.Event.PUBLISH)
                .takeWhile(line -> line.id() != event.id())
                .filter(older -> !served.contains(older.id()))
                .anyMatch(older -> rule.when().stream()
                        .anyMatch(line -> line instanceof Line.Seek seek
                                && seek.is(Line.Verb.GET)
                                && seek.bag().equals(event.bag())
                                && Binding.pattern(seek, Map.of()).fits(requireNonNull(older.tuple()))));
    }

    private static Stream<RecordedOp> events(History history, Commit commit) {
        return commit.ops().stream().filter(op -> {
            DeviceHistory device = history.device(op.bag());
            return op.verb() == RecordedOp.Verb.GET && device != null && device.role(op.tuple()) == Point.Role.EVENT;
        });
    }
}
