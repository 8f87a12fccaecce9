package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.record.Attempt;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.AlarmText;
import org.rouse.rules.Names;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;

/** Nobody acknowledges anything in a scenario, so at the end each alarm is open, counted once for each commit. */
final class AlarmsKept {
    private record Alarm(String bag, String subject, String text) {}

    private AlarmsKept() {}

    static void check(History history, Findings findings) {
        Map<Alarm, List<Commit>> raised = new LinkedHashMap<>();
        for (Commit commit : history.commits()) {
            Attempt attempt = commit.attempt();
            for (RecordedOp op : commit.ops()) {
                if (op.bag().equals(Names.ALARMS) && op.tuple() != null) {
                    String subject = attempt.rule() != null ? attempt.rule() : requireNonNull(attempt.key());
                    raised.computeIfAbsent(
                                    new Alarm(Names.alarms(commit.home()), subject, AlarmText.of(op.tuple())),
                                    any -> new ArrayList<>())
                            .add(commit);
                }
            }
        }
        Map<Alarm, Long> open = new LinkedHashMap<>();
        Set<String> answered = new HashSet<>();
        for (RecordLine.Bag bag : history.record().bags()) {
            String alarms = Names.alarms(Names.building(bag.bag()));
            if (history.device(bag.bag()) == null) {
                answered.add(alarms);
            }
            for (Tuple tuple : bag.bag().equals(alarms) ? bag.tuples() : List.<Tuple>of()) {
                if (tuple.size() == 3
                        && tuple.get(0) instanceof Value.Text subject
                        && tuple.get(1) instanceof Value.Text text
                        && tuple.get(2) instanceof Value.Decimal count) {
                    open.put(
                            new Alarm(alarms, subject.text(), text.text()),
                            count.number().longValue());
                }
            }
        }
        // A shard that has run out of room counts the rest under one subject.
        open.keySet().stream()
                .filter(alarm -> alarm.subject.equals(Names.ALARMS))
                .forEach(alarm ->
                        raised.keySet().removeIf(other -> other.bag.equals(alarm.bag) && !open.containsKey(other)));
        open.keySet().stream()
                .filter(alarm -> !alarm.subject.equals(Names.ALARMS))
                .forEach(alarm -> raised.putIfAbsent(alarm, List.of()));
        raised.forEach((alarm, commits) -> {
            long count = open.getOrDefault(alarm, 0L);
            long sure = commits.stream()
                    .filter(commit -> commit.decidedUs() < history.closingUs())
                    .count();
            if (count > commits.size() || (count < sure && (answered.contains(alarm.bag) || !history.hadFaults()))) {
                findings.add(
                        "the alarm " + Names.quoted(alarm.text) + " of " + alarm.subject + " counts " + count
                                + " after " + commits.size() + " commits",
                        commits.stream().map(Commit::attempt).toList());
            }
        });
    }
}
