package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.rouse.record.Attempt;
import org.rouse.record.RecordedOp;
import org.rouse.rules.AlarmNumbers;
import org.rouse.rules.AlarmText;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Value;
import org.rouse.verification.checks.KnownAlarms.Alarm;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.History;

/** Each alarm that a commit raised is open at the end or was acknowledged, and is counted once for each commit. */
final class AlarmsKept {
    private static final int UNANSWERED_CALLS = 3;

    private AlarmsKept() {}

    static void check(History history, Findings findings) {
        Map<Alarm, List<Commit>> raised = new LinkedHashMap<>();
        Map<Object, Alarm> firstOfCause = new HashMap<>();
        Map<Alarm, Alarm> countedUnder = new HashMap<>();
        AlarmOfAMatch matches = new AlarmOfAMatch(history);
        for (Commit commit : history.commits()) {
            Attempt attempt = commit.attempt();
            for (RecordedOp op : commit.ops()) {
                if (op.bag().equals(Names.ALARMS) && op.tuple() != null) {
                    String subject = attempt.rule() != null ? attempt.rule() : requireNonNull(attempt.key());
                    Alarm alarm = new Alarm(commit.home(), KnownAlarms.RAISED, subject, AlarmText.of(op.tuple()));
                    Alarm first = firstOfCause.computeIfAbsent(
                            attempt.rule() == null
                                    ? alarm
                                    : cause(history, alarm, op.tuple().fields()),
                            any -> alarm);
                    raised.computeIfAbsent(countedUnder.computeIfAbsent(alarm, any -> first), any -> new ArrayList<>())
                            .add(commit);
                    matches.add(requireNonNull(countedUnder.get(alarm)), alarm, commit);
                }
            }
        }
        KnownAlarms known = new KnownAlarms(history);
        Map<Alarm, Long> counts = new LinkedHashMap<>();
        known.ofKind(KnownAlarms.RAISED)
                .forEach((alarm, count) -> counts.merge(countedUnder.getOrDefault(alarm, alarm), count, Long::sum));
        // A shard that has run out of room counts the rest under one subject.
        counts.keySet().stream()
                .filter(alarm -> alarm.subject().equals(Names.ALARMS))
                .forEach(alarm -> raised.keySet()
                        .removeIf(other -> other.building().equals(alarm.building()) && !counts.containsKey(other)));
        counts.keySet().stream()
                .filter(alarm -> !alarm.subject().equals(Names.ALARMS))
                .forEach(alarm -> raised.putIfAbsent(alarm, List.of()));
        raised.forEach((alarm, commits) -> {
            if (isDeclared(history, alarm)) {
                matches.check(alarm, known, findings);
            } else {
                checkCalls(history, alarm, commits, countedUnder, known, findings);
            }
            long count = counts.getOrDefault(alarm, 0L);
            long sure = commits.stream()
                    .filter(commit -> commit.decidedUs() < history.closingUs())
                    .count();
            if (count > commits.size()
                    || (count < sure && (known.answered(alarm.building()) || !history.hadFaults()))) {
                findings.add(
                        "the alarm " + Names.quoted(alarm.text()) + " of " + alarm.subject() + " counts " + count
                                + " after " + commits.size() + " commits",
                        commits.stream().map(Commit::attempt).toList());
            }
        });
    }

    /** Whether the site says of each number in the rule's alarms that it measures, unless it surely names. */
    private static boolean isDeclared(History history, Alarm alarm) {
        Rule rule = history.rule(alarm.subject());
        if (rule == null) {
            return true;
        }
        Set<String> measured = history.scenario().site().alarmNumbers().of(rule).measured();
        return AlarmNumbers.linesOf(rule).stream().allMatch(fields -> IntStream.range(0, fields.size())
                .allMatch(place -> measured.containsAll(fields.get(place).variables()) || names(history, rule, place)));
    }

