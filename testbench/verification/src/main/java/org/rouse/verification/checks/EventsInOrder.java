package org.rouse.verification.checks;

import java.util.stream.Stream;
import org.rouse.record.Attempt;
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
        Rule rule = history.rule(attempt.rule());
        return rule != null
                && history.commits().stream()
                        .filter(commit -> commit.begunUs() <= attempt.decidedUs() + history.slackUs())
                        .anyMatch(commit -> overtakes(history, commit, rule));
    }

    private static boolean overtakes(History history, Commit commit, Rule rule) {
        Rule other = history.rule(commit.attempt().rule());
        return commit.attempt().rule() != null
                && (other == null || (!other.equals(rule) && other.priority() == rule.priority()))
                && events(history, commit).anyMatch(event -> rule.when().stream()
                        .anyMatch(line -> event.bag().equals(line.bag())))
                && commit.attempt().ops().stream()
                        .filter(op ->
                                op.verb() != RecordedOp.Verb.GET && op.writes() && history.device(op.bag()) != null)
                        .anyMatch(op -> rule.lines().stream()
                                .anyMatch(line ->
                                        line instanceof Line.Put && op.bag().equals(line.bag())));
    }

    private static Stream<RecordedOp> events(History history, Commit commit) {
        return commit.ops().stream().filter(op -> {
            DeviceHistory device = history.device(op.bag());
            return op.verb() == RecordedOp.Verb.GET && device != null && device.role(op.tuple()) == Point.Role.EVENT;
        });
    }
}
