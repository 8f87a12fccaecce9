package org.rouse.shard.firing;

import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.ClockFace;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** The lines of a rule's {@code when} that read the clock. A daily rule picks certain hours of the day. Rules that keep the same hours have equal schedules. */
record RuleHours(List<Line.Seek> lines, boolean isDaily, boolean isTimed) {
    private static final Value HOUR = Value.of(ClockFace.HOUR);

    static RuleHours of(Rule rule) {
        List<Line.Seek> lines = rule.when().stream()
                .filter(line -> Names.CLOCK.equals(line.bag()))
                .map(Line.Seek.class::cast)
                .toList();
        boolean isDaily = lines.stream().anyMatch(line -> picksHours(line, rule));
        return new RuleHours(lines, isDaily, isDaily && !rule.dwell().isZero());
    }

    /** By a test of its own, or by a variable that another line gives or tests. */
    private static boolean picksHours(Line.Seek line, Rule rule) {
        if (line.fields().size() != 2
                || !HOUR.equals(line.fields().get(0).condition().only())) {
            return false;
        }
        Line.Field hour = line.fields().get(1);
        return !hour.condition().equals(Condition.ANY)
                || (hour.variable() != null
                        && rule.when().stream()
                                .anyMatch(other ->
                                        !other.equals(line) && other.variables().contains(hour.variable())));
    }

    /**
     * The minutes between two times at which it has to be looked at: those that it sees differently from the minute before.
     *
     * @param faces what the clock shows at the first time, and at each minute after it
     */
    List<LocalDateTime> turns(LocalDateTime from, List<List<Tuple>> faces, int most) {
        List<Pattern> patterns = lines.stream()
                .map(line -> new Pattern(
                        line.fields().stream().map(Line.Field::condition).toList()))
                .toList();
        List<LocalDateTime> turns = new ArrayList<>();
        List<Tuple> before = view(patterns, faces.get(0));
        for (int minute = 1; minute < faces.size() && turns.size() < most; minute++) {
            List<Tuple> view = view(patterns, faces.get(minute));
            if (view == null ? before != null : !view.equals(before)) {
                turns.add(from.plusMinutes(minute));
            }
            before = view;
        }
        return turns;
    }

    /** Null if a line is not met. Otherwise the tuples that give variables their values, or that meet an alternative. */
    private @Nullable List<Tuple> view(List<Pattern> patterns, List<Tuple> face) {
        List<Tuple> view = new ArrayList<>(0);
        for (int index = 0; index < lines.size(); index++) {
            Line.Seek line = lines.get(index);
            Tuple found =
                    face.stream().filter(patterns.get(index)::fits).findFirst().orElse(null);
            if (line.verb() != Line.Verb.OR && (found == null) != (line.verb() == Line.Verb.NONE)) {
                return null;
            }
            if (found != null
                    && (line.verb() == Line.Verb.OR || !line.variables().isEmpty())) {
                view.add(found);
            }
        }
        return view;
    }
}