    /** A number that the site has not declared joins another's alarm only once three values have had their own. */
    private static void checkCalls(
            History history,
            Alarm first,
            List<Commit> commits,
            Map<Alarm, Alarm> countedUnder,
            KnownAlarms known,
            Findings findings) {
        Rule rule = requireNonNull(history.rule(first.subject()));
        if (!history.scenario().site().alarmNumbers().of(rule).measured().isEmpty()
                || !known.answered(first.building())) {
            return;
        }
        commits.stream()
                .filter(commit -> commit.decidedUs() < history.closingUs())
                .flatMap(commit -> commit.ops().stream())
                .filter(op -> op.bag().equals(Names.ALARMS))
                .map(op -> new Alarm(
                        first.building(), first.kind(), first.subject(), AlarmText.of(requireNonNull(op.tuple()))))
                .filter(alarm -> first.equals(countedUnder.get(alarm)))
                .distinct()
                .limit(UNANSWERED_CALLS)
                .filter(alarm -> !known.ofKind(KnownAlarms.RAISED).containsKey(alarm))
                .forEach(alarm -> findings.add(
                        "the text " + Names.quoted(alarm.text()) + " of " + alarm.subject()
                                + " has no alarm of its own, and the site does not say that its number measures",
                        commits.stream().map(Commit::attempt).toList()));
    }

    /** A match adds its later readings to the alarm that it first raised, so texts that differ only in measurements are counted together. {@link AlarmOfAMatch} tells them apart. */
    private static Object cause(History history, Alarm alarm, List<Value> values) {
        Rule rule = history.rule(alarm.subject());
        // A rule that an edit has added is not in the record, so only its sum can be judged.
        if (rule != null && rule.when().stream().anyMatch(line -> line.is(Line.Verb.GET))) {
            return alarm;
        }
        return List.of(
                alarm.building(),
                alarm.subject(),
                IntStream.range(0, values.size())
                        .mapToObj(place -> values.get(place) instanceof Value.Decimal
                                        && (rule == null || !names(history, rule, place))
                                ? Value.of(0)
                                : values.get(place))
                        .toList());
    }

    /** Whether the manual surely gives each number at this place of the rule's alarms an alarm of its own. */
    private static boolean names(History history, Rule rule, int place) {
        List<List<Expression>> alarms = AlarmNumbers.linesOf(rule);
        if (alarms.size() != 1 || place >= alarms.get(0).size()) {
            return false;
        }
        Set<String> variables = alarms.get(0).get(place).variables();
        AlarmNumbers.Declared declared =
                history.scenario().site().alarmNumbers().of(rule);
        if (!variables.isEmpty() && declared.named().containsAll(variables)) {
            return true;
        }
        return !variables.isEmpty()
                && Collections.disjoint(variables, declared.measured())
                && rule.lines().stream()
                        .flatMap(line -> line.expressions().stream())
                        .noneMatch(AlarmsKept::compares)
                && rule.lines().stream()
                        .filter(line ->
                                !(line instanceof Line.Put) && !Collections.disjoint(line.variables(), variables))
                        .allMatch(line -> line instanceof Line.Seek seek
                                && seek.fields().stream()
                                        .filter(field ->
                                                field.variable() != null && variables.contains(field.variable()))
                                        .allMatch(field -> asksForAName(history, seek.bag(), field.condition())));
    }

    private static boolean asksForAName(History history, String bag, Condition test) {
        boolean isStored = history.device(bag) == null && !bag.equals(Names.CLOCK) && !StoreBag.isMadeUp(bag);
        return (test instanceof Condition.Compare compare && compare.relation() == Relation.NOT_EQUAL)
                || (isStored && (test.equals(Condition.ANY) || AlarmText.mayAskForAName(test)));
    }

    private static boolean compares(Expression expression) {
        return expression instanceof Expression.Operation operation
                && (operation.operator().relation() != null
                        || operation.operands().stream().anyMatch(AlarmsKept::compares));
    }
}
