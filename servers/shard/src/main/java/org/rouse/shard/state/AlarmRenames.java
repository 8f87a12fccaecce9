package org.rouse.shard.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Inheritance;
import org.rouse.messages.proto.Shelving;
import org.rouse.rules.AlarmText;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;

/** Gives the alarms that have lasting causes the new names of their devices and rules. Under its old name a cause would seem to have ended. */
final class AlarmRenames {
    /** The kinds that follow their subjects only from cluster version 7 on. */
    private static final Set<String> LATER_OF_RULES = Set.of("disabled", "missed", "repeat", "too-slow");

    private static final Set<String> LATER_OF_DEVICES = Set.of(
            "apart",
            "battery",
            "dropped",
            "halted",
            "handover",
            "hold-ended",
            "in-doubt",
            "left-out",
            "locked-reading",
            "overflow",
            "protocol",
            "range",
            "returned",
            "unproven",
            "waiting",
            "withheld");

    private final boolean isVersion6;
    private final boolean isVersion7;
    private final Map<String, String> devices;
    private final Map<String, String> rules = new HashMap<>();

    /** By the rules' old names. */
    private final Map<String, List<Rewording>> rewordings = new HashMap<>();

    /** The fields of an {@code alarm} line, before and after the room that they name was renamed. */
    private record Rewording(List<Expression> from, List<Expression> to) {}

    private AlarmRenames(Plan old, Plan next, Inheritance inheritance, int factVersion) {
        isVersion6 = factVersion >= AlarmKey.NAMES_VERSION;
        isVersion7 = factVersion >= DroppedOutputs.KEEPS_ALL_VERSION;
        devices = new DeviceSuccessors(old.source(), next.source()).renames();
        for (Inheritance.OfRule heir : inheritance.getRulesList()) {
            Rule from = old.rules().get(heir.getFrom());
            Rule to = next.rules().get(heir.getTo());
            if (from != null && to != null) {
                rules.put(from.name(), to.name());
                rewordings.put(from.name(), rewordings(alarmLines(from), alarmLines(to)));
            }
        }
    }

    private static List<Rewording> rewordings(List<Line> from, List<Line> to) {
        return IntStream.range(0, Math.min(from.size(), to.size()))
                .mapToObj(index -> new Rewording(
                        from.get(index).expressions(), to.get(index).expressions()))
                .filter(line -> !line.from.equals(line.to))
                .toList();
    }

    private static List<Line> alarmLines(Rule rule) {
        return rule.lines().stream()
                .filter(line -> Names.ALARMS.equals(line.bag()))
                .toList();
    }

    /** Call it while the state has the old plan. */
    static void carryOut(ShardState state, Plan next, Inheritance inheritance) {
        if (state.factVersion >= AlarmKey.DETAILS_VERSION) {
            AlarmRenames renames = new AlarmRenames(state.plan, next, inheritance, state.factVersion);
            state.alarms.rename(renames);
            state.conditions.rename(renames);
            state.excursions.rename(renames);
            state.shelvedAlarms.rename(renames);
        }
    }

    Alarm renamed(Alarm alarm) {
        UnaryOperator<String> words = words(alarm.getKind(), alarm.getSubject());
        Alarm.Builder renamed = alarm.toBuilder()
                .setSubject(subject(alarm.getKind(), alarm.getSubject()))
                .setText(words.apply(alarm.getText()))
                .setLatestText(words.apply(alarm.getLatestText()));
        if (alarm.getKind().equals(RaisedAlarms.BLOCKED) && alarm.hasDetail() && isVersion6) {
            renamed.setDetail(devices.getOrDefault(alarm.getDetail(), alarm.getDetail()));
        }
        return (alarm.hasWording() ? renamed.setWording(words.apply(alarm.getWording())) : renamed).build();
    }

    Shelving renamed(Shelving shelving) {
        Shelving.Builder renamed = shelving.toBuilder().setSubject(subject(shelving.getKind(), shelving.getSubject()));
        if (shelving.hasDetail()) {
            renamed.setDetail(words(shelving.getKind(), shelving.getSubject()).apply(shelving.getDetail()));
        }
        return renamed.build();
    }

    private UnaryOperator<String> words(String kind, String rule) {
        List<Rewording> lines = kind.equals(RaisedAlarms.KIND) ? rewordings.getOrDefault(rule, List.of()) : List.of();
        return text -> lines.stream()
                .flatMap(line -> Stream.ofNullable(AlarmText.reworded(text, line.from, line.to)))
                .findFirst()
                .orElse(text);
    }

    String subject(String kind, String old) {
        return switch (kind) {
            case RaisedAlarms.KIND, RaisedAlarms.BLOCKED, RaisedAlarms.UNWORKABLE, "safety", "throttled" ->
                rules.getOrDefault(old, old);
            case Excursions.ALARM_KIND -> {
                int start = old.indexOf(':') + 1;
                yield old.substring(0, start) + devices.getOrDefault(old.substring(start), old.substring(start));
            }
            case "silent",
                    "fault",
                    "override",
                    "latched",
                    "low-battery",
                    "mismatch",
                    "out-of-service",
                    "overdue",
                    "settings",
                    "orphan" -> devices.getOrDefault(old, old);
            default -> {
                Map<String, String> names =
                        LATER_OF_RULES.contains(kind) ? rules : LATER_OF_DEVICES.contains(kind) ? devices : Map.of();
                yield isVersion7 ? names.getOrDefault(old, old) : old;
            }
        };
    }
}
