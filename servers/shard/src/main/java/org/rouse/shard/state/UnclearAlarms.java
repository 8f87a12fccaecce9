package org.rouse.shard.state;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.TupleData;
import org.rouse.rules.AlarmNumbers;
import org.rouse.rules.AlarmText;
import org.rouse.rules.Expression;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.UsedValues;
import org.rouse.shard.proto.Mark;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * The open alarms of a rule that differ from a new one only in an {@linkplain AlarmNumbers unclear} number. Nobody has said whether that is a zone
 * or a reading, so each value opens an alarm, and none hides under one that is acknowledged. But while people have yet to answer several, a value that
 * replaces the last only adds to its alarm.
 */
final class UnclearAlarms {
    private static final int MOST_UNANSWERED = 3;

    private final List<Alarm> alike;

    /** Those whose values the match no longer shows. */
    private final List<Alarm> outgrown;

    /** @param taken the alarms that earlier lines of the same commit have raised */
    UnclearAlarms(Collection<Alarm> open, Rule rule, AlarmNumbers numbers, Mark mark, Tuple values, List<Long> taken) {
        String loose = numbers.looseWording(values);
        alike = open.stream()
                .filter(alarm -> alarm.getKind().equals(RaisedAlarms.KIND)
                        && alarm.getSubject().equals(rule.name())
                        && !taken.contains(alarm.getId())
                        && AlarmText.hasWording(alarm.getText(), loose))
                .toList();
        Set<String> standing = textsOf(rule, mark.getOthersList());
        outgrown = alike.stream()
                .filter(alarm -> RaisedAlarms.lasts(alarm) && standing != null && !standing.contains(latest(alarm)))
                .toList();
    }

    List<Long> outgrown() {
        return outgrown.stream().map(Alarm::getId).toList();
    }

    /** The alarm to which a text with this wording adds, or null if it has one of its own. */
    @Nullable
    Alarm hostFor(String wording) {
        for (Alarm alarm : alike) {
            if (RaisedAlarms.lasts(alarm) && AlarmText.hasWording(latest(alarm), wording)) {
                return alarm;
            }
        }
        List<Alarm> unanswered =
                alike.stream().filter(alarm -> !alarm.hasAcknowledged()).toList();
        boolean haveBeenCalled = unanswered.size() >= MOST_UNANSWERED
                || unanswered.stream().anyMatch(alarm -> AlarmText.hasWording(alarm.getText(), wording));
        return outgrown.stream()
                .filter(alarm -> haveBeenCalled && !alarm.hasAcknowledged())
                .reduce((older, newer) -> newer)
                .orElse(null);
    }

    private static String latest(Alarm alarm) {
        return alarm.getLatestText().isEmpty() ? alarm.getText() : alarm.getLatestText();
    }

    /** What the rule's lines give with these signatures. Null if that rests on what its actions look up. */
    private static @Nullable Set<String> textsOf(Rule rule, List<TupleData> signatures) {
        List<String> used = UsedValues.variablesOf(rule);
        Set<String> texts = new HashSet<>();
        for (List<Expression> line : AlarmNumbers.linesOf(rule)) {
            for (TupleData signature : signatures) {
                Map<String, Value> values = new HashMap<>();
                for (int place = 0; place < Math.min(used.size(), signature.getFieldsCount()); place++) {
                    values.put(used.get(place), Protos.value(signature.getFields(place)));
                }
                Tuple told = AlarmText.valuesOf(line, values);
                if (told == null) {
                    return null;
                }
                texts.add(AlarmText.of(told));
            }
        }
        return texts;
    }
}
