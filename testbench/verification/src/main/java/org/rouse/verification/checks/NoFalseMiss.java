package org.rouse.verification.checks;

import static java.util.Comparator.comparingLong;
import static java.util.Comparator.reverseOrder;

import java.util.ArrayList;
import java.util.List;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.JudgedRoom;
import org.rouse.verification.room.Matches;
import org.rouse.verification.room.Moment;
import org.rouse.verification.room.Stretch;
import org.rouse.verification.room.Truth;

/**
 * Each {@code missed} attempt that states no doubt has a match of its own: one that really was, lasted its time, was over by then, and
 * never committed. So a record that a later commit takes back fails too.
 */
final class NoFalseMiss {
    private final History history;
    private final Rule rule;
    private final Matches matches;
    /** For each match that may have gone without a commit, the earliest time at which it can be recorded. */
    private final List<Long> openingsUs = new ArrayList<>();

    private NoFalseMiss(History history, Rule rule, Matches matches) {
        this.history = history;
        this.rule = rule;
        this.matches = matches;
    }

    static void check(History history, Findings findings) {
        JudgedRoom room = new JudgedRoom(history);
        for (Rule rule : history.scenario().site().rulesThatFireOnMatches()) {
            List<Attempt> records = history.failures(rule).stream()
                    .filter(attempt -> attempt.missed() && !attempt.doubt().mayHaveMissed())
                    .toList();
            Matches matches = records.isEmpty() ? null : room.matchesOf(rule, Binding.signature(rule));
            if (matches != null) {
                new NoFalseMiss(history, rule, matches).judge(records, findings);
            }
        }
    }

    private void judge(List<Attempt> records, Findings findings) {
        Point event = matches.eventPoint();
        if (event == null) {
            addStates();
        } else {
            matches.eventDevice().publishes(event.name()).forEach(line -> addEvent(line, event));
        }
        openingsUs.sort(comparingLong(Long::longValue));
        int next = 0;
        for (Attempt record : records) {
            if (next < openingsUs.size() && openingsUs.get(next) <= record.decidedUs() + history.slackUs()) {
                next++;
            } else {
                findings.add(
                        rule.name() + " is recorded as missed at " + Times.text(record.decidedUs())
                                + ", and the room had no match that went without a commit",
                        record);
            }
        }
    }

    private void addStates() {
        List<Stretch> stretches = matches.real(null).possible();
        int[] commits = Witness.commitsIn(stretches, history, rule);
        for (int index = 0; index < stretches.size(); index++) {
            Stretch real = stretches.get(index);
            List<Long> endsUs = lasted(real) ? endsUs(real) : List.of();
            // A commit that takes a tuple ends its own match, and the next may begin at once.
            int spare = Binding.consumes(rule) ? endsUs.size() : endsUs.size() - commits[index];
            openingsUs.addAll(endsUs.subList(0, Math.max(0, spare)));
        }
    }

    /** When each of the most matches that the stretch can hold has ended. A doubt, a new value or an edit may part two. */
    private List<Long> endsUs(Stretch real) {
        List<Long> endsUs = new ArrayList<>();
        Moment before = null;
        for (Moment moment : real.moments()) {
            if (before != null
                    && (moment.truth() == Truth.DOUBT
                            || (before.truth() == Truth.TRUE && !moment.values().equals(before.values())))) {
                endsUs.add(moment.atUs() - moment.blurUs());
            }
            before = moment;
        }
        boolean endsInDoubt = before != null && before.truth() == Truth.DOUBT;
        endsUs.add(endsInDoubt ? real.earliestBeginUs() : real.earliestEndUs());
        history.record().faults().stream()
                .filter(fault ->
                        fault.name().equals(rule.name()) && fault.action().equals("edit") && !fault.healed())
                .filter(edit -> real.earliestBeginUs() <= edit.atUs() && edit.atUs() <= real.latestEndUs())
                .forEach(edit -> endsUs.add(edit.atUs()));
        endsUs.sort(comparingLong(Long::longValue));
        return endsUs;
    }

    private boolean lasted(Stretch real) {
        long dwellUs = Times.micros(rule.dwell());
        return real.latestEndUs() - real.earliestBeginUs() >= dwellUs - dwellUs / 50;
    }

    /** An event is a match in each stretch of its life in which the other lines held. */
    private void addEvent(DeviceLine event, Point point) {
        DeviceHistory device = matches.eventDevice();
        long takenUs = history.takenUs(event);
        long goneUs = point.expiry() == null || device.interrupted()
                ? Spans.FOREVER_US
                : takenUs + Times.micros(point.expiry()) * 51 / 50 + Times.SECOND_US;
        boolean served = device.parts().stream()
                .filter(part -> rule.name().equals(part.commit().attempt().rule()))
                .flatMap(part -> part.ops().stream())
                .anyMatch(op -> op.writes() && op.id() == event.id());
        matches.real(event).possible().stream()
                .filter(real -> real.latestEndUs() >= takenUs - Times.SECOND_US && real.earliestBeginUs() <= goneUs)
                .flatMap(real -> endsUs(real).stream().map(any -> Math.max(takenUs, real.earliestBeginUs())))
                .sorted(reverseOrder())
                .skip(served ? 1 : 0)
                .forEach(openingsUs::add);
    }
}
